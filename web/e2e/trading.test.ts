import { generateKey, type wire } from "@kaldera/client";
import { beforeAll, expect, test } from "vitest";
import { openPage, openPageWithKey, PASSPHRASE } from "./browser.js";
import { SIGNER_COUNT, registerDevnet, runCommand } from "./devnet.js";

const devnet = registerDevnet();

beforeAll(async () => {
  const maker = devnet.createClient(devnet.deriveTraderKey(0));
  await devnet.stepUntilSettled(
    Promise.all([
      maker.createOrder("KAL/COIN", "limit", "sell", "6", "4"),
      maker.createOrder("KAL/COIN", "limit", "sell", "50", "4.1"),
    ]),
  );
});

async function fetchSettlement(): Promise<wire.Settlement | undefined> {
  return (await (await fetch(`${devnet.nodeUrl}/v1/status`)).json()).settlement;
}

/** A heartbeat expires after 25 blocks, so an age of at most 20 excludes a stall by silence in the next 5. */
async function hasRecentHeartbeats(): Promise<boolean> {
  const { height, operators }: wire.Signers = await (await fetch(`${devnet.nodeUrl}/v1/signers`)).json();
  return operators.every((operator) => height - operator.heartbeat_height <= 20);
}

/** A checkpoint also seals a batch, which would be older than that of the next withdrawal. */
async function hasOutstandingBatch(): Promise<boolean> {
  const { batches }: wire.Queue = await (await fetch(`${devnet.nodeUrl}/v1/queue`)).json();
  return batches.length > 0;
}

test("a trader deposits, trades and withdraws", async () => {
  const app = await openPage(devnet.nodeUrl);
  const key = generateKey();
  await app.importKey(key);

  await app.openView("Funds");
  await app.findButton("Get test coins").click();
  await devnet.stepUntilSettled(app.waitForText("Max 999.000"));
  await app.fillFields({ Amount: "100" });
  await app.findButton("Deposit COIN").dblclick();
  await app.findActivity("Deposit 100.000 COIN").getByRole("link").waitFor();
  await devnet.produceBlock();
  await expect.poll(() => app.readRows("Deposits")).toEqual([expect.stringContaining("Credited, not yet final")]);
  await devnet.produceBlock();
  await devnet.produceBlock();
  await expect.poll(() => app.readRows("Deposits")).toEqual([expect.stringContaining("100.000 COIN | Credited |")]);

  // 6 KAL at 4.000 and 4 KAL at 4.100 cost 40.400 COIN. The taker fee is 0.2% of 10 KAL.
  await app.openView("Trade");
  await app.selectOption("Market");
  await app.fillFields({ Amount: "10" });
  await app.waitForText(/You pay \(est.\)40.400 COIN.*Fee \(est.\)0.020 KAL.*You receive \(est.\)9.980 KAL/);
  await app.submitOrder("Buy KAL", {});
  await devnet.stepUntilSettled(
    app
      .findActivity("Buy 10.000 KAL at market")
      .getByText(/was filled.* at an average price of 4.040\./)
      .waitFor(),
  );
  await expect
    .poll(() => app.readRows("Exchange balances"))
    .toEqual(expect.arrayContaining(["COIN | 59.600 | 0.000", "KAL | 9.980 | 0.000"]));
  await expect.poll(() => app.readRows("Order book")).toEqual(["4.100 | 46.000 | 46.000", "No bids"]);
  await expect.poll(() => app.readRows("Recent trades")).toHaveLength(2);
  await app.selectOption("Fills");
  await expect
    .poll(() => app.readRows("Fills"))
    .toContainEqual(expect.stringContaining("Buy | 4.000 | 6.000 | 24.000 | 0.012 KAL | Taker"));
  await app.saveScreenshot("filled");

  await app.openView("Funds");
  await devnet.stepUntil(
    async () =>
      (await hasRecentHeartbeats()) && !(await hasOutstandingBatch()) && (await fetchSettlement())?.state === "paying",
  );
  await devnet.setHold(devnet.manifest.custody_address, true);
  const transactionId = await app.submitWithdrawal("20.000");
  await devnet.produceBlock();
  await app.openView("Custody");
  for (const [missedBlockCount, state, label] of [
    [0, "paying", "In a batch"],
    [1, "paying", "In a batch"],
    [2, "stalled", "Stalled"],
  ] as const) {
    if (missedBlockCount > 0) await devnet.produceBlock();
    await expect.poll(fetchSettlement).toMatchObject({ state, oldest_batch_age_blocks: missedBlockCount });
    await expect
      .poll(() => app.readRows("Next payouts"))
      .toEqual([expect.stringContaining(`20.000 COIN | ${label}, position 1`)]);
  }
  await app.openView("Lookup");
  await app.page.getByRole("search").getByRole("textbox").fill(` ${transactionId.toUpperCase()} `);
  await app.findButton("Look up").click();
  await app.waitForText("Position 1");
  await app.saveScreenshot("lookup-unpaid");
  await devnet.setHold(devnet.manifest.custody_address, false);
  await devnet.stepUntilSettled(app.waitForText("Irreversible"));

  const wallet = await (await fetch(`${devnet.manifest.ledger_url}/v1/accounts/${key.address}`)).json();
  expect(wallet.balances.COIN).toBe(920_000);
  expect(await runCommand("audit", `--ledger=${devnet.manifest.ledger_url}`)).toMatchObject({
    violations: [],
    payout_count: 1,
  });
});

