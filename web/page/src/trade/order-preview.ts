// Estimates what an order would do against the displayed book, in base units.

import { BASIS_POINTS_PER_UNIT, computeOrderValue, computeScale, divideCeil } from "@kaldera/client";
import type { MarketRules, OrderFields, Side, TimeInForce, wire } from "@kaldera/client";
import { decodeUnits } from "../format";
import type { PendingOrder } from "../state/activity";

export type OrderTerms = Pick<OrderFields, "side" | "type" | "timeInForce" | "price" | "quantity">;

/** A price with which an order's price is compared. */
export interface Benchmark {
  name: string;
  price: bigint;
}

export interface PreviewContext {
  market: MarketRules;
  book: wire.Levels;
  /** The account's open orders in the market. The book includes them. */
  ownOrders: wire.Order[];
  /** The account's orders in the market whose transactions are not final. ownOrders may have some of them. */
  pendingOrders: PendingOrder[];
  benchmarks: Benchmark[];
  /** Whether book, ownOrders and benchmarks are loaded and current. */
  isComplete: boolean;
  /** The available balance of the asset that the order pays, if it is known. */
  available?: bigint;
  makerFeeBasisPoints: bigint;
  takerFeeBasisPoints: bigint;
  priceBandBasisPoints: bigint;
}

export interface OrderPreview {
  /** The available balance without which the exchange rejects the order. */
  required: bigint;
  /** The quantity that would trade at once, and its average price. */
  takerQuantity: bigint;
  averagePrice?: bigint;
  /** The worst price that the order accepts, the best of the other side, and the worst at which it would trade. */
  limitPrice: bigint;
  bestPrice?: bigint;
  lastFillPrice?: bigint;
  /** The account's orders at the prices that the order reaches. */
  crossedOrders: wire.Order[];
  /** Totals that assume that the resting part also fills. The fee is already subtracted from received. */
  paid: bigint;
  received: bigint;
  fee: bigint;
  warning?: string;
}

interface Level {
  price: bigint;
  quantity: bigint;
}

export function previewOrder(order: OrderTerms, context: PreviewContext): OrderPreview {
  const { market } = context;
  const scale = computeScale(market.token.decimals);
  const price = order.type === "market" ? computeMarketOrderPrice(order, context) : order.price;
  const match = matchOrder({ ...order, price }, context);
  const rejection = findRejection(order, match);
  const taker = rejection ? { quantity: 0n, value: 0n } : match;
  const restingQuantity = canRest(order.timeInForce) && !rejection ? order.quantity - taker.quantity : 0n;
  const maker = { quantity: restingQuantity, value: computeOrderValue(market, price, restingQuantity) };
  const [paidField, receivedField] =
    order.side === "buy" ? (["value", "quantity"] as const) : (["quantity", "value"] as const);
  const fee =
    (taker[receivedField] * context.takerFeeBasisPoints + maker[receivedField] * context.makerFeeBasisPoints) /
    BASIS_POINTS_PER_UNIT;
  return {
    required: order.side === "buy" ? divideCeil(price * order.quantity, scale) : order.quantity,
    takerQuantity: taker.quantity,
    limitPrice: price,
    bestPrice: findBestPrice(order.side, context.book),
    lastFillPrice: match.lastPrice,
    crossedOrders: order.timeInForce === "POST_ONLY" ? [] : match.crossedOrders,
    averagePrice: taker.quantity > 0n ? (taker.value * scale + taker.quantity / 2n) / taker.quantity : undefined,
    paid: taker[paidField] + maker[paidField],
    received: taker[receivedField] + maker[receivedField] - fee,
    fee,
    warning: rejection ?? findWarning(order, match),
  };
}

interface Match {
  quantity: bigint;
  value: bigint;
  lastPrice?: bigint;
  crossedOrders: wire.Order[];
}

function matchOrder(order: OrderTerms, { market, book, ownOrders }: PreviewContext): Match {
  const scale = computeScale(market.token.decimals);
  const match: Match = { quantity: 0n, value: 0n, crossedOrders: [] };
  for (const [priceText, quantityText] of order.side === "buy" ? book.asks : book.bids) {
    const price = decodeUnits(priceText);
    const remaining = order.quantity - match.quantity;
    if (remaining === 0n || !acceptsPrice(order.side, order.price, price)) break;
    // An order never trades with its own account.
    const crossedOrders = ownOrders.filter((own) => own.side !== order.side && own.price === priceText);
    match.crossedOrders.push(...crossedOrders);
    const offered = crossedOrders.reduce((rest, own) => rest - decodeUnits(own.remaining), decodeUnits(quantityText));
    if (offered <= 0n) continue;
    const quantity = selectMinimum(offered, remaining);
    // The exchange rounds the value of a fill up if the fill completes the bid, and otherwise down.
    const completesBid = quantity === (order.side === "buy" ? remaining : offered);
    match.quantity += quantity;
    match.value += completesBid ? divideCeil(price * quantity, scale) : (price * quantity) / scale;
    match.lastPrice = price;
  }
  return match;
}

