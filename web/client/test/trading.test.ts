import { base64 } from "@scure/base";
import { expect, onTestFinished, test, vi } from "vitest";
import {
  BaseError,
  buildSwap,
  summarizeOperation,
  ExchangeError,
  InsufficientFunds,
  InvalidOrder,
  MarketClosed,
  OfflineClient,
  OrderNotFound,
  OutcomeUnknown,
  PermissionDenied,
  generateKey,
  PrivateKey,
  PublicClient,
  type OrderParams,
  type SubmissionRecord,
  type TradingClient,
  type wire,
} from "../src/index.js";
import { ByteReader } from "../src/ledger/codec.js";
import { readEnvelope, readTransaction } from "../src/ledger/transaction-reader.js";
import { FakeLedger } from "./fake-ledger.js";
import { createClient, createErrorBody, CUSTODY_ADDRESS, type FakeNode, startFakeNode } from "./fake-node.js";
import { Fixture } from "./submission-fixture.js";

const rejection = { status: "rejected", reason: { code: "insufficient_balance" }, summary: "Rejected." };
const success = { status: "applied", order: { id: "7", status: "filled", time_in_force: "POST_ONLY" } };
const EVM_CHAIN_ID = `eip155-1337-${"ab".repeat(20)}`;
const CONTROLS_NETWORK = { parameters: { rules_version: "5" }, height: 100, block_interval_ms: 3000 };

/** Returns the payload of the record's first operation. */
function readPayload({ encoded }: SubmissionRecord): Uint8Array {
  const reader = new ByteReader(base64.decode(encoded).subarray(1));
  reader.readBytes(); // The chain id.
  return readTransaction(reader).operations[0].payload as Uint8Array;
}

/** Starts a node that answers a submission with one update for each of outcomes, and then keeps the request open. */
function startIncludingNode(
  outcomes: { inclusion?: { final: boolean }; operations?: object[]; history?: object; delay?: Promise<unknown> }[],
  ledger = new FakeLedger(),
  controls = {},
): Promise<FakeNode> {
  async function* generateUpdates(transactions: string[]): AsyncGenerator<object> {
    const admission = (await ledger.submitAndWait(transactions).next()).value;
    for (const [index, { inclusion, operations, history, delay }] of outcomes.entries()) {
      await delay;
      const stage = !inclusion ? "mempool" : inclusion.final ? "final" : "included";
      const outcome = inclusion && { height: index + 1, inclusion: { height: 1, ...inclusion }, operations, history };
      // A node's final height can be ahead of its outcomes.
      yield {
        ...admission,
        height: index + 3,
        final_height: index + 1,
        transactions: admission.transactions.map(({ id }: { id: string }) => ({ id, stage, outcome })),
      };
    }
    await new Promise(() => undefined);
  }
  return startFakeNode(({ pathname }, body) => {
    if (pathname.startsWith("/v1/ledger/accounts/")) return ledger.getLedgerAccount("");
    return body ? generateUpdates((body as { transactions: string[] }).transactions) : controls;
  });
}

test("an order costs two requests until it is final", async () => {
  const node = await startIncludingNode([
    {},
    ...[false, true].map((final) => ({ inclusion: { final }, operations: [success] })),
  ]);
  const client = createClient([node]);
  await client.loadNetwork();
  const previousCount = node.countRequests();
  await client.createOrder("KAL/COIN", "limit", "buy", "1", "4");
  await client.waitUntilFinal();
  expect(node.countRequests() - previousCount).toBe(2);
});

test("a call without a result at callTimeoutMs throws its submission, which is still tracked", async () => {
  const client = createClient([await startIncludingNode([{}])], { callTimeoutMs: 1 });
  const error = await client.withdraw("COIN", "5").catch((thrown) => thrown);
  expect(error).toBeInstanceOf(OutcomeUnknown);
  expect(error.submission.state).toEqual({ status: "pending" });
});

