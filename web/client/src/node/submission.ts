/** A signed transaction as JSON. Store it to resume tracking after a restart; that needs no secret. */
export interface SubmissionRecord {
  version: 1;
  id: string;
  lane: number;
  sequence: number;
  expiryHeight: number;
  /** The signed bytes in Base64. */
  encoded: string;
}

/** A fork can return an included transaction to pending. Final and failed never change. */
export type SubmissionState =
  { status: "pending" } | { status: "included" | "final"; height: number } | { status: "failed"; error: Error };

/** The progress of one transaction from the mempool to a final block. */
export class Submission {
  #state: SubmissionState = { status: "pending" };
  #changeListeners: (() => void)[] = [];

  constructor(readonly record: SubmissionRecord) {}

  /** The transaction id. */
  get id(): string {
    return this.record.id;
  }

  get state(): SubmissionState {
    return this.#state;
  }

  /** Resolves to the height of the including block, which a fork may still replace. */
  waitUntilIncluded(): Promise<number> {
    return this.#waitForStatus("included");
  }

  /** Resolves to the height of the including block once that block is final. */
  waitUntilFinal(): Promise<number> {
    return this.#waitForStatus("final");
  }

  /** Only SubmissionTracker calls this. */
  setState(state: SubmissionState): void {
    this.#state = state;
    for (const listener of this.#changeListeners.splice(0)) listener();
  }

  async #waitForStatus(status: "included" | "final"): Promise<number> {
    for (;;) {
      const state = this.#state;
      if (state.status === "failed") throw state.error;
      if (state.status === status || state.status === "final") return state.height;
      await new Promise<void>((resolve) => this.#changeListeners.push(resolve));
    }
  }
}
