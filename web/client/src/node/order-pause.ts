import { TransactionFailed } from "../errors.js";

/** At this many more pauses than admitted orders, the client leaves a node, which could otherwise withhold every order. */
export const PAUSES_PER_NODE_MAX = 8;
const PAUSE_MS_MAX = 10_000;

/** The time for which a client fails new orders without a request. */
export class OrderPause {
  #endMs = 0;
  /** The number of pauses, less one for each order that was admitted without one. */
  #pauseCount = 0;

  /** Starts a pause, unless one is running. Returns whether to leave the node. */
  startPause(durationMs = 0): boolean {
    if (Date.now() < this.#endMs) return false;
    this.#endMs = Date.now() + Math.min(durationMs, PAUSE_MS_MAX);
    this.#pauseCount = (this.#pauseCount + 1) % PAUSES_PER_NODE_MAX;
    return this.#pauseCount === 0;
  }

  recordAdmission(): void {
    this.#pauseCount = Math.max(0, this.#pauseCount - 1);
  }

  /** Throws during a pause. */
  checkOrders(): void {
    if (Date.now() < this.#endMs) {
      throw new TransactionFailed("the node is overloaded and has paused orders, so nothing was sent", "overloaded");
    }
  }
}
