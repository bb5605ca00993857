import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import {
  buildWithdrawal,
  decodeGenesis,
  encodeOperation,
  OfflineClient,
  parseAmount,
  PermissionDenied,
  buildOrder,
  generateKey,
  InsufficientFunds,
  OrderNotFound,
  OutcomeUnknown,
  type Submission,
  type SubmissionRecord,
  type Trade,
  TradingClient,
} from "@kaldera/client";
import { expect, onTestFinished, test, vi } from "vitest";
import { Trust } from "../client/src/node/trust.js";
import { isReachable, registerDevnet, runCommand } from "./devnet.js";

const devnet = registerDevnet();

/** Reads a stream in the background, until its client is closed, into the returned array. */
function collectStream<T>(stream: AsyncIterable<T>): T[] {
  const items: T[] = [];
  void (async () => {
    for await (const item of stream) items.push(item);
  })();
  return items;
}

/** Makes clients submit over HTTP until the test ends, so that a test can intercept their requests. */
function refuseStreams(): void {
  const spy = vi.spyOn(Trust.prototype, "acceptsNetworkId").mockImplementation(() => {
    throw new Error("the handshake has failed");
  });
  onTestFinished(() => spy.mockRestore());
}

test("ladders and orders travel on the trader stream, whose compact outcomes equal the node's lookups", async () => {
  const symbol = "ASH/USD";
  const signer = devnet.deriveTraderKey(3);
  const records: SubmissionRecord[] = [];
  const maker = devnet.createClient(signer, undefined, { beforeSubmit: (record) => void records.push(record) });
  const submissions: Submission[] = [];
  const requests = vi.spyOn(globalThis, "fetch");
  onTestFinished(() => requests.mockRestore());
  const execute = async <T>(call: Promise<T>): Promise<T> => {
    const result = await devnet.stepUntilSettled(call);
    submissions.push(maker.resumeSubmission(records.at(-1) as SubmissionRecord));
    await devnet.stepUntilSettled(maker.waitUntilFinal());
    const { outcome } = (submissions.at(-1) as Submission).progress;
    const { operations, inclusion, summary } = (await maker.api.findTransaction(outcome?.id ?? "")) ?? {};
    expect(outcome).toEqual(expect.objectContaining({ operations, inclusion, summary }));
    return result;
  };
  const first = await execute(
    maker.replaceLadder(
      symbol,
      [],
      [
        ["9", "10"],
        ["7", "10"],
        ["8", "10"],
      ],
    ),
  );
  const [{ order_id: keptId }, { order_id: reducedId }] = first.quotes;
  const second = await execute(
    maker.replaceLadder(
      symbol,
      [["1", "10"]],
      [
        ["7", "10"],
        ["8", "4"],
      ],
      { postOnly: true },
    ),
  );
  expect(second).toMatchObject({
    cancelledCount: 1,
    quotes: [
      { side: "buy", status: "rejected", reason: { code: "insufficient_balance" } },
      { order_id: keptId, status: "kept" },
      { order_id: reducedId, status: "reduced", quantity: "4.000" },
    ],
  });
  expect(await execute(maker.reduceOrder(keptId, "6"))).toMatchObject({ id: keptId, remaining: "6.000" });
  await expect(maker.reduceOrder(keptId, "7")).rejects.toThrow("must be below the 6.000");
  const reductions = Promise.allSettled([maker.reduceOrder(keptId, "3"), maker.reduceOrder(keptId, "5")]);
  expect(await execute(reductions)).toMatchObject([
    { value: { remaining: "3.000" } },
    { reason: { name: "InvalidOrder" } },
  ]);
  expect(await maker.fetchOrder(keptId)).toMatchObject({ remaining: "3.000" });
  const ask = { symbol, type: "limit", side: "sell", amount: "1", price: "9" } as const;
  await execute(maker.createOrders([{ ...ask, params: { timeInForce: "IOC" } }, { ...ask, side: "buy" }, ask]));
  await execute(maker.cancelOrders([keptId, "1"]));
  expect(await execute(maker.replaceLadder(symbol, [], []))).toMatchObject({ quotes: [], cancelledCount: 2 });
  expect(requests.mock.calls.filter(([url]) => String(url).endsWith("/v1/submissions"))).toEqual([]);
});

