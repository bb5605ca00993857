import { expect, test, vi } from "vitest";
import { classifyOperations, type Content, supersedesCall } from "../src/delivery/record.js";
import { generateKey, type SubmissionRecord, type TradingClient } from "../src/index.js";
import { type Operation, wrapOperation } from "../src/protocol/operation.js";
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
const SWITCH: Operation = { kind: "schedule_cancel_all", height: 5 };

test.each<[Operation[], Operation, Operation]>([
  [[LADDER], { kind: "cancel_order", id: 12n }, { kind: "cancel_order", id: 11n }],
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