test("a transaction that beforeSubmit cannot store is not sent", async () => {
  const ledger = new FakeLedger();
  const beforeSubmit = vi.fn().mockRejectedValueOnce(new Error("disk is full"));
  const client = createClient([await startIncludingNode([{}], ledger)], { beforeSubmit });
  await expect(client.withdraw("COIN", "5")).rejects.toThrow("disk is full");
  const { record } = await client.submitOperations({ kind: "cancel_order", id: 1n });
  expect([ledger.submitted, record.sequence]).toEqual([[record.encoded], 0]);
});

test("after a relaunch with another custody account, neither a deposit nor a stored transaction is sent", async () => {
  const ledger = new FakeLedger();
  const node = await startIncludingNode([{}], ledger, { state: "live" });
  const client = createClient([node]);
  const { record } = await client.submitDeposit("COIN", "5");
  node.network.custody_address = generateKey().address;
  const file = JSON.stringify({ version: 1, transaction: record.encoded, custody_address: CUSTODY_ADDRESS });
  const offline = new OfflineClient({ urls: [node.url], address: client.address });
  await expect(client.deposit("COIN", "5")).rejects.toThrow("after a relaunch");
  await expect(offline.submitTransactionFile(file)).rejects.toThrow("after a relaunch");
  await expect(createClient([node]).resumeSubmission(record).waitUntilFinal()).rejects.toThrow("after a relaunch");
  expect(ledger.submitted).toHaveLength(1);
});

const orderRejection = { ...rejection, kind: "place_order", index: 0 };
const REVERSED_REJECTION = [
  { inclusion: { final: false }, operations: [orderRejection] },
  {},
  { inclusion: { final: true }, operations: [success] },
];

test("an order's rejection is reported at its inclusion, and marked until it is final", async () => {
  const client = createClient([await startIncludingNode(REVERSED_REJECTION.slice(0, 1))]);
  const pendingSubmission = { state: { status: "included" } };
  await expect(createBid("1", "4")(client)).rejects.toMatchObject({ name: "InsufficientFunds", pendingSubmission });
  const order = { symbol: "KAL/COIN", type: "limit", side: "buy", amount: "1", price: "4" } as const;
  expect(await client.createOrders([order])).toMatchObject([{ status: "rejected", final: false }]);
});

test("waitUntilFinal throws if a fork has applied an order that was reported as rejected", async () => {
  let forkChain: (value?: unknown) => void = () => undefined;
  const delay = new Promise((resolve) => (forkChain = resolve));
  const client = createClient([await startIncludingNode(REVERSED_REJECTION.with(1, { delay } as object))]);
  await expect(createBid("1", "4")(client)).rejects.toThrow("not final");
  forkChain();
  await expect(client.waitUntilFinal()).rejects.toMatchObject({ name: "ResultReverted" });
});

test("with the confirmation final, a rejection that a fork turns into a success is not reported", async () => {
  const client = createClient([await startIncludingNode(REVERSED_REJECTION)], { confirmation: "final" });
  expect(await createBid("1", "4")(client)).toMatchObject({ id: "7", status: "closed", postOnly: true });
});

test("a payment's rejection is reported only once it is final", async () => {
  const node = await startIncludingNode([
    { inclusion: { final: false }, operations: [{ ...rejection, kind: "withdraw" }] },
    { inclusion: { final: true }, operations: [{ ...rejection, kind: "withdraw" }] },
  ]);
  const error = await createClient([node])
    .withdraw("COIN", "5")
    .catch((thrown) => thrown);
  expect([error.name, error.pendingSubmission]).toEqual(["InsufficientFunds", undefined]);
});

