import { setTimeout as sleep } from "node:timers/promises";
import { expect, onTestFinished, test, vi } from "vitest";
import { classifyOperations, type Content, decodeRecord, supersedesCall } from "../src/delivery/record.js";
import { generateKey, type SubmissionRecord, type TradingClient } from "../src/index.js";
import { ALL_MARKETS, KEPT_TERMS, type Operation, type OrderFields, wrapOperation } from "../src/protocol/operation.js";
import { FakeLedger } from "./fake-ledger.js";
import { createClient, createErrorBody, startFakeNode } from "./fake-node.js";

/** No retry delay ends during a test. */
const RETRY_DELAY_MS = 3_600_000;
/** The timeout only guards against a hang. */
const WAIT_OPTIONS = { timeout: 20_000, interval: 5 };
const OTHER_ADDRESS = generateKey().address;

test.each<[string, (client: TradingClient) => Promise<unknown>, string | undefined]>([
  ["a dead-man switch", (client) => client.cancelAllOrdersAfter(60_000), undefined],
  ["a trade-only key's dead-man switch", (client) => client.cancelAllOrdersAfter(60_000), OTHER_ADDRESS],
  ["a revocation", (client) => client.revokeTradeKey(OTHER_ADDRESS), undefined],
])("%s skips the retry delay of a declined order, also when it is resumed", async (_description, call, account) => {
  const submitted: string[] = [];
  const node = await startFakeNode(({ pathname }, body) => {
    if (!body) return pathname === "/v1/status" ? { state: "live" } : new FakeLedger().getLedgerAccount("");
    submitted.push(...(body as { transactions: string[] }).transactions);
    return createErrorBody(503, "overloaded");
  });
  Object.assign(node.network, { parameters: { rules_version: "5" }, height: 100, block_interval_ms: 3000 });
  const records: SubmissionRecord[] = [];
  const waitForRecord = (pendingCall: Promise<unknown>): Promise<SubmissionRecord> => {
    // The call ends with ClientClosed after the test.
    pendingCall.catch(() => undefined);
    return vi.waitUntil(() => records.pop(), WAIT_OPTIONS);
  };
  const createDelayedClient = async (): Promise<TradingClient> => {
    const beforeSubmit = (record: SubmissionRecord): void => void records.push(record);
    const client = createClient([node], { account, beforeSubmit, pollIntervalMs: RETRY_DELAY_MS });
    const record = await waitForRecord(client.createOrder("KAL/COIN", "limit", "buy", "1", "4"));
    const order = client.resumeSubmission(record);
    await order.waitForValue(() => order.progress.stage === "busy" || undefined);
    submitted.length = 0;
    return client;
  };

  const client = await createDelayedClient();
  const record = await waitForRecord(call(client));
  await vi.waitFor(() => expect(submitted, "the new transaction").toContain(record.encoded), WAIT_OPTIONS);
  client.close();

  (await createDelayedClient()).resumeSubmission(record);
  await vi.waitFor(() => expect(submitted, "the resumed transaction").toContain(record.encoded), WAIT_OPTIONS);
});

const LADDER: Operation = {
  kind: "replace_ladder",
  market: 0,
  timeInForce: "GTC",
  firstId: 10n,
  bids: [{ price: 1n, quantity: 1n }],
  asks: [{ price: 2n, quantity: 1n }],
};
const ORDER: OrderFields = {
  ...{ id: 2n, market: 0, side: "buy", type: "limit", timeInForce: "GTC" },
  ...{ price: 1n, quantity: 1n, expiryHeight: 0 },
};
const SWITCH: Operation = { kind: "schedule_cancel_all", height: 5 };

