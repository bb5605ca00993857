import { TransactionFailed } from "../errors.js";
import type * as wire from "../wire/index.js";
import { CONFIRMATION_TIMEOUT_MS, type OutcomeClaim, supportsClaim } from "./confirmation.js";
import { decodeRecordContent } from "./record.js";
import { Submission, type SubmissionRecord } from "./submission.js";

/** The number of descendants that make a block final. */
export const FINALITY_DEPTH = 2;

// A node may withhold a transaction or its blocks. The transaction goes to the next node once this many blocks
// have omitted it, or after this long without a block. Both double each time, because a deposit may rightly wait.
const OMITTING_BLOCKS_MAX = 3;
const BLOCK_TIMEOUT_MS = 10_000;
const TIMEOUT_FACTOR_MAX = 32;

/** A call ends as unconfirmed if its transaction has no outcome this long after the client has abandoned it. */
const ABANDONMENT_TIMEOUT_MS = 30_000;

/** No state of the ledger admits bytes that were refused with one of these codes. */
const PERMANENT_REFUSAL_CODES = ["malformed", "wrong_chain", "unauthorized"];
/** After these refusals another transaction has the sequence number. */
export const SEQUENCE_TAKEN_CODES = ["sequence_consumed", "sequence_conflict"];

/** What the tracker does with a transaction after an update. An error is the transaction's failure. */
export type TrackerAction =
  | "wait"
  | "finish"
  | "change_node"
  | "confirm_refusal"
  | "retry_refusal"
  | "abandon"
  | "await_confirmation"
  | TransactionFailed;

export interface TrackOptions {
  /** Whether this is the first submission of the bytes. */
  isNew?: boolean;
  /** Whether nodes serve it under overload. It and its waiting predecessors then skip the retry delay. */
  isUrgent?: boolean;
  /** Whether it is abandoned as soon as a node pauses orders. */
  isOrder?: boolean;
}

/**
 * Decides what the statements of nodes prove about one transaction. It sends nothing.
 *
 * A browser, a proxy or a gateway may repeat a request unseen, so a refusal does not prove that no copy is held. The
 * transaction fails only once it has expired in a final block, or a final block has given its number to another one.
 */