test.each<[string, Call]>([
  ["cancel_all", (client) => client.cancelAllOrders()],
  ["schedule_cancel_all", (client) => client.cancelAllOrdersAfter(0)],
])("the result of a %s names the account and its orders without another read", async (kind, call) => {
  const outcome = { inclusion: { final: true }, operations: [{ kind, status: "applied", order_count: 3 }] as object[] };
  const node = await startIncludingNode([outcome]);
  const account = generateKey().address;
  const client = createClient([node], { signer: generateKey(account) });
  expect(await call(client)).toMatchObject({ account, orderCount: 3 });
  outcome.operations = [{ ...rejection, kind, reason: { code: "unknown_order" }, is_unused_account: true }];
  await expect(call(client)).rejects.toMatchObject({ name: "PermissionDenied", code: "unused_account" });
  expect(node.requests.filter(({ pathname }) => pathname.startsWith("/v1/accounts/"))).toEqual([]);

  // LEADS-7
  const signer = generateKey();
  outcome.operations = [{ kind, status: "applied", order_count: 0, traded_account: account }];
  await expect(call(createClient([node], { signer }))).rejects.toMatchObject({ code: "unused_account" });
  expect(await call(createClient([node], { signer, account: signer.address }))).toMatchObject({ orderCount: 0 });
});

test("the option account cannot contradict a trade-only key", async () => {
  const [nodes, signer] = [[await startFakeNode()], generateKey(generateKey().address)];
  expect(() => createClient(nodes, { signer, account: signer.address })).toThrow(`trades for ${signer.account}`);
  expect(createClient(nodes, { signer, account: null as never }).address).toBe(signer.account);
});

test.each([
  ["the block of a theft", 0, "ResultReverted"],
  ["a pruned block", 2, undefined],
])(
  "a result that becomes final without an outcome, in %s, ends as %s",
  async (_description, retainedFrom, expected) => {
    let finalizeBlock: (value?: unknown) => void = () => undefined;
    const delay = new Promise((resolve) => (finalizeBlock = resolve));
    const node = await startIncludingNode([
      { inclusion: { final: false }, operations: [success] },
      { inclusion: { final: true }, operations: [], history: { retained_from: retainedFrom }, delay },
    ]);
    const client = createClient([node]);
    await createBid("1", "4")(client);
    finalizeBlock();
    expect(await client.waitUntilFinal().catch((error: Error) => error.name)).toBe(expected);
  },
);

test("a final rejection is thrown, and later reads require the including block", async () => {
  const node = await startIncludingNode([{ inclusion: { final: true }, operations: [rejection] }]);
  const client = createClient([node]);
  await expect(client.withdraw("COIN", "5")).rejects.toThrow(InsufficientFunds);
  await client.fetchControls();
  expect(node.requests.at(-1)?.search).toBe("?min_height=3");
});

test.each([
  ["is rejected", { status: "applied", payout: { id: "aa", cause: { timestamp_ms: 1 } } }, rejection],
  ["fills less", { ...success, order: { ...success.order, filled: "1" } }, { ...success, order: { filled: "0" } }],
])("waitUntilFinal throws once if a successful operation %s after a fork", async (_description, reported, final) => {
  let forkChain: (value?: unknown) => void = () => undefined;
  const node = await startIncludingNode(
    [
      { inclusion: { final: false }, operations: [reported] },
      { inclusion: { final: true }, operations: [final], delay: new Promise((resolve) => (forkChain = resolve)) },
    ],
    undefined,
    createErrorBody(404, "not_found"),
  );
  const client = createClient([node]);
  await ("payout" in reported ? client.withdraw("COIN", "5") : createBid("1", "4")(client));
  forkChain();
  await expect(client.waitUntilFinal()).rejects.toMatchObject({ name: "ResultReverted" });
  await client.waitUntilFinal();
  if ("payout" in reported) await expect(client.waitForWithdrawal("aa")).rejects.toThrow("Rejected.");
});

test("cancelOrders returns its results without another read if it has cancelled an order", async () => {
  const operations = [rejection, success].map((outcome, index) => ({ ...outcome, index, kind: "cancel_order" }));
  const node = await startIncludingNode([{ inclusion: { final: true }, operations }], undefined, { status: 502 });
  const results = await createClient([node]).cancelOrders(["6", "7"]);
  expect(results).toMatchObject([{ id: "6", status: "rejected" }, { id: "7" }]);
});

