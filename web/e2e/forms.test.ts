import { generateKey } from "@kaldera/client";
import { expect, test } from "vitest";
import { openPageWithKey, PHONE_OPTIONS } from "./browser.js";
import { buildAsks, registerDevnet } from "./devnet.js";

const devnet = registerDevnet();

test("the deposit form and Custody state the cover first, and the form counts the amount typed", async () => {
  const key = devnet.deriveTraderKey(1);
  const client = devnet.createClient(key);
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/funds`, key);
  await app.waitForText("Bonds cover 100.00% of all deposited coins");
  await app.waitForText("over 70% of their signing weight can take them all, and one with 30% can freeze");
  await app.fillFields({ Amount: "2,000,000.000" });
  const notice = await app.page.getByText("After this deposit").innerText();
  await app.saveScreenshot("deposit-cover");
  await devnet.stepUntilSettled(client.deposit("COIN", "2000000", null, { allowStalled: true }));
  const { covered_basis_points: basisPoints } = await client.api.getReserves();
  expect(basisPoints).toBeLessThan(10_000);
  const share = `cover ${(basisPoints / 100).toFixed(2)}% of all deposited coins.`;
  expect(notice).toBe(`After this deposit, bonds ${share}`);

  await app.openView("Custody");
  await app.waitForText(`Bonds ${share}`);
  expect(await app.page.locator(".view").innerText()).toMatch(/^\D*Bonds cover/);
  await app.saveScreenshot("custody-cover");
  await app.page.goto(`${devnet.nodeUrl}/#/lookup/${devnet.manifest.custody_address}`);
  await app.waitForText("This is the custody account");
  await expect.poll(() => app.readRows("Reserves")).toContain("COIN | 2,000,000.000 | 2,000,000.000 | None");
});

test("an amount typed while an order is sending stays, and one that was never sent returns", async () => {
  const { key } = await devnet.createFundedAccount();
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/trade/ORE-COIN`, key);
  let releaseReads = (): void => undefined;
  const release = new Promise<void>((resolve) => (releaseReads = resolve));
  await app.page.route("**/v1/ledger/accounts/**", async (route) => release.then(() => route.continue()));
  await app.submitOrder("Buy ORE", { Price: "1.5", Amount: "2" });
  await app.waitForText("Sending");
  await app.fillFields({ Amount: "3" });
  releaseReads();
  await app.waitForSubmission("Buy 2.000 ORE");
  await app.findButton("Buy ORE").click({ trial: true });
  expect(await app.findField("Amount").inputValue()).toBe("3");

  await app.page.reload();
  await app.submitOrder("Buy ORE", { Price: "1.5", Amount: "4" });
  await app.findButton("Close").click();
  await expect.poll(() => app.findField("Amount").inputValue()).toBe("4");
});

test("a withdrawal's recipient and memo do not carry over to the next", async () => {
  const { key } = await devnet.createFundedAccount();
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/funds`, key);
  await app.selectOption("Withdraw");
  await app.fillFields({ Recipient: generateKey().address });
  await app.submitWithdrawal("5.000", "invoice 7");
  const readFields = () =>
    Promise.all(["Amount", "Recipient", "Memo"].map((label) => app.findField(label).inputValue()));
  await expect.poll(readFields).toEqual(["", key.address, ""]);
});

