import { generateKey } from "@kaldera/client";
import { expect, test } from "vitest";
import { openPageWithKey } from "./browser.js";
import { registerDevnet } from "./devnet.js";

const devnet = registerDevnet();

test("the page announces another device's withdrawal, transfer and fill, and follows a fork", async () => {
  const { key, client } = await devnet.createFundedAccount();
  await devnet.stepUntilSettled(client.withdraw("COIN", "1").then(() => client.waitUntilFinal()));
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/funds`, key);
  const notices = app.page.getByRole("complementary", { name: "Your transactions" }).getByRole("status");
  const readNotices = async (): Promise<string> => (await notices.allInnerTexts()).join("\n");
  await app.submitWithdrawal("2.000");
  await devnet.stepUntil(async () => /^Final/.test(await app.findActivity("Withdraw 2.000").innerText()));
  expect(await readNotices()).toBe("");

  await devnet.stepUntilSettled(client.withdraw("COIN", "7", generateKey().address));
  await expect.poll(readNotices).toMatch(/Withdrawal of 7.000 COIN to kal1/);
  await devnet.stepUntilSettled(client.waitUntilFinal());
  await app.page.reload();
  await expect.poll(readNotices).toMatch(/Withdrawal of 7.000/);
  expect(await readNotices()).not.toMatch(/of [12].000/);
  await app.findButton("Close withdrawal notice").click();

  const maker = devnet.createClient(devnet.deriveTraderKey(0));
  await devnet.stepUntilSettled(maker.createOrder("KAL/COIN", "limit", "sell", "2", "4"));
  await devnet.submitOrder(client, "KAL/COIN", { side: "buy", type: "limit", amount: "2", price: "4" });
  await devnet.produceBlock();
  await expect.poll(readNotices).toMatch(/Bought 2.000 in KAL\/COIN at 4.000, not yet final/);
  await devnet.setHold(key.address, true);
  await devnet.forkChain(1);
  await expect.poll(readNotices).toBe("");
  await devnet.setHold(key.address, false);
  await devnet.stepUntil(async () => /Bought 2.000 in KAL\/COIN at 4.000\./.test(await readNotices()));

  await devnet.stepUntilSettled(client.transfer("KAL", "1", client.address, maker.address));
  await devnet.stepUntil(async () => (await readNotices()).includes("Transfer of 1.000 KAL"));
  await app.saveScreenshot("record-notices");
});

test.each([
  [30, /Transfer of 7.000 KAL/],
  [530, /Only the newest 500 transfers were checked/],
])("a page that was closed looks behind %i incoming transfers", async (incomingCount, expected) => {
  const { key, client } = await devnet.createFundedAccount();
  const sender = devnet.createClient(devnet.deriveTraderKey(0));
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/funds`, key);
  const notices = app.page.getByRole("complementary", { name: "Your transactions" }).getByRole("status");
  const readNotices = async (): Promise<string> => (await notices.allInnerTexts()).join("\n");
  const hasStartHeight = (): boolean => Object.keys(localStorage).some((name) => name.endsWith(".transfer"));
  await app.page.waitForFunction(hasStartHeight);
  await app.page.goto("about:blank");

  await devnet.stepUntilSettled(sender.transfer("KAL", "7", sender.address, client.address));
  await devnet.stepUntilSettled(client.transfer("KAL", "7", client.address, sender.address));
  const sendTransfer = () => sender.transfer("KAL", "0.001", sender.address, client.address);
  for (let sentCount = 0; sentCount < incomingCount; sentCount += 30) {
    await devnet.stepUntilSettled(Promise.all(Array.from({ length: 30 }, sendTransfer)));
  }
  await devnet.stepUntilSettled(sender.waitUntilFinal());
  await app.page.goto(`${devnet.nodeUrl}/#/funds`);
  await expect.poll(readNotices).toMatch(expected);
  await app.findButton("Close transfer notice").click();
  await expect.poll(readNotices).toBe("");
});
