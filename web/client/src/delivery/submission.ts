import { PaymentRefused } from "../errors.js";
import type { WalletRecord } from "../evm/wallet-tracker.js";
import type * as wire from "../wire/index.js";

/** A signed transaction as JSON. Store it to resume tracking after a restart; that needs no secret. */
export interface SubmissionRecord {
  version: 1;
  id: string;
  lane: number;
  sequence: number;
  expiryHeight: number;
  /** The signed bytes in Base64. */
  encoded: string;
  /** The exchange for which it was signed. The signature names only the ledger, which a relaunch keeps. */
  custodyAddress?: string;
  /** Set if no call made the transaction, which only consumes its sequence number. */
  isNoOp?: true;
  /** Set for the call of an EVM wallet. id is then its EVM hash, and the ledger's transaction id is that of its outcome. */
  evm?: WalletRecord;
}

/** A fork can return an included transaction to pending. Final and failed never change, and for a payment both have a receipt. */
export type SubmissionState =
  { status: "pending" } | { status: "included" | "final"; height: number } | { status: "failed"; error: Error };

/** What a node last said of a transaction. Unlike SubmissionState, it continues until the payouts are final. */
export interface SubmissionProgress extends Pick<wire.TransactionProgress, "outcome"> {
  /**
   * Sending: no node has answered yet. Busy: every node so far has declined it, and the client retries or replaces it.
   * Unknown: it may execute, but no node is known to hold it. The other stages are those of the HTTP API.
   */
  stage: "sending" | "busy" | Exclude<wire.TransactionProgress["stage"], "refused">;
}

export interface WaitOptions {
  /** Aborting it rejects the wait with its reason. The transaction may still execute. */
  signal?: AbortSignal;
}

/** The progress of one transaction from its signature to a final block. */
export class Submission {
  #state: SubmissionState = { status: "pending" };
  #progress: SubmissionProgress = { stage: "sending" };
  #endError: Error | undefined;
  #unconfirmedCause: string | undefined;
  readonly #listeners = new Set<() => void>();

  constructor(readonly record: SubmissionRecord) {}

  /** The transaction id. */
  get id(): string {
    return this.record.id;
  }

  get state(): SubmissionState {
    return this.#state;
  }

  get progress(): SubmissionProgress {
    return this.#progress;
  }

  /** Set while the client cannot establish the outcome within its time limits. It still follows the transaction. */
  get unconfirmedCause(): string | undefined {
    return this.#unconfirmedCause;
  }

  /** Calls listener whenever state or progress may have changed. Returns the function that ends the calls. */
  subscribe(listener: () => void): () => void {
    this.#listeners.add(listener);
    return () => this.#listeners.delete(listener);
  }

  /** Resolves to the height of the including block, which a fork may still replace. */
  waitUntilIncluded(options?: WaitOptions): Promise<number> {
    return this.waitForValue(() => ("height" in this.#state ? this.#state.height : undefined), options);
  }

  /** Resolves to the height of the including block once that block is final. */
  waitUntilFinal(options?: WaitOptions): Promise<number> {
    return this.waitForValue(() => (this.#state.status === "final" ? this.#state.height : undefined), options);
  }

  /** Resolves to the outcome once blocks hold the transaction and the payment of each of its payouts. It rejects with PaymentRefused. */
  waitUntilPaid(options?: WaitOptions): Promise<wire.TransactionLookup> {
    return this.waitForValue(() => {
      const { outcome } = this.#progress;
      const refused = outcome?.operations.find(({ payout }) => payout?.status === "refused")?.payout;
      if (refused && this.#state.status === "final") throw new PaymentRefused(refused);
      return outcome?.operations.every(({ payout }) => !payout || payout.status === "paid") ? outcome : undefined;
    }, options);
  }

  /** Resolves to the first defined result of selectValue, which runs now and after each change. */
  async waitForValue<T>(selectValue: () => T | undefined, { signal }: WaitOptions = {}): Promise<T> {
    let resolveWait = (): void => undefined;
    const wakeCaller = (): void => resolveWait();
    const unsubscribe = this.subscribe(wakeCaller);
    signal?.addEventListener("abort", wakeCaller);
    try {
      for (;;) {
        if (this.#state.status === "failed") throw this.#state.error;
        const value = selectValue();
        if (value !== undefined) return value;
        if (this.#endError) throw this.#endError;
        signal?.throwIfAborted();
        await new Promise<void>((resolve) => (resolveWait = resolve));
      }
    } finally {
      unsubscribe();
      signal?.removeEventListener("abort", wakeCaller);
    }
  }

  /** Only a tracker calls this. */
  setProgress(progress: SubmissionProgress, isUnconfirmed = false): void {
    if (this.#state.status === "final" && !progress.outcome?.inclusion?.final) return;
    // The final height of an update says nothing here: the node may not have revoked a forked outcome yet.
    const { height, final } = progress.outcome?.inclusion ?? {};
    this.#state = height === undefined ? { status: "pending" } : { status: final ? "final" : "included", height };
    this.#progress = progress;
    if (height !== undefined && !isUnconfirmed) this.#unconfirmedCause = undefined;
    this.#notifyListeners();
  }

  /** Only a tracker calls this. */
  setUnconfirmed(cause: string): void {
    this.#unconfirmedCause = cause;
    if (!this.#progress.outcome) this.#progress = { stage: "unknown" };
    this.#notifyListeners();
  }

  /** Only a tracker calls this. It rejects every open wait. A final transaction stays final. */
  setFailure(error: Error): void {
    this.#endError = error;
    if (this.#state.status !== "final") this.#state = { status: "failed", error };
    this.#notifyListeners();
  }

  /** A listener's exception must not interrupt the delivery of other transactions. */
  #notifyListeners(): void {
    for (const listener of this.#listeners) {
      try {
        listener();
      } catch (error) {
        console.error(`a listener of transaction ${this.id} has failed`, error);
      }
    }
  }
}

/** Reports whether a node has taken the transaction, or may have. */
export function isSent({ progress }: Submission): boolean {
  return progress.stage !== "sending" && progress.stage !== "busy";
}
