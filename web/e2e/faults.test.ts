import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { decodeKeyFile, type LedgerTransaction, signTransaction, TradingClient } from "@kaldera/client";
import type { Route } from "playwright-core";
import { expect, onTestFinished, test } from "vitest";
import { openPage, TradingPage } from "./browser.js";
import { registerDevnet } from "./devnet.js";

const devnet = registerDevnet();

/** With "http", no tab gets a trader stream, so that a test can intercept the submissions. */
async function openFundsView(
  transport: "stream" | "http" = "stream",
): Promise<{ app: TradingPage; client: TradingClient }> {
  const { key, client } = await devnet.createFundedAccount();
  const app = await openPage(devnet.nodeUrl);
  if (transport === "http") {
    await app.page.context().routeWebSocket("**/v1/trader-stream", (socket) => socket.close());
    await app.page.reload();
  }
  await app.importKey(key);
  await app.openView("Funds");
  return { app, client };
}

/** Produces blocks until the page shows count final payouts, and checks the total that left the exchange. */
async function expectPayouts(app: TradingPage, count: number, totalCoins: number): Promise<void> {
  await app.selectOption("Withdrawals and refunds");
  await devnet.stepUntil(async () => (await app.page.getByText("Paid", { exact: true }).count()) >= count);
  await expect.poll(() => app.readRows("Ledger wallet")).toContain(`COIN | ${900 + totalCoins}.000`);
  expect(await app.readRows("Withdrawals and refunds")).toHaveLength(count);
}

/** Holds the reads of path until the event release-reads. Unlike a held route, it also holds their timeout errors. */
function holdReads(app: TradingPage, path: string): Promise<void> {
  return app.page.evaluate((heldPath) => {
    const fetchFromNode = fetch;
    const release = new Promise((resolve) => addEventListener("release-reads", resolve));
    window.fetch = async (target, init) => {
      if (String(target).includes(heldPath)) await release;
      return fetchFromNode(target, init);
    };
  }, path);
}

/** Returns whether no transaction is left in the list. */
async function dismissFinalActivities(app: TradingPage): Promise<boolean> {
  await app.findButton("Dismiss").evaluateAll((buttons: HTMLElement[]) => buttons.forEach((button) => button.click()));
  return (await app.page.getByRole("article").count()) === 0;
}

test("a withdrawal that a fork drops is rolled back, resubmitted and paid once", async () => {
  const { app, client } = await openFundsView();
  // A fork drops each transaction at random, so the test withdraws until one is dropped.
  let withdrawalCount = 0;
  for (let isDropped = false; !isDropped; withdrawalCount++) {
    const transactionId = await app.submitWithdrawal("1.000");
    await devnet.produceBlock();
    await app.waitForText("Not yet paid");
    for (const depth of [1, 2]) {
      if (!isDropped) await devnet.forkChain(depth);
      isDropped = (await client.api.getLedgerTransaction(transactionId)).status !== "included";
    }
    if (!isDropped) await devnet.stepUntil(() => dismissFinalActivities(app));
  }
  await app.waitForText("A fork removed it from its block");
  await app.waitForText(`Max ${101 - withdrawalCount}.000`);
  await app.saveScreenshot("fork");
  await expectPayouts(app, withdrawalCount, withdrawalCount);
});

test("a fork that removes the user's order also removes its fill, and the order executes once", async () => {
  const maker = devnet.createClient(devnet.deriveTraderKey(0));
  await devnet.stepUntilSettled(maker.createOrder("ORE/COIN", "limit", "sell", "4", "2"));
  const { app, client } = await openFundsView();
  await app.openView("Trade");
  await app.openMarket("ORE/COIN");
  await app.submitOrder("Buy ORE", { Price: "2", Amount: "10" });
  await app.waitForSubmission("Buy 10.000 ORE");
  await devnet.produceBlock();
  await app.waitForText("Included, not yet final");
  await expect.poll(() => app.readRows("Order book")).toEqual(["No asks", "2.000 | 6.000 | 6.000"]);

  await devnet.setHold(client.address, true);
  await devnet.forkChain(1);
  await app.waitForText("A fork removed it from its block");
  await app.waitForText("No open orders.");
  await expect.poll(() => app.readRows("Order book")).toEqual(["2.000 | 4.000 | 4.000", "No bids"]);
  await expect.poll(() => app.readRows("Recent trades")).toEqual([]);
  await expect.poll(() => app.readRows("Exchange balances")).toContain("COIN | 100.000 | 0.000");

  await devnet.setHold(client.address, false);
  await devnet.stepUntilSettled(app.findActivity("Buy 10.000 ORE").waitFor({ state: "detached" }));
  await expect.poll(() => app.readRows("Exchange balances")).toContain("COIN | 80.000 | 12.000");
  expect(await client.fetchMyTrades()).toHaveLength(1);
});

