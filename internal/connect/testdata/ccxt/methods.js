// Calls each method of CCXT that Freqtrade's spot trading uses, and the watch methods. Another account asks 4.1 for 5 KAL.
import assert from "node:assert/strict";
import ccxt from "ccxt";

/** @type {{exchange: import("ccxt").pro.binance}} */
const { exchange } = await import(process.env.CONFIGURATION_MODULE);
const SYMBOL = "KAL/COIN";

/** @type {(value: unknown) => string[]} */
const listStrings = (value) => (typeof value === "string" ? [value] : Object.values(value).flatMap(listStrings));

/** @type {(actual: object, expected: object) => void} */
function assertFields(actual, expected) {
  assert.deepEqual(Object.fromEntries(Object.keys(expected).map((name) => [name, actual[name]])), expected);
}

/** @type {<T>(read: () => Promise<T>, isAwaited: (value: T) => boolean) => Promise<T>} */
async function readUntil(read, isAwaited) {
  for (;;) {
    const value = await read();
    if (isAwaited(value)) return value;
  }
}

// A URL that the configuration does not replace would lead to Binance.
for (const url of listStrings(exchange.urls.api)) assert.equal(new URL(url).host, process.env.CONNECTOR_ADDRESS);

const markets = await exchange.loadMarkets();
assertFields(markets[SYMBOL], { base: "KAL", quote: "COIN", spot: true, active: true, maker: 0.001, taker: 0.002 });
assertFields(markets[SYMBOL].precision, { amount: 0.001, price: 0.001 });
assertFields((await exchange.fetchTradingFees())[SYMBOL], { maker: 0.001, taker: 0.002 });
assert.equal(exchange.calculateFee(SYMBOL, "limit", "sell", 10, 4, "taker").cost, 0.08);
assert.equal(typeof (await exchange.fetchTime()), "number");
assertFields((await exchange.fetchBalance()).COIN, { free: 500, used: 0, total: 500 });
assert.deepEqual((await exchange.fetchOrderBook(SYMBOL, 100)).asks, [[4.1, 5]]);
assert.deepEqual([...(await exchange.watchOrderBook(SYMBOL)).asks], [[4.1, 5]]);
assertFields((await exchange.watchBidsAsks([SYMBOL]))[SYMBOL], { ask: 4.1, askVolume: 5 });
assertFields((await exchange.fetchBidsAsks([SYMBOL]))[SYMBOL], { ask: 4.1, askVolume: 5 });

await exchange.authenticate();
const watched = Promise.all([
  readUntil(() => exchange.watchOrders(SYMBOL), (orders) => orders.some((order) => order.status === "closed")),
  exchange.watchMyTrades(SYMBOL),
  readUntil(() => exchange.watchBalance(), (balance) => balance.KAL.total > 1000),
  exchange.watchTrades(SYMBOL),
  exchange.watchOHLCV(SYMBOL, "1m"),
  readUntil(() => exchange.watchTicker(SYMBOL), (ticker) => ticker.last === 4.1),
  readUntil(() => exchange.watchOrderBook(SYMBOL), (book) => book.asks[0][1] === 3),
]);
// These orders take several blocks each, in which the subscriptions above arrive.
const bid = await exchange.createOrder(SYMBOL, "limit", "buy", 2, 3.5, { postOnly: true, clientOrderId: "bid" });
assertFields(bid, { status: "open", clientOrderId: "bid", postOnly: true, price: 3.5, amount: 2, remaining: 2 });
assertFields((await exchange.fetchBalance()).COIN, { free: 493, used: 7 });
const edited = await exchange.editOrder(bid.id, SYMBOL, "limit", "buy", 3, 3.6);
assertFields(await exchange.fetchOrder(bid.id, SYMBOL), { status: "canceled" });
assert.deepEqual((await exchange.fetchOpenOrders()).map((order) => [order.id, order.price]), [[edited.id, 3.6]]);
assertFields(await exchange.cancelOrder(edited.id, SYMBOL), { status: "canceled", amount: 3 });

