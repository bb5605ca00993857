import type { Ticket } from "./messages.js";

/** After this wait for one node's credit, or for the end of its pause, the next is selected. A node could withhold every order. */
const CREDIT_TIMEOUT_MS = 4000;

/** The calls of a DeliveryMachine that wait for credit, in order. Their deadlines ascend. */
export class CreditQueue {
  /** Each ticket, and when its wait began. */
  readonly #tickets = new Map<Ticket, number>();
  /** The node that has had no credit for the first ticket. */
  #exhaustedNode: number | undefined;
  #pauseEndMs = 0;
  /** When a lack of credit last changed the selected node. */
  #changeMs = 0;

  addTicket(ticket: Ticket, nowMs: number): void {
    if (this.#tickets.size === 0) this.retry();
    this.#tickets.set(ticket, nowMs);
  }

  retry(removedTicket?: Ticket): void {
    if (removedTicket) this.#tickets.delete(removedTicket);
    this.#exhaustedNode = undefined;
  }

  /** Applies the request of a node without credit, as over HTTP. It does nothing while a pause is running. */
  startPause(nowMs: number, durationMs: number): void {
    if (this.#pauseEndMs <= nowMs) this.#pauseEndMs = nowMs + durationMs;
  }

  getWakeTimeMs(node: number, retryMs: number): number {
    const [first] = this.#tickets.keys();
    if (!first) return Infinity;
    const signTimeMs = this.#exhaustedNode === node ? Infinity : Math.max(retryMs, this.#pauseEndMs);
    return Math.min(signTimeMs, first.deadlineMs, this.#getChangeTimeMs());
  }

  *takeExpired(nowMs: number): Generator<Ticket> {
    for (const ticket of this.#tickets.keys()) {
      if (ticket.deadlineMs > nowMs) return;
      this.retry(ticket);
      yield ticket;
    }
  }

  /** Reports whether the selected node must be left. */
  takeNodeChange(nowMs: number, hasOtherNode: boolean): boolean {
    if (this.#getChangeTimeMs() > nowMs) return false;
    [this.#changeMs, this.#pauseEndMs] = [nowMs, hasOtherNode ? 0 : this.#pauseEndMs];
    return hasOtherNode;
  }

  takeFirst(nowMs: number, node: number, hasCredit: (node: number) => boolean): Ticket | undefined {
    const [first] = this.#tickets.keys();
    if (!first || this.#exhaustedNode === node || this.#pauseEndMs > nowMs) return undefined;
    this.#exhaustedNode = hasCredit(node) ? undefined : node;
    return this.#exhaustedNode === undefined && this.#tickets.delete(first) ? first : undefined;
  }

  #getChangeTimeMs(): number {
    const [startMs = Infinity] = this.#tickets.values();
    return Math.max(startMs, this.#changeMs) + CREDIT_TIMEOUT_MS;
  }
}
