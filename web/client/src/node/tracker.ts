import { KalderaError, TransactionFailed } from "../errors.js";
import type * as wire from "../wire/index.js";
import { type NodeApi, SUBMIT_TRANSACTIONS_MAX } from "./api.js";
import { Submission, type SubmissionRecord, type SubmissionState } from "./submission.js";

/** The number of descendants that make a block final. */
export const FINALITY_DEPTH = 2;

/** The routes through which a node relays to the base ledger. */
export type LedgerRelay = Pick<NodeApi, "getLedgerAccount" | "getLedgerTransaction" | "submitTransactions">;

interface Entry {
  submission: Submission;
  /** The ledger height since which another transaction has held the sequence number. */
  conflictHeight?: number;
  /** The ledger height at which the inclusion was last confirmed. */
  confirmedHeight?: number;
}

/**
 * Follows one account's transactions until each is final or can no longer execute, and resubmits
 * those that the ledger lacks. It never signs: every retry has the same sequence number, which the
 * ledger consumes once.
 */
export class SubmissionTracker {
  readonly #entries = new Map<string, Entry>();
  #pollTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly relay: LedgerRelay,
    private readonly address: string,
    private readonly pollIntervalMs: number,
    private readonly closeSignal: AbortSignal,
  ) {
    closeSignal.addEventListener("abort", () => {
      clearTimeout(this.#pollTimer);
      for (const entry of this.#entries.values()) {
        this.#setState(entry, { status: "failed", error: closeSignal.reason as Error });
      }
    });
  }

  /** The transactions that are neither final nor failed. */
  listRecords(): SubmissionRecord[] {
    return [...this.#entries.values()].map((entry) => entry.submission.record);
  }

  trackRecord(record: SubmissionRecord): Submission {
    this.closeSignal.throwIfAborted();
    const entry = this.#entries.get(record.id) ?? { submission: new Submission(record) };
    this.#entries.set(record.id, entry);
    if (this.#pollTimer === undefined) this.#schedulePoll();
    return entry.submission;
  }

  /** Compares every tracked transaction with the ledger once. */
  async pollLedger(): Promise<void> {
    const entries = [...this.#entries.values()];
    const account = await this.relay.getLedgerAccount(this.address);
    const missing: SubmissionRecord[] = [];
    const consumed: Entry[] = [];
    for (const entry of entries) {
      const { record } = entry.submission;
      if (record.sequence < (account.sequences[record.lane] ?? 0)) {
        consumed.push(entry);
      } else if (account.height >= record.expiryHeight + FINALITY_DEPTH) {
        this.#setFailed(entry, "expired", `was not included by its expiry height ${record.expiryHeight}`);
      } else {
        entry.conflictHeight = undefined;
        this.#setState(entry, { status: "pending" });
        if (record.sequence >= (account.pending_sequences[record.lane] ?? 0)) missing.push(record);
      }
    }
    await this.#resubmitRecords(missing);
    for (const entry of consumed) await this.#checkInclusion(entry, account);
  }

  #schedulePoll(): void {
    this.#pollTimer =
      this.#entries.size === 0 ? undefined : setTimeout(() => void this.#runPoll(), this.pollIntervalMs);
  }

  async #runPoll(): Promise<void> {
    try {
      await this.pollLedger();
    } catch (error) {
      // While no node answers, the outcome is unknown. Reporting a failure would invite a duplicate.
      if (!(error instanceof KalderaError)) throw error;
    } finally {
      this.#schedulePoll();
    }
  }

  /** Refusals are ignored: their cause, such as funds that a fork removed, may end before the expiry height. */
  async #resubmitRecords(records: SubmissionRecord[]): Promise<void> {
    if (records.length === 0) return;
    const oldest = records.sort((left, right) => left.sequence - right.sequence).slice(0, SUBMIT_TRANSACTIONS_MAX);
    await this.relay.submitTransactions(oldest.map((record) => record.encoded));
  }

  /** Finds out whether this transaction or another one consumed the sequence number. */
  async #checkInclusion(entry: Entry, account: wire.LedgerAccount): Promise<void> {
    const { id, record } = entry.submission;
    if (entry.confirmedHeight === account.height) return;
    const transaction = await this.relay.getLedgerTransaction(id);
    if (transaction.included_height !== undefined) {
      entry.confirmedHeight = account.height;
      entry.conflictHeight = undefined;
      this.#setState(entry, { status: transaction.final ? "final" : "included", height: transaction.included_height });
      return;
    }
    // A fork always raises the height, so only responses of equal height describe the same chain.
    if (transaction.height !== account.height) return;
    entry.conflictHeight ??= account.height;
    if (account.height >= entry.conflictHeight + FINALITY_DEPTH) {
      this.#setFailed(entry, "sequence_consumed", `lost sequence number ${record.sequence} to another transaction`);
    } else {
      this.#setState(entry, { status: "pending" });
    }
  }

  #setFailed(entry: Entry, code: string, cause: string): void {
    const error = new TransactionFailed(`transaction ${entry.submission.id} ${cause} and had no effect`, code);
    this.#setState(entry, { status: "failed", error });
  }

  #setState({ submission }: Entry, state: SubmissionState): void {
    if (!this.#entries.has(submission.id)) return;
    if (state.status === "final" || state.status === "failed") this.#entries.delete(submission.id);
    submission.setState(state);
  }
}