test("a revocation is signed after a grant that was called before it", async () => {
  const ledger = new FakeLedger();
  const node = await startIncludingNode([{ inclusion: { final: true }, operations: [success] }], ledger, {
    state: "live",
  });
  Object.assign(node.network, CONTROLS_NETWORK);
  const kinds: unknown[] = [];
  const client = createClient([node], {
    beforeSubmit: (record) => void kinds.push(summarizeOperation(readPayload(record)).kind),
  });
  const key = generateKey().address;
  await Promise.all([client.grantTradeKey(key, 60_000), client.revokeTradeKey(key)]);
  expect(kinds).toEqual(["grant_trade_key", "revoke_trade_key"]);
});

test.each<Call>([
  (client) => client.cancelAllOrdersAfter(60_000),
  (client) => client.revokeTradeKey(CUSTODY_ADDRESS),
  (client) => client.cancelOrder("7", "KAL/COIN"),
  (client) => client.cancelOrders(["7"], "KAL/COIN"),
])("an urgent call waits out a rate limit on its first read (%#)", async (call) => {
  const ledger = new FakeLedger();
  const node = await startIncludingNode([{ inclusion: { final: true }, operations: [success] }], ledger, {
    state: "live",
    items: [],
  });
  Object.assign(node.network, CONTROLS_NETWORK);
  const client = createClient([node]);
  await client.loadNetwork();
  vi.spyOn(globalThis, "fetch").mockResolvedValueOnce(
    Response.json(createErrorBody(429, "rate_limited"), { status: 429 }),
  );
  await call(client);
  expect(ledger.submitted).toHaveLength(1);
});

test("fetchDepositAddress names no custody account that has halted or been replaced", async () => {
  const status = { state: "live" };
  const node = await startFakeNode(() => status);
  const client = createClient([node]);
  expect((await client.fetchDepositAddress("COIN")).address).toBe(CUSTODY_ADDRESS);
  status.state = "halted";
  await expect(client.fetchDepositAddress("COIN")).rejects.toMatchObject({ code: "halted" });
  status.state = "live";
  node.network.custody_address = generateKey().address;
  await expect(client.fetchDepositAddress("COIN")).rejects.toThrow("after a relaunch");
});

test("after a halt, neither its own client nor one that resumes it sends a deposit again", async () => {
  let submissionCount = 0;
  const node = await startFakeNode(({ pathname }, body) => {
    if (body && ++submissionCount) return { status: 502 };
    if (pathname.startsWith("/v1/ledger/")) return new FakeLedger().getLedgerAccount("");
    return { state: submissionCount > 0 ? "halted" : "live" };
  });
  const sent = await createClient([node]).submitDeposit("COIN", "5");
  const resumed = createClient([node]).resumeSubmission(sent.record);
  for (const submission of [sent, resumed]) {
    await submission.waitForValue(() => submissionCount > 1 || submission.unconfirmedCause);
  }
  expect(submissionCount).toBe(1);
});

test.each(["callTimeoutMs", "timeoutMs", "streamIdleTimeoutMs", "pollIntervalMs"])(
  "a value of %s that no timer can hold is refused",
  async (name) => {
    const nodes = [await startFakeNode()];
    expect(() => createClient(nodes, { [name]: 2 ** 31 })).toThrow(`${name} is the number 2147483648`);
  },
);

test("a final transaction without a result, as on a frozen exchange, is an error and not an endless wait", async () => {
  const node = await startIncludingNode([{ inclusion: { final: true }, operations: [] }]);
  await expect(createClient([node]).withdraw("COIN", "5")).rejects.toThrow("the node has no result");
});

test.each(["halted", "syncing"])("no deposit is sent through a node that is %s", async (state) => {
  const node = await startFakeNode(() => ({ state }));
  await expect(createClient([node]).deposit("COIN", "5")).rejects.toMatchObject({ code: state });
  expect(node.requests.map(({ pathname }) => pathname)).toEqual(["/v1/status"]);
});

type Call = (client: TradingClient) => Promise<unknown>;

