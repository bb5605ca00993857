import { Catalog, type wire } from "@kaldera/client";
import fc from "fast-check";
import { expect, test } from "vitest";
import { CATALOG } from "../../client/test/fake-node";
import { groupLevels } from "../src/trade/book-levels";
import { EMPTY_ORDER_INPUT, type OrderInput, type ParsedOrder, parseOrderInput } from "../src/trade/order-input";
import { computeQuantityMax, type PreviewContext, previewOrder } from "../src/trade/order-preview";
import { listBenchmarks } from "../src/trade/order-risks";
import { listStopRisks } from "../src/trade/stop-input";

// COIN has 3 decimals and KAL has 2, so that confusing them fails.
const context: PreviewContext = {
  market: new Catalog(CATALOG).getMarket("KAL/COIN"),
  book: {
    bids: [["3.900", "10.00"]],
    asks: [
      ["4.000", "10.00"],
      ["4.200", "10.00"],
      ["5.000", "10.00"],
    ],
  },
  ownOrders: [],
  pendingOrders: [],
  benchmarks: [],
  isComplete: true,
  available: 1_000_000n,
  makerFeeBasisPoints: 10n,
  takerFeeBasisPoints: 20n,
  priceBandBasisPoints: 1000n,
};
const MARKET_ORDER = { type: "market", timeInForce: "IOC" } as const;

function parseInput(input: Partial<OrderInput>, changes?: Partial<PreviewContext>): ParsedOrder {
  return parseOrderInput({ ...EMPTY_ORDER_INPUT, ...input }, { ...context, ...changes });
}

test("a bid pays the taker fee on what trades at once and the maker fee on the rest", () => {
  expect(parseInput({ priceText: "4.1", amountText: " 30 " })).toMatchObject({
    isValid: true,
    preview: { required: 123_000n, takerQuantity: 1000n, paid: 122_000n, fee: 4n, received: 2996n, warning: undefined },
  });
});

test("an ask pays tokens and its fee is in the coin", () => {
  expect(parseInput({ ...MARKET_ORDER, side: "sell", amountText: "10" }).preview).toMatchObject({
    paid: 1000n,
    fee: 78n,
    received: 38_922n,
  });
});

test("a market bid stops at the price band, or at the price that the balance covers", () => {
  expect(parseInput({ ...MARKET_ORDER, amountText: "30" }).preview).toMatchObject({
    takerQuantity: 2000n,
    averagePrice: 4100n,
    warning: expect.stringContaining("remainder would be cancelled"),
  });
  expect(parseInput({ ...MARKET_ORDER, amountText: "20" }, { available: 83_000n }).preview?.takerQuantity).toBe(1000n);
});

test.each<[string, Partial<OrderInput>]>([
  ["post-only order would be rejected", { timeInForce: "POST_ONLY", priceText: "4" }],
  ["may be rejected", { timeInForce: "FOK", priceText: "4" }],
  ["may be rejected", { type: "market", timeInForce: "FOK", amountText: "21" }],
])("an order previews no fill, and is allowed with the warning: %s", (warning, input) => {
  expect(parseInput({ amountText: "11", ...input })).toMatchObject({
    isValid: true,
    preview: { warning: expect.stringContaining(warning), takerQuantity: 0n, paid: 0n, received: 0n, fee: 0n },
  });
});

test.each<[string, keyof ParsedOrder, Partial<OrderInput>]>([
  ["needs 1,000.400 COIN", "quantity", { amountText: "250.1" }],
  ["below the minimum of 1.000 COIN", "quantity", { amountText: "0.2" }],
  ["is ambiguous", "quantity", { amountText: "1,000" }],
  ["no order to trade against", "quantity", MARKET_ORDER],
  ["not a positive multiple", "price", { priceText: "0" }],
  ["Expected 1 to", "lifetime", { lifetimeText: "1e3 blocks" }],
  ["with a unit", "lifetime", { lifetimeText: "5" }],
])("an order is refused with the error: %s", (error, field, input) => {
  expect(parseInput({ priceText: "4", amountText: "1", ...input }, { book: { bids: [], asks: [] } })).toMatchObject({
    isValid: false,
    [field]: { error: expect.stringContaining(error) },
  });
});

test.each([
  ["15m", { durationMs: 900_000 }],
  ["7 d", { durationMs: 604_800_000 }],
  ["40 blocks", { blockCount: 40 }],
])("the expiry %s is a time or a number of blocks", (lifetimeText, value) => {
  expect(parseInput({ amountText: "1", lifetimeText }).lifetime).toEqual({ value });
});

