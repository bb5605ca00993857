// Converts a node's responses to CCXT's unified structures.

import { describeRefusal } from "../errors.js";
import { describeSettlement } from "../node/status.js";
import { BASIS_POINTS_PER_UNIT, formatAmount, parseAmount } from "../protocol/amount.js";
import { formatPayoutMemo } from "../protocol/payment.js";
import type * as wire from "../wire/index.js";
import type * as ccxt from "./structures.js";

const BASIS_POINT_DECIMALS = 4;
const ORDER_STATUSES = { open: "open", filled: "closed", cancelled: "canceled", rejected: "rejected" } as const;

type Heights = Pick<wire.AsOf, "height" | "final_height" | "stale">;

export function convertMarket(market: wire.Market): ccxt.Market {
  return {
    id: `${market.token}-${market.coin}`,
    symbol: market.symbol,
    base: market.token,
    quote: market.coin,
    baseId: market.token,
    quoteId: market.coin,
    type: "spot",
    spot: true,
    active: !market.halted,
    maker: formatAmount(BigInt(market.maker_fee_basis_points), BASIS_POINT_DECIMALS),
    taker: formatAmount(BigInt(market.taker_fee_basis_points), BASIS_POINT_DECIMALS),
    feeSide: "get",
    precision: { price: market.tick_size, amount: market.lot_size },
    limits: {
      price: { min: market.tick_size },
      amount: { min: market.lot_size },
      cost: { min: market.order_value_min },
    },
    info: market,
  };
}

export function convertTradingFee({ symbol, maker, taker, info }: ccxt.Market): ccxt.TradingFee {
  return { symbol, maker, taker, percentage: true, tierBased: false, info };
}

export function convertStatus(info: wire.Status): ccxt.ExchangeStatus {
  if (info.state === "halted") return { status: "shutdown", warning: info.detail, info };
  if (info.state === "syncing" || info.stale) return { status: "maintenance", warning: info.detail, info };
  const closing = info.settlement?.closing;
  if (closing && closing.stage !== "scheduled") {
    return { status: "shutdown", warning: `the exchange's closing has reached the stage ${closing.stage}`, info };
  }
  const warning = describeSettlement(info.settlement);
  return { status: warning ? "error" : "ok", warning, info };
}

export function convertTicker(
  ticker: wire.Ticker,
  priceDecimals: number,
  page: Pick<wire.Page<wire.Ticker>, "stale" | "history"> = {},
): ccxt.Ticker {
  const { bid, ask, open, high, low, last } = ticker;
  return {
    symbol: ticker.market,
    ...convertTimestamp(ticker.timestamp_ms),
    bid,
    ask,
    open,
    high,
    low,
    close: last,
    last,
    ...computeChange(ticker, priceDecimals),
    baseVolume: ticker.volume,
    quoteVolume: ticker.coin_volume,
    indexPrice: ticker.reference_price,
    ...convertFreshness([page]),
    ...(page.history?.complete === false && { incomplete: true }),
    info: ticker,
  };
}

export function convertBook(symbol: string, { bids, asks }: wire.Levels, heights: Heights): ccxt.OrderBook {
  return { symbol, bids, asks, nonce: heights.height, ...convertFinality(heights) };
}

export function convertCandle(candle: wire.Candle): ccxt.OHLCV {
  return [candle.open_time_ms, candle.open, candle.high, candle.low, candle.close, candle.volume];
}

export function convertTrade(trade: wire.Trade): ccxt.Trade {
  return {
    id: trade.id,
    symbol: trade.market,
    ...convertTimestamp(trade.timestamp_ms),
    side: trade.taker_side,
    price: trade.price,
    amount: trade.quantity,
    cost: trade.value,
    height: trade.height,
    final: trade.final,
    info: trade,
  };
}

export function convertFill(fill: wire.Fill): ccxt.MyTrade {
  const fee = { currency: fill.fee_asset, cost: fill.fee };
  return { ...convertTrade(fill), side: fill.side, order: fill.order_id, takerOrMaker: fill.role, fee, info: fill };
}

export function convertBalances(info: wire.Balances): ccxt.Balances {
  const balances: ccxt.Balances = { free: {}, used: {}, total: {}, ...convertFinality(info), info };
  for (const { asset, available, held, total } of info.balances) {
    balances[asset as Uppercase<string>] = { free: available, used: held, total };
    balances.free[asset] = available;
    balances.used[asset] = held;
    balances.total[asset] = total;
  }
  return balances;
}