test.each<[Operation[], Operation, Operation]>([
  [[LADDER], { kind: "cancel_all", market: 1 }, { kind: "cancel_order", id: 11n }],
  [[LADDER], SWITCH, { kind: "cancel_order", id: 3n }],
  ...[0, KEPT_TERMS.marketAndSide].map((keeps): [Operation[], Operation, Operation] => [
    [{ kind: "replace_order", id: 1n, order: ORDER, keeps }],
    { kind: "cancel_order", id: 1n },
    { kind: "cancel_order", id: ORDER.id },
  ]),
  [
    [{ kind: "grant_trade_key", key: OTHER_ADDRESS, expiryHeight: 99 }],
    { kind: "revoke_trade_key", key: generateKey().address },
    { kind: "revoke_trade_key", key: OTHER_ADDRESS },
  ],
  [[LADDER, SWITCH], { kind: "cancel_all", market: 1 }, SWITCH],
])("an urgent call supersedes the waiting call that would outlive it (%#)", (waiting, unrelated, urgent) => {
  const classify = (operations: Operation[]): Content => classifyOperations(operations.map(wrapOperation));
  expect([unrelated, urgent].map((later) => supersedesCall(classify([later]), classify(waiting)))).toEqual([
    false,
    true,
  ]);
});

test("a cancel of all orders supersedes a waiting deposit only if its memo places an order", () => {
  const cancel = classifyOperations([wrapOperation({ kind: "cancel_all", market: ALL_MARKETS })]);
  const deposits = ["", " Buy 2 KAL @ 3.9"].map((memo) =>
    classifyOperations([{ kind: "transfer", to: OTHER_ADDRESS, coin: "COIN", amount: 1n, memo }]),
  );
  expect(deposits.map((deposit) => supersedesCall(cancel, deposit))).toEqual([false, true]);
});

test("a cancel overtakes a call whose read hangs, and fails only the later calls that it would have undone", async () => {
  let endRead: (value?: unknown) => void = () => undefined;
  const read = new Promise((resolve) => (endRead = resolve));
  const node = await startFakeNode(async ({ pathname }, body) => {
    if (pathname.includes("/orders/")) return read.then(() => createErrorBody(404, "not_found"));
    return body ? new Promise(() => undefined) : new FakeLedger().getLedgerAccount("");
  });
  const ids: unknown[] = [];
  const client: TradingClient = createClient([node], {
    beforeSubmit: (record) => void ids.push(decodeRecord(record, client.address).summaries[0].id),
  });
  const calls = [
    client.cancelOrder("9", "KAL/COIN"),
    ...["1", "2"].map((clientOrderId) => client.createOrder("KAL/COIN", "limit", "buy", "1", "4", { clientOrderId })),
    client.cancelOrder("1"),
  ].map((call) => call.catch((error: Error) => error.name));
  await vi.waitFor(() => expect(ids).toEqual([1n]), WAIT_OPTIONS);
  endRead();
  expect(await calls[1]).toBe("TransactionFailed");
  await vi.waitFor(() => expect(ids).toEqual([1n, 9n, 2n]), WAIT_OPTIONS);
});

/** Returns a client that has read its network, and the id of each call that it has signed. No lookup of an order ends. */
async function startClientWithHangingLookups(signatureDelayMs = 0) {
  const node = await startFakeNode(async ({ pathname }, body) =>
    body || pathname.includes("/orders/") ? new Promise(() => undefined) : new FakeLedger().getLedgerAccount(""),
  );
  const ids: unknown[] = [];
  const client: TradingClient = createClient([node], {
    beforeSubmit: async (record) => {
      await sleep(signatureDelayMs);
      ids.push(decodeRecord(record, client.address).summaries[0].id);
    },
  });
  await client.loadNetwork();
  return { client, ids };
}

test("a cancel is signed before any timer of over 0 ms ends, although an earlier call is reading", async () => {
  const { client, ids } = await startClientWithHangingLookups();
  vi.useFakeTimers({ toFake: ["setTimeout", "clearTimeout"] });
  onTestFinished(() => void vi.useRealTimers());
  void Promise.allSettled([client.cancelOrder("9", "KAL/COIN"), client.cancelOrder("1")]);
  while (ids.length === 0) {
    await sleep(1);
    await vi.advanceTimersByTimeAsync(0);
  }
  expect(ids).toEqual([1n]);
});

test("a cancel follows the earlier calls that need no read of their own, also with a slow signer", async () => {
  const { client, ids } = await startClientWithHangingLookups(20);
  void Promise.allSettled([client.cancelOrder("1"), client.cancelOrder("2"), client.cancelOrder("3")]);
  await vi.waitFor(() => expect(ids).toEqual([1n, 2n, 3n]), WAIT_OPTIONS);
});
