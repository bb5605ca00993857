// Calls every method that exchange.has offers. Each one does what was asked, or throws and trades nothing.
// Another account asks 4.1 and bids 3.9, for 50 KAL each.
import assert from "node:assert/strict";
import ccxt from "ccxt";

/** @type {{exchange: import("ccxt").pro.binance}} */
const { exchange } = await import(process.env.CONFIGURATION_MODULE);
const SYMBOL = "KAL/COIN";
// CCXT leaves the promise of a refused socket unhandled.
process.on("unhandledRejection", (error) => assert.ok(error instanceof ccxt.BaseError, error));

const checkedNames = new Set();

/** @type {(name: string, ...methodArguments: unknown[]) => Promise<any>} */
function callMethod(name, ...methodArguments) {
  checkedNames.add(name);
  return exchange[name](...methodArguments);
}

/** @type {(expected: object, name: string, ...methodArguments: unknown[]) => Promise<any>} */
async function assertResult(expected, name, ...methodArguments) {
  const result = await callMethod(name, ...methodArguments);
  const isIndexed = Object.keys(expected).some((field) => !(field in result));
  const actual = isIndexed ? (result[SYMBOL] ?? result.at(-1)) : result;
  assert.deepEqual({ name, ...Object.fromEntries(Object.keys(expected).map((field) => [field, actual[field]])) }, { name, ...expected });
  return actual;
}

await exchange.loadMarkets();
await exchange.authenticate();
const streamChecks = [
  assertResult({ price: 4.1, amount: 1 }, "watchTrades", SYMBOL),
  assertResult({ price: 4.1, amount: 1 }, "watchTradesForSymbols", [SYMBOL]),
  assertResult({ price: 4.1, amount: 1 }, "watchMyTrades", SYMBOL),
  assertResult({ price: 5, amount: 1 }, "watchOrders", SYMBOL),
];
// This order takes several blocks, in which the subscriptions arrive.
const first = await assertResult({ status: "open", side: "sell", price: 5 }, "createOrder", SYMBOL, "limit", "sell", 1, 5);
const bought = await assertResult({ side: "buy", filled: 1, cost: 4.1 }, "createMarketBuyOrder", SYMBOL, 1);
await Promise.all(streamChecks);

const ask = { status: "open", side: "sell", amount: 1, price: 5 };
const stop = { ...ask, price: 3.4, triggerPrice: 3.5 };
const sale = { side: "sell", filled: 1, cost: 3.9 };
const [asks] = await Promise.all([
  Promise.all([1, 2, 3, 4, 5].map(() => assertResult(ask, "createLimitSellOrder", SYMBOL, 1, 5))),
  assertResult(ask, "createLimitOrder", SYMBOL, "sell", 1, 5),
  assertResult(ask, "createLimitOrderWs", SYMBOL, "sell", 1, 5),
  assertResult({ ...ask, side: "buy", price: 3 }, "createLimitBuyOrder", SYMBOL, 1, 3),
  assertResult({ ...ask, postOnly: true }, "createPostOnlyOrder", SYMBOL, "limit", "sell", 1, 5),
  assertResult(stop, "createStopLimitOrder", SYMBOL, "sell", 1, 3.4, 3.5),
  ...["createStopOrder", "createStopLossOrder", "createTriggerOrder"].map((name) => assertResult(stop, name, SYMBOL, "limit", "sell", 1, 3.4, 3.5)),
  ...["createOrder", "createOrderWs"].flatMap((name) => [
    assertResult({ ...ask, clientOrderId: name }, name, SYMBOL, "limit", "sell", 1, 5, { clientOrderId: name }),
    ...[{ postOnly: true }, { timeInForce: "PO" }].map((unified) => assertResult({ postOnly: true }, name, SYMBOL, "limit", "sell", 1, 5, unified)),
    ...["triggerPrice", "stopLossPrice"].map((field) => assertResult(stop, name, SYMBOL, "limit", "sell", 1, 3.4, { [field]: 3.5 })),
    assert.rejects(exchange[name](SYMBOL, "limit", "sell", 1, 5, { postOnly: true, triggerPrice: 3.5 }), ccxt.InvalidOrder),
    assertResult({ status: "expired" }, name, SYMBOL, "limit", "sell", 1, 5, { timeInForce: "IOC" }),
    assertResult(sale, name, SYMBOL, "market", "sell", 1, 4),
    ...[{ cost: 30 }, { quoteOrderQty: 30 }].map((cost) => assert.rejects(exchange[name](SYMBOL, "market", "buy", 30, undefined, cost), ccxt.BadRequest)),
  ]),
  assertResult(sale, "createMarketSellOrder", SYMBOL, 1),
  assertResult(sale, "createMarketOrder", SYMBOL, "sell", 1, 4),
  assertResult(sale, "createMarketOrderWs", SYMBOL, "sell", 1),
]);
await Promise.all([
  assertResult({ ...stop, clientOrderId: "a" }, "editOrder", asks[0].id, SYMBOL, "limit", "sell", 1, 3.4, { triggerPrice: 3.5, clientOrderId: "a" }),
  assertResult({ price: 6, postOnly: true }, "editOrderWs", asks[1].id, SYMBOL, "limit", "sell", 1, 6, { postOnly: true, clientOrderId: "b" }),
  assertResult(sale, "editOrder", asks[2].id, SYMBOL, "market", "sell", 1, 4),
  assert.rejects(exchange.editOrder(asks[3].id, SYMBOL, "market", "sell", 30, undefined, { cost: 30 }), ccxt.BadRequest),
  assert.rejects(exchange.editOrder(asks[3].id, SYMBOL, "limit", "sell", 1, 6, { postOnly: true, stopPrice: 3.5 }), ccxt.InvalidOrder),
  assertResult({ id: asks[4].id, status: "canceled" }, "cancelOrder", asks[4].id, SYMBOL),
  assertResult({ status: "canceled" }, "cancelOrderWs", undefined, SYMBOL, { clientOrderId: "createOrderWs" }),
]);

