import { AxeBuilder } from "@axe-core/playwright";
import { beforeAll, expect, test } from "vitest";
import { openPageWithKey, PHONE_OPTIONS, type TradingPage } from "./browser.js";
import { buildAsks, registerDevnet } from "./devnet.js";

const devnet = registerDevnet();

beforeAll(async () => {
  const maker = devnet.createClient(devnet.deriveTraderKey(0));
  const asks = buildAsks("KAL/COIN", 200, 4).map((ask) => ({ ...ask, params: { expiryHeight: 1_234_567 } }));
  await devnet.stepUntilSettled(maker.createOrders(asks.reverse()));
  const { client: taker } = await devnet.createFundedAccount();
  await devnet.stepUntilSettled(taker.createOrder("KAL/COIN", "limit", "buy", "15", "4.1"));
  await devnet.stepUntilSettled(taker.createOrder("KAL/COIN", "limit", "buy", "5", "3.9"));
  await devnet.stepUntilSettled(maker.createOrder("KAL/COIN", "limit", "sell", "1234", "3.9", { timeInForce: "IOC" }));
});

/** Returns how far the list of orders scrolls sideways, and how many of its rows it shows at once. */
function measureOrderList(app: TradingPage, name: string): Promise<{ hiddenWidth: number; visibleRowCount: number }> {
  return app.page.getByRole("table", { name }).evaluate((table) => {
    // With the widest date, the result does not depend on the day of the run.
    for (const link of table.querySelectorAll('td[data-label="Placed"] a')) link.textContent = "May 30 00:00";
    const list = table.parentElement as HTMLElement;
    const isVisible = (row: Element): boolean =>
      row.getBoundingClientRect().bottom <= list.getBoundingClientRect().bottom;
    return {
      hiddenWidth: list.scrollWidth - list.clientWidth,
      visibleRowCount: [...table.querySelectorAll("tbody tr")].filter(isVisible).length,
    };
  });
}

test.each([
  { name: "laptop-dark", colorScheme: "dark", viewport: { width: 1180, height: 720 } },
  { name: "tablet-light", colorScheme: "light", viewport: { width: 820, height: 1100 } },
  { name: "phone-dark", colorScheme: "dark", ...PHONE_OPTIONS },
] as const)("on $name every view fits the width and passes the accessibility rules", async ({ name, ...options }) => {
  const app = await openPageWithKey(devnet.nodeUrl, devnet.deriveTraderKey(0), options);
  for (const view of ["Trade", "Swap", "Funds", "Account", "Lookup", "Custody", "Operators"]) {
    await app.openView(view);
    await expect.poll(() => app.page.getByText("Loading…").count()).toBe(0);
    await app.saveScreenshot(`${name}-${view.toLowerCase()}`);
    expect(await app.page.evaluate(() => document.documentElement.scrollWidth), view).toBe(options.viewport.width);
    const { violations } = await new AxeBuilder({ page: app.page }).analyze();
    expect
      .soft(
        violations.flatMap(({ id, nodes }) => nodes.map(({ html }) => `${id}: ${html}`)),
        view,
      )
      .toEqual([]);
  }
});

test("on a laptop and on a phone, the lists of orders show every column and several records", async () => {
  const app = await openPageWithKey(devnet.nodeUrl, devnet.deriveTraderKey(0));
  for (const width of [1180, 1280, 1440, 360]) {
    await app.page.setViewportSize({ width, height: 740 });
    for (const name of ["Fills", "Closed orders", "Open orders"]) {
      await app.selectOption(new RegExp(name));
      expect.soft((await measureOrderList(app, name)).hiddenWidth, `${name} at ${width} px`).toBe(0);
    }
    expect.soft((await measureOrderList(app, "Open orders")).visibleRowCount, `${width} px`).toBeGreaterThanOrEqual(5);
  }
});

test("on a phone a decimal comma is accepted, and a second tap neither confirms nor closes the review", async () => {
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/funds`, devnet.deriveTraderKey(0), {
    ...PHONE_OPTIONS,
    locale: "de-DE",
  });
  await app.selectOption("Withdraw");
  await app.fillFields({ Amount: "1,250" });
  // With the clock paused, every tap follows the first at once, however slow the machine is.
  await app.page.clock.install({ time: 0 });
  await app.page.clock.pauseAt(60_000);
  await app.findButton("Review withdrawal").tap();
  for (const name of ["Withdraw 1,250 COIN", "Close"]) await app.findButton(name).tap({ force: true });
  await app.page.clock.resume();
  await expect.poll(() => app.findButton("Withdraw 1,250 COIN").isEnabled()).toBe(true);
  expect(await app.page.getByRole("article").count()).toBe(0);
  await app.saveScreenshot("phone-review");
  await app.findButton("Withdraw 1,250 COIN").tap();
  await devnet.stepUntilSettled(app.waitForText(/withdrawal of 1,250 COIN .* was paid/));
});