test("orders and market data have CCXT's structures", async () => {
  const symbol = "KAL/COIN";
  const seller = devnet.createClient(devnet.deriveTraderKey(0));
  const { client: buyer } = await devnet.createFundedAccount();
  const [orderEvents, fillEvents, balances] = [
    collectStream(buyer.watchOrders(symbol)),
    collectStream(buyer.watchMyTrades()),
    collectStream(buyer.watchBalance()),
  ];
  await expect.poll(() => [orderEvents, fillEvents, balances].every(({ length }) => length > 0)).toBe(true);
  expect((await buyer.loadMarkets())[symbol]).toMatchObject({
    base: "KAL",
    quote: "COIN",
    maker: "0.0010",
    taker: "0.0020",
  });

  const ask = await devnet.stepUntilSettled(
    seller.createOrder(symbol, "limit", "sell", "10", "4.2", { postOnly: true }),
  );
  expect(await devnet.stepUntilSettled(seller.editOrder(ask.id, symbol, "limit", "sell", "8", "4"))).toMatchObject({
    id: ask.id,
    status: "open",
    price: "4.000",
    amount: "8.000",
  });
  const clientOrderId = "18446744073709551615";
  const bid = await devnet.stepUntilSettled(
    buyer.createOrder(symbol, "market", "buy", "5", undefined, { clientOrderId }),
  );
  expect(bid).toMatchObject({
    id: clientOrderId,
    status: "closed",
    filled: "5.000",
    remaining: "0.000",
    price: undefined,
  });

  const execution = { cost: "20.000", average: "4.000000", fee: { currency: "KAL", cost: "0.010" } };
  expect(await buyer.fetchOrder(clientOrderId)).toMatchObject(execution);

  const trade = { symbol, side: "buy", price: "4.000", amount: "5.000", cost: "20.000" };
  expect(await buyer.fetchTrades(symbol)).toMatchObject([trade]);
  expect(await seller.fetchMyTrades(symbol)).toMatchObject([
    { side: "sell", order: ask.id, takerOrMaker: "maker", fee: { currency: "COIN", cost: "0.020" } },
  ]);
  expect(await buyer.fetchTicker(symbol)).toMatchObject({
    last: "4.000",
    ask: "4.000",
    baseVolume: "5.000",
    percentage: "0.00",
  });
  expect(await buyer.fetchOHLCV(symbol, "1h", 1)).toEqual([
    [expect.any(Number), "4.000", "4.000", "4.000", "4.000", "5.000"],
  ]);
  expect(await buyer.fetchOrderBook(symbol)).toMatchObject({ bids: [], asks: [["4.000", "3.000"]] });
  expect(await buyer.fetchBalance()).toMatchObject({ free: { COIN: "80.000" }, KAL: { free: "4.990", used: "0.000" } });
  expect(await seller.fetchOpenOrders(symbol)).toMatchObject([{ id: ask.id, filled: "5.000" }]);
  await expect.poll(() => fillEvents.flatMap(({ items }) => items)).toMatchObject([trade]);
  await expect
    .poll(() => orderEvents.flatMap(({ items }) => items))
    .toMatchObject([{ id: clientOrderId, status: "closed" }]);
  await expect.poll(() => balances.at(-1)?.total.COIN).toBe("80.000");

  expect(await devnet.stepUntilSettled(seller.cancelOrder(ask.id))).toMatchObject({
    status: "canceled",
    remaining: "3.000",
  });
  const [last] = await devnet.stepUntilSettled(
    Promise.all([seller.createOrder(symbol, "limit", "sell", "1", "9"), seller.cancelAllOrders()]),
  );
  expect(await seller.fetchOrder(last.id)).toMatchObject({ status: "canceled" });
  expect(await devnet.stepUntilSettled(seller.cancelAllOrders(symbol))).toHaveProperty("height");
  expect(await seller.fetchClosedOrders()).toEqual([]);
  expect(await buyer.fetchClosedOrders(null, null, null)).toMatchObject([{ id: clientOrderId }]);
  expect((await seller.fetchCanceledOrders()).map(({ price }) => price)).toEqual(["4.200", "4.000", "9.000"]);
  await expect(seller.fetchOrder("1")).rejects.toThrow(OrderNotFound);
  await expect(devnet.stepUntilSettled(seller.cancelOrder(ask.id))).rejects.toThrow(OrderNotFound);
  await expect(devnet.stepUntilSettled(buyer.createOrder(symbol, "limit", "buy", "100", "1"))).rejects.toThrow(
    InsufficientFunds,
  );
});

