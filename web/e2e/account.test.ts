import { join } from "node:path";
import { decodeKeyFile, generateKey, type Operation, PermissionDenied } from "@kaldera/client";
import { assert, expect, test } from "vitest";
import { openPage, openPageWithKey, PHONE_OPTIONS } from "./browser.js";
import { registerDevnet } from "./devnet.js";

const devnet = registerDevnet();

test("balances are proved from a genesis, and an altered balance or proof is exposed", async () => {
  const { key } = await devnet.createFundedAccount();
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/account`, key);
  await devnet.produceBlocks(13); // Custody publishes a checkpoint every 10 blocks.
  await app.waitForText("a dishonest node could fake it");
  await devnet.stepUntil(async () => {
    await app.findButton("Verify balances").click();
    await app.findButton("Verify balances").waitFor();
    return (await app.readRows("Proved balances")).some((row) => row.startsWith("COIN | 100.000"));
  });
  await app.waitForText("Compare that hash");

  await app.reloadWithEditedStream(({ portfolio }) => {
    for (const balance of portfolio?.balances ?? []) if (balance.total === "100.000") balance.total = "999999.000";
  });
  await app.findField("Genesis file").setInputFiles(join(devnet.directory, "genesis.json"));
  await app.findButton("Verify balances").click();
  await app.waitForText("under your genesis");
  await expect.poll(() => app.readRows("Proved balances")).toContain("COIN | 100.000 | 999,999.000, not proved");
  await app.saveScreenshot("proof");

  await app.page.route("**/proof", async (route) => {
    const proof = await (await route.fetch()).json();
    await route.fulfill({ json: { ...proof, leaves: proof.leaves.reverse() } });
  });
  await app.findButton("Verify balances").click();
  await app.waitForText("Not verified. Invalid proof");
  expect(await app.readRows("Proved balances")).toEqual([]);
  await app.page.unrouteAll({ behavior: "wait" });
});

test("a proof that no checkpoint covers yet is not reported as a failure", async () => {
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/account`, generateKey());
  await app.findButton("Verify balances").click();
  await app.waitForText("No proof yet.");
  expect(await app.page.getByText("Not verified").count()).toBe(0);
});

test("a grant from an empty wallet survives a reload, and its key then trades on the page until it is revoked", async () => {
  const { key, client } = await devnet.createFundedAccount();
  const { balances } = await client.api.getLedgerAccount(key.address);
  for (const [code, amount] of Object.entries(balances)) {
    await devnet.stepUntilSettled(client.deposit(code, amount, null, { allowStalled: true }));
  }
  const owner = await openPageWithKey(`${devnet.nodeUrl}/#/account`, key, PHONE_OPTIONS);
  const download = owner.page.waitForEvent("download");
  const tradeKey = decodeKeyFile(await owner.downloadFile("Create a key file"));
  expect((await download).suggestedFilename()).toMatch(/^kaldera-trade-only-key-/);
  await owner.findField("Validity unit").selectOption("block");
  await owner.fillFields({ Validity: "5000" });
  await owner.findButton("Review grant").click();
  await owner.findButton("Let this key trade").click();
  await owner.waitForSubmission("Let kal1");
  await owner.page.reload();
  await devnet.stepUntilSettled(owner.findActivity("Let kal1").getByText("Final", { exact: true }).waitFor());
  const expiryBox = await owner.page.getByText(/^block [\d,]+, in about/).boundingBox();
  const buttonBox = await owner.findButton(/^Revoke/).boundingBox();
  assert(expiryBox && buttonBox);
  expect(expiryBox.x + expiryBox.width).toBeLessThanOrEqual(buttonBox.x);
  expect(buttonBox.x + buttonBox.width).toBeLessThanOrEqual(PHONE_OPTIONS.viewport.width);
  await owner.saveScreenshot("phone-trade-key");

  const app = await openPage(devnet.nodeUrl);
  await app.importKey(tradeKey);
  await app.submitOrder("Buy KAL", { Price: "3", Amount: "2" });
  await devnet.stepUntilSettled(app.findButton(/^Cancel order/).waitFor());
  expect(await client.fetchOpenOrders()).toMatchObject([{ price: "3.000", amount: "2.000" }]);
  await app.saveScreenshot("trade-only-key");
  await app.findButton(/^Cancel order/).click();
  await devnet.stepUntilSettled(app.waitForText("No open orders."));
  await app.openView("Funds");
  await app.page.reload();
  await app.selectOption("Withdraw");
  expect(await app.findButton("Needs the account’s own key").isDisabled()).toBe(true);
  await devnet.stepUntilSettled(client.revokeTradeKey(tradeKey.address));
  await app.waitForText("This key can no longer trade");
  await app.openView("Trade");
  await app.fillFields({ Price: "3", Amount: "2" });
  expect(await app.findButton("This key has no grant").isDisabled()).toBe(true);
});

