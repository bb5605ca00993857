// Expands a compact outcome of the trader stream. It mirrors BuildLookup of the Go package api/traderstream.

import { formatAccount, parseAddress } from "../ledger/address.js";
import { formatAmount } from "../protocol/amount.js";
import type { Catalog } from "../protocol/catalog.js";
import { type OperationSummary, ORDER_TYPES, SIDES, TIMES_IN_FORCE } from "../protocol/operation.js";
import type * as wire from "../wire/index.js";
import type { RecordContent } from "./record.js";
import { type CompactOrder, type CompactOutcome, type CompactQuote, getEnumName } from "./stream-codec.js";

/** The operations that have compact outcomes. */
const KIND_NOUNS: Record<string, string> = {
  place_order: "order",
  replace_order: "replacement",
  replace_ladder: "ladder",
  cancel_order: "cancellation",
  no_op: "no op operation",
};

const UNKNOWN_HASH = "0".repeat(64);
const NO_COVERAGE: wire.Coverage = { complete: false, pruned: false, retained_from: 0 };

/** What a compact outcome omits, because its connection knows it. */
export interface LookupContext {
  chainId: string;
  catalog: Catalog;
  reasons: Map<number, wire.Reason>;
}

/** Returns what the HTTP routes report, with an empty history. It throws if outcome cannot be that of content. */
export function buildLookup(
  outcome: CompactOutcome,
  content: RecordContent,
  asOf: wire.AsOf,
  context: LookupContext,
  includingHash = UNKNOWN_HASH,
): wire.TransactionLookup {
  const { id, sender, summaries } = content;
  if (outcome.operations.length !== summaries.length) {
    throw new RangeError(
      `the outcome of ${id} has ${outcome.operations.length} operations, expected ${summaries.length}`,
    );
  }
  const { height, timestampMs } = outcome;
  const inclusion = { height, timestamp_ms: timestampMs, final: height <= asOf.final_height, transaction_id: id };
  const operations = outcome.operations.map(({ reason, order, ladder }, index) => {
    const { kind = "malformed", account = sender, ladder: fields } = summaries[index] as OperationSummary;
    const result: wire.OperationOutcome = {
      index,
      kind: kind === "nonce" ? "no_op" : kind,
      status: reason ? "rejected" : "applied",
      summary: "",
    };
    if (account !== sender || fields) result.account = formatAccount(context.chainId, parseAddress(account));
    if (reason) result.reason = findReason(reason, context);
    if (order) result.order = buildOrder(order, inclusion, context);
    if (fields) result.order_count = ladder?.closedCount ?? 0;
    if (fields && !reason) addQuotes(result, fields, ladder?.quotes, context);
    result.summary ||= summarizeOutcome(result);
    return result;
  });
  const summary = summarizeTransaction(operations, inclusion);
  // An open order is as its including block left it, so the lookup must not name a later one.
  const isOutdated = height < asOf.height && operations.some(({ order }) => order?.status === "open");
  const finalHeight = Math.min(asOf.final_height, height);
  const including = isOutdated && {
    height,
    block_hash: includingHash,
    final_height: finalHeight,
    final: inclusion.final,
  };
  return {
    ...asOf,
    ...including,
    summary,
    history: NO_COVERAGE,
    id,
    status: "included",
    inclusion,
    sender,
    operations,
  };
}

function findReason(number: number, { reasons }: LookupContext): wire.Reason {
  const reason = reasons.get(number);
  if (!reason) throw new RangeError(`reason ${number} has no definition`);
  return reason;
}

