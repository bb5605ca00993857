import { expect, test } from "vitest";
import { sumFills } from "../src/ccxt/execution.js";
import type { Execution } from "../src/ccxt/structures.js";
import type { MarketRules, wire } from "../src/index.js";

const MARKET = { token: { symbol: "KAL", decimals: 2 }, coin: { symbol: "COIN", decimals: 3 } } as MarketRules;

/** Newest first. The fills in blocks 12 and 5 belong to a later and an earlier order with the same id. */
const FILLS = [
  { height: 12, order_id: "7", price: "10", quantity: "3", value: "30", fee: "1" },
  { height: 9, order_id: "7", price: "5", quantity: "1", value: "5", fee: "0.01" },
  { height: 9, order_id: "8", price: "10", quantity: "2", value: "20", fee: "1" },
  { height: 8, order_id: "7", price: "4", quantity: "2", value: "8", fee: "0.02" },
  { height: 5, order_id: "7", price: "10", quantity: "2", value: "20", fee: "1" },
];

function sumTestFills(filled: string, missing: wire.HeightRange[] = []): Promise<Execution> {
  const order = { id: "7", side: "buy", filled } as wire.Order;
  const items = FILLS.filter(({ height }) => !missing.some(({ from, to }) => from <= height && height <= to));
  const page = { items, history: { missing } } as wire.Page<wire.Fill>;
  return sumFills({ order, height: 10 }, MARKET, () => Promise.resolve(page));
}

test("an order's totals exclude the fills of other orders with its id", async () => {
  const fee = { currency: "KAL", cost: "0.03" };
  expect(await sumTestFills("3")).toEqual({ cost: "13.000", average: "4.333333", fee });
  expect(await sumTestFills("0")).toEqual({ cost: "0.000" });
});

test("an order has no totals if the node lacks one of its fills", async () => {
  expect(await sumTestFills("3", [{ from: 7, to: 8 }])).toEqual({});
  expect(await sumTestFills("9")).toEqual({});
});
