import { expect, test } from "vitest";
import { convertRejection } from "../src/ccxt/rejection.js";
import {
  AuthenticationError,
  BadRequest,
  generateKey,
  InvalidOrder,
  NotSupported,
  type Signer,
  signTransaction,
  type wire,
} from "../src/index.js";
import { createClient, createErrorBody, startFakeNode } from "./fake-node.js";

const [SYMBOL, ADDRESS] = ["KAL/COIN", generateKey().address];
const ORDER = [SYMBOL, "limit", "buy", "1", "4", {}];
const HISTORY = [1, 1, {}];

/** Valid arguments, by method. */
const CALLS: Record<string, unknown[]> = {
  fetchTradingFee: [SYMBOL, {}],
  fetchTickers: [[SYMBOL], {}],
  fetchOrderBook: [SYMBOL, 1, {}],
  fetchTrades: [SYMBOL, ...HISTORY],
  fetchOHLCV: [SYMBOL, "1m", ...HISTORY],
  fetchStatement: [1, 2, {}],
  fetchOrder: ["7", SYMBOL, {}],
  fetchOpenOrders: [SYMBOL, null, 1, {}],
  fetchMyTrades: [SYMBOL, ...HISTORY],
  fetchDeposits: ["COIN", ...HISTORY],
  fetchLedger: ["COIN", ...HISTORY],
  fetchDepositAddress: ["COIN", {}],
  waitForWithdrawal: ["00".repeat(16), {}],
  createOrder: ORDER,
  createOrders: [[{ symbol: SYMBOL, type: "market", side: "buy", amount: "1" }], {}],
  editOrder: ["7", ...ORDER],
  cancelOrder: ["7", SYMBOL, {}],
  cancelOrders: [["7"], SYMBOL, {}],
  cancelAllOrders: [SYMBOL, {}],
  cancelAllOrdersAfter: [1000, {}],
  grantTradeKey: [ADDRESS, 1000],
  revokeTradeKey: [ADDRESS],
  deposit: ["COIN", "1", "", {}],
  withdraw: ["COIN", "1", ADDRESS, "", {}],
  submitOperations: [{ kind: "cancel_order", id: 7n }],
};

test.each(Object.entries(CALLS))("an argument of %s with a wrong type is an invalid argument", async (name, valid) => {
  const client = createClient([await startFakeNode(() => createErrorBody(404, "not_found"))]);
  const method = Reflect.get(client, name) as (...values: unknown[]) => Promise<unknown>;
  const unexpected: string[] = [];
  for (const index of valid.keys()) {
    for (const value of [1.5, true, { signal: 1 }, [[null]]]) {
      const error = await method.apply(client, valid.with(index, value)).catch((thrown: unknown) => thrown);
      if ([BadRequest, InvalidOrder, NotSupported].some((expected) => error instanceof expected)) continue;
      unexpected.push(`argument ${index} = ${JSON.stringify(value)}: ${String(error)}`);
    }
  }
  expect(unexpected).toEqual([]);
});

test("an unsupported timeframe and a parameter that the node refuses are bad requests", async () => {
  const client = createClient([await startFakeNode(() => createErrorBody(400, "invalid_request"))]);
  await expect(client.fetchOHLCV(SYMBOL, "3m" as never)).rejects.toThrow("expected one of 1m");
  await expect(client.fetchOrderBook(SYMBOL, 1e9)).rejects.toThrow(BadRequest);
});

test.each([
  ["place_order", "would_trade", "OrderImmediatelyFillable"],
  ["place_order", "not_filled", "OrderNotFillable"],
  ["place_order", "duplicate_order_id", "DuplicateOrderId"],
  ["replace_order", "invalid_price", "InvalidOrder"],
  ["place_order", "below_minimum", "InvalidOrder"],
  ["withdraw", "below_minimum", "OperationRejected"],
  ["withdraw", "insufficient_balance", "InsufficientFunds"],
  ["place_order", "account_limit", "OperationRejected"],
  ["cancel_order", "unknown_order", "OrderNotFound"],
])("a %s that is rejected as %s throws %s", (kind, code, name) => {
  const outcome = { kind, reason: { code }, summary: "Rejected." } as wire.OperationOutcome;
  expect(convertRejection(outcome, "aa")).toMatchObject({ name, code, transactionId: "aa" });
});

const key = generateKey();

function signWith(signDigest: Signer["signDigest"]): Promise<unknown> {
  const fields = { sender: key.address, lane: 0, sequence: 0, authorityVersion: 0, expiryHeight: 0, operations: [] };
  return signTransaction("chain", fields, { address: key.address, publicKey: key.publicKey, signDigest });
}

test("a signer may return an ArrayBuffer, as WebCrypto does", async () => {
  const expected = await signWith((digest) => key.signDigest(digest));
  expect(await signWith(async (digest) => key.signDigest(digest).slice().buffer)).toEqual(expected);
});

test.each([() => new Uint8Array(63), () => "aa" as never, () => Promise.reject(new Error("locked"))])(
  "a signer that gives no signature is an AuthenticationError (%#)",
  (signDigest) => expect(signWith(signDigest)).rejects.toThrow(AuthenticationError),
);
