import { expect, test } from "vitest";
import { InsufficientFunds, type OrderParams, type TradingClient } from "../src/index.js";
import { FakeLedger } from "./fake-ledger.js";
import { createClient, createErrorBody, CUSTODY_ADDRESS, type FakeNode, startFakeNode } from "./fake-node.js";

const rejection = { status: "rejected", reason: { code: "insufficient_balance" }, summary: "Rejected." };
const success = { status: "applied", order: { id: "7", status: "filled", time_in_force: "POST_ONLY" } };

/** Starts a node that includes each submission at once and answers lookups with each of lookups in turn. */
function startIncludingNode(lookups: object[]): Promise<FakeNode> {
  const ledger = new FakeLedger();
  return startFakeNode(async ({ pathname }, body) => {
    const id = pathname.split("/").at(-1) ?? "";
    if (pathname.startsWith("/v1/ledger/accounts/")) return ledger.getLedgerAccount(id);
    if (pathname.startsWith("/v1/ledger/transactions/")) return ledger.getLedgerTransaction(id);
    if (pathname !== "/v1/transactions") return lookups.shift() ?? createErrorBody(404, "not_found");
    const response = await ledger.submitTransactions((body as { transactions: string[] }).transactions);
    ledger.produceBlocks(1);
    return response;
  });
}

test("a rejection that a fork turns into a success is not reported", async () => {
  const node = await startIncludingNode([
    { inclusion: { final: false }, operations: [rejection] },
    createErrorBody(404, "not_found"),
    createErrorBody(503, "behind"),
    { inclusion: { final: false }, operations: [success] },
  ]);
  const order = await createClient([node]).createOrder("KAL/COIN", "limit", "buy", "1", "4");
  expect(order).toMatchObject({ id: "7", status: "closed", timeInForce: "PO", postOnly: true });
});

test("a final rejection is thrown, and lookups require the including block", async () => {
  const node = await startIncludingNode([{ inclusion: { final: true }, operations: [rejection] }]);
  await expect(createClient([node]).withdraw("COIN", "5")).rejects.toThrow(InsufficientFunds);
  expect(node.requests.find(({ pathname }) => pathname.startsWith("/v1/transactions/"))?.search).toBe("?min_height=1");
});

test("a final transaction without a result, as on a frozen exchange, is an error and not an endless wait", async () => {
  const node = await startIncludingNode([{ inclusion: { final: true }, history: { complete: true }, operations: [] }]);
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
  ["parameter triggerPrice is not supported", createBid("1", "4", { triggerPrice: "3" })],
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
  ["fromAccount is", (client) => client.transfer("KAL", "1", CUSTODY_ADDRESS, client.address)],
])("nothing is submitted after the error: %s", async (expectedMessage, call) => {
  const node = await startFakeNode();
  await expect(call(createClient([node]))).rejects.toThrow(expectedMessage);
  expect(node.requests).toEqual([]);
});