export function convertOrder(order: wire.Order, heights: Heights): ccxt.Order {
  return {
    id: order.id,
    clientOrderId: order.id,
    symbol: order.market,
    type: order.type === "market" ? "market" : "limit",
    side: order.side,
    timeInForce: order.time_in_force === "POST_ONLY" ? "PO" : order.time_in_force,
    postOnly: order.time_in_force === "POST_ONLY",
    price: order.type === "market" ? undefined : order.price,
    ...(order.trigger_price && { triggerPrice: order.trigger_price, isTriggered: order.type === "limit" }),
    ...(order.stop_limit_price && { stopLimitPrice: order.stop_limit_price }),
    amount: order.quantity,
    filled: order.filled,
    remaining: order.remaining,
    status: order.status === "cancelled" && order.reason?.code === "expired" ? "expired" : ORDER_STATUSES[order.status],
    lastUpdateTimestamp: order.closed?.timestamp_ms,
    ...convertFinality({ ...heights, height: order.closed?.height ?? heights.height }),
    info: order,
  };
}

export function convertDeposit(deposit: wire.Deposit, custodyAddress: string): ccxt.Transaction {
  const finalStatus = deposit.status === "credited" ? "ok" : "failed";
  return {
    id: formatOperationId(deposit),
    txid: deposit.transaction_id,
    ...convertTimestamp(deposit.timestamp_ms),
    type: "deposit",
    currency: deposit.asset,
    amount: deposit.amount,
    address: custodyAddress,
    addressFrom: deposit.from,
    beneficiary: deposit.status === "credited" ? deposit.beneficiary : undefined,
    addressTo: custodyAddress,
    status: deposit.final ? finalStatus : "pending",
    info: deposit,
  };
}

export function convertPayout(
  payout: wire.Payout,
  custodyAddress: string,
  settlementWarning?: string,
): ccxt.Transaction {
  return {
    id: payout.id,
    txid: payout.payment?.transaction_id,
    ...convertTimestamp(payout.cause.timestamp_ms),
    type: "withdrawal",
    currency: payout.asset,
    amount: payout.amount,
    address: payout.to,
    addressFrom: custodyAddress,
    addressTo: payout.to,
    tag: formatPayoutMemo(payout),
    status: payout.payment?.final ? "ok" : "pending",
    warning: payout.payment ? undefined : payout.status === "refused" ? describeRefusal(payout) : settlementWarning,
    info: payout,
  };
}

export function convertTokenTransfer(transfer: wire.TokenTransfer): ccxt.TransferEntry {
  return {
    id: formatOperationId(transfer),
    ...convertTimestamp(transfer.timestamp_ms),
    currency: transfer.asset,
    amount: transfer.amount,
    fromAccount: transfer.from,
    toAccount: transfer.to,
    status: transfer.final ? "ok" : "pending",
    info: transfer,
  };
}

/** Converts a topic's messages to events. A message without data becomes an empty update, which carries the cursor. */
export async function* convertMessages<T>(
  messages: AsyncIterable<wire.StreamMessage & Heights>,
  extractItems: (message: wire.StreamMessage) => T[] | undefined,
): AsyncGenerator<ccxt.StreamEvent<T>, void> {
  for await (const message of messages) {
    const { height, final_height: finalHeight, cursor = "" } = message;
    const type = message.type === "rollback" ? "rollback" : "update";
    yield { type, items: extractItems(message) ?? [], height, finalHeight, cursor, ...convertFreshness([message]) };
  }
}

function computeChange({ open, last }: wire.Ticker, decimals: number): Pick<ccxt.Ticker, "change" | "percentage"> {
  if (open === undefined || last === undefined) return {};
  const openUnits = parseAmount(open, decimals);
  const change = parseAmount(last, decimals) - openUnits;
  return {
    change: formatAmount(change, decimals),
    percentage: formatAmount((change * BASIS_POINTS_PER_UNIT) / openUnits, 2),
  };
}

export function convertTimestamp(timestamp: number): ccxt.Timestamped {
  return { timestamp, datetime: new Date(timestamp).toISOString() };
}

function convertFinality(heights: Heights): ccxt.Finality {
  return { height: heights.height, final: heights.height <= heights.final_height, ...convertFreshness([heights]) };
}

export function convertFreshness(responses: { stale?: boolean }[]): ccxt.Freshness {
  return responses.some(({ stale }) => stale) ? { stale: true } : {};
}

/** Gives items the marks of the lists or responses from which they were computed. */
export function markList<T>(
  items: T[],
  ...sources: { stale?: boolean; truncated?: boolean; prunedUntil?: number }[]
): ccxt.MarkedList<T> {
  const prunedUntil = Math.max(0, ...sources.map((source) => source.prunedUntil ?? 0));
  const truncation = sources.some(({ truncated }) => truncated) && { truncated: true as const };
  return Object.assign(items, convertFreshness(sources), truncation, prunedUntil > 0 && { prunedUntil });
}

export function convertList<T, Result>(
  list: ccxt.MarkedList<T>,
  convertItem: (item: T) => Result,
): ccxt.MarkedList<Result> {
  return markList(list.map(convertItem), list);
}

export function formatOperationId(record: wire.Deposit | wire.TokenTransfer): string {
  return `${record.transaction_id}:${record.operation_index}`;
}