test("a trade-only key is created, granted, listed and revoked", async () => {
  const { key } = await devnet.createFundedAccount();
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/account`, key);
  const tradeKey = decodeKeyFile(await app.downloadFile("Create a key file"));
  await app.fillFields({ Validity: "5000" });
  await app.findButton("Review grant").click();
  await app.findButton("Let this key trade").click();
  const transactionId = await app.waitForSubmission("Let kal1");
  await devnet.stepUntilSettled(app.findButton(/^Revoke/).waitFor());
  const bot = devnet.createClient(tradeKey);
  const placeOrder = () => devnet.stepUntilSettled(bot.createOrder("KAL/COIN", "limit", "buy", "1", "3"));
  expect(await placeOrder()).toMatchObject({ status: "open" });
  await app.saveScreenshot("trade-key");
  await app.findButton(/^Revoke/).click();
  await devnet.stepUntilSettled(app.waitForText("No other key can trade"));
  await expect(placeOrder()).rejects.toThrow(PermissionDenied);

  // The grant's transaction also created the key's ledger account, by a transfer between wallets.
  await app.page.goto(`${devnet.nodeUrl}/#/lookup/${transactionId}`);
  await expect.poll(() => app.readRows("Transfers with the grant")).toEqual([`${tradeKey.address} | 0.001 COIN`]);
  expect(await app.page.locator("main").innerText()).not.toMatch(/missed custody|not the custody account/);
  await app.waitForText(/\d{4}-\d\d-\d\d \d\d:\d\d:\d\d · Block \d+/);
  expect(await app.page.getByRole("region", { name: "Answer" }).innerText()).toContain("may trade for the account");
  await app.saveScreenshot("lookup-wallet-transfer");
});

test("the dead-man switch can be turned off, and says so when it has cancelled orders", async () => {
  const { key, client } = await devnet.createFundedAccount();
  await devnet.stepUntilSettled(client.createOrder("KAL/COIN", "limit", "buy", "1", "3"));
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/account`, key);
  const setSwitch = async (): Promise<void> => {
    await app.findField("Timeout unit").selectOption("block");
    await app.fillFields({ Timeout: "8" });
    await app.findButton("Review switch").click();
    await app.findButton("Set the switch").click();
    await app.findActivity("Set the dead-man switch").getByText("Waiting for a block").waitFor();
    await devnet.produceBlock();
    await app.waitForText("All your orders are cancelled at block");
  };
  await setSwitch();
  await app.findButton("Turn off the dead-man switch").click();
  await app.waitForSubmission("Turn off");
  await devnet.produceBlock();
  await app.waitForText("Off. Once set");

  await setSwitch();
  await app.openView("Trade");
  await app.waitForText("The dead-man switch cancels all orders at block");
  await devnet.produceBlocks(7);
  expect(await client.fetchOpenOrders()).toHaveLength(1);
  await devnet.produceBlock();
  await app.waitForText(/1 order cancelled in KAL\/COIN.* dead-man switch was not renewed/);
});

test("a tab trades without its dead-man switch once it shows that another device has turned that off", async () => {
  const { key, client } = await devnet.createFundedAccount();
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/account`, key);
  await app.findButton("Review switch").click();
  await app.findButton("Set the switch").click();
  await app.findActivity("Set the dead-man switch").getByText("Waiting for a block").waitFor();
  await devnet.produceBlock();
  await app.waitForText("All your orders are cancelled at");
  await devnet.stepUntilSettled(client.cancelAllOrdersAfter(0).then(() => client.waitUntilFinal()));
  await app.waitForText("Off. Once set");

  await app.openView("Trade");
  await app.submitOrder("Buy KAL", { Price: "3.9", Amount: "1" });
  const id = await app.waitForSubmission("Buy");
  await devnet.produceBlock();
  await expect.poll(async () => (await client.api.findTransaction(id))?.operations[0]?.status).toBe("applied");
});

