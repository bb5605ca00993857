/** CCXT's unified methods that some client of this package has, and common ones that none has. */
const METHOD_NAMES = [
  ...["fetchStatus", "fetchMarkets", "fetchTicker", "fetchTickers", "fetchOrderBook", "fetchTrades", "fetchOHLCV"],
  ...["fetchTradingFee", "fetchTradingFees", "fetchCurrencies", "fetchTime", "fetchBalance", "fetchLedger"],
  ...["fetchOrder", "fetchOrders", "fetchOpenOrders", "fetchClosedOrders", "fetchCanceledOrders"],
  ...["fetchCanceledAndClosedOrders", "fetchMyTrades", "fetchDepositAddress", "fetchDeposits", "fetchWithdrawals"],
  ...["createOrder", "createOrders", "editOrder", "cancelOrder", "cancelOrders", "cancelAllOrders"],
  ...["cancelAllOrdersAfter", "withdraw", "transfer"],
  ...["watchTicker", "watchOrderBook", "watchTrades", "watchOHLCV", "watchBalance", "watchOrders", "watchMyTrades"],
];

/** Returns CCXT's "has" table. It is read from client, so it cannot name a method that is missing. */
export function listCapabilities(client: object): Record<string, boolean> {
  const methods = Object.fromEntries(METHOD_NAMES.map((name) => [name, name in client]));
  return { spot: true, margin: false, swap: false, future: false, option: false, ...methods };
}