test("deposits, withdrawals and transfers have CCXT's structures", async () => {
  const sponsor = devnet.createClient(devnet.deriveTraderKey(1));
  const { client } = await devnet.createFundedAccount();
  const recipient = generateKey().address;
  const { address, tag } = await client.fetchDepositAddress("USD");
  expect(address).toBe(devnet.manifest.custody_address);

  await devnet.stepUntilSettled(sponsor.deposit("USD", "7", tag));
  expect(await devnet.stepUntilSettled(client.deposit("USD", "3", "not a command"))).toMatchObject({
    status: "failed",
    info: { status: "refunded" },
  });
  expect(
    await devnet.stepUntilSettled(sponsor.transfer("ORE", "1.005", sponsor.address, client.address)),
  ).toMatchObject({ amount: "1.005" });
  const { id } = await devnet.stepUntilSettled(client.withdraw("USD", "2", recipient, "invoice 7"));
  await devnet.stepUntil(async () => (await client.fetchWithdrawals())[0].status === "ok");

  expect(await client.fetchWithdrawals("USD")).toMatchObject([
    { id, txid: expect.any(String), address: recipient, tag: `kaldera:withdrawal:${id} invoice 7` },
  ]);
  expect(await client.fetchDeposits("USD")).toMatchObject([
    { amount: "7.000", addressFrom: sponsor.address, status: "ok" },
    { amount: "3.000", status: "failed" },
  ]);
  expect((await client.fetchBalance()).total).toMatchObject({ USD: "5.000", ORE: "1.005" });
  expect((await client.api.getLedgerAccount(recipient)).balances.USD).toBe("2.000");
});

test("of equal withdrawals by two clients with one key, each reported success is paid", async () => {
  const { key, client } = await devnet.createFundedAccount();
  const calls = [devnet.createClient(key), devnet.createClient(key)].map((caller) => caller.withdraw("COIN", "5"));
  const results = (await devnet.stepUntilSettled(Promise.allSettled(calls))).filter((result) => "value" in result);
  for (const { value } of results) await devnet.stepUntilSettled(client.waitForWithdrawal(value.id));
  expect(results.length).toBeGreaterThan(0);
  expect((await client.api.getLedgerAccount(key.address)).balances.COIN).toBe(`${900 + 5 * results.length}.000`);
  expect((await client.api.listAccountRecords(key.address, "rejections")).items).toEqual([]);
});