function buildOrder(order: CompactOrder, inclusion: wire.Inclusion, context: LookupContext): wire.Order {
  const { symbol, token, coin } = getEnumName("market", context.catalog.markets, order.market);
  const cause = { ...inclusion, transaction_id: order.otherCause ?? inclusion.transaction_id };
  return {
    id: String(order.id),
    market: symbol,
    side: getEnumName("side", SIDES, order.side),
    type: getEnumName("order type", ORDER_TYPES, order.type),
    time_in_force: getEnumName("time in force", TIMES_IN_FORCE, order.timeInForce),
    price: formatAmount(order.price, coin.decimals),
    quantity: formatAmount(order.quantity, token.decimals),
    filled: formatAmount(order.quantity - order.remaining, token.decimals),
    remaining: formatAmount(order.remaining, token.decimals),
    status: order.status,
    ...(order.expiryHeight > 0 && { expiry_height: order.expiryHeight }),
    ...(order.expiryTimeMs > 0 && { expiry_time_ms: order.expiryTimeMs }),
    ...(order.reason > 0 && { reason: findReason(order.reason, context) }),
    ...(order.status === "open" ? order.hasLastFill && { last_fill: cause } : { closed: cause }),
  };
}

function addQuotes(
  result: wire.OperationOutcome,
  { market, bids, asks }: NonNullable<OperationSummary["ladder"]>,
  outcomes: CompactQuote[] | undefined,
  context: LookupContext,
): void {
  const [{ symbol, token, coin }, quotes] = [
    getEnumName("market", context.catalog.markets, market),
    [...bids, ...asks],
  ];
  if (outcomes?.length !== quotes.length) {
    throw new RangeError(`the outcome lacks the ladder's ${quotes.length} quotes`);
  }
  const results = quotes.map(({ price, quantity }, index) => {
    const { orderId, status, filled, reason } = outcomes[index] as CompactQuote;
    const quote: wire.QuoteOutcome = {
      order_id: String(orderId),
      side: index < bids.length ? "buy" : "sell",
      price: formatAmount(price, coin.decimals),
      quantity: formatAmount(quantity, token.decimals),
      status,
    };
    if (status === "matched") quote.filled = formatAmount(filled, token.decimals);
    if (reason) quote.reason = findReason(reason, context);
    return quote;
  });
  if (results.length > 0) result.quotes = results;
  const rejectedCount = countRejected(results);
  result.summary = `The ladder of account ${result.account} in ${symbol} was replaced. Quotes accepted: ${results.length - rejectedCount}, rejected: ${rejectedCount}.`;
}

function countRejected(results: { status: string }[]): number {
  return results.filter(({ status }) => status === "rejected").length;
}

function describeBlock({ height, final }: wire.Inclusion): string {
  return `block ${height} (${final ? "final" : "not yet final"})`;
}

function summarizeOutcome({ kind, reason, order }: wire.OperationOutcome): string {
  const sentences = reason ? [`The ${KIND_NOUNS[kind]} was rejected.`, reason.explanation] : [];
  if (order && order.status !== "rejected") {
    const { id, side, quantity, market, closed, last_fill: lastFill } = order;
    const price =
      order.type === "market"
        ? "market"
        : order.price + (["IOC", "FOK"].includes(order.time_in_force) ? " or better" : "");
    const state = closed ? `was ${order.status} in ${describeBlock(closed)}` : "is open";
    sentences.push(`Order ${id} (${side} ${quantity} ${market} at ${price}) ${state}, with ${order.filled} filled.`);
    if (order.reason) sentences.push(order.reason.explanation);
    if (lastFill) sentences.push(`Its last fill is in ${describeBlock(lastFill)}.`);
  }
  return sentences.join(" ") || `The ${KIND_NOUNS[kind]} was applied.`;
}

function summarizeTransaction(operations: wire.OperationOutcome[], inclusion: wire.Inclusion): string {
  const start = `The transaction is in ${describeBlock(inclusion)}`;
  const effective = operations.filter(({ kind }) => kind !== "no_op");
  if (effective.length <= 1) {
    return effective[0] ? `${start}. ${effective[0].summary}` : `${start} and had no effect on the exchange.`;
  }
  const rejectedCount = countRejected(effective);
  return `${start}. Operations applied: ${effective.length - rejectedCount}, rejected: ${rejectedCount}.`;
}