test("a withdrawal whose reply is lost is paid once", async () => {
  const { app } = await openFundsView("http");
  await app.page.route("**/v1/submissions", async (route) => {
    await route.fetch({ postData: { ...route.request().postDataJSON(), until: "mempool" } });
    await route.abort();
  });
  await app.submitWithdrawal("5.000");
  await expectPayouts(app, 1, 5);
  await app.page.unrouteAll({ behavior: "wait" });
  await app.waitForText("was paid by");
});

test("a withdrawal that never reached the node is resubmitted after a reload, without the key", async () => {
  const { app } = await openFundsView("http");
  await app.page.route("**/v1/submissions", (route) => route.abort());
  await app.submitWithdrawal("5.000");
  await app.waitForText("Outcome unknown; do not repeat");
  await app.page.reload();
  await app.page.unrouteAll();
  await app.waitForText("Locked");
  await expectPayouts(app, 1, 5);
});

test("a stored withdrawal whose record is damaged is shown as unknown", async () => {
  const { app } = await openFundsView("http");
  await app.page.route("**/v1/submissions", (route) => route.abort());
  const transactionId = await app.submitWithdrawal("5.000");
  await app.page.evaluate((id) => {
    const storageKey = Object.keys(localStorage).find((key) => key.endsWith(id)) as string;
    localStorage[storageKey] = localStorage[storageKey].replace(/"expiryHeight":\d+/, '"expiryHeight":0');
  }, transactionId);
  await app.page.reload();
  await app.waitForText("expiryHeight is 0");
  await app.waitForText("Outcome unknown; do not repeat");
});

test("a payment whose tab closes while it is sending is tracked by the next tab, which warns of a repeat", async () => {
  const { app } = await openFundsView("http");
  const forwarding = new Promise((resolve) => {
    void app.page.route("**/v1/submissions", (route) => {
      resolve(route.fetch({ postData: { ...route.request().postDataJSON(), until: "mempool" } }));
    });
  });
  const reviewWithdrawal = async (tab: TradingPage): Promise<void> => {
    await tab.selectOption("Withdraw");
    await tab.fillFields({ Amount: "5" });
    await tab.findButton("Review withdrawal").click();
  };
  await reviewWithdrawal(app);
  await app.findButton("Withdraw 5.000 COIN").click();
  await forwarding;
  await app.waitForText("Sending");
  const nextTab = new TradingPage(await app.page.context().newPage());
  await app.page.close();
  await nextTab.page.goto(`${devnet.nodeUrl}/#/funds`);
  await reviewWithdrawal(nextTab);
  await nextTab.waitForText("This would be a second one");
  await nextTab.findButton("Close").click();
  await expectPayouts(nextTab, 1, 5);
});

test("a repeated deposit needs a confirmation while the first is unconfirmed", async () => {
  const { app } = await openFundsView("http");
  await app.page.route("**/v1/submissions", (route) => route.abort());
  for (let index = 0; index < 2; index++) {
    await app.fillFields({ Amount: "5" });
    const override = app.findField("Deposit anyway");
    if (await override.isVisible()) await override.check();
    await app.findButton("Deposit COIN").click();
    await app
      .findActivity("Deposit 5.000 COIN")
      .filter({ hasText: /^Unknown/ })
      .first()
      .waitFor();
  }
  await app.waitForText("This would be a second one");
  expect(await app.findActivity("Deposit 5.000 COIN").count()).toBe(1);
  // The client signs no deposit during the retry delay that follows a failed request.
  await app.page.unrouteAll({ behavior: "wait" });
  await app.waitForText("In the mempool");
  await app.findButton("Deposit 5.000 COIN").click();
  await expect.poll(() => app.findActivity("Deposit 5.000 COIN").count()).toBe(2);
  await devnet.stepUntil(async () => (await app.readRows("Ledger wallet")).includes("COIN | 890.000"));
});

