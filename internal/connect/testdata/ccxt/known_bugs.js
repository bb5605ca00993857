// Prints whether each open bug shows, as a JSON object that is indexed by the bug's id. Another account has three asks of 1 KAL at 4.1.
import assert from "node:assert/strict";

/** @type {{exchange: import("ccxt").pro.binance}} */
const { exchange } = await import(process.env.CONFIGURATION_MODULE);
const SYMBOL = "KAL/COIN";

// Without the module's overrides, the class is that of the field ccxt alone.
delete Object.getPrototypeOf(exchange).createOrderRequest;
delete Object.getPrototypeOf(exchange).fetchPaginatedCallDynamic;
await exchange.loadMarkets();
const buildRequest = (params) => exchange.createOrderRequest(SYMBOL, "limit", "sell", 1, 5, { postOnly: true, clientOrderId: "a", ...params });
// Nothing in the request lets the connector refuse it.
assert.deepEqual(buildRequest({ triggerPrice: 3 }), buildRequest({}));
const stop = await exchange.createOrder(SYMBOL, "limit", "sell", 1, 5, { postOnly: true, triggerPrice: 3 }).catch(() => undefined);

// The three fills share a block, and so a millisecond.
await exchange.createMarketBuyOrder(SYMBOL, 3);
/** @type {(options: object) => Promise<number>} */
const countFills = async (options) => (await exchange.fetchMyTrades(SYMBOL, undefined, undefined, { paginate: true, ...options })).length;
assert.equal(await countFills({}), 3);

console.log(
  JSON.stringify({
    "REPORT-1": stop?.status === "open" && !stop.triggerPrice,
    "CONNECT-4": (await countFills({ maxEntriesPerRequest: 2 })) < 3,
  }),
);
await exchange.close();