function createBid(amount: string, price?: string, params?: object): Call {
  return (client) => client.createOrder("KAL/COIN", "limit", "buy", amount, price, params as OrderParams);
}

test.each<[string, Call]>([
  ["amount has type number", createBid(0.1 as unknown as string, "4")],
  ["amount 1.001 has more than 2 decimals", createBid("1.001", "4")],
  ["amount 1.05 is not a positive multiple of 0.10 KAL", createBid("1.05", "4")],
  ["price 4.001 is not a positive multiple of 0.005 COIN", createBid("1", "4.001")],
  ['price "4,5" is not a decimal number', createBid("1", "4,5")],
  ["a limit order needs a price", createBid("1")],
  ["order value 0.400 is below the minimum of 1.000 COIN", createBid("0.1", "4")],
  ["parameter trailingPercent is not supported", createBid("1", "4", { trailingPercent: "3" })],
  ["stopLimitPrice needs a triggerPrice", createBid("1", "4", { stopLimitPrice: "5" })],
  ["must be below its trigger price", createBid("1", "4", { triggerPrice: "4", stopLimitPrice: "5" })],
  ["a stop has timeInForce FOK", createBid("1", "4", { triggerPrice: "4", timeInForce: "FOK" })],
  ["postOnly conflicts with timeInForce IOC", createBid("1", "4", { postOnly: true, timeInForce: "IOC" })],
  ['timeInForce is "GTD"', createBid("1", "4", { timeInForce: "GTD" })],
  ["value -1 is not an unsigned 64-bit integer", createBid("1", "4", { expiryHeight: -1 })],
  ["a market order has no price", (client) => client.createOrder("KAL/COIN", "market", "buy", "1", "4")],
  ['market "" is unknown, expected one of KAL/COIN', (client) => client.cancelAllOrders("")],
  ["order id 18446744073709551616 is not", (client) => client.cancelOrder("18446744073709551616")],
  ["KAL is a token", (client) => client.withdraw("KAL", "1")],
  ["amount 0.999 is below the minimum of 1.000 COIN", (client) => client.withdraw("COIN", "0.999")],
  ["custody account", (client) => client.withdraw("COIN", "1", CUSTODY_ADDRESS.toUpperCase())],
  ["memo has 129 bytes", (client) => client.withdraw("COIN", "1", client.address, "€".repeat(43))],
  ["amount 0 is below the minimum", (client) => client.deposit("COIN", "0")],
  ["COIN is a coin", (client) => client.transfer("COIN", "1", client.address, client.address)],
  ["parameter side is not supported", (client) => client.cancelAllOrders("KAL/COIN", { side: "buy" } as never)],
  [
    "parameter network is not supported",
    (client) => client.withdraw("COIN", "1", undefined, { network: "x" } as never),
  ],
  ["tag is a and b", (client) => client.withdraw("COIN", "1", undefined, "a", { tag: "b" })],
  ["tag is 7", (client) => client.withdraw("COIN", "1", undefined, { tag: 7 } as never)],
  ["address has type object", (client) => client.withdraw("COIN", "1", null as never)],
  ["postOnly has type string", createBid("1", "4", { postOnly: "false" })],
  ["parameter paginate is not supported", (client) => client.fetchMyTrades(null, 1, 1, { paginate: true } as never)],
  ["since is the string 2027", (client) => client.fetchTrades("KAL/COIN", "2027" as never)],
  ["since does not apply", (client) => client.fetchOpenOrders(null, 5 as never)],
  ["parameter type is not supported", (client) => client.fetchBalance({ type: "margin" } as never)],
  ["has type number", (client) => client.watchOrderBook("KAL/COIN", 5 as never).next()],
  ["takes no since, limit", (client) => client.watchTrades("KAL/COIN", undefined, 5 as never).next()],
  ["has 0 operations", (client) => client.cancelOrders([])],
  ["timeoutMs is the undefined", (client) => client.cancelAllOrdersAfter(undefined as never)],
  ["recipient is the sending account", (client) => client.transfer("KAL", "1", client.address, client.address)],
  ["needs no grant", (client) => client.submitTradeKeyGrant(client.address, 100)],
  ["fromAccount is", (client) => client.transfer("KAL", "1", CUSTODY_ADDRESS, client.address)],
])("nothing is submitted after the error: %s", async (expectedMessage, call) => {
  const node = await startFakeNode();
  await expect(call(createClient([node]))).rejects.toThrow(expectedMessage);
  expect(node.requests).toEqual([]);
});