test("an order is validated, placed with a locked key and cancelled, by keyboard", async () => {
  const { key, client } = await devnet.createFundedAccount();
  const app = await openPage(devnet.nodeUrl);
  const { keyboard } = app.page;
  await app.importKey(key);
  await app.page.reload();
  await app.waitForText("Locked");

  for (const [amount, error] of [
    ["1,500", "is ambiguous"],
    ["0.1", "below the minimum"],
    ["34", "needs 102.000 COIN"],
  ]) {
    await app.fillFields({ Price: amount === "0.1" ? "0.001" : "3", Amount: amount });
    await app.waitForText(error);
    expect(await app.findButton("Buy KAL").isDisabled()).toBe(true);
  }
  await app.saveScreenshot("invalid-order");
  await keyboard.press("Backspace");
  for (const text of ["Post", "500 blocks"]) {
    await keyboard.press("Tab");
    await keyboard.type(text);
  }
  await keyboard.press("Enter");
  await app.findField("Passphrase").waitFor();
  await keyboard.type(`${PASSPHRASE}\n`);
  await devnet.stepUntilSettled(app.findButton(/^Cancel order/).waitFor());
  await expect
    .poll(() => client.fetchOpenOrders())
    .toMatchObject([{ price: "3.000", amount: "3.000", postOnly: true, info: { expiry_height: expect.any(Number) } }]);

  await app.findButton(/^Cancel order/).press("Enter");
  await devnet.stepUntilSettled(app.waitForText("No open orders."));
  await expect.poll(() => app.readRows("Exchange balances")).toContain("COIN | 100.000 | 0.000");
});

test("a rejected order shows its reason, and tokens go only to a valid address", async () => {
  const [key, recipient] = [devnet.deriveTraderKey(1), generateKey().address];
  const app = await openPage(devnet.nodeUrl);
  await app.importKey(key);
  await app.page.getByRole("link", { name: "ORE/USD" }).click();
  await app.page.getByRole("heading", { name: "ORE/USD" }).waitFor();
  await app.selectOption("Sell");
  await app.fillFields({ Price: "1", Amount: "2" });
  await app.findField("Time in force").selectOption("FOK");
  await app.waitForText("the order may be rejected");
  await app.submitOrder("Sell ORE", {});
  await devnet.stepUntilSettled(app.findActivity("Sell 2.000 ORE").getByText("Rejected", { exact: true }).waitFor());
  await app.selectOption("Closed orders");
  await app.waitForText("Rejected: too little liquidity");
  expect(await app.page.locator("body").innerText()).not.toMatch(/[a-z]_[a-z]/);
  await app.saveScreenshot("rejected");

  await app.openView("Funds");
  await app.selectOption("Send tokens");
  await app.fillFields({ Amount: "1.005", Recipient: recipient.slice(0, -6) + "qqqqqq" });
  await app.waitForText("invalid character or checksum");
  await app.fillFields({ Recipient: devnet.manifest.custody_address });
  await app.waitForText("custody account");
  await app.fillFields({ Recipient: key.address });
  await app.waitForText("recipient is the sending account");
  expect(await app.findButton("Review transfer").isDisabled()).toBe(true);
  await app.fillFields({ Recipient: recipient });
  await app.findButton("Review transfer").click();
  await app.saveScreenshot("review");
  await app.findButton("Send 1.005 KAL").click();
  await app.page.goto(`${devnet.nodeUrl}/#/lookup/${recipient}`);
  await devnet.stepUntil(async () => (await app.readRows("Exchange balances")).includes("KAL | 1.005 | 0.000 | 1.005"));
});

test("a memo with markup and control characters is shown as text", async () => {
  const markup = `<img src=x onerror=alert(1)><script>alert(1)</script>"'&amp;`;
  const { key } = await devnet.createFundedAccount();
  const app = await openPage(devnet.nodeUrl);
  await app.importKey(key);
  await app.openView("Funds");
  await app.submitWithdrawal("1.000", `${markup}\u202e\u001b[31m`);
  await app.selectOption("Withdrawals and refunds");
  await devnet.stepUntilSettled(app.waitForText(`${markup}\\u202e\\u001b[31m`));
  expect(await app.page.locator("main img, main script").count()).toBe(0);
  await app.saveScreenshot("hostile-memo");

  await app.page.getByRole("table", { name: "Withdrawals and refunds" }).getByRole("link").last().click();
  await app.page.getByRole("region", { name: "Withdrawal" }).getByText(`${markup}\\u202e`).waitFor();
  expect(await app.page.locator("main img, main script").count()).toBe(0);
});