// The module drops the price of a market order, which CCXT would turn into a cost.
const taken = await exchange.createOrder(SYMBOL, "market", "buy", 2, 4.1);
assertFields(taken, { status: "closed", filled: 2, cost: 8.2, average: 4.1, fee: { currency: "KAL", cost: 0.004 } });
const [orders, [fill], balance, [trade], [candle]] = await watched;
assertFields(orders.at(-1), { id: taken.id, filled: 2, cost: 8.2 });
const [fetchedFill] = await exchange.fetchMyTrades(SYMBOL, taken.timestamp - 3_600_000);
for (const seen of [fill, fetchedFill]) {
  assertFields(seen, { order: taken.id, side: "buy", takerOrMaker: "taker", price: 4.1, amount: 2, cost: 8.2 });
}
assert.equal(balance.KAL.total, 1001.996);
for (const seen of [trade, ...(await exchange.fetchTrades(SYMBOL, undefined, 1000, { fromId: trade.id }))]) {
  assertFields(seen, { id: fill.id, side: "buy", price: 4.1, amount: 2 });
}
for (const seen of [candle, (await exchange.fetchOHLCV(SYMBOL, "5m", 0, 1000))[0]]) {
  assert.deepEqual(seen.slice(1), [4.1, 4.1, 4.1, 4.1, 2]);
}
for (const ticker of [await exchange.fetchTicker(SYMBOL), (await exchange.fetchTickers())[SYMBOL]]) {
  assertFields(ticker, { last: 4.1, ask: 4.1, baseVolume: 2, quoteVolume: 8.2 });
}
assert.deepEqual((await exchange.fetchOrders(SYMBOL, 0)).map((order) => order.status), ["canceled", "canceled", "closed"]);

const paginated = await exchange.fetchOrders(SYMBOL, undefined, undefined, { paginate: true });
assert.equal(paginated.length, 3);
assert.match(exchange.last_request_url, /limit=100000/);
assert.equal((await exchange.fetchMyTrades(SYMBOL, undefined, undefined, { paginate: true })).length, 1);
assert.match(exchange.last_request_url, /limit=100000/);

// This is Freqtrade's stoploss on the exchange.
const stop = await exchange.createOrder(SYMBOL, "stop_loss_limit", "sell", 2, 3.4, { stopPrice: 3.5 });
assertFields(await exchange.fetchOrder(stop.id, SYMBOL), { status: "open", triggerPrice: 3.5, price: 3.4 });
assertFields(await exchange.cancelOrder(stop.id, SYMBOL), { status: "canceled" });

const socketOrder = await exchange.createOrderWs(SYMBOL, "limit", "sell", 1, 5);
assertFields(await exchange.fetchOrderWs(socketOrder.id, SYMBOL), { status: "open", price: 5 });
assert.deepEqual((await exchange.cancelAllOrders(SYMBOL)).map((order) => order.id), [socketOrder.id]);

await assert.rejects(exchange.createOrder(SYMBOL, "limit", "buy", 1000, 3), ccxt.InsufficientFunds);
await assert.rejects(exchange.createOrder(SYMBOL, "limit", "buy", 1, 4.1, { postOnly: true }), ccxt.OrderImmediatelyFillable);
await assert.rejects(exchange.createOrder(SYMBOL, "limit", "buy", 1, 3, { clientOrderId: "bid" }), /Duplicate order/);
await assert.rejects(exchange.cancelOrder(bid.id, SYMBOL), ccxt.OrderNotFound);
await assert.rejects(exchange.fetchOrder("1", SYMBOL), ccxt.OrderNotFound);
await assert.rejects(exchange.sapiPostCapitalWithdrawApply({ coin: "COIN", amount: 1 }), /not supported/);
exchange.secret += "x";
await assert.rejects(exchange.fetchBalance(), ccxt.AuthenticationError);
await exchange.close();