export function canRest(timeInForce: TimeInForce): boolean {
  return timeInForce === "GTC" || timeInForce === "POST_ONLY";
}

/** Returns the largest whole number of lots that budget pays for, as a quantity. */
export function computeQuantityMax(
  order: Pick<OrderTerms, "side" | "type" | "price">,
  budget: bigint,
  context: PreviewContext,
): bigint {
  const scaledBudget = budget * computeScale(context.market.token.decimals);
  let quantity = 0n;
  if (order.side === "sell") {
    quantity = budget;
  } else if (order.type === "limit") {
    quantity = scaledBudget / order.price;
  } else {
    // A market bid reaches only the prices in the band at which the balance would cover its whole quantity.
    const asks = listOppositeLevels("buy", context.book);
    const edge = computeBandEdge("buy", asks[0]?.price ?? 0n, context);
    let depth = 0n;
    for (const level of asks.filter(({ price }) => price <= edge)) {
      depth += level.quantity;
      quantity = selectMaximum(quantity, selectMinimum(depth, scaledBudget / level.price));
    }
  }
  return quantity - (quantity % context.market.lotSize);
}

/** Returns the worst price of a market order: the last tick in the price band that a buyer can pay. */
function computeMarketOrderPrice(order: OrderTerms, context: PreviewContext): bigint {
  const { tickSize, token } = context.market;
  const roundDown = (price: bigint): bigint => price - (price % tickSize);
  const roundUp = (price: bigint): bigint => divideCeil(price, tickSize) * tickSize;
  const best = findBestPrice(order.side, context.book) ?? 0n;
  const edge = computeBandEdge(order.side, best, context);
  // After a vote on the tick size, the best price need not be a multiple of it.
  if (order.side === "sell") return selectMinimum(roundDown(best), roundUp(edge));
  const affordable =
    context.available === undefined ? edge : (context.available * computeScale(token.decimals)) / order.quantity;
  return selectMaximum(roundUp(best), roundDown(selectMinimum(edge, affordable)));
}

function findBestPrice(side: Side, book: wire.Levels): bigint | undefined {
  const [best] = side === "buy" ? book.asks : book.bids;
  return best && decodeUnits(best[0]);
}

/** Says why the exchange would reject the order, which then neither trades nor rests. */
function findRejection(order: OrderTerms, match: Match): string | undefined {
  if (order.timeInForce === "POST_ONLY" && (match.quantity > 0n || match.crossedOrders.length > 0)) {
    return "This price crosses the book, so a post-only order would be rejected.";
  }
  const isKilled = order.timeInForce === "FOK" && match.quantity < order.quantity;
  return isKilled ? "The visible book cannot fill this amount, so the order may be rejected." : undefined;
}

function findWarning(order: OrderTerms, match: Match): string | undefined {
  const hasRemainder = order.timeInForce === "IOC" && match.quantity < order.quantity;
  return hasRemainder ? "The visible book cannot fill this amount. The remainder would be cancelled." : undefined;
}

function computeBandEdge(side: Side, bestPrice: bigint, context: PreviewContext): bigint {
  const width = (bestPrice * context.priceBandBasisPoints) / BASIS_POINTS_PER_UNIT;
  return side === "buy" ? bestPrice + width : bestPrice - width;
}

function listOppositeLevels(side: Side, book: wire.Levels): Level[] {
  const levels = side === "buy" ? book.asks : book.bids;
  return levels.map(([price, quantity]) => ({ price: decodeUnits(price), quantity: decodeUnits(quantity) }));
}

export function acceptsPrice(side: Side, limitPrice: bigint, price: bigint): boolean {
  return side === "buy" ? price <= limitPrice : price >= limitPrice;
}

function selectMinimum(left: bigint, right: bigint): bigint {
  return left < right ? left : right;
}

function selectMaximum(left: bigint, right: bigint): bigint {
  return left > right ? left : right;
}