test("a payment that one tab gives up is not shown as failed while a second tab can execute it", async () => {
  const { app } = await openFundsView("http");
  // The node declines the first tab's payment and its no-op. It has accepted the second tab's copy.
  const refusal = { status: 503, json: { code: "overloaded", detail: "busy" } };
  const declinedTransactions = new Set<string>();
  await app.page.route("**/v1/submissions", (route) => {
    for (const encoded of route.request().postDataJSON().transactions) declinedTransactions.add(encoded);
    return route.fulfill(refusal);
  });
  await app.selectOption("Withdraw");
  await app.fillFields({ Amount: "5" });
  await app.findButton("Review withdrawal").click();
  await app.findButton("Withdraw 5.000 COIN").click();
  await expect.poll(() => declinedTransactions.size).toBe(1);
  const secondTab = new TradingPage(await app.page.context().newPage());
  await secondTab.page.goto(`${devnet.nodeUrl}/#/funds`);
  await secondTab.waitForText("In the mempool");
  const notice = app.findActivity("Withdraw 5.000 COIN");
  // The first tab gives up after 30 s.
  await expect
    .poll(async () => declinedTransactions.size > 1 || /^Not executed/.test(await notice.innerText()))
    .toBe(true);
  expect(await notice.innerText()).not.toMatch(/^Not executed/);
  await app.page.unrouteAll({ behavior: "wait" });
  const settled = notice.filter({ hasText: /^(Final|Not executed)/ });
  expect(await devnet.stepUntilSettled(settled.innerText())).toMatch(/^Final/);
  await expectPayouts(secondTab, 1, 5);
});

test("an order that has executed is not shown as failed although its repeated request is declined", async () => {
  const { app } = await openFundsView("http");
  await app.openView("Trade");
  await app.openMarket("ASH/COIN");
  const declineRepetition = async (route: Route): Promise<void> => {
    await route.fetch({ postData: { ...route.request().postDataJSON(), until: "mempool" } });
    await route.fulfill({ status: 503, json: { code: "overloaded", detail: "busy", pause_orders: true } });
  };
  await app.page.route("**/v1/submissions", declineRepetition, { times: 1 });
  await app.submitOrder("Buy ASH", { Price: "1", Amount: "2" });
  const notice = app.findActivity("Buy 2.000 ASH").filter({ hasText: /^(Included|Final|Not executed)/ });
  expect(await devnet.stepUntilSettled(notice.innerText())).toContain("The order was placed");
});

test("six tabs that follow a pending withdrawal leave a connection for other requests", async () => {
  const { app } = await openFundsView("http");
  await app.submitWithdrawal("5.000");
  for (let index = 1; index < 6; index++) {
    const tab = new TradingPage(await app.page.context().newPage());
    await tab.page.goto(devnet.nodeUrl);
    await tab.waitForText("In the mempool");
  }
  await app.page.bringToFront();
  await app.submitWithdrawal("2.000");
  await expectPayouts(app, 2, 7);
});

test("a page whose stream is silent polls at once, and still does after its node was unreachable", async () => {
  const app = await openPage(devnet.nodeUrl);
  let isSilent = false;
  await app.page.routeWebSocket("**/v1/stream", (socket) => {
    socket.connectToServer().onMessage((text) => isSilent || socket.send(text));
  });
  await app.page.reload();
  await devnet.stepUntil(async () => (await app.readRows("Order book")).length > 0);
  const pollingNotice = app.page.getByText("No updates arrive over WebSocket");
  // The page requests the next status only after it has handled the previous one.
  const waitForTwoPolls = async (): Promise<void> => {
    for (let index = 0; index < 2; index++) await app.page.waitForRequest("**/v1/status");
  };
  isSilent = true;
  await devnet.produceBlock();
  const { height } = await (await app.page.waitForResponse("**/v1/status")).json();
  await app.waitForText(`Block ${height.toLocaleString("en-US")} ·`);
  expect(await app.readNodeStatus()).not.toBe("Live");
  await pollingNotice.waitFor();
  await app.page.route("**/v1/status", (route) => route.abort());
  await app.waitForText("Disconnected from the node.");
  await waitForTwoPolls();
  expect(await pollingNotice.isVisible()).toBe(true);
});