test("the maximum quantity of a limit bid is affordable, and one more lot is not", () => {
  const property = fc.property(fc.bigInt(1n, 10n ** 6n), fc.bigInt(0n, 10n ** 17n), (price, budget) => {
    const order = { side: "buy", type: "limit", timeInForce: "GTC", price } as const;
    const quantity = computeQuantityMax(order, budget, context);
    expect(quantity % context.market.lotSize).toBe(0n);
    expect(previewOrder({ ...order, quantity }, context).required).toBeLessThanOrEqual(budget);
    expect(previewOrder({ ...order, quantity: quantity + context.market.lotSize }, context).required).toBeGreaterThan(
      budget,
    );
  });
  fc.assert(property, { seed: 1, numRuns: 1000 });
});

test("the maximum quantity of a market bid fills completely", () => {
  const property = fc.property(fc.bigInt(400n, 300_000n), (available) => {
    const order = { ...MARKET_ORDER, side: "buy", price: 0n } as const;
    const quantity = computeQuantityMax(order, available, context);
    const preview = previewOrder({ ...order, quantity }, { ...context, available });
    expect(preview.takerQuantity).toBe(quantity);
    expect(preview.required).toBeLessThanOrEqual(available);
  });
  fc.assert(property, { seed: 1, numRuns: 1000 });
});

const NO_LEVELS = { bids: [], asks: [] };
const benchmarks = listBenchmarks([], 0, "4.000");
const ownAsk = { side: "sell", price: "4.000", remaining: "4.00" } as wire.Order;

test.each<[string, Partial<OrderInput>, Partial<PreviewContext>]>([
  ["900% above the best ask", { priceText: "40" }, {}],
  ["90% below the best bid", { side: "sell", priceText: "0.39" }, {}],
  ["900% above the reference price", { priceText: "40" }, { book: NO_LEVELS, benchmarks }],
  ["90% below the reference price", { priceText: "0.4" }, { book: NO_LEVELS, benchmarks }],
  ["900% above the reference price", MARKET_ORDER, { book: { bids: [], asks: [["40.000", "20.00"]] }, benchmarks }],
  ["cannot fully check", { priceText: "4" }, { isComplete: false }],
  ["crosses 1 order of your own, for 4.00 KAL", { priceText: "4" }, { ownOrders: [ownAsk] }],
])("order %# needs a confirmation: %s", (risk, input, changes) => {
  expect(parseInput({ amountText: "11", ...input }, changes)).toMatchObject({
    isValid: true,
    risks: [expect.stringContaining(risk)],
  });
});

test("an order at most 5% from the benchmarks needs no confirmation", () => {
  expect(parseInput({ priceText: "4.2", amountText: "11" }, { benchmarks }).risks).toEqual([]);
});

test("the account's own orders do not count as fills", () => {
  expect(parseInput({ priceText: "4", amountText: "10" }, { ownOrders: [ownAsk] }).preview?.takerQuantity).toBe(600n);
});

test("neither a stray trade nor trades older than a day set the benchmark", () => {
  const trades = ["40.000", "4.100", "4.000", "3.900", "4.000"].map((price) => ({ price, timestamp_ms: 0 }));
  expect(listBenchmarks(trades, 86_399_999, "9.000")).toMatchObject([{ price: 4000n }]);
  expect(listBenchmarks(trades, 86_400_000, "9.000")).toMatchObject([{ price: 9000n }]);
});

test("a market order's limit is a multiple of a tick that a vote has raised", () => {
  const market = { ...context.market, tickSize: 300n };
  expect(parseInput({ ...MARKET_ORDER, amountText: "1" }, { market }).preview?.limitPrice).toBe(4200n);
  expect(parseInput({ ...MARKET_ORDER, side: "sell", amountText: "1" }, { market }).preview?.limitPrice).toBe(3600n);
});

test("grouping rounds asks up and bids down, and marks the account's share", () => {
  expect(groupLevels(context.book.asks, "sell", 1000n, [ownAsk])).toEqual([
    { price: 4000n, quantity: 1000n, depth: 1000n, ownQuantity: 400n },
    { price: 5000n, quantity: 2000n, depth: 3000n, ownQuantity: 0n },
  ]);
  expect(groupLevels(context.book.bids, "buy", 1000n, [])).toMatchObject([{ price: 3000n }]);
});

test.each([
  ["sell", "3950", [], 1],
  ["sell", "3955", [], 0],
  ["buy", "3950", [], 0],
  ["sell", "3950", [{ id: "1", side: "sell", price: "6.000" }], 1],
] as const)(
  "a bid at 3.95 beside a pending %s at %s and the orders %j has %i risks",
  (side, price, orders, riskCount) => {
    const pendingOrders = [{ account: "", market: 0, id: "1", side, price }];
    const changes = { pendingOrders, ownOrders: [...orders] as wire.Order[] };
    expect(parseInput({ priceText: "3.95", amountText: "1" }, changes).risks).toHaveLength(riskCount);
  },
);

test("a stop needs a confirmation while the page lacks current data", () => {
  const prices = { price: 3000n, triggerPrice: 3000n };
  expect([true, false].map((isComplete) => listStopRisks("sell", prices, { ...context, isComplete }))).toEqual([
    [],
    [expect.stringContaining("cannot fully check")],
  ]);
});
