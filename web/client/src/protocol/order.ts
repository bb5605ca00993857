// Converts the decimal arguments of an order to base units, and checks every rule that does not
// depend on the exchange's state.

import { randomBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { BadRequest, InvalidOrder } from "../errors.js";
import { UINT64_MAX } from "../ledger/codec.js";
import type * as wire from "../wire/index.js";
import { computeScale, type Decimal, formatAmount, parseAmount } from "./amount.js";
import type { AssetRules, MarketRules } from "./catalog.js";
import { type OrderFields, type OrderType, type Side, type TimeInForce, validateOrderEnums } from "./operation.js";

export interface OrderRequest {
  side: Side;
  type: OrderType;
  /** In the market's token. */
  amount: Decimal;
  /** Required for a limit order and forbidden for a market order. */
  price?: Decimal;
  /** The default is GTC for a limit order and IOC for a market order. */
  timeInForce?: TimeInForce;
  /** A decimal integer from 1 to 2^64 - 1. The default is random. */
  id?: string;
  /** The last block in which the order can trade. By default it never expires. */
  expiryHeight?: number;
  deadline?: OrderFields["deadline"];
  triggerPrice?: Decimal;
  stopLimitPrice?: Decimal;
}

export function buildOrder(market: MarketRules, request: OrderRequest): OrderFields {
  const { side, type, expiryHeight = 0, deadline } = request;
  const timeInForce = resolveTimeInForce(request);
  const id = request.id === undefined ? generateOrderId() : parseOrderId(request.id);
  const quantity = parseQuantity(market, request.amount);
  const order = { id, market: market.id, side, type, timeInForce, price: 0n, quantity, expiryHeight, deadline };
  const stop = parseStop(market, request);
  if (type === "market") return order;
  if (request.price === undefined) throw new InvalidOrder("a limit order needs a price");
  const price = parsePrice(market, request.price);
  validateOrderValue(market, price, quantity);
  if (stop.stopLimitPrice) {
    if (!stop.triggerPrice) throw new InvalidOrder("stopLimitPrice needs a triggerPrice");
    validateOrderValue(market, stop.stopLimitPrice, quantity);
    validateLinkedPrice(side, price, stop.triggerPrice);
  }
  return { ...order, price, ...stop };
}

/** Returns only the prices that request has. */
export function parseStop(
  market: MarketRules,
  {
    type,
    timeInForce = "GTC",
    triggerPrice,
    stopLimitPrice,
  }: Pick<OrderRequest, "type" | "timeInForce" | "triggerPrice" | "stopLimitPrice">,
): Pick<OrderFields, "triggerPrice" | "stopLimitPrice"> {
  if (triggerPrice === undefined && stopLimitPrice === undefined) return {};
  if (type === "market") throw new InvalidOrder("a stop needs a limit price, and so cannot be a market order");
  if (timeInForce !== "GTC" && timeInForce !== "IOC") {
    throw new InvalidOrder(`a stop has timeInForce ${timeInForce}, expected GTC or IOC`);
  }
  const parse = (field: string, text: Decimal): bigint => parseMultiple(field, text, market.coin, market.tickSize);
  return {
    ...(triggerPrice !== undefined && { triggerPrice: parse("triggerPrice", triggerPrice) }),
    ...(stopLimitPrice !== undefined && { stopLimitPrice: parse("stopLimitPrice", stopLimitPrice) }),
  };
}

/** Reports whether a quote of side at price reaches the trigger of a stop of that side. */
export function reachesTrigger(side: Side, price: bigint, triggerPrice: bigint): boolean {
  return side === "sell" ? price <= triggerPrice : price >= triggerPrice;
}

/** The limit order of a linked pair must not trigger its own stop. */
export function validateLinkedPrice(side: Side, price: bigint, triggerPrice: bigint): void {
  if (reachesTrigger(side, price, triggerPrice)) {
    throw new InvalidOrder(
      `the price of an order to ${side} must be ${side === "sell" ? "above" : "below"} its trigger price`,
    );
  }
}

/** Returns the order's time in force, after it has checked the terms that depend on the order's type. */
export function resolveTimeInForce({
  type,
  side,
  price,
  timeInForce = type === "market" ? "IOC" : "GTC",
}: Pick<OrderRequest, "type" | "side" | "price" | "timeInForce">): TimeInForce {
  validateOrderEnums({ type, side, timeInForce });
  if (type === "limit") return timeInForce;
  if (price !== undefined) {
    throw new InvalidOrder("a market order has no price; to bound the price, use a limit order with IOC");
  }
  if (timeInForce !== "IOC" && timeInForce !== "FOK") {
    throw new InvalidOrder(`a market order has timeInForce ${timeInForce}, expected IOC or FOK`);
  }
  return timeInForce;
}

/** For a replacement under rules without amendments. A height that a number cannot hold is one that no chain reaches. */
export function copyExpiryHeight(order: wire.Order): number {
  return Math.min(order.expiry_height ?? 0, Number.MAX_SAFE_INTEGER);
}

export function parsePrice(market: MarketRules, text: Decimal): bigint {
  return parseMultiple("price", text, market.coin, market.tickSize);
}

export function parseQuantity(market: MarketRules, text: Decimal): bigint {
  return parseMultiple("amount", text, market.token, market.lotSize);
}

export function parseOrderId(text: string): bigint {
  if (typeof text !== "string" || !/^\d{1,20}$/.test(text) || BigInt(text) > UINT64_MAX) {
    throw new BadRequest(`order id ${String(text).slice(0, 40)} is not a decimal string of an unsigned 64-bit integer`);
  }
  return BigInt(text);
}

/** Returns price times quantity in base units of the coin, rounded down. */
export function computeOrderValue(market: MarketRules, price: bigint, quantity: bigint): bigint {
  return (price * quantity) / computeScale(market.token.decimals);
}

export function validateOrderValue(market: MarketRules, price: bigint, quantity: bigint): void {
  const { decimals, symbol } = market.coin;
  const value = computeOrderValue(market, price, quantity);
  if (value < market.orderValueMin) {
    const minimum = formatAmount(market.orderValueMin, decimals);
    throw new InvalidOrder(`order value ${formatAmount(value, decimals)} is below the minimum of ${minimum} ${symbol}`);
  }
}

function parseMultiple(field: string, text: Decimal, asset: AssetRules, step: bigint): bigint {
  const amount = parseAmount(text, asset.decimals, field);
  if (amount === 0n || amount % step !== 0n) {
    const stepText = formatAmount(step, asset.decimals);
    throw new InvalidOrder(`${field} ${text} is not a positive multiple of ${stepText} ${asset.symbol}`);
  }
  return amount;
}

/** Ids from 1 to 2^48 stay below those of memo orders, which start at 2^52. */
export function generateOrderId(): bigint {
  return BigInt(`0x${hex.encode(randomBytes(6))}`) + 1n;
}