test("every operator's weight, lag and hash agreement are shown", async () => {
  const app = await openPage(devnet.nodeUrl);
  await app.openView("Operators");
  await devnet.stepUntilSettled(app.waitForText("0 different, 0 unknown"));
  expect(await app.readRows("Bonded operators")).toEqual(
    Array(SIGNER_COUNT).fill(expect.stringMatching(/\| \d+\.\d\d% \|.*\| \d+ blocks? \|.*Agrees at \d+/)),
  );
});

test("an open page shows the trades of others without an HTTP request", async () => {
  const [maker, taker] = [2, 3].map((index) => devnet.createClient(devnet.deriveTraderKey(index)));
  await devnet.stepUntilSettled(maker.createOrder("ASH/COIN", "limit", "sell", "10", "1"));
  await devnet.stepUntilSettled(taker.deposit("COIN", "10", null, { allowStalled: true }));
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/trade/ASH-COIN`, devnet.deriveTraderKey(4));
  // No block is late at this interval, however slow the machine is.
  await app.reloadWithBlockInterval(3_600_000);
  await app.waitForText("No open orders.");
  await app.page.waitForLoadState("networkidle");
  const requestUrls: string[] = [];
  app.page.on("request", (request) => requestUrls.push(request.url()));
  for (let tradeCount = 1; tradeCount <= 5; tradeCount++) {
    await devnet.submitOrder(taker, "ASH/COIN", { side: "buy", type: "market", amount: "1" });
    await devnet.produceBlock();
    await expect.poll(() => app.readRows("Recent trades")).toHaveLength(tradeCount);
  }
  await expect.poll(() => app.readRows("Order book")).toEqual(["1.000 | 5.000 | 5.000", "No bids"]);
  await app.waitForText("24h volume5.000 ASH");
  await app.waitForText("Close1.000");
  expect(requestUrls).toEqual([]);
});

test("an open page needs no HTTP request to show what another program does to its account", async () => {
  const { key, client } = await devnet.createFundedAccount();
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/trade/ORE-COIN`, key);
  await app.reloadWithBlockInterval(3_600_000);
  await app.waitForText("No open orders.");
  await app.page.waitForLoadState("networkidle");
  const requestUrls: string[] = [];
  app.page.on("request", (request) => requestUrls.push(request.url()));
  app.page.on("websocket", (socket) => requestUrls.push(socket.url()));
  await devnet.stepUntilSettled(client.createOrder("ORE/COIN", "limit", "buy", "2", "1.5"));
  await app.waitForText("Open orders (1)");
  await app.openView("Funds");
  await app.selectOption("Withdrawals and refunds");
  await devnet.stepUntilSettled(client.withdraw("COIN", "5", key.address));
  await devnet.stepUntil(async () =>
    (await app.readRows("Withdrawals and refunds"))[0]?.includes("5.000 COIN | Paid |"),
  );
  await expect.poll(() => app.readRows("Exchange balances")).toContain("COIN | 92.000 | 3.000 | 95.000");
  await expect.poll(() => app.readRows("Ledger wallet")).toContain("COIN | 905.000");
  // The deposit form reads the cover once.
  expect(requestUrls.filter((url) => !url.endsWith("/favicon.svg"))).toEqual([expect.stringContaining("/v1/reserves")]);
});

// The page of `kaldera bench traders` imitates these requests and topics.
test("a page loads with two reads and one stream, and reconnects without a read", async () => {
  const key = devnet.deriveTraderKey(4);
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/trade/KAL-COIN`, key);
  await app.waitForText("No open orders.");
  const paths: string[] = [];
  const streams: { topics: string[]; close: () => Promise<void> }[] = [];
  app.page.on("request", (request) => paths.push(new URL(request.url()).pathname));
  await app.page.routeWebSocket("**/v1/stream", (socket) => {
    const [server, topics] = [socket.connectToServer(), [] as string[]];
    streams.push({ topics, close: () => socket.close() });
    socket.onMessage((text) => {
      const { topic } = JSON.parse(String(text));
      if (topic) topics.push(topic);
      server.send(text);
    });
  });
  await app.reloadWithBlockInterval(3_600_000);
  const marketTopics = ["book:KAL/COIN", "candles:KAL/COIN:1m", "overview:KAL/COIN"];
  const historyTopics = ["fills", "payouts", "token_transfers"].map((list) => `history:${key.address}:${list}`);
  const expected = ["blocks", ...marketTopics, ...historyTopics, `portfolio:${key.address}`, "rules", "status"].sort();
  const listTopics = (): string[][] => streams.map(({ topics }) => topics.toSorted());
  await expect.poll(listTopics).toEqual([expected]);
  await streams[0].close();
  await expect.poll(listTopics).toEqual([expected, expected]);
  await devnet.stepUntilSettled(devnet.createClient(key).createOrder("KAL/COIN", "limit", "sell", "1", "9"));
  await app.waitForText("Open orders (1)");
  expect(paths.filter((path) => path.startsWith("/v1/"))).toEqual(["/v1/status", "/v1/network"]);
});
