// An edit changes only the terms that its caller names, and only an order of the market and side that it names.

import { InvalidOrder, OrderNotFound } from "../errors.js";
import { type Decimal, parseAmount } from "../protocol/amount.js";
import type { MarketRules } from "../protocol/catalog.js";
import { KEPT_TERMS, type Operation, type OrderFields, type OrderType, type Side } from "../protocol/operation.js";
import {
  copyExpiryHeight,
  parseOrderId,
  parsePrice,
  parseQuantity,
  parseStop,
  resolveTimeInForce,
} from "../protocol/order.js";
import type * as wire from "../wire/index.js";
import { isPresent, type Optional, type OrderParams, parseOrderParams } from "./arguments.js";

/** The exchange resolves this price or quantity when the edit executes, so an earlier fill is not traded again. */
const UNCHANGED = 0n;

/** The arguments of editOrder, after the symbol. */
export interface EditArguments {
  type: OrderType;
  side: Side;
  amount?: Optional<Decimal>;
  price?: Optional<Decimal>;
  params?: Optional<OrderParams>;
}

export interface OrderEdit {
  id: bigint;
  /** Its quantity includes what has been filled, if it has the same id. */
  order: OrderFields;
  keepsTimeInForce: boolean;
  keepsExpiry: boolean;
}

export function parseEdit(
  market: MarketRules,
  id: string,
  { type, side, amount, price, params }: EditArguments,
): OrderEdit {
  const { id: newId = id, timeInForce, expiryHeight, deadline, ...stop } = parseOrderParams(params);
  const order: OrderFields = {
    id: parseOrderId(newId),
    market: market.id,
    side,
    type,
    timeInForce: resolveTimeInForce({ type, side, timeInForce, price: price ?? undefined }),
    price: isPresent(price) ? parsePrice(market, price) : UNCHANGED,
    quantity: isPresent(amount) ? parseQuantity(market, amount) : UNCHANGED,
    expiryHeight: expiryHeight ?? 0,
    deadline,
    ...parseStop(market, { type, timeInForce, ...stop }),
  };
  const keepsTimeInForce = type === "limit" && timeInForce === undefined && !isPresent(params?.postOnly);
  return { id: parseOrderId(id), order, keepsTimeInForce, keepsExpiry: expiryHeight === undefined && !deadline };
}

/** The exchange resolves the kept terms, so the operation needs no read and no fill can outdate it. */
export function buildAmendment(
  { id, order, keepsTimeInForce, keepsExpiry }: OrderEdit,
  isReduction = false,
): Operation {
  const keeps =
    (isReduction ? KEPT_TERMS.timePriority : 0) |
    KEPT_TERMS.marketAndSide |
    (order.id === id ? KEPT_TERMS.fills : 0) |
    (keepsTimeInForce ? KEPT_TERMS.timeInForce : 0) |
    (keepsExpiry ? KEPT_TERMS.expiry : 0);
  return { kind: "replace_order", id, order, keeps };
}

/** For rules without amendments. Returns the replacement that repeats the terms which edit keeps of current, the result of a lookup of edit.id. */
export function buildReplacement(market: MarketRules, edit: OrderEdit, current: wire.Order | undefined): Operation {
  const { id, order } = edit;
  if (current?.status !== "open" || current.market !== market.symbol || current.side !== order.side) {
    throw new OrderNotFound(`no open ${order.side} order in ${market.symbol} has id ${id}; nothing was changed`);
  }
  const replacement = {
    ...order,
    quantity: computeOpenQuantity(market, edit, current),
    timeInForce: edit.keepsTimeInForce ? current.time_in_force : order.timeInForce,
    expiryHeight: edit.keepsExpiry ? copyExpiryHeight(current) : order.expiryHeight,
  };
  return { kind: "replace_order", id, order: replacement };
}

function computeOpenQuantity({ token }: MarketRules, { id, order }: OrderEdit, current: wire.Order): bigint {
  if (order.quantity === UNCHANGED || order.id !== id) return order.quantity;
  if (order.quantity === parseAmount(current.quantity, token.decimals)) return UNCHANGED;
  const openQuantity = order.quantity - parseAmount(current.filled, token.decimals);
  if (openQuantity > 0n) return openQuantity;
  throw new InvalidOrder(`amount must exceed the ${current.filled} that order ${id} has filled; cancel it instead`);
}