test("a switch in minutes is a signed time, whatever block interval the node reports, and names its account", async () => {
  const { key, client } = await devnet.createFundedAccount();
  const app = await openPage(`${devnet.nodeUrl}/#/account`);
  await app.reloadWithBlockInterval(60_000);
  await app.importKey(key);
  const earliest = await client.createDeadline(3_600_000);
  await app.findButton("Review switch").click();
  await app.findButton("Set the switch").click();
  await devnet.stepUntilSettled(
    app
      .findActivity("Set the dead-man switch")
      .getByText(/covers 0 orders|no open order/i)
      .waitFor(),
  );
  const { cancel_all_time_ms: timeMs } = await client.fetchControls();
  expect(timeMs).toBeGreaterThanOrEqual(earliest.timeMs);
  expect(timeMs).toBeLessThanOrEqual((await client.createDeadline(3_600_000)).timeMs);
  await app.waitForText(/All your orders are cancelled at \d{4}-/);
});

test("a received payment in a large batch leads to that payout alone", async () => {
  const { client } = await devnet.createFundedAccount();
  const recipients = Array.from({ length: 30 }, () => generateKey().address);
  await client.submitOperations(
    ...recipients.map((to): Operation => ({ kind: "withdraw", asset: 0, amount: 1000n, to, memo: "" })),
  );
  const app = await openPage(`${devnet.nodeUrl}/#/lookup/${recipients[29]}`);
  await app.selectOption("Payments received");
  await devnet.stepUntil(async () =>
    (await app.readRows("Payments received")).some((row) => row.includes("1.000 COIN | Paid |")),
  );
  await app.page.getByRole("table", { name: "Payments received" }).getByRole("link").first().click();
  await app.page.getByText("Paid by", { exact: true }).locator("..").getByRole("link").click();
  await app.waitForText("This is one payout of the transaction");
  const payouts = app.page.getByRole("region", { name: "Withdrawal" });
  expect(await payouts.allInnerTexts()).toEqual([expect.stringContaining(recipients[29])]);
  await app.page.getByRole("link", { name: "Show all" }).click();
  await app.findButton(/^Show more/).click();
  await expect.poll(() => payouts.count()).toBe(30);
});

// This test moves the ledger's clock, so it is the last one.
test("midnight separates dates and statements, and a trade leaves the statistics after 24 hours", async () => {
  const [minuteMs, dayMs] = [60_000, 86_400_000];
  const midnightMs = (Math.ceil(Date.now() / dayMs) + 1) * dayMs;
  const previousDay = new Date(midnightMs - dayMs);
  const date = previousDay.toISOString().slice(0, 10);
  const monthAndDay = previousDay.toLocaleDateString("en-US", { month: "short", day: "numeric", timeZone: "UTC" });
  const { key, client } = await devnet.createFundedAccount();
  const maker = devnet.createClient(devnet.deriveTraderKey(0));
  const tradeAt = async (timestampMs: number, amount: string, price: string): Promise<void> => {
    await devnet.produceBlock(timestampMs);
    await devnet.produceBlocks(7); // No order trades in the blocks after a halt.
    await devnet.stepUntilSettled(maker.createOrder("ORE/COIN", "limit", "sell", amount, price));
    await devnet.stepUntilSettled(
      client.createOrder("ORE/COIN", "limit", "buy", amount, price).then(() => client.waitUntilFinal()),
    );
  };
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/trade/ORE-COIN`, key, { timezoneId: "Pacific/Auckland" });
  await tradeAt(midnightMs - 2 * minuteMs, "7", "2.5");
  await expect.poll(() => app.readRows("Recent trades")).toEqual(["2.500 | 7.000 | 23:58:00"]);
  await tradeAt(midnightMs, "3", "2");
  await expect
    .poll(() => app.readRows("Recent trades"))
    .toEqual(["2.000 | 3.000 | 00:00:00", `2.500 | 7.000 | ${monthAndDay} 23:58`]);
  await app.waitForText("-20.00%24h high2.50024h low2.00024h volume10.000 ORE");
  await devnet.produceBlock(midnightMs + dayMs - minuteMs);
  await app.waitForText("24h high2.00024h low2.00024h volume3.000 ORE");
  await devnet.produceBlock(midnightMs + dayMs);
  await app.waitForText("2.000 0.00%24h high—24h low—24h volume0.000 ORE");

  await app.openView("Account");
  await app.fillFields({ "First day": date, "Last day": date });
  const statement = await app.downloadFile("Download statement");
  expect(statement).toMatch(/opening.*COIN.*100\.000/);
  expect(statement).toMatch(/closing.*COIN.*82\.500/);
});
