import { ResultReverted, TransactionFailed } from "../errors.js";
import type * as wire from "../wire/index.js";
import type { Submission } from "./submission.js";

const REVERSALS_MAX = 1000;

interface Reversal {
  submission: Submission;
  cause: string;
  /** The payouts that the call reported and that do not exist. */
  lostPayoutIds: string[];
  wasThrown: boolean;
}

/** Compares what calls have returned before finality with what final blocks say. */
export class ReportedResults {
  readonly #reversals: Reversal[] = [];

  /** Records that a call has returned successfully, with outcomes as its results. */
  addResult(submission: Submission, outcomes: wire.OperationOutcome[] = []): void {
    const unsubscribe = submission.subscribe(() => {
      const { state, progress } = submission;
      if (state.status !== "final" && state.status !== "failed") return;
      unsubscribe();
      if (state.status === "failed" && !(state.error instanceof TransactionFailed)) return;
      const finalOutcomes = state.status === "final" ? (progress.outcome?.operations ?? []) : [];
      const changed = finalOutcomes.find((outcome, index) => outcomes[index] && hasChanged(outcomes[index], outcome));
      // The block of a theft applies no operation. A pruned outcome is also empty, but no block after a theft prunes one.
      const isPruned = state.status === "final" && state.height < (progress.outcome?.history?.retained_from ?? 0);
      if (state.status !== "failed" && !changed && (isPruned || finalOutcomes.length >= outcomes.length)) return;
      const cause = state.status === "failed" ? state.error.message : ((changed ?? progress.outcome)?.summary ?? "");
      const lostPayoutIds = outcomes.flatMap(({ payout }, index) =>
        payout && !finalOutcomes[index]?.payout ? [payout.id] : [],
      );
      this.#reversals.push({ submission, cause, lostPayoutIds, wasThrown: false });
      if (this.#reversals.length > REVERSALS_MAX) this.#reversals.shift();
    });
  }

  /** Throws ResultReverted for the results that have changed since the previous call. */
  checkResults(): void {
    const reversals = this.#reversals.filter(({ wasThrown }) => !wasThrown);
    for (const reversal of reversals) reversal.wasThrown = true;
    throwReversals(reversals);
  }

  /** Throws ResultReverted if a call has returned the payout with this id, and it will never exist. */
  checkPayout(id: string): void {
    throwReversals(this.#reversals.filter(({ lostPayoutIds }) => lostPayoutIds.includes(id)));
  }
}

function throwReversals(reversals: Reversal[]): void {
  const [first] = reversals;
  if (!first) return;
  const others = reversals.length > 1 ? ` (and of ${reversals.length - 1} more)` : "";
  throw new ResultReverted(
    `the result of transaction ${first.submission.id}${others} changed after its call returned: ${first.cause}`,
    reversals.map(({ submission }) => submission),
  );
}

function hasChanged(reported: wire.OperationOutcome, final: wire.OperationOutcome): boolean {
  // A cancel_all that finds no order has met its goal.
  if (final.kind === "cancel_all" && final.reason?.code === "unknown_order") return false;
  if (reported.status !== final.status || reported.deposit?.status !== final.deposit?.status) return true;
  // The fills of a resting order also change without a fork.
  const { order } = reported;
  const isComplete = order && (order.status === "filled" || ["IOC", "FOK"].includes(order.time_in_force));
  return isComplete === true && final.order !== undefined && order.filled !== final.order.filled;
}

/** Reports whether outcome has set the dead-man switch of its sender's own address. */
export function isOwnSwitch({ kind, status, account }: wire.OperationOutcome): boolean {
  return kind === "schedule_cancel_all" && status === "applied" && !account;
}