export class TrackedTransaction {
  readonly submission: Submission;
  readonly startMs = Date.now();
  readonly isNew: boolean;
  readonly isUrgent: boolean;
  readonly isOrder: boolean;
  readonly isDeposit: boolean;
  /** Whether a node has admitted the transaction, or has left a request for it unanswered. */
  mayBeHeld: boolean;
  /** Whether the next request must wait for a check of the exchange. */
  needsExchangeCheck: boolean;
  /** Whether an outcome is reported only once two nodes have stated it. */
  needsConfirmation: boolean;
  /** The outcome that waits for a second node. */
  claim: OutcomeClaim | undefined;
  isConfirming = false;
  /** Set when the other nodes keep disputing claim. */
  isDisputed = false;
  /** Set when blocks have omitted the transaction, which may be behind an unused sequence number. */
  isStalled = false;
  /** Its failure once a no-op with its sequence number is final. */
  abandonmentError: TransactionFailed | undefined;
  /** Whether its last request got status 429 or 503. */
  wasDeferred = false;
  /** Whether its last request got the code ledger_unavailable. */
  wasLedgerUnavailable = false;
  refusalCount = 0;
  retryTimer: ReturnType<typeof setTimeout> | undefined;
  /** The last statement of the current node. An update omits a transaction that has not changed. */
  #reported: wire.TransactionProgress | undefined;
  /** The code of each node's last refusal. */
  readonly #refusingUrls = new Map<string, string>();
  /** The nodes which have said that a final block holds another transaction with the sequence number. */
  readonly #finalConflictUrls = new Set<string>();
  /** The nodes that have refused the transaction with its expiry height in a final block. */
  readonly #expiryUrls = new Set<string>();
  /** The highest block that a node has reported, and when. */
  #head = { height: -1, timeMs: Date.now() };
  #omittedSinceHeight: number | undefined;
  #timeoutFactor = 1;
  #unconfirmedTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    record: SubmissionRecord,
    { isNew = false, isUrgent, isOrder = false }: TrackOptions,
    private readonly nodeCount: number,
  ) {
    const content = decodeRecordContent(record);
    this.submission = new Submission(record);
    this.isUrgent = isUrgent ?? content.isUrgent;
    this.isNew = isNew;
    this.isOrder = isOrder;
    this.isDeposit = content.isDeposit;
    this.mayBeHeld = this.needsExchangeCheck = !isNew;
    this.needsConfirmation = content.isPayment && nodeCount > 1;
  }

  /** Whether only one of several nodes has refused the transaction. */
  get hasUnconfirmedRefusal(): boolean {
    return this.#refusingUrls.size === 1 && this.nodeCount > 1;
  }

  applyUpdate(url: string, update: wire.SubmissionUpdate, change?: wire.TransactionProgress): TrackerAction {
    this.wasDeferred = this.wasLedgerUnavailable = false;
    this.#reported = change ?? this.#reported;
    const { stage = "unknown", outcome, refusal } = this.#reported ?? {};
    // No honest node reports these, and later reads would wait for that height.
    const isPastExpiry = (outcome?.inclusion?.height ?? 0) > this.submission.record.expiryHeight;
    if (isPastExpiry || (stage === "final" && !outcome?.inclusion?.final)) return "change_node";
    if (update.height > this.#head.height) this.#head = { height: update.height, timeMs: Date.now() };
    // A fork always raises the height, so a node without a higher block cannot revoke an inclusion.
    const isLagging = !outcome && update.height <= (this.submission.progress.outcome?.height ?? -1);
    if (stage === "refused") {
      this.refusalCount++;
      return isLagging ? "retry_refusal" : this.#applyRefusal(url, update, refusal);
    }
    if (stage !== "queued") {
      this.mayBeHeld = true;
      this.#refusingUrls.clear();
    }
    if (outcome) this.#applyClaim({ url, stage, outcome });
    else if (!isLagging) this.#revokeOutcome(stage);
    if (stage === "final") return this.claim ? "await_confirmation" : "finish";
    if (this.isDisputed) {
      this.isDisputed = false;
      return "change_node";
    }
    this.#omittedSinceHeight = outcome ? undefined : (this.#omittedSinceHeight ?? update.height);
    return this.#checkTimeouts(update.height);
  }

  /**
   * Records that a request ended early. wasDeclined means that the node refused it. Without isNodeLost the client
   * left a running node, whose last statement still holds.
   */
  applyFailure(wasDeclined: boolean, isNodeLost: boolean): void {
    this.mayBeHeld ||= !wasDeclined;
    const { stage, outcome } = this.submission.progress;
    if (!outcome && (isNodeLost || stage === "sending")) {
      this.submission.setProgress({ stage: this.mayBeHeld ? "unknown" : "busy" });
    }
  }

  /** Records a refusal by the node at url, and reports whether a second node has given the same code, if there is one. */
  confirmRefusal(url: string, code: string): boolean {
    const codes = [...this.#refusingUrls.set(url, code).values()];
    return codes.filter((other) => other === code).length >= Math.min(2, this.nodeCount);
  }

  /** Reports an outcome to the caller. It keeps a later claim, which has arrived during the confirmation of this one. */
  acceptClaim({ stage, outcome }: OutcomeClaim): void {
    this.clearUnconfirmedTimer();
    this.submission.setProgress({ stage, outcome });
    const { claim } = this;
    this.claim = undefined;
    if (claim && !supportsClaim({ stage, outcome }, claim)) this.#applyClaim(claim);
  }

  /** Records that the client no longer wants the transaction to execute. */
  markAbandoned(error: TransactionFailed): void {
    this.abandonmentError = error;
    this.#startUnconfirmedTimer(ABANDONMENT_TIMEOUT_MS, error.message);
  }

  /** Records that no no-op has replaced the transaction. Every node is asked again before the next one. */
  resumeDelivery(): void {
    this.mayBeHeld = true;
    this.#refusingUrls.clear();
  }

  clearUnconfirmedTimer(): void {
    clearTimeout(this.#unconfirmedTimer);
    this.#unconfirmedTimer = undefined;
  }

  #startUnconfirmedTimer(timeoutMs: number, cause: string): void {
    this.#unconfirmedTimer ??= setTimeout(() => this.submission.setUnconfirmed(cause), timeoutMs);
  }

  #applyClaim(claim: OutcomeClaim): void {
    const { progress } = this.submission;
    this.claim = this.needsConfirmation && !supportsClaim(progress, claim) ? claim : undefined;
    if (!this.claim) return this.acceptClaim(claim);
    this.#startUnconfirmedTimer(CONFIRMATION_TIMEOUT_MS, "no second node has confirmed the outcome that one reports");
    if (["sending", "busy"].includes(progress.stage)) this.submission.setProgress({ stage: "mempool" });
  }

  #revokeOutcome(stage: OutcomeClaim["stage"]): void {
    if (this.claim || stage === "mempool") this.clearUnconfirmedTimer();
    this.claim = undefined;
    this.submission.setProgress({ stage });
  }

  #checkTimeouts(height: number): TrackerAction {
    const isOmitted = height - (this.#omittedSinceHeight ?? height) >= OMITTING_BLOCKS_MAX * this.#timeoutFactor;
    const lacksBlocks = this.nodeCount > 1 && Date.now() - this.#head.timeMs >= BLOCK_TIMEOUT_MS * this.#timeoutFactor;
    if (!isOmitted && !lacksBlocks) return "wait";
    this.isStalled ||= isOmitted;
    this.#timeoutFactor = Math.min(TIMEOUT_FACTOR_MAX, 2 * this.#timeoutFactor);
    this.#omittedSinceHeight = undefined;
    this.#head.timeMs = Date.now();
    return "change_node";
  }

  /** A reported failure invites the caller to sign again, so it needs two nodes if there are two. */
  #applyRefusal(url: string, { height }: wire.SubmissionUpdate, refusal?: wire.Refusal): TrackerAction {
    const { code = "refused", message } = refusal ?? {};
    const { id, sequence, expiryHeight, isNoOp } = this.submission.record;
    // The client returns to a node only after the others have failed.
    const isRepeated = this.#refusingUrls.has(url);
    const isConfirmed = this.confirmRefusal(url, code);
    const error = new TransactionFailed(`the ledger refused the transaction: ${message || code}`, code);
    if (isConfirmed && !this.mayBeHeld && PERMANENT_REFUSAL_CODES.includes(code)) return error;
    // Nothing relies on the failure of a no-op.
    if (isNoOp && (isConfirmed || isRepeated)) return error;
    const quorum = Math.min(2, this.nodeCount);
    // The age of a conflict does not show its finality, because each fork can move the other transaction to a higher block.
    if (code === "sequence_consumed" && refusal?.final) this.#finalConflictUrls.add(url);
    if (height >= expiryHeight + FINALITY_DEPTH) this.#expiryUrls.add(url);
    if (isConfirmed && this.#finalConflictUrls.size >= quorum) {
      const cause = `lost sequence number ${sequence} to another transaction`;
      return new TransactionFailed(`transaction ${id} ${cause} and had no effect`, code);
    }
    if (isConfirmed && this.#expiryUrls.size >= quorum) {
      const cause = `was not included by its expiry height ${expiryHeight}`;
      return new TransactionFailed(`transaction ${id} ${cause} and had no effect`, "expired");
    }
    if (this.mayBeHeld) this.#revokeOutcome("unknown");
    if (!isConfirmed && !isRepeated) return this.refusalCount === 1 ? "confirm_refusal" : "retry_refusal";
    this.markAbandoned(error);
    // The next blocks settle these refusals without a no-op.
    return code === "expired" || SEQUENCE_TAKEN_CODES.includes(code) ? "retry_refusal" : "abandon";
  }
}
