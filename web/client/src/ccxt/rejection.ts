// The error class of each reason for which the exchange rejects an operation.

import {
  DuplicateOrderId,
  type ExchangeError,
  InsufficientFunds,
  InvalidOrder,
  MarketClosed,
  OperationRejected,
  OrderImmediatelyFillable,
  OrderNotFillable,
  OrderNotFound,
  PermissionDenied,
} from "../errors.js";
import type * as wire from "../wire/index.js";

type ErrorClass = new (message: string, status: number, code: string) => ExchangeError;

const CLASSES = new Map<string, ErrorClass>([
  ["unknown_order", OrderNotFound],
  ["not_authorized", PermissionDenied],
  ["not_issuer", PermissionDenied],
  ["unused_account", PermissionDenied],
  ["duplicate_order_id", DuplicateOrderId],
  ["would_trade", OrderImmediatelyFillable],
  ["not_filled", OrderNotFillable],
  ["no_liquidity", OrderNotFillable],
  ["minimum_not_met", OrderNotFillable],
]);

/** These reasons name an order's own terms, unless they reject a payment. */
const ORDER_TERM_CODES = [
  ...["invalid_price", "invalid_quantity", "invalid_amount", "invalid_time_in_force"],
  ...["below_minimum", "expired", "clock_ahead"],
];

export function convertRejection(
  {
    kind,
    reason,
    summary,
    ...outcome
  }: Pick<wire.OperationOutcome, "kind" | "reason" | "summary" | "is_unused_account">,
  transactionId?: string,
): ExchangeError {
  const code = outcome.is_unused_account ? "unused_account" : (reason?.code ?? "unknown");
  if (code === "insufficient_balance") return new InsufficientFunds(summary, code, transactionId);
  if (["market_halted", "market_closed", "venue_closed", "custody_frozen", "matching_paused"].includes(code)) {
    return new MarketClosed(summary, code, transactionId);
  }
  const ErrorClass = ORDER_TERM_CODES.includes(code) && kind.endsWith("_order") ? InvalidOrder : CLASSES.get(code);
  if (!ErrorClass) return new OperationRejected(summary, code, transactionId);
  return Object.assign(new ErrorClass(summary, 0, code), { transactionId });
}