for (const name of ["fetchOrder", "fetchOrderWs"]) {
  await assertResult({ clientOrderId: "b", price: 6 }, name, undefined, SYMBOL, { clientOrderId: "b" });
}
for (const name of ["fetchOrders", "fetchOrdersWs", "fetchOpenOrders", "fetchOpenOrdersWs"]) {
  assert.equal((await callMethod(name, SYMBOL, first.timestamp, 100))[0].id, first.id);
}
await assertResult({ id: first.id, length: undefined }, "fetchOrders", SYMBOL, 0, 1, { until: first.timestamp });
await assertResult({ status: "closed" }, "fetchClosedOrders", SYMBOL);
await assertResult({ status: "canceled" }, "fetchCanceledOrders", SYMBOL);
assert.deepEqual(new Set((await callMethod("fetchCanceledAndClosedOrders", SYMBOL)).map((order) => order.status)), new Set(["closed", "canceled"]));
for (const name of ["fetchMyTrades", "fetchMyTradesWs", "fetchTrades", "fetchTradesWs"]) {
  assert.deepEqual((await callMethod(name, SYMBOL, first.timestamp, 100)).map((trade) => trade.price), [4.1, 3.9, 3.9, 3.9, 3.9, 3.9, 3.9]);
}
assert.equal((await exchange.fetchTrades(SYMBOL, undefined, undefined, { paginate: true })).length, 7);
for (const name of ["fetchMyTrades", "fetchOrders", "fetchTrades"]) {
  await assert.rejects(exchange[name](SYMBOL, undefined, undefined, { paginate: true, maxEntriesPerRequest: 2 }), ccxt.BadRequest);
}
// A page without a startTime could reach records that the connector lacks.
for (const name of ["fetchMyTrades", "fetchOrders"]) {
  const expectedIds = (await exchange[name](SYMBOL, 1)).map((record) => record.id).sort();
  for (const params of [{}, { until: Date.now() + 86_400_000 }]) {
    const records = await exchange[name](SYMBOL, 1, undefined, { paginate: true, ...params });
    assert.deepEqual(records.map((record) => record.id).sort(), expectedIds);
    assert.match(exchange.last_request_url, /startTime=/);
  }
  const { timestamp: until } = (await exchange[name](SYMBOL, 1))[0];
  assert.deepEqual(new Set((await exchange[name](SYMBOL, 1, undefined, { paginate: true, until })).map((record) => record.timestamp)), new Set([until]));
}
// This list has 25 pages of one trade each.
const pagedExchange = Object.assign(Object.create(exchange), {
  fetchTrades: async (symbol, since, limit, { until = 25 }) => (until > 0 ? [{ id: String(until), timestamp: until }] : []),
});
assert.equal((await pagedExchange.fetchPaginatedCallDynamic("fetchTrades", SYMBOL, 1)).length, 25);
assert.equal((await pagedExchange.fetchPaginatedCallDynamic("fetchTrades", SYMBOL, 1, undefined, { paginationCalls: 3 })).length, 3);
await assertResult({ order: bought.id, price: 4.1 }, "fetchOrderTrades", bought.id, SYMBOL);
for (const name of ["fetchOHLCV", "fetchOHLCVWs", "watchOHLCV"]) assert.equal((await callMethod(name, SYMBOL, "1d")).at(-1)[4], 3.9);
assert.equal((await callMethod("watchOHLCVForSymbols", [[SYMBOL, "4h"]]))[SYMBOL]["4h"].at(-1)[4], 3.9);
for (const [name, symbols] of Object.entries({ fetchOrderBook: SYMBOL, fetchL2OrderBook: SYMBOL, watchOrderBook: SYMBOL })) {
  assert.deepEqual([...(await callMethod(name, symbols)).bids[0]], [3.9, 44]);
}
for (const [name, symbols] of Object.entries({ fetchTicker: SYMBOL, watchTicker: SYMBOL, fetchTickers: [SYMBOL] })) {
  await assertResult({ last: 3.9 }, name, symbols);
}
for (const name of ["fetchBidsAsks", "watchBidsAsks"]) await assertResult({ bid: 3.9, ask: 4.1 }, name, [SYMBOL]);
await assertResult({ price: 3.9 }, "fetchLastPrices", [SYMBOL]);
await assertResult({ taker: 0.002 }, "fetchTradingFee", SYMBOL);
await assertResult({ taker: 0.002 }, "fetchTradingFees");
assert.equal((await callMethod("fetchTradingLimits", [SYMBOL]))[SYMBOL].min, 0.001);
assert.equal((await callMethod("fetchMarkets"))[0].symbol, SYMBOL);
assert.ok((await callMethod("fetchTime")) >= first.timestamp);
for (const name of ["fetchBalance", "fetchBalanceWs"]) assert.deepEqual((await callMethod(name)).KAL, { free: 974.998, used: 20, total: 994.998 });