test.each<[string, Call]>([
  ["an argument", (client) => client.withdraw("COIN", "5", undefined, "invoice 7", {})],
  ["in params", (client) => client.withdraw("COIN", "5", undefined, { tag: "invoice 7" })],
  ["in params after a null tag", (client) => client.withdraw("COIN", "5", undefined, null, { tag: "invoice 7" })],
])("a withdrawal's tag is signed if it is %s", async (_description, call) => {
  const ledger = new FakeLedger();
  const node = await startIncludingNode([{ inclusion: { final: true }, operations: [rejection] }], ledger);
  await expect(call(createClient([node]))).rejects.toThrow(ExchangeError);
  expect(new TextDecoder().decode(base64.decode(ledger.submitted[0]))).toContain("invoice 7");
});

test("an order follows the rules that a vote set after the client loaded the markets", async () => {
  const outcome = { inclusion: { final: true }, operations: [success] as object[] };
  const ledger = new FakeLedger();
  const node = await startIncludingNode([outcome], ledger);
  const client = createClient([node]);
  await client.loadMarkets();
  node.market.tick_size = "0.002";
  expect(await createBid("1", "4.002")(client)).toMatchObject({ id: "7" });
  await expect(createBid("1", "4.005")(client)).rejects.toThrow("multiple of 0.002");
  // The exchange rejects the first order after a halt, and the client the second.
  node.market.halted = true;
  outcome.operations = [{ ...rejection, reason: { code: "market_halted" }, order: { status: "rejected" } }];
  for (let index = 0; index < 2; index++) await expect(createBid("1", "4")(client)).rejects.toThrow(MarketClosed);
  expect(ledger.submitted).toHaveLength(2);
  expect(await client.loadMarkets()).toMatchObject({ "KAL/COIN": { active: false } });
});

// CALL-811
test.each([
  ["scheduled", "ok"],
  ["refunding", "shutdown"],
  ["closed", "shutdown"],
])("in the closing's stage %s, the status is %s", async (stage, status) => {
  const client = createClient([await startFakeNode(() => ({ state: "live", settlement: { closing: { stage } } }))]);
  expect(await client.fetchStatus()).toMatchObject({ status });
});

test.each([
  [{ state: "stalled", detail: "60% of the weight signs" }, "payouts are stalled: 60% of the weight signs"],
  [{ state: "frozen", detail: "an hour" }, "matching has stopped: an hour"],
  [{ state: "paying", price_stale: true }, "price is stale"],
])("a deposit needs an override while settlement is %j", async (settlement, expectedMessage) => {
  const client = createClient([await startFakeNode(() => ({ state: "live", settlement, exists: false }))]);
  expect(await client.fetchStatus()).toMatchObject({
    status: "error",
    warning: expect.stringContaining(expectedMessage),
  });
  await expect(client.deposit("COIN", "5")).rejects.toThrow(expectedMessage);
  // The override reaches the next check.
  await expect(client.deposit("COIN", "5", null, { allowStalled: true })).rejects.toThrow("has no ledger account");
});

test.each<Call>([
  (client) => client.withdraw("COIN", "5", new PrivateKey(new Uint8Array(32)).address),
  (client) => client.deposit("COIN", "5"),
  (client) => client.grantTradeKey(CUSTODY_ADDRESS, 1000),
])("a client with a trade-only key moves no funds (%#)", async (call) => {
  const node = await startFakeNode();
  await expect(call(createClient([node], { account: generateKey().address }))).rejects.toThrow(PermissionDenied);
  expect(node.requests).toEqual([]);
});