test("a polling page marks its data while a late answer postpones the next poll", async () => {
  const app = await openPage(devnet.nodeUrl);
  let isSilent = false;
  await app.page.routeWebSocket("**/v1/stream", (socket) => {
    socket.connectToServer().onMessage((text) => isSilent || socket.send(text));
  });
  await app.page.reload();
  await devnet.stepUntil(async () => (await app.readRows("Order book")).length > 0);
  isSilent = true;
  await app.waitForText("No updates arrive over WebSocket");
  const heldRequest = await new Promise<Route>((resolve) => void app.page.route("**/v1/status", resolve, { times: 1 }));
  await expect.poll(() => app.readNodeStatus()).toBe("No answer");
  await heldRequest.continue();
  const warning = app.page.getByText("Prices and balances may be outdated.");
  await warning.waitFor();
  await warning.waitFor({ state: "detached" });
});

test("while the node restarts the page claims no outcome and refuses to sign, and then it recovers", async () => {
  const { app, client } = await openFundsView();
  await app.openView("Trade");
  await app.submitOrder("Buy KAL", { Price: "2", Amount: "1" });
  await app.waitForText("Waiting for a block");
  await app.fillFields({ Price: "3", Amount: "1" });
  await devnet.killNode(0);
  await app.waitForText("Disconnected from the node.");
  expect(await app.findActivity("Buy 1.000 KAL").innerText()).toContain("Outcome unknown; do not repeat");
  expect(await app.findButton("The node is not live").isDisabled()).toBe(true);
  await app.saveScreenshot("disconnected");
  // The other nodes learn the sequence number of the page's order only from a block.
  await devnet.produceBlock();
  await devnet.stepUntilSettled(client.createOrder("KAL/COIN", "limit", "buy", "2", "3.5"));

  // Without a ledger and without peers, the restarted node stays in the syncing state.
  await devnet.killLedger();
  const peers = devnet.manifest.nodes.slice(1);
  for (const { pid } of peers) process.kill(pid, "SIGSTOP");
  try {
    devnet.startNode(0);
    await app.waitForText("This node is syncing.");
    expect(await app.readNodeStatus()).toBe("Syncing");
    expect(await app.findButton("The node is not live").isDisabled()).toBe(true);
    await app.saveScreenshot("syncing");
  } finally {
    for (const { pid } of peers) process.kill(pid, "SIGCONT");
  }
  await devnet.startLedger();

  await devnet.stepUntilSettled(app.submitOrder("Buy KAL", {}));
  await devnet.stepUntil(async () => (await app.readRows("Open orders")).length === 3);
  await expect
    .poll(() => app.readRows("Order book"))
    .toEqual(["No asks", "3.500 | 2.000 | 2.000", "3.000 | 1.000 | 3.000", "2.000 | 1.000 | 4.000"]);
});

test("the page is not live while its node is paused, or while the ledger produces no block", async () => {
  const app = await openPage(devnet.nodeUrl);
  const waitUntilLive = (): Promise<void> => devnet.stepUntil(async () => (await app.readNodeStatus()) === "Live");
  const { pid } = devnet.manifest.nodes[0];
  await waitUntilLive();
  process.kill(pid, "SIGSTOP");
  try {
    await expect.poll(() => app.readNodeStatus()).toBe("No answer");
  } finally {
    process.kill(pid, "SIGCONT");
  }
  await waitUntilLive();
  await app.page.clock.install();
  await expect.poll(() => app.page.clock.fastForward(5000).then(() => app.readNodeStatus())).toBe("No blocks");
  await waitUntilLive();
});

