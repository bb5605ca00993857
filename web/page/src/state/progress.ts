// Converts the node's answer about a transaction to what the page may claim about it.

import type { wire } from "@kaldera/client";

export interface Progress {
  /**
   * Unknown: no answer shows that the ledger has the transaction. Pending: it waits for a block.
   * Unpaid: it has executed, and custody owes its payout.
   */
  stage: "sending" | "unknown" | "pending" | "unpaid" | "included" | "final" | "failed";
  /** Set while a block includes the transaction. */
  outcome?: wire.OperationOutcome;
  /** The outcome or the error, as a sentence. */
  summary?: string;
}

/** A transaction with a payout is final only once the payment is. */
export function convertLookup(lookup: wire.TransactionLookup | undefined): Progress {
  if (!lookup) return { stage: "unknown" };
  if (!lookup.inclusion) return { stage: "pending" };
  const [outcome] = lookup.operations;
  const lastInclusion = outcome?.payout ? outcome.payout.payment : lookup.inclusion;
  const stage = !lastInclusion ? "unpaid" : lastInclusion.final ? "final" : "included";
  return { stage, outcome, summary: (outcome ?? lookup).summary };
}

export function isFinished({ stage }: Progress): boolean {
  return stage === "final" || stage === "failed";
}

/** Reports whether an operation did less than the user asked for. Such a notice stays until it is dismissed. */
export function needsAttention(outcome: wire.OperationOutcome | undefined): boolean {
  if (!outcome) return true;
  const { status, deposit, order } = outcome;
  const isClosedByExchange =
    order?.status === "cancelled" && !["cancelled", "replaced"].includes(order.reason?.code ?? "");
  return status === "rejected" || deposit?.status === "refunded" || isClosedByExchange;
}
