// Places a bid of 400 COIN, waits for its eviction, and runs the example of docs/ccxt.md, which is the first argument.
import assert from "node:assert/strict";

/** @type {{exchange: import("ccxt").pro.binance}} */
const { exchange } = await import(process.env.CONFIGURATION_MODULE);
const SYMBOL = "KAL/COIN";

await exchange.loadMarkets();
await exchange.authenticate();
const closure = (async () => {
  for (;;) {
    const closed = (await exchange.watchOrders(SYMBOL)).find((order) => order.status !== "open");
    if (closed) return closed;
  }
})();
const { id } = await exchange.createOrder(SYMBOL, "limit", "buy", 100, 4);
const streamed = await closure;
assert.deepEqual([streamed.id, streamed.status, streamed.info.reason], [id, "canceled", "evicted"]);
assert.deepEqual((await exchange.fetchBalance()).COIN, { free: 100, used: 0, total: 100 });
assert.deepEqual(await exchange.fetchMyTrades(SYMBOL), []);

const AsyncFunction = (async () => {}).constructor;
await new AsyncFunction("exchange", "id", process.argv[2])(exchange, id);
await exchange.close();
