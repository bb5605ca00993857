// Converts the node's statements about a transaction to what the page may claim about it.

import { type Submission, type SubmissionProgress, TransactionFailed, type wire } from "@kaldera/client";
import { decodeUnits, formatDecimal, formatError, formatInteger, localizeDecimals } from "../format";

export interface Progress {
  /** The client's stages. Unpaid: the transaction has executed, and custody owes its payout. Wallet: its user has not yet confirmed. */
  stage: SubmissionProgress["stage"] | "wallet" | "unpaid" | "failed";
  /** Set while a block includes the transaction. */
  outcome?: wire.OperationOutcome;
  /** Whether the block that includes the transaction is final. Its payout may still be owed. */
  isFinal?: boolean;
  /** The outcome or the error, as a sentence. */
  summary?: string;
}

/** averagePrice is that of the order that the transaction placed, if it is known. */
export function convertSubmission(
  { state, progress }: Pick<Submission, "state" | "progress">,
  averagePrice?: string,
): Progress {
  if (state.status === "failed") return convertFailure(state.error);
  const lookup = progress.outcome;
  if (!lookup?.inclusion) return { stage: progress.stage };
  const outcome = lookup.operations.find(({ status }) => status === "rejected") ?? lookup.operations[0];
  const isUnpaid = lookup.operations.some(({ payout }) => payout && payout.status !== "paid");
  const stage = progress.stage === "included" && isUnpaid ? "unpaid" : progress.stage;
  const included = { stage, outcome, isFinal: lookup.inclusion.final } as const;
  if (outcome?.order && outcome.status === "applied") {
    return { ...included, summary: summarizeOrder(outcome.order, lookup.inclusion.height, averagePrice) };
  }
  const advice =
    outcome?.reason?.code === "switch_not_set" ? " Set the switch again, or repeat the order to trade without it." : "";
  return { ...included, summary: localizeDecimals((outcome ?? lookup).summary) + advice };
}

/** Converts the error that ended the tracking of a signed transaction. Only TransactionFailed proves that it had no effect. */
export function convertFailure(error: unknown): Progress {
  return { stage: error instanceof TransactionFailed ? "failed" : "unknown", summary: formatError(error) };
}

/**
 * The stage is that of the block at height, so the summary omits what a later block did unless that is final too.
 * It never names the limit, which for a market order is not the price paid.
 */
function summarizeOrder(order: wire.Order, height: number, averagePrice: string | undefined): string {
  const lastChange = order.closed ?? order.last_fill;
  if (lastChange && lastChange.height > height && !lastChange.final) {
    return `The order was placed in block ${formatInteger(height)}. What has happened to it since is not yet final.`;
  }
  const state = order.closed
    ? `was ${order.reason?.code === "triggered" ? "triggered" : order.status} in block ${formatInteger(order.closed.height)}`
    : `was placed in block ${formatInteger(height)}`;
  const price = averagePrice ? ` at an average price of ${formatDecimal(averagePrice)}` : "";
  const fills =
    order.closed || decodeUnits(order.filled) > 0n ? `, with ${formatDecimal(order.filled)} filled${price}` : "";
  return `The order ${state}${fills}. ${localizeDecimals(order.reason?.explanation ?? "")}`.trim();
}

export function isFinished({ stage }: Progress): boolean {
  return stage === "final" || stage === "failed";
}

/** Reports whether an operation did less than the user asked for. Such a notice stays until it is dismissed. */
export function needsAttention(outcome: wire.OperationOutcome | undefined): boolean {
  if (!outcome) return true;
  const { status, deposit, order, payout } = outcome;
  const isClosedByExchange =
    order?.status === "cancelled" && !["cancelled", "replaced"].includes(order.reason?.code ?? "");
  return status === "rejected" || deposit?.status === "refunded" || payout?.status === "refused" || isClosedByExchange;
}