test("a misspelled option is refused", async () => {
  const nodes = [await startFakeNode()];
  expect(() => createClient(nodes, { acount: CUSTODY_ADDRESS } as never)).toThrow("acount is not supported");
});

test("errors have CCXT's ancestors, and has names only the methods of the class", async () => {
  for (const ancestor of [InvalidOrder, ExchangeError, BaseError])
    expect(new OrderNotFound("")).toBeInstanceOf(ancestor);
  const node = await startFakeNode();
  expect(createClient([node]).has).toMatchObject({ createOrders: true, fetchLedger: true, fetchOrders: false });
  expect(new PublicClient({ urls: [node.url] }).has).toMatchObject({ watchTicker: true, createOrder: false });
});

test("the precision helpers round like CCXT", async () => {
  const client = createClient([await startFakeNode()]);
  expect(() => client.priceToPrecision("KAL/COIN", 4)).toThrow("loadMarkets");
  await client.loadMarkets();
  const prices = [4.0025, "4.00249", 0.1 + 0.2, 100, 1e21].map((price) => client.priceToPrecision("KAL/COIN", price));
  expect(prices).toEqual(["4.005", "4", "0.3", "100", "1000000000000000000000"]);
  expect(client.amountToPrecision("KAL/COIN", 1.299)).toBe("1.2");
  expect(client.costToPrecision("KAL/COIN", 1e-7)).toBe("0");
  expect(client.currencyToPrecision("KAL", "1.005")).toBe("1.01");
  expect(() => client.amountToPrecision("KAL/COIN", 0.09)).toThrow(InvalidOrder);
  for (const price of [NaN, -1, "1,5", ""])
    expect(() => client.priceToPrecision("KAL/COIN", price)).toThrow("not a number");
});

const order = { id: "7", status: "cancelled", time_in_force: "GTC", filled: "0.00", closed: { height: 1 } };
const openOrder = { ...order, status: "open", filled: "2.00", closed: undefined };
const quote = { order_id: "7", status: "placed" };
const swap = { spent: "5.000", received: "1.20" };

test.each<[string, object, object, boolean]>([
  ["a cancel's fills", { order }, { order: { ...order, filled: "6.00" } }, true],
  ["a cancel's height", { order }, { order: { ...order, closed: { height: 2 } } }, false],
  ["an open order's fills downwards", { order: openOrder }, { order: { ...openOrder, filled: "1.00" } }, true],
  ["an open order's fills upwards", { order: openOrder }, { order: { ...openOrder, filled: "10.00" } }, false],
  ["only what a later block did", { order: { ...order, closed: { height: 2 } } }, { order: openOrder }, false],
  ["a quote's status", { order, quotes: [quote] }, { order, quotes: [{ ...quote, status: "rejected" }] }, true],
  ["a swap's amount", { order, swap }, { order, swap: { ...swap, received: "1.10" } }, true],
  [
    "the count of a cancel_all",
    { order, kind: "cancel_all", order_count: 2 },
    { order, kind: "cancel_all", order_count: 1 },
    true,
  ],
])("waitUntilFinal compares a final outcome that changes %s", async (_description, reported, final, isReverted) => {
  let forkChain: (value?: unknown) => void = () => undefined;
  const delay = new Promise((resolve) => (forkChain = resolve));
  const node = await startIncludingNode([
    { inclusion: { final: false }, operations: [{ status: "applied", ...reported }] },
    { inclusion: { final: true }, operations: [{ status: "applied", ...final }], delay },
  ]);
  const client = createClient([node]);
  await client.cancelOrder("7");
  forkChain();
  const errorName = await client.waitUntilFinal().catch((error: Error) => error.name);
  expect(errorName).toBe(isReverted ? "ResultReverted" : undefined);
});