test("the list of deposits says why one was refused", async () => {
  const { key, client } = await devnet.createFundedAccount();
  const submission = await client.submitDeposit("COIN", "5", "not a command", { allowStalled: true });
  await devnet.stepUntilSettled(submission.waitUntilFinal());
  const [{ reason }] = (await client.api.listAccountRecords(key.address, "deposits", {})).items;
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/funds`, key, PHONE_OPTIONS);
  await expect.poll(async () => (await app.readRows("Deposits"))[0]).toContain(`Not credited | ${reason?.explanation}`);
  await app.saveScreenshot("phone-refused-deposit");
});

test("a market order's protective limit is not shown as its price", async () => {
  const { key } = await devnet.createFundedAccount();
  await devnet.stepUntilSettled(
    devnet.createClient(devnet.deriveTraderKey(0)).createOrders(buildAsks("KAL/COIN", 1, 4)),
  );
  const app = await openPageWithKey(devnet.nodeUrl, key);
  await app.selectOption("Market");
  await app.submitOrder("Buy KAL", { Amount: "2" });
  const transactionId = await app.waitForSubmission("Buy 2.000 KAL at market");
  await app.selectOption("Closed orders");
  await devnet.stepUntil(async () => (await app.readRows("Closed orders")).length > 0);
  expect(await app.readRows("Closed orders")).toEqual([
    expect.stringMatching(/\d or better \| 2.000 \| 2.000 \| 4.000/),
  ]);
  await app.saveScreenshot("market-order");
  await app.page.goto(`${devnet.nodeUrl}/#/lookup/${transactionId}`);
  await app.waitForText(/KAL\/COIN at [\d.]+ or better\) was filled/);
});

test("a statement covers a period within a day", async () => {
  const { key } = await devnet.createFundedAccount();
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/account`, key, PHONE_OPTIONS);
  await app.fillFields({
    "First day": "2020-03-01",
    "From (UTC)": "09:30",
    "Last day": "2020-03-01",
    "Until (UTC)": "09:29:59",
  });
  await app.waitForText("The period ends before it starts.");
  await app.saveScreenshot("phone-statement");
  await app.fillFields({ "Until (UTC)": "10:00:05" });
  const request = app.page.waitForRequest("**/statement?*");
  await app.findButton("Download statement").click();
  expect(Object.fromEntries(new URL((await request).url()).searchParams)).toMatchObject({
    from_ms: String(Date.UTC(2020, 2, 1, 9, 30)),
    to_ms: String(Date.UTC(2020, 2, 1, 10, 0, 5, 999)),
  });
});

test("an open page follows a change of the block interval", async () => {
  const { key, client } = await devnet.createFundedAccount();
  const { height } = await client.api.getStatus();
  await devnet.submitOrder(client, "ORE/COIN", {
    side: "buy",
    type: "limit",
    amount: "2",
    price: "1",
    id: "7",
    expiryHeight: height + 602,
  });
  await devnet.produceBlock();
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/lookup/${key.address}/7`, key);
  let intervalMs = 3000;
  await app.reloadWithEditedStream(({ status }) => status && (status.block_interval_ms = intervalMs));
  await app.waitForText("in about 30 minutes");
  intervalMs = 1000;
  await devnet.produceBlock();
  await app.waitForText("in about 10 minutes");
});

test("during a stall, a proof names the stall, and a phone can hide an unpaid withdrawal until it is paid", async () => {
  const { key } = await devnet.createFundedAccount();
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/funds`, key, PHONE_OPTIONS);
  for (const index of [2, 3]) await devnet.killNode(index);
  await app.submitWithdrawal("5.000");
  await devnet.stepUntil(async () => (await app.readNodeStatus()) === "Stalled");
  await app.saveScreenshot("phone-stalled");
  const withdrawal = app.findActivity("Withdraw 5.000 COIN");
  await app.findButton("Hide until it ends").click();
  await withdrawal.waitFor({ state: "detached" });
  await app.page.reload();
  await app.selectOption("Withdraw");
  await app.fillFields({ Amount: "5" });
  await app.findButton("Review withdrawal").click();
  await app.waitForText("This would be a second one");
  expect(await withdrawal.count()).toBe(0);

  const newcomer = await openPageWithKey(`${devnet.nodeUrl}/#/account`, generateKey());
  await newcomer.findButton("Verify balances").click();
  await newcomer.waitForText("No new one reaches the ledger while payouts are stalled.");
  for (const index of [2, 3]) devnet.startNode(index);
  await devnet.stepUntilSettled(withdrawal.getByText("was paid by").waitFor());
});