test("batches report each order, history pages by whole blocks, and the ledger adds up to the proved balance", async () => {
  const symbol = "ASH/COIN";
  const seller = devnet.createClient(devnet.deriveTraderKey(3));
  const { client: buyer } = await devnet.createFundedAccount();
  const tickers = collectStream(buyer.watchTicker(symbol));
  const ask = { symbol, type: "limit", side: "sell", amount: "1", price: "1" } as const;
  const orders = await devnet.stepUntilSettled(
    seller.createOrders([...Array(102).fill(ask), { ...ask, amount: "999999999" }]),
  );
  expect(orders.map(({ status }) => status)).toEqual([...Array(102).fill("open"), "rejected"]);
  await devnet.stepUntilSettled(buyer.deposit("COIN", "10"));
  await devnet.stepUntilSettled(buyer.createOrder(symbol, "limit", "buy", "101", "1"));
  await expect(seller.cancelOrder(orders[101].id, "KAL/COIN")).rejects.toThrow(OrderNotFound);
  expect(await devnet.stepUntilSettled(seller.cancelOrders([orders[0].id, orders[101].id], symbol))).toMatchObject([
    { id: orders[0].id, status: "rejected" },
    { id: orders[101].id, status: "canceled" },
  ]);
  await expect.poll(() => tickers.at(-1)?.baseVolume).toBe("101.000");

  const trades = await buyer.fetchMyTrades(symbol, 1, 100);
  expect(trades).toHaveLength(101);
  expect(await buyer.fetchMyTrades(symbol, null, null, { until: trades[0].timestamp })).toHaveLength(101);
  expect(await buyer.fetchMyTrades(symbol, null, null, { until: trades[0].timestamp - 1 })).toEqual([]);

  await devnet.stepUntilSettled(buyer.withdraw("COIN", "2"));
  await devnet.stepUntilSettled(buyer.transfer("ASH", "3", buyer.address, seller.address));
  const { total, height } = await buyer.fetchBalance();
  for (const code of ["COIN", "ASH"]) {
    let sum = 0n;
    for (const { direction, amount, fee } of await buyer.fetchLedger(code, 1, 1000)) {
      sum += (direction === "in" ? 1n : -1n) * parseAmount(amount, 3) - parseAmount(fee?.cost ?? "0", 3);
    }
    expect(sum).toBe(parseAmount(total[code], 3));
  }
  const genesis = decodeGenesis(await (await fetch(`${devnet.nodeUrl}/v1/genesis`)).text());
  await devnet.stepUntil(() =>
    buyer.fetchVerifiedBalance(genesis).then(
      (proved) => proved.height >= height,
      () => false,
    ),
  );
  expect((await buyer.fetchVerifiedBalance(genesis)).total).toEqual(total);
  expect(await buyer.fetchStatement()).toContain(`closing_balance,ASH,,${total.ASH},`);
  expect(await buyer.fetchStatement(null, trades[0].timestamp - 1)).toContain("closing_balance,ASH,,0.000,");
  expect(await buyer.fetchReserves()).toMatchObject({ is_backed: true });
});

test("a trade-only key trades and sets the dead-man switch until it is revoked", async () => {
  const { client: owner } = await devnet.createFundedAccount();
  // With every coin on the exchange, the owner has none with which to create the key's ledger account.
  const { balances } = await owner.api.getLedgerAccount(owner.address);
  for (const [code, amount] of Object.entries(balances)) await devnet.stepUntilSettled(owner.deposit(code, amount));
  const key = generateKey(owner.address);
  const bot = devnet.createClient(key);
  await devnet.stepUntilSettled(owner.grantTradeKey(key.grantId ?? "", 86_400_000));
  const { id } = await devnet.stepUntilSettled(bot.createOrder("KAL/COIN", "limit", "buy", "1", "3"));
  const result = await devnet.stepUntilSettled(bot.cancelAllOrdersAfter(60_000));
  expect(result).toMatchObject({ account: owner.address, orderCount: 1 });
  expect(await owner.fetchControls()).toMatchObject({
    trade_keys: [{ key: key.address }],
    cancel_all_time_ms: expect.any(Number),
  });
  await devnet.stepUntil(async () => (await owner.fetchOrder(id)).info.reason?.code === "scheduled_cancel");
  await devnet.stepUntilSettled(owner.revokeTradeKey(key.address));
  await expect(devnet.stepUntilSettled(bot.cancelAllOrders())).rejects.toThrow(PermissionDenied);
});

