// Compares the outcomes that a call has returned before finality with the end of its transaction.

import { TransactionFailed } from "../errors.js";
import type * as wire from "../wire/index.js";
import type { Submission } from "./submission.js";

/** What a call has returned. A call that does not wait for a block has no outcomes. */
export interface ReportedResult {
  outcomes: wire.OperationOutcome[];
  /** The block of outcomes. */
  height: number;
  /** Says which order has outlived the call, if one has. */
  describeMissedOrder?: () => string | undefined;
}

/** Says how the end of submission contradicts reported, if it does. Another height alone is no change. */
export function findReversal({ state, progress }: Submission, reported: ReportedResult): string | undefined {
  if (state.status === "failed") return state.error instanceof TransactionFailed ? state.error.message : undefined;
  if (state.status !== "final" || !progress.outcome) return undefined;
  const [{ operations, history, summary }, { outcomes, height }] = [progress.outcome, reported];
  const changed = operations.find((final, index) => {
    const outcome = outcomes[index];
    return outcome && (listTerms(outcome) !== listTerms(final) || hasOrderChanged(outcome.order, height, final.order));
  });
  // The block of a theft applies no operation. A pruned outcome is also empty, but no block after a theft prunes one.
  const isLost = operations.length < outcomes.length && state.height >= (history?.retained_from ?? 0);
  return changed ? (changed.summary ?? "") : isLost ? (summary ?? "") : reported.describeMissedOrder?.();
}

/** Returns, as JSON, the statuses and amounts of outcome that only a fork can change. */
function listTerms({
  kind,
  status,
  deposit,
  order_count: orderCount,
  quotes = [],
  swap,
}: wire.OperationOutcome): string {
  return JSON.stringify([
    status,
    deposit?.status,
    // The count of a dead-man switch describes the account, and is no effect of the operation.
    kind === "schedule_cancel_all" ? 0 : (orderCount ?? 0),
    quotes.map((quote) => [quote.status, quote.order_id, quote.filled]),
    [swap?.spent, swap?.received, swap?.remainder],
  ]);
}

/** An order that outlasts the block at height also changes without a fork, and nodes differ in whether they show that. */
function hasOrderChanged(reported: wire.Order | undefined, height: number, final: wire.Order | undefined): boolean {
  if (!reported || !final || ((reported.closed ?? reported.last_fill)?.height ?? height) > height) return false;
  if (reported.status !== "open") return reported.status !== final.status || reported.filled !== final.filled;
  // Both amounts have the decimals of the market's token.
  const parseFilled = ({ filled = "0" }: wire.Order): bigint => BigInt(filled.replace(/\D/g, ""));
  return parseFilled(final) < parseFilled(reported);
}