// A devnet this small backfills too fast to observe, so the test edits the node's responses.
test("incomplete history is marked on the page and on its lists", async () => {
  const { app, client } = await openFundsView();
  const coverage = { complete: false, missing: [{ from: 1, to: 2 }], pruned: false, retained_from: 1 };
  await app.reloadWithEditedStream(({ status, history }) => {
    if (status) status.history = coverage;
    if (history) history.coverage = coverage;
  });
  await app.waitForText("History is incomplete.");
  await app.waitForText("Records may be missing");
  await app.saveScreenshot("history-incomplete");
  Object.assign(coverage, { complete: true, missing: [] });
  await devnet.stepUntilSettled(client.deposit("COIN", "1", null, { allowStalled: true }));
  await app.page.getByText("Records may be missing").waitFor({ state: "detached" });
  await app.page.getByText("History is incomplete.").waitFor({ state: "detached" });
});

test("incomplete history is marked beside another warning, and an order then needs a confirmation", async () => {
  const { app } = await openFundsView();
  const coverage = { complete: false, missing: [{ from: 1, to: 2 }], pruned: false, retained_from: 1 };
  let isStale = false;
  await app.openView("Trade");
  await app.reloadWithEditedStream(({ status, overview }) => {
    if (status) Object.assign(status, { history: coverage, stale: isStale });
    if (overview) overview.history = coverage;
  });
  await app.fillFields({ Price: "4", Amount: "1" });
  await app.waitForText("No trades yet.");
  await expect.poll(() => app.readRows("Exchange balances")).not.toEqual([]);
  await devnet.produceBlocks(2);
  await app.waitForText("cannot fully check");
  isStale = true;
  await devnet.stepUntilSettled(app.waitForText("Prices and balances may be outdated."));
  expect(await app.page.getByText("History is incomplete.").count()).toBe(1);
});

test("balances that the node is late in reading are marked until their next snapshot", async () => {
  const { app, client } = await openFundsView();
  let isDelayed = false;
  await app.reloadWithEditedStream((message) => {
    if (message.portfolio && isDelayed) Object.assign(message, { type: "delayed", portfolio: undefined });
  });
  await expect.poll(() => app.readRows("Exchange balances")).not.toEqual([]);
  for (const state of ["visible", "detached"] as const) {
    isDelayed = state === "visible";
    await devnet.stepUntilSettled(client.deposit("COIN", "1", null, { allowStalled: true }));
    await app.page.getByText("This data may be outdated.").first().waitFor({ state });
    const walletPanel = app.page.locator("section[aria-label='Ledger wallet']");
    await walletPanel.getByText("This data may be outdated.").waitFor({ state });
  }
});

test("a polling page marks balances whose read is late, although the status is not", async () => {
  const { app } = await openFundsView();
  let isSilent = false;
  await app.page.routeWebSocket("**/v1/stream", (socket) => {
    socket.connectToServer().onMessage((text) => isSilent || socket.send(text));
  });
  await app.page.reload();
  await expect.poll(() => app.readRows("Exchange balances")).not.toEqual([]);
  isSilent = true;
  await app.waitForText("No updates arrive over WebSocket");
  await expect.poll(() => app.readRows("Exchange balances")).not.toEqual([]);
  await holdReads(app, "/portfolio");
  await devnet.produceBlock();
  await app.page.getByText("This data may be outdated. The node is late").first().waitFor();
  await app.page.evaluate(() => dispatchEvent(new Event("release-reads")));
  await app.page.getByText("This data may be outdated.").first().waitFor({ state: "detached" });
});

test("a list that no topic covers is marked while its read is late", async () => {
  const { key, client } = await devnet.createFundedAccount();
  const orders = Array.from({ length: 26 }, () => client.createOrder("KAL/COIN", "limit", "buy", "1", "3"));
  await devnet.stepUntilSettled(Promise.all(orders));
  const app = await openPage(devnet.nodeUrl);
  await app.importKey(key);
  await app.findButton("Next").click();
  await expect.poll(() => app.readRows("Open orders")).toHaveLength(1);
  await holdReads(app, "/orders");
  await devnet.stepUntilSettled(client.cancelAllOrders());
  await app.page.getByText("This data may be outdated. The node is late").first().waitFor();
  await app.page.evaluate(() => dispatchEvent(new Event("release-reads")));
  await app.page.getByText("This data may be outdated.").first().waitFor({ state: "detached" });
});

