// With several nodes, the client reports a payment's outcome only once two of them state it.

import type * as wire from "../wire/index.js";
import type { NodePool } from "./pool.js";
import type { SubmissionProgress, SubmissionRecord } from "./submission.js";

/** A call ends as unconfirmed if no second node has confirmed its outcome after this long. */
export const CONFIRMATION_TIMEOUT_MS = 15_000;
/** A node that lacks the outcome is left at its first update after this long. */
const ATTEMPT_DURATION_MS = 3000;

/** The statement of the node at url about an included transaction. */
export interface OutcomeClaim extends Required<SubmissionProgress> {
  url: string;
}

/** Disputed: a current node has answered, and none has confirmed the claim. */
export type ConfirmationResult = "confirmed" | "disputed" | "unanswered";

/** Asks each node other than claim.url once, until one confirms claim. */
export async function confirmClaim(
  pool: Pick<NodePool, "closeSignal" | "readUpdates" | "urls">,
  { id, encoded }: SubmissionRecord,
  claim: OutcomeClaim,
): Promise<ConfirmationResult> {
  // Only a submission makes a node ask the ledger about a transaction whose outcome it has pruned.
  const body = claim.outcome.operations.length === 0 ? { transactions: [encoded], until: claim.stage } : undefined;
  const path = body ? "/v1/submissions" : `/v1/submissions/${id}?until=${claim.stage}`;
  const index = pool.urls.indexOf(claim.url);
  let result: ConfirmationResult = "unanswered";
  for (const url of [...pool.urls.slice(index + 1), ...pool.urls.slice(0, index)]) {
    const deadlineMs = Date.now() + ATTEMPT_DURATION_MS;
    try {
      for await (const update of pool.readUpdates(url, path, pool.closeSignal, body)) {
        const progress = update.transactions?.find((candidate) => candidate.id === id);
        if (progress && supportsClaim(progress, claim)) result = "confirmed";
        else if (result === "unanswered" && !update.stale) result = "disputed";
        // After the last line, reading to the end of the body lets the connection be reused.
        if ((result === "confirmed" && !progress?.done) || update.stale || Date.now() >= deadlineMs) break;
      }
    } catch {
      // The next node may answer.
    }
    if (result === "confirmed") break;
  }
  return result;
}

/** Reports whether every node other than claim.url states the final block of claim, and has pruned its outcome. */
export async function isPrunedElsewhere(
  pool: Pick<NodePool, "closeSignal" | "readUpdates" | "urls">,
  { id, encoded, expiryHeight }: SubmissionRecord,
  claim: OutcomeClaim,
): Promise<boolean> {
  // No honest node prunes a recent transaction.
  if (claim.outcome.height <= expiryHeight) return false;
  const hasPruned = async (url: string): Promise<boolean> => {
    const deadlineMs = Date.now() + ATTEMPT_DURATION_MS;
    const body = { transactions: [encoded], until: "final" };
    for await (const update of pool.readUpdates(url, "/v1/submissions", pool.closeSignal, body)) {
      const outcome = update.transactions?.find((candidate) => candidate.id === id)?.outcome;
      if (outcome) return isPrunedOutcome(outcome) && outcome.inclusion?.height === claim.outcome.inclusion?.height;
      if (Date.now() >= deadlineMs) break;
    }
    return false;
  };
  for (const url of pool.urls) {
    if (url !== claim.url && !(await hasPruned(url).catch(() => false))) return false;
  }
  return true;
}

function isPrunedOutcome({ inclusion, operations, history }: wire.TransactionLookup): boolean {
  return inclusion?.final === true && operations.length === 0 && inclusion.height < history.retained_from;
}

/** Reports whether progress states the same results as claim, at the same stage or a later one. */
export function supportsClaim(
  { stage, outcome }: { stage: string; outcome?: wire.TransactionLookup },
  claim: OutcomeClaim,
): boolean {
  const { inclusion, operations } = claim.outcome;
  if (!outcome?.inclusion || outcome.inclusion.height !== inclusion?.height) return false;
  if ((inclusion.final && !outcome.inclusion.final) || (claim.stage === "final" && stage !== "final")) return false;
  if ((claim.stage === "paid" && stage === "included") || operations.length !== outcome.operations.length) return false;
  return operations.every((operation, index) => {
    const other = outcome.operations[index];
    if (!other || encodeResult(operation) !== encodeResult(other)) return false;
    const { status, payment } = operation.payout ?? {};
    if (status !== "paid" && !payment) return true;
    const isSamePayment = payment?.transaction_id === other.payout?.payment?.transaction_id;
    return (
      other.payout?.status === "paid" && isSamePayment && (!payment?.final || other.payout.payment?.final === true)
    );
  });
}

function encodeResult({ status, deposit, payout, token_transfer: transfer }: wire.OperationOutcome): string {
  const amounts = [deposit, payout, transfer].map((payment) => [payment?.asset, payment?.amount]);
  return JSON.stringify([status, deposit?.status, payout?.id, payout?.to, transfer?.to, amounts]);
}
