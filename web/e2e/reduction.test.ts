import { expect, test } from "vitest";
import { openPageWithKey } from "./browser.js";
import { registerDevnet } from "./devnet.js";

const devnet = registerDevnet();

test("a notice explains a bid that a displacement has reduced, until it is dismissed", async () => {
  const traders = [0, 1, 2, 3, 4].map((index) => devnet.createClient(devnet.deriveTraderKey(index)));
  const placeBid = async (index: number, symbol: string, price: number, value: number): Promise<void> => {
    await traders[index].deposit(symbol.split("/")[1], String(value), null, { allowStalled: true });
    await traders[index].createOrder(symbol, "limit", "buy", String(value / price), String(price));
    await traders[index].waitUntilFinal();
  };
  // Each bid is at the reference price, and holds a quarter of the limit of 75,000 KAL.
  await devnet.stepUntilSettled(
    Promise.all([
      placeBid(0, "KAL/COIN", 4, 75_000),
      placeBid(1, "KAL/USD", 1, 18_750),
      placeBid(2, "ORE/COIN", 2, 75_000),
      placeBid(3, "ORE/USD", 0.5, 18_750),
    ]),
  );
  const app = await openPageWithKey(devnet.nodeUrl, devnet.deriveTraderKey(0));
  await devnet.stepUntilSettled(placeBid(4, "ASH/COIN", 1, 20_000));
  await expect
    .poll(() => app.readRows("Open orders"))
    .toEqual([expect.stringContaining("KAL/COIN | Buy | 4.000 | 13,750.000 | 13,750.000")]);
  expect((await traders[0].fetchBalance()).free.COIN).toBe("20000.000");
  await app.waitForText(/1 bid reduced in KAL\/COIN\..* back in your exchange balance/);

  await app.page.reload();
  await app.waitForText("1 bid reduced in KAL/COIN");
  // The closures of two blocks have a line and a time each.
  await app.reloadWithEditedStream(({ portfolio }) => {
    portfolio?.closures.push(
      ...portfolio.closures.map((closure) => ({ ...closure, height: closure.height - 1, timestamp_ms: 86_400_000 })),
    );
  });
  await app.waitForText(/^1 bid reduced in KAL\/COIN.* 1970-01-02 00:00:00$/);
  expect(await app.page.getByText("1 bid reduced in KAL/COIN").count()).toBe(2);
  await app.saveScreenshot("closures");
  await app.findButton("Dismiss notice").click();
  await expect.poll(() => app.page.locator("body").innerText()).not.toContain("reduced in");
});
