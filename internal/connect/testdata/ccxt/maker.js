// A market maker that requotes until its standard input ends. It then checks everything that it has seen against its final fills.
// Each line of its output is its progress, and the last one has its totals.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import ccxt from "ccxt";

/** @type {{exchange: import("ccxt").pro.binance}} */
const { exchange } = await import(process.env.CONFIGURATION_MODULE);
const SYMBOL = "KAL/COIN";
const RETRY_DELAY_MS = 20;

/** @typedef {{COIN: number, KAL: number}} Totals In thousandths. */
/** @type {Map<string, import("ccxt").Trade>} */
const fills = new Map();
/** @type {Map<string, string>} The order id of each client order id. */
const orderIds = new Map();
/** @type {Map<string, string>} The status and the filled amount of each closed order. */
const closures = new Map();
/** @type {Set<string>} */
const seenTotals = new Set();
const progress = { streamed_fill_count: 0, unknown_count: 0, duplicate_count: 0 };
let isStopping = false;
process.stdin.on("end", () => (isStopping = true)).resume();
// If the user data stream cannot connect, CCXT also rejects a promise of its own that nothing awaits.
process.on("unhandledRejection", (error) => {
  if (!(error instanceof ccxt.NetworkError)) throw error;
});

/** @type {(amount: number) => number} */
const toUnits = (amount) => Math.round(amount * 1000);

/** @type {<T>(seen: Map<string, T>, key: string, value: T) => void} */
function recordOnce(seen, key, value) {
  assert.deepEqual(value, seen.get(key) ?? value, `${key} has changed`);
  seen.set(key, value);
}

/** @type {(fill: import("ccxt").Trade) => void} */
function recordFill({ id, order, side, price, amount, cost, fee }) {
  recordOnce(fills, id, { id, order, side, price, amount, cost, fee: { cost: fee.cost, currency: fee.currency } });
}

/** @type {(order: import("ccxt").Order) => import("ccxt").Order} */
function recordOrder(order) {
  if (order.status === "rejected") return order;
  recordOnce(orderIds, order.clientOrderId, order.id);
  if (order.status !== "open") recordOnce(closures, order.id, `${order.status} ${order.filled}`);
  return order;
}

/** @type {(balance: import("ccxt").Balances) => Totals} */
function recordBalance(balance) {
  const totals = { COIN: toUnits(balance.COIN.total), KAL: toUnits(balance.KAL.total) };
  seenTotals.add(JSON.stringify(totals));
  return totals;
}

/** @type {<T>(call: () => Promise<T>) => Promise<T>} */
async function retryCall(call) {
  for (;;) {
    try {
      return await call();
    } catch (error) {
      if (!(error instanceof ccxt.OperationFailed)) throw error;
      await sleep(RETRY_DELAY_MS);
    }
  }
}

/**
 * Repeats an order whose outcome is unknown with the same client order id.
 * @type {(clientOrderId: string, send: () => Promise<import("ccxt").Order>) => Promise<import("ccxt").Order | undefined>}
 */
async function sendOnce(clientOrderId, send) {
  try {
    return recordOrder(await retryCall(() => send().catch(countUnknown)));
  } catch (error) {
    if (error instanceof ccxt.OrderImmediatelyFillable || error instanceof ccxt.OrderNotFound) return undefined;
    if (!error.message.includes("Duplicate order")) throw error;
    progress.duplicate_count++;
    return recordOrder(await retryCall(() => exchange.fetchOrder(undefined, SYMBOL, { clientOrderId })));
  }
}

/** @type {(error: Error) => never} */
function countUnknown(error) {
  if (error instanceof ccxt.NetworkError) progress.unknown_count++;
  throw error;
}

/** @type {(side: "buy" | "sell", level: number) => Promise<void>} */
async function maintainQuote(side, level) {
  let order;
  for (let round = 0; !isStopping; round++) {
    const clientOrderId = `${side}-${level}-${round}`;
    const terms = ["limit", side, 1.003, 4 + (side === "buy" ? -1 : 1) * (0.011 * level + 0.001 * (round % 7))];
    const params = { clientOrderId, postOnly: true };
    const replacedId = order?.status === "open" ? order.id : undefined;
    if (replacedId !== undefined && round % 3 === 0) {
      order = await retryCall(() => exchange.cancelOrder(replacedId, SYMBOL)).then(recordOrder, (error) => {
        assert(error instanceof ccxt.OrderNotFound, error);
      });
    } else if (replacedId !== undefined) {
      order = await sendOnce(clientOrderId, () => exchange.editOrder(replacedId, SYMBOL, ...terms, params));
    } else {
      order = await sendOnce(clientOrderId, () => exchange.createOrder(SYMBOL, ...terms, params));
    }
  }
}

let nextFillId = 0;

/** @returns {Promise<number>} The number of new fills. */
async function pollFills() {
  const page = await retryCall(() => exchange.fetchMyTrades(SYMBOL, undefined, 1000, { fromId: nextFillId }));
  page.forEach(recordFill);
  nextFillId = Math.max(nextFillId, ...page.map((fill) => Number(fill.id) + 1));
  return page.length;
}

/** @type {(step: () => Promise<unknown>) => Promise<void>} */
async function repeatStep(step) {
  while (!isStopping) await retryCall(step);
}

await retryCall(() => exchange.loadMarkets());
const totals = recordBalance(await retryCall(() => exchange.fetchBalance()));
void repeatStep(async () => (await exchange.watchOrders(SYMBOL)).forEach(recordOrder));
void repeatStep(async () => recordBalance(await exchange.watchBalance()));
void repeatStep(async () => {
  const streamed = await exchange.watchMyTrades(SYMBOL);
  streamed.forEach(recordFill);
  progress.streamed_fill_count += streamed.length;
  console.log(JSON.stringify(progress));
});
await Promise.all([
  ...[1, 2, 3].flatMap((level) => [maintainQuote("buy", level), maintainQuote("sell", level)]),
  repeatStep(() => Promise.all([pollFills(), exchange.fetchBalance().then(recordBalance), sleep(RETRY_DELAY_MS)])),
]);
(await retryCall(() => exchange.cancelAllOrders(SYMBOL))).forEach(recordOrder);
assert.deepEqual(await exchange.fetchOpenOrders(SYMBOL), []);
while ((await pollFills()) > 0);
(await exchange.fetchOrders(SYMBOL, undefined, 1000)).forEach(recordOrder);
const finalTotals = recordBalance(await exchange.fetchBalance());

// Every balance that the bot has ever seen must be that after one of its final fills.
seenTotals.delete(JSON.stringify(totals));
for (const { side, amount, cost, fee } of [...fills.values()].sort((a, b) => a.id - b.id)) {
  totals.KAL += toUnits(side === "buy" ? amount : -amount);
  totals.COIN += toUnits(side === "buy" ? -cost : cost);
  totals[fee.currency] -= toUnits(fee.cost);
  seenTotals.delete(JSON.stringify(totals));
}
assert.deepEqual(totals, finalTotals);
assert.deepEqual([...seenTotals], []);
const report = { ...progress, totals, fill_count: fills.size, order_count: orderIds.size };
process.stdout.write(`${JSON.stringify(report)}\n`, () => process.exit(0));