test("a revocation that is called after the grant of a new key ends that grant, although it arrives first", async () => {
  const { key: signer } = await devnet.createFundedAccount();
  const key = generateKey().address;
  const revocationPayload = Buffer.from(encodeOperation({ kind: "revoke_trade_key", key }));
  let signRevocation: (record: SubmissionRecord) => void = () => undefined;
  const revocation = new Promise<SubmissionRecord>((resolve) => (signRevocation = resolve));
  const owner = new TradingClient({
    urls: [devnet.nodeUrl],
    signer,
    beforeSubmit: (record) =>
      void (Buffer.from(record.encoded, "base64").includes(revocationPayload) && signRevocation(record)),
  });
  onTestFinished(() => owner.close());
  // No submission reaches the node before the revocation has.
  refuseStreams();
  const sendRequest = globalThis.fetch;
  const spy = vi.spyOn(globalThis, "fetch").mockImplementation(async (url, init) => {
    if (String(url).endsWith("/v1/submissions")) await owner.api.submitTransactions([(await revocation).encoded]);
    return sendRequest(url, init);
  });
  onTestFinished(() => spy.mockRestore());
  await devnet.stepUntilSettled(Promise.all([owner.grantTradeKey(key, 86_400_000), owner.revokeTradeKey(key)]));
  expect((await owner.fetchControls()).trade_keys).toEqual([]);
});

test.each(["its own client", "a resumed record"])(
  "the submission of a revocation that timed out during a grant of %s ends that grant",
  async (origin) => {
    const { key: signer, client } = await devnet.createFundedAccount();
    const key = generateKey().address;
    const owner = new TradingClient({ urls: [devnet.nodeUrl], signer, callTimeoutMs: 1, pollIntervalMs: 20 });
    onTestFinished(() => owner.close());
    // The grant, which is the only transaction with a transfer, reaches no node until isDelivered is set.
    let [isDelivered, grantBytes] = [false, ""];
    refuseStreams();
    const sendRequest = globalThis.fetch;
    const spy = vi.spyOn(globalThis, "fetch").mockImplementation(async (url, init) => {
      const transactions: string[] = init?.body ? (JSON.parse(String(init.body)).transactions ?? []) : [];
      grantBytes ||= transactions[0] ?? "";
      if (!isDelivered && transactions.includes(grantBytes)) throw new Error("the request was lost");
      return sendRequest(url, init);
    });
    onTestFinished(() => spy.mockRestore());
    let grant = await (origin === "its own client" ? owner : client).submitTradeKeyGrant(key, 1_000_000);
    if (origin === "a resumed record") grant = owner.resumeSubmission(grant.record);
    const error = await owner.revokeTradeKey(key).catch((thrown) => thrown);
    expect(error).toBeInstanceOf(OutcomeUnknown);
    expect(error.submission.id).not.toBe(grant.id);
    await devnet.produceBlocks(2);
    isDelivered = true;
    await devnet.stepUntilSettled(Promise.all([grant.waitUntilFinal(), error.submission.waitUntilFinal()]));
    expect(error.submission.progress.outcome.operations[0]).toMatchObject({ status: "applied" });
    await owner.waitUntilFinal();
    await devnet.produceBlock();
    expect((await owner.fetchControls()).trade_keys).toEqual([]);
  },
);

test("one transaction does not revoke keys whose pending grants are in different lanes", async () => {
  const { client } = await devnet.createFundedAccount();
  // Only the grant of the first key has a transfer.
  const keys = [generateKey().address, devnet.deriveTraderKey(0).address];
  const revocations = keys.map((key) => ({ kind: "revoke_trade_key" as const, key }));
  for (const key of keys) await client.submitTradeKeyGrant(key, 1_000_000);
  await expect(client.submitOperations(...revocations)).rejects.toThrow("a separate call for each key");
  for (const revocation of revocations) await client.submitOperations(revocation);
  await devnet.stepUntilSettled(client.waitUntilFinal());
  expect((await client.fetchControls()).trade_keys).toEqual([]);
});

test("a revocation does not move other operations into the lane of a pending grant", async () => {
  const { client } = await devnet.createFundedAccount();
  const key = generateKey().address;
  const revokeAndCancel = (): Promise<Submission> =>
    client.submitOperations({ kind: "revoke_trade_key", key }, { kind: "cancel_all", market: 0 });
  await client.submitTradeKeyGrant(key, 1_000_000);
  await expect(revokeAndCancel()).rejects.toMatchObject({ name: "BadRequest" });
  await devnet.stepUntilSettled(client.waitUntilFinal());
  await devnet.stepUntilSettled((await revokeAndCancel()).waitUntilFinal());
  expect((await client.fetchControls()).trade_keys).toEqual([]);
});

