// The reasons for which an order needs a confirmation.

import type { wire } from "@kaldera/client";
import { computePercentage, decodeUnits, formatCount, formatDecimal, formatUnits, UNIT_DURATIONS_MS } from "../format";
import { acceptsPrice, type Benchmark, type OrderPreview, type OrderTerms, type PreviewContext } from "./order-preview";

/** A price needs a confirmation if it is worse than a benchmark by more than this. */
export const LOSS_PERCENT_MAX = 5n;
/** A price that is better than a benchmark by this factor is probably a misplaced decimal point. */
const PRICE_FACTOR_MAX = 5n;
/** With fewer trades, a stray one could be the median. */
const RECENT_TRADE_COUNT_MIN = 5;

export const INCOMPLETE_DATA_RISK =
  "The page lacks the current book, trades or your orders, so it cannot fully check this order.";

type OrderKind = Pick<OrderTerms, "side" | "type">;

/** Returns the prices that do not depend on the book. The reference price lags, so it only stands in for trades. */
export function listBenchmarks(
  trades: Pick<wire.Trade, "price" | "timestamp_ms">[],
  nowMs: number,
  referencePrice: string | undefined,
): Benchmark[] {
  const prices = trades
    .filter((trade) => nowMs - trade.timestamp_ms < UNIT_DURATIONS_MS.day)
    .map((trade) => decodeUnits(trade.price))
    .sort((left, right) => Number(left - right));
  const benchmarks = [{ name: "the median of recent trades", price: prices[prices.length >> 1] ?? 0n }];
  if (referencePrice && prices.length < RECENT_TRADE_COUNT_MIN) {
    benchmarks.push({ name: "the reference price", price: decodeUnits(referencePrice) });
  }
  return benchmarks.filter(({ price }) => price > 0n);
}

/** Returns one sentence for each risk. */
export function listRisks(order: OrderKind, preview: OrderPreview, context: PreviewContext): string[] {
  const risks = [
    describePriceDistance(order, preview, context),
    describeSelfTrade(preview, context),
    describePendingSelfTrade(order, preview, context),
  ];
  if (!context.isComplete) risks.push(INCOMPLETE_DATA_RISK);
  return risks.filter((risk) => risk !== undefined);
}

function describePriceDistance(
  { side, type }: OrderKind,
  preview: OrderPreview,
  context: PreviewContext,
): string | undefined {
  const price = type === "market" ? (preview.lastFillPrice ?? preview.limitPrice) : preview.limitPrice;
  const isLoss = (benchmark: Benchmark): boolean =>
    (side === "buy" ? price - benchmark.price : benchmark.price - price) * 100n > benchmark.price * LOSS_PERCENT_MAX;
  const isDistant = (benchmark: Benchmark): boolean =>
    price >= benchmark.price * PRICE_FACTOR_MAX || price * PRICE_FACTOR_MAX <= benchmark.price;
  const quotes = preview.bestPrice
    ? [{ name: side === "buy" ? "the best ask" : "the best bid", price: preview.bestPrice }]
    : [];
  const benchmark = [...context.benchmarks, ...quotes].find(isLoss) ?? context.benchmarks.find(isDistant);
  if (!benchmark) return undefined;
  const { coin } = context.market;
  const percentage = computePercentage(price - benchmark.price, benchmark.price);
  const distance = `${formatDecimal(String(Math.abs(percentage)))}% ${percentage > 0 ? "above" : "below"}`;
  return `This order can ${side} at ${formatUnits(price, coin)}, which is ${distance} ${benchmark.name}, ${formatUnits(benchmark.price, coin)}.`;
}

function describeSelfTrade({ crossedOrders }: OrderPreview, { market }: PreviewContext): string | undefined {
  if (crossedOrders.length === 0) return undefined;
  const quantity = crossedOrders.reduce((sum, order) => sum + decodeUnits(order.remaining), 0n);
  const orders = `${formatCount(crossedOrders.length, "order")} of your own, for ${formatUnits(quantity, market.token)}`;
  return `This order crosses ${orders}. The exchange cancels each one that it reaches, instead of trading with it.`;
}

/** The book lacks a pending order, so only the limit shows whether the new order can reach it. */
function describePendingSelfTrade(
  { side }: OrderKind,
  { limitPrice }: OrderPreview,
  { ownOrders, pendingOrders }: PreviewContext,
): string | undefined {
  const { length } = pendingOrders.filter((pending) => {
    const price = BigInt(pending.price);
    const isInBook = ownOrders.some((own) => own.id === pending.id && decodeUnits(own.price) === price);
    return pending.side !== side && acceptsPrice(side, limitPrice, price) && !isInBook;
  });
  if (length === 0) return undefined;
  return `This order may cross ${formatCount(length, "pending order")} of your own. The exchange cancels each one that it reaches.`;
}