test.each([
  ["is lost", { reason: { code: "deposit_lost" } }, "KalderaError"],
  ["has a refused refund", { deposit: { status: "refunded" }, payout: { status: "refused" } }, "PaymentRefused"],
])("a deposit that %s does not end as safe to repeat", async (_description, fields, name) => {
  const outcomes = [{ inclusion: { final: true }, operations: [{ ...rejection, ...fields }] }];
  const client = createClient([await startIncludingNode(outcomes, undefined, { state: "live" })]);
  await expect(client.deposit("COIN", "5")).rejects.toMatchObject({ name });
});

test("a deposit's outcome omits the refund of its evicted bid, which no receipt of it proves", async () => {
  const operations = [{ status: "applied", deposit: { status: "credited" }, payout: { kind: "limit_refund" } }];
  const node = await startIncludingNode([{ inclusion: { final: true }, operations }], undefined, { state: "live" });
  const submission = await createClient([node]).submitDeposit("COIN", "5", "buy 1 KAL @ 4");
  await submission.waitUntilFinal();
  expect(submission.progress.outcome?.operations).toEqual([{ ...operations[0], payout: undefined }]);
});

test("a signed file is sent although a node calls it pending", async () => {
  const { record } = await createClient([await startIncludingNode([{}])]).submitOperations({
    kind: "cancel_order",
    id: 1n,
  });
  const ledger = new FakeLedger();
  const node = await startIncludingNode([{}], ledger, { status: "pending" });
  const offline = new OfflineClient({ urls: [node.url], address: createClient([node]).address });
  onTestFinished(() => offline.close());
  await offline.submitTransactionFile(
    JSON.stringify({ version: 1, transaction: record.encoded, custody_address: CUSTODY_ADDRESS }),
  );
  expect(ledger.submitted).toEqual([record.encoded]);
});

test("reads reflect the block that a submission's own wait has shown", async () => {
  const node = await startIncludingNode([{ inclusion: { final: true }, operations: [success] }]);
  const client = createClient([node]);
  await (await client.submitOperations({ kind: "cancel_order", id: 1n })).waitUntilFinal();
  await client.fetchControls();
  expect(node.requests.at(-1)?.search).toBe("?min_height=3");
});

test("cancelOrders checks the market of a few orders without the list of all", async () => {
  const order = { id: "7", status: "open", market: "ORE/COIN" };
  const node = await startIncludingNode([], undefined, { order });
  await expect(createClient([node]).cancelOrders(["7"], "KAL/COIN")).rejects.toThrow("is in market ORE/COIN");
  expect(node.requests.map(({ pathname }) => pathname.split("/").slice(-2).join("/"))).toEqual(["orders/7"]);
});

test("a list repeats a later page that the rate limit has declined", async () => {
  const trade = { timestamp_ms: 5, height: 1, market: "KAL/COIN" };
  const page = { height: 9, final_height: 7, items: [trade] };
  const responses = [{ ...page, next_cursor: "a" }, createErrorBody(429, "rate_limited"), page];
  const node = await startFakeNode(() => responses.shift() ?? {});
  expect(await createClient([node]).fetchTrades("KAL/COIN", 1)).toHaveLength(2);
});

test("a trade-only key on an EVM chain makes its transactions unique without an operation", async () => {
  const fixture = new Fixture(new FakeLedger(), 1, EVM_CHAIN_ID);
  const [first, second] = [await fixture.signTransaction(true), await fixture.signTransaction(true)];
  expect(readEnvelope(new ByteReader(base64.decode(first.record.encoded))).operations).toHaveLength(1);
  expect(first.record.expiryHeight).not.toBe(second.record.expiryHeight);
});

test("a swap refuses a route that omits its middle asset", async () => {
  const { catalog } = await createClient([await startFakeNode()]).loadNetwork();
  const request = { from: catalog.getAsset("KAL"), to: catalog.getAsset("COIN"), amount: "1" };
  const quote = { legs: [{ market: "KAL/COIN" }], received: "4.000" } as wire.SwapQuote;
  expect(buildSwap(catalog, request, quote).markets).toEqual([0]);
  expect(() => buildSwap(catalog, { ...request, via: "USD" }, quote)).toThrow("does not lead through USD");
});