test("a record of another signer is not resumed", async () => {
  const [{ client }, other] = [await devnet.createFundedAccount(), await devnet.createFundedAccount()];
  const { record } = await other.client.submitOperations({ kind: "cancel_all", market: 0 });
  await devnet.stepUntilSettled(other.client.waitUntilFinal());
  expect(() => client.resumeSubmission(record)).toThrow(`the sender ${other.client.address}`);
});

test("an order expires at its time, also after an edit, and a clock that is ahead gets both times", async () => {
  const { client } = await devnet.createFundedAccount();
  const { timeMs: expiryTimeMs } = await client.createDeadline(3_600_000);
  const placeOrder = () => client.createOrder("KAL/COIN", "limit", "buy", "1", "3", { expiryTimeMs });
  const { id, info } = await devnet.stepUntilSettled(placeOrder());
  expect(info.expiry_time_ms).toBeLessThanOrEqual(expiryTimeMs);
  const edited = await devnet.stepUntilSettled(client.editOrder(id, "KAL/COIN", "limit", "buy", null, "2.9"));
  expect(edited.info.expiry_time_ms).toBe(info.expiry_time_ms);

  const deadline = { timeMs: Date.UTC(2100, 0, 1), durationMs: 1000 };
  const submission = await client.submitOperations({ kind: "schedule_cancel_all", height: 0, deadline });
  const [{ reason, summary }] = (await devnet.stepUntilSettled(submission.waitUntilPaid())).operations;
  expect([reason?.code, summary]).toEqual(["clock_ahead", expect.stringMatching(/2099-12-31.*20\d\d-\d\d-\d\d/)]);
});

test("a refused deposit fails only once no copy of it can execute", async () => {
  const { client } = await devnet.createFundedAccount();
  const readSequence = async (): Promise<number> => (await client.api.getLedgerAccount(client.address)).sequences[0];
  const sequence = await readSequence();
  await expect(devnet.stepUntilSettled(client.deposit("COIN", "5000"))).rejects.toMatchObject({
    code: "insufficient_funds",
  });
  expect(await readSequence()).toBe(sequence + 1);
});

test("a withdrawal that the command line signed offline is paid once", async () => {
  const { key } = await devnet.createFundedAccount();
  const client = new OfflineClient({ urls: [devnet.nodeUrl], address: key.address, pollIntervalMs: 20 });
  const { catalog, custodyAddress } = await client.loadNetwork();
  const withdrawal = buildWithdrawal(custodyAddress, { asset: catalog.getAsset("COIN"), amount: "7", to: key.address });
  const unsignedText = await client.buildTransactionFile(withdrawal);
  await expect(client.submitTransactionFile(unsignedText)).rejects.toThrow("no signature");
  const [filePath, keyPath] = ["tx.json", "offline.key"].map((name) => join(devnet.directory, name));
  await writeFile(filePath, unsignedText);
  await writeFile(keyPath, key.encodeKeyFile(), { mode: 0o600 });
  await runCommand("tx", "sign", filePath, `--key=${keyPath}`);
  const signedText = await readFile(filePath, "utf8");
  await devnet.stepUntilSettled((await client.submitTransactionFile(signedText)).waitUntilFinal());
  await expect(client.submitTransactionFile(signedText)).rejects.toThrow("already submitted");
  await devnet.stepUntil(async () => (await client.api.getLedgerAccount(key.address)).balances.COIN === "907.000");
});

