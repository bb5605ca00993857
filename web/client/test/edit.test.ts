import { hex } from "@scure/base";
import { expect, test } from "vitest";
import { buildAmendment, buildReplacement, type EditArguments, parseEdit } from "../src/ccxt/edit.js";
import { Catalog, encodeOperation, InvalidOrder, OrderNotFound, type wire } from "../src/index.js";
import { CATALOG } from "./fake-node.js";

const market = new Catalog(CATALOG).getMarket("KAL/COIN");
const current = {
  ...{ id: "7", market: "KAL/COIN", side: "buy", type: "limit", time_in_force: "POST_ONLY", status: "open" },
  ...{ price: "4.000", quantity: "5.00", filled: "2.00", remaining: "3.00", expiry_height: 900 },
} as wire.Order;
const unchanged = { id: 7n, type: "limit", timeInForce: "POST_ONLY", price: 0n, quantity: 0n, expiryHeight: 900 };

function replaceOrder(edit: Partial<EditArguments>, order = current): unknown {
  return buildReplacement(market, parseEdit(market, "7", { type: "limit", side: "buy", ...edit }), order);
}

test.each<[Partial<EditArguments>, object]>([
  [{ price: "4.05" }, { price: 4050n }],
  [{ amount: "5", price: "4.05" }, { price: 4050n }],
  [{ amount: "4", price: null }, { quantity: 200n }],
  [
    { amount: "5", params: { clientOrderId: "8" } },
    { id: 8n, quantity: 500n },
  ],
  [{ params: { postOnly: false } }, { timeInForce: "GTC" }],
  [{ params: { expiryHeight: 0 } }, { expiryHeight: 0 }],
  [{ type: "market" }, { type: "market", timeInForce: "IOC" }],
])("the edit %j of a partly filled post-only bid changes nothing else", (edit, expected) => {
  expect(replaceOrder(edit)).toMatchObject({ id: 7n, order: { ...unchanged, ...expected } });
});

test.each([{ side: "sell" }, { market: "ORE/COIN" }, { status: "filled" }])(
  "an order with %j is not edited",
  (terms) => {
    expect(() => replaceOrder({ price: "4" }, { ...current, ...terms } as wire.Order)).toThrow(OrderNotFound);
  },
);

test("an amount that the order has already filled is refused", () => {
  expect(() => replaceOrder({ amount: "2" })).toThrow(InvalidOrder);
});

test.each<[Partial<EditArguments>, string]>([
  [{}, "0f0707000100"],
  [{ params: { clientOrderId: "8" } }, "0d0708000100"],
  [{ params: { postOnly: false } }, "0b0707000100"],
])("the amendment for the edit %j keeps the other terms", (edit, expected) => {
  const amendment = buildAmendment(parseEdit(market, "7", { type: "limit", side: "sell", price: "0.005", ...edit }));
  // The first row is the vector of the Go package protocol.
  expect(hex.encode(encodeOperation(amendment))).toBe(`010e${expected}00050000`);
});