// This test halts the devnet, so it is the last one.
test("after an unsealed custody transfer the page shows the halt and offers no deposit, and calls end", async () => {
  const { app, client } = await openFundsView();
  await app.waitForText("Custody address");
  await devnet.setHold(client.address, true);
  await client.submitOperations({ kind: "cancel_all", market: 0 });
  await app.fillFields({ Amount: "5" });
  const override = app.findField("Deposit anyway");
  if (await override.isVisible()) await override.check();
  await app.findButton("Deposit COIN").click();
  await app.waitForSubmission("Deposit 5.000 COIN");
  const transactionId = await submitUnsealedTransfer(client);
  await devnet.stepUntilSettled(app.waitForText("Do not deposit."));
  await app.page.getByText("Evidence", { exact: true }).click();
  await app.waitForText(`Transaction: ${transactionId}`);
  expect(await app.findButton("The node is not live").isDisabled()).toBe(true);
  expect(await app.page.getByText("Custody address").count()).toBe(0);
  expect(await app.readNodeStatus()).toBe("Halted");
  await app.saveScreenshot("halted");
  expect(await app.findActivity("Deposit 5.000 COIN").innerText()).toContain("halted after a theft from custody");
  await app.page.getByRole("link", { name: transactionId }).click();
  await app.waitForText(/is a theft from custody: \d operators signed it/);
  await app.saveScreenshot("theft-lookup");
  await app.openView("Operators");
  await expect.poll(() => app.readRows("Bonded operators")).toContainEqual(expect.stringContaining("Signed a theft"));
  await app.saveScreenshot("theft-operators");
  await app.openView("Account");
  await app.findButton("Verify balances").click();
  await app.waitForText("Nodes prove no balance after a theft");
  expect(await client.fetchStatus()).toMatchObject({ status: "shutdown" });
  expect((await client.fetchBalance()).total.COIN).toBe("100.000");
  expect(await client.fetchDeposits()).toMatchObject([{ amount: "100.000" }]);
  expect(await client.fetchOpenOrders()).toHaveLength(0);
  await expect(client.fetchDepositAddress("COIN")).rejects.toMatchObject({ code: "halted" });

  const expectedError = { name: "OutcomeUnknown", message: expect.stringContaining("halted the exchange") };
  await expect(client.waitUntilFinal()).rejects.toMatchObject(expectedError);
  await expect(client.withdraw("COIN", "5")).rejects.toMatchObject(expectedError);
  const oneNodeClient = new TradingClient({ urls: [devnet.nodeUrl], signer: devnet.deriveTraderKey(0) });
  onTestFinished(() => oneNodeClient.close());
  await expect(oneNodeClient.cancelAllOrders()).rejects.toMatchObject(expectedError);
});

/** Signs a transfer out of custody with the keys of all the devnet's nodes, and returns its id. */
async function submitUnsealedTransfer(client: TradingClient): Promise<string> {
  const keySignatureBytes = 32 + 64;
  const { chainId, custodyAddress } = await client.loadNetwork();
  const custody = await client.api.getLedgerAccount(custodyAddress);
  const transaction: LedgerTransaction = {
    sender: custodyAddress,
    lane: 1,
    sequence: 0,
    authorityVersion: custody.authority_version,
    expiryHeight: 0,
    operations: [{ kind: "transfer", to: client.address, coin: "COIN", amount: 1n, memo: "" }],
  };
  const { operators } = await client.api.getSigners();
  const signerKeys = operators.filter((operator) => operator.is_signer).map((operator) => operator.signing_key);
  const copies: Uint8Array[] = [];
  for (const { directory } of devnet.manifest.nodes) {
    const key = decodeKeyFile(await readFile(join(directory, "signing.key"), "utf8"));
    if (!signerKeys.includes(Buffer.from(key.publicKey).toString("hex"))) continue;
    copies.push((await signTransaction(chainId, transaction, key)).encoded);
  }
  const signatures = copies.map((encoded) => encoded.slice(-keySignatureBytes));
  const merged = Buffer.concat([
    copies[0].slice(0, -keySignatureBytes - 1),
    Uint8Array.of(copies.length),
    ...signatures,
  ]);
  const [result] = (await client.api.submitTransactions([merged.toString("base64")])).results;
  expect(result).toMatchObject({ code: "accepted" });
  return result.id;
}
