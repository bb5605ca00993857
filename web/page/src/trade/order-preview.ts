// Estimates what an order would do against the displayed book, in base units.

import { BASIS_POINTS_PER_UNIT, computeOrderValue, computeScale, divideCeil } from "@kaldera/client";
import type { MarketRules, OrderFields, Side, TimeInForce, wire } from "@kaldera/client";
import { decodeUnits } from "../format";

export type OrderTerms = Pick<OrderFields, "side" | "type" | "timeInForce" | "price" | "quantity">;

export interface PreviewContext {
  market: MarketRules;
  book: wire.Levels;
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
  const taker = { quantity: 0n, value: 0n };
  for (const level of listOppositeLevels(order.side, context.book)) {
    if (!acceptsPrice(order.side, price, level.price)) break;
    const remaining = order.quantity - taker.quantity;
    const quantity = selectMinimum(level.quantity, remaining);
    // The exchange rounds the value of a fill up if the fill completes the bid, and otherwise down.
    const completesBid = quantity === (order.side === "buy" ? remaining : level.quantity);
    taker.quantity += quantity;
    taker.value += completesBid ? divideCeil(level.price * quantity, scale) : (level.price * quantity) / scale;
  }
  const restingQuantity = canRest(order.timeInForce) ? order.quantity - taker.quantity : 0n;
  const maker = { quantity: restingQuantity, value: computeOrderValue(market, price, restingQuantity) };
  const [paidField, receivedField] =
    order.side === "buy" ? (["value", "quantity"] as const) : (["quantity", "value"] as const);
  const fee =
    (taker[receivedField] * context.takerFeeBasisPoints + maker[receivedField] * context.makerFeeBasisPoints) /
    BASIS_POINTS_PER_UNIT;
  return {
    required: order.side === "buy" ? divideCeil(price * order.quantity, scale) : order.quantity,
    takerQuantity: taker.quantity,
    averagePrice: taker.quantity > 0n ? (taker.value * scale + taker.quantity / 2n) / taker.quantity : undefined,
    paid: taker[paidField] + maker[paidField],
    received: taker[receivedField] + maker[receivedField] - fee,
    fee,
    warning: findWarning(order, context, taker.quantity),
  };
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

/** Returns the worst price that the exchange gives a market order: the price band's edge, or what a buyer can pay. */
function computeMarketOrderPrice(order: OrderTerms, context: PreviewContext): bigint {
  const [best] = listOppositeLevels(order.side, context.book);
  if (!best) return 0n;
  const edge = computeBandEdge(order.side, best.price, context);
  if (order.side === "sell" || context.available === undefined) return edge;
  const affordablePrice = (context.available * computeScale(context.market.token.decimals)) / order.quantity;
  return selectMaximum(best.price, selectMinimum(edge, affordablePrice));
}

function findWarning(order: OrderTerms, context: PreviewContext, takerQuantity: bigint): string | undefined {
  const [best] = listOppositeLevels(order.side, context.book);
  if (order.timeInForce === "POST_ONLY" && takerQuantity > 0n) {
    return "This price would trade at once, so a post-only order would be rejected.";
  }
  if (
    best &&
    order.type === "limit" &&
    !acceptsPrice(order.side, computeBandEdge(order.side, best.price, context), order.price)
  ) {
    return `This price is far ${order.side === "buy" ? "above" : "below"} the market. Check it for a typing error.`;
  }
  if (takerQuantity === order.quantity) return undefined;
  if (order.timeInForce === "FOK") return "The visible book cannot fill this amount, so the order may be rejected.";
  if (order.timeInForce === "IOC") return "The visible book cannot fill this amount. The remainder would be cancelled.";
  return undefined;
}

function computeBandEdge(side: Side, bestPrice: bigint, context: PreviewContext): bigint {
  const width = (bestPrice * context.priceBandBasisPoints) / BASIS_POINTS_PER_UNIT;
  return side === "buy" ? bestPrice + width : bestPrice - width;
}

function listOppositeLevels(side: Side, book: wire.Levels): Level[] {
  const levels = side === "buy" ? book.asks : book.bids;
  return levels.map(([price, quantity]) => ({ price: decodeUnits(price), quantity: decodeUnits(quantity) }));
}

function acceptsPrice(side: Side, limitPrice: bigint, price: bigint): boolean {
  return side === "buy" ? price <= limitPrice : price >= limitPrice;
}

function selectMinimum(left: bigint, right: bigint): bigint {
  return left < right ? left : right;
}

function selectMaximum(left: bigint, right: bigint): bigint {
  return left > right ? left : right;
}