test("an edit keeps the fills, post-only and the expiry, also after a fill in its own block", async () => {
  const symbol = "ORE/USD";
  const seller = devnet.createClient(devnet.deriveTraderKey(3));
  const { client: buyer } = await devnet.createFundedAccount();
  await devnet.stepUntilSettled(buyer.deposit("USD", "10"));
  const params = { postOnly: true, expiryTimeMs: Date.now() + 86_400_000 };
  const bid = await devnet.stepUntilSettled(buyer.createOrder(symbol, "limit", "buy", "5", "0.5", params));
  const market = (await seller.loadNetwork()).catalog.getMarket(symbol);
  await seller.submitOperations({
    kind: "place_order",
    order: buildOrder(market, { side: "sell", type: "market", amount: "2" }),
  });
  const edited = await devnet.stepUntilSettled(buyer.editOrder(bid.id, symbol, "limit", "buy", bid.amount, "0.505"));
  expect(edited).toMatchObject({ price: "0.505", amount: "5.000", filled: "2.000", postOnly: true });
  expect(edited.info.expiry_time_ms).toBe(bid.info.expiry_time_ms);
  await expect(devnet.stepUntilSettled(buyer.editOrder(bid.id, symbol, "limit", "sell", "3"))).rejects.toThrow(
    OrderNotFound,
  );
});

test("a withdrawal that only a node has queued is paid once after that node dies", async () => {
  const { key } = await devnet.createFundedAccount();
  const urls = devnet.manifest.nodes.map((node) => node.api_url);
  const client = new TradingClient({ urls, signer: key, beforeSubmit: () => devnet.killLedger() });
  onTestFinished(() => client.close());
  const submission = await client.submitOperations({
    kind: "withdraw",
    asset: 0,
    amount: 5000n,
    to: key.address,
    memo: "",
  });
  expect(submission.progress.stage).toBe("queued");
  await devnet.killNode(0);
  await devnet.startLedger();
  await devnet.stepUntilSettled(submission.waitForValue(() => submission.progress.stage === "final" || undefined));
  expect((await client.api.getLedgerAccount(key.address)).balances.COIN).toBe("905.000");
  devnet.startNode(0);
  await devnet.stepUntil(() => isReachable(`${devnet.nodeUrl}/readyz`));
});

// This test leaves a node stopped, so it is the last one.
test("through forks and the loss of a node, each order executes once and the streams match the node", async () => {
  const [symbol, roundCount] = ["ORE/COIN", 30];
  const seller = devnet.createClient(devnet.deriveTraderKey(2));
  const { client: buyer } = await devnet.createFundedAccount();
  await devnet.stepUntilSettled(
    seller.createOrder(symbol, "limit", "sell", "100", "2").then(() => seller.waitUntilFinal()),
  );
  const market = (await buyer.loadNetwork()).catalog.getMarket(symbol);
  const [events, books] = [collectStream(buyer.watchTrades(symbol)), collectStream(buyer.watchOrderBook(symbol))];
  await expect.poll(() => events.length).toBeGreaterThan(0);

  for (let round = 0; round < roundCount; round++) {
    if (round === roundCount / 2) await devnet.killNode(0);
    await buyer.submitOperations({
      kind: "place_order",
      order: buildOrder(market, { side: "buy", type: "market", amount: "1" }),
    });
    await devnet.produceBlock();
    const { height } = await buyer.api.getLedgerAccount(buyer.address);
    await expect.poll(async () => (await buyer.api.getStatus()).height).toBe(height);
    await devnet.forkChain(1);
  }
  await devnet.stepUntilSettled(buyer.waitUntilFinal());

  const identifyTrade = ({ id, height, info }: Trade): string => [id, height, info.transaction_id].join();
  const replayEvents = (): Trade[] =>
    events.reduce<Trade[]>(
      (trades, event) =>
        event.type === "rollback" ? trades.filter(({ height }) => height <= event.height) : trades.concat(event.items),
      [],
    );
  const expected = (await buyer.fetchTrades(symbol)).map(identifyTrade);
  expect(expected).toHaveLength(roundCount);
  expect(events.some(({ type }) => type === "rollback")).toBe(true);
  await expect.poll(() => replayEvents().map(identifyTrade)).toEqual(expected);
  await expect.poll(() => books.at(-1)?.asks).toEqual([["2.000", "70.000"]]);
});