const nextEvents = Promise.all([
  callMethod("watchBalance").then((balance) => assert.equal(balance.KAL.total, 994.998)),
  callMethod("watchOrderBookForSymbols", [SYMBOL]).then((book) => assert.equal(book.asks[0][0], 4.1)),
  assertResult({ last: 3.9 }, "watchTickers", [SYMBOL]),
]);
const openCount = (await exchange.fetchOpenOrders(SYMBOL)).length;
assert.equal((await callMethod("cancelAllOrdersWs", SYMBOL)).length, openCount);
assert.deepEqual(await callMethod("cancelAllOrders", SYMBOL), []);
await nextEvents;

/** The arguments of the other methods, by the name of the parameter. */
const ARGUMENTS = {
  symbol: SYMBOL, symbols: [SYMBOL], symbolsAndTimeframes: [[SYMBOL, "4h"]], timeframe: "1d", type: "limit", side: "sell", amount: 1, cost: 30, price: 5,
  takeProfitPrice: 5, trailingPercent: 1, id: first.id, ids: [first.id], code: "COIN", fromCode: "COIN", toCode: "KAL", address: "an-address",
  leverage: 2, marginMode: "cross", hedged: true, fromAccount: "spot", toAccount: "funding",
  orders: [{ id: first.id, symbol: SYMBOL, type: "limit", side: "sell", amount: 1, price: 5 }],
};
const orderCount = (await exchange.fetchOrders(SYMBOL)).length;
const otherNames = Object.keys(exchange.has).filter((name) => exchange.has[name] && typeof exchange[name] === "function" && !checkedNames.has(name));
for (const name of otherNames) {
  const parameterNames = String(exchange[name]).match(/\((.*)\) \{/)[1].split(",").map((parameter) => parameter.trim().split(" ")[0]);
  const call = exchange[name](...parameterNames.map((parameterName) => ARGUMENTS[parameterName]));
  if (name.startsWith("unWatch") && !name.includes("MarkPrice")) assert.equal(await call, true, name);
  else await assert.rejects(call, name.startsWith("watchMyLiquidations") ? TypeError : ccxt.BaseError, name);
}
assert.equal((await exchange.fetchOrders(SYMBOL)).length, orderCount);
await exchange.close();
