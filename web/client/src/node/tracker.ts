import { ExchangeError, getErrorMessage, KalderaError, NetworkError, TransactionFailed } from "../errors.js";
import type * as wire from "../wire/index.js";
import { SUBMIT_TRANSACTIONS_MAX } from "./api.js";
import { confirmClaim, isPrunedElsewhere, supportsClaim } from "./confirmation.js";
import { acquireConnectionSlot } from "./connection-slot.js";
import { OrderPause } from "./order-pause.js";
import type { NodePool } from "./pool.js";
import { computeRetryDelayMs, getRetryAfterMs, requestsPause, type RetryPolicy, waitForDelay } from "./retry.js";
import type { Submission, SubmissionRecord } from "./submission.js";
import { TrackedTransaction, type TrackOptions } from "./tracked-transaction.js";

/** Beyond this number, the sender signs nothing more, and a final transaction's payouts are not followed. */
export const TRACKED_TRANSACTIONS_MAX = 1000;
/** A node reads 512 KiB of a submission. The rest is for the JSON around the transactions. */
const REQUEST_CHARACTERS_MAX = 511 * 1024;
/** A tab without a connection slot repeats its request at this interval instead of keeping it open. */
const POLL_INTERVAL_MS = 2000;
/** A node is left once the others have disputed its claim this many times in a row. Fewer may be due to a lag. */
const DISPUTES_MAX = 3;
/** While updates are stale, the tracker checks at most this often whether the exchange has halted. */
const HALT_CHECK_INTERVAL_MS = 5000;

export type SubmissionPool = Pick<
  NodePool,
  "closeSignal" | "currentUrl" | "nodeCount" | "readUpdates" | "reportFailure" | "urls"
>;

export interface TrackerOptions extends RetryPolicy {
  /** Beyond this number of open requests, the tracker merges the smallest. */
  openRequestsMax: number;
}

/**
 * Throws unless record may be sent to the node's exchange. After a NetworkError or TransactionFailed the tracker
 * checks again later. Any other error ends the tracking.
 */
export type ExchangeCheck = (record: SubmissionRecord, isDeposit: boolean) => Promise<void>;

/** Signs and tracks the no-ops that the tracker needs. */
export interface LaneFiller {
  /** Resolves to a no-op with the sequence number of record. */
  replaceRecord(record: SubmissionRecord): Promise<Submission>;
  /** Consumes the unused sequence numbers that block the tracked transactions of lane. */
  fillGaps(lane: number): void;
}

/** One open request, which submits its transactions and reports on them until they are final. */
interface OpenRequest {
  url: string;
  transactions: Set<TrackedTransaction>;
  controller: AbortController;
}

/**
 * Submits one account's transactions and follows each until it is final or can no longer execute. It is the only
 * layer that retries a submission. It never signs: every retry has the same sequence number, which the ledger
 * consumes once. A transaction is in one open request, or in #unsent, or waits for a timer, the check of the
 * exchange, a second node's confirmation, or the no-op that replaces it.
 */
export class SubmissionTracker {
  readonly orderPause = new OrderPause();
  /** Absent without a signer. A refused transaction then stays unconfirmed until it executes or expires. */
  laneFiller: LaneFiller | undefined;
  readonly #transactions = new Map<string, TrackedTransaction>();
  readonly #unsent = new Set<TrackedTransaction>();
  readonly #requests = new Set<OpenRequest>();
  #sendTimer: ReturnType<typeof setTimeout> | undefined;
  /** The number of requests that have failed since a transaction last advanced. */
  #failureCount = 0;
  #nextHaltCheckMs = 0;

  constructor(
    private readonly pool: SubmissionPool,
    private readonly options: TrackerOptions,
    private readonly checkExchange?: ExchangeCheck,
    private readonly isExchangeHalted?: () => Promise<boolean>,
  ) {
    pool.closeSignal.addEventListener("abort", () => {
      clearTimeout(this.#sendTimer);
      for (const request of this.#requests) this.#closeRequest(request);
      for (const transaction of this.#transactions.values()) {
        this.#endTracking(transaction, pool.closeSignal.reason as Error);
      }
    });
  }

  /** The transactions that are neither in a final block nor failed. */
  listSubmissions(): Submission[] {
    const submissions = [...this.#transactions.values()].map(({ submission }) => submission);
    return submissions.filter(({ state }) => state.status !== "final");
  }

  /** The number of calls' transactions that no node has reported in a final block. */
  countInFlight(): number {
    return [...this.#transactions.values()].filter(
      ({ submission: { state, record }, claim }) =>
        state.status !== "final" && !record.isNoOp && !claim?.outcome.inclusion?.final,
    ).length;
  }

  trackRecord(record: SubmissionRecord, options: TrackOptions = {}): Submission {
    this.pool.closeSignal.throwIfAborted();
    const known = this.#transactions.get(record.id);
    if (known) return known.submission;
    const transaction = new TrackedTransaction(record, options, this.pool.nodeCount);
    // The finality of a no-op is the proof that the transaction which it replaces has failed.
    transaction.needsConfirmation ||=
      record.isNoOp === true &&
      [...this.#transactions.values()].some(
        ({ submission: { record: other }, needsConfirmation, hasUnconfirmedRefusal }) =>
          other.lane === record.lane &&
          other.sequence === record.sequence &&
          (needsConfirmation || hasUnconfirmedRefusal),
      );
    this.#transactions.set(record.id, transaction);
    if (transaction.isUrgent) this.#scheduleSend(0);
    this.#queueTransaction(transaction);
    return transaction.submission;
  }

  #isTracked(transaction: TrackedTransaction): boolean {
    return this.#transactions.get(transaction.submission.id) === transaction;
  }

  /** Even without a retry delay a timer sends, so that concurrent calls share a request. */
  #queueTransaction(transaction: TrackedTransaction): void {
    if (!this.#isTracked(transaction)) return;
    if (transaction.needsExchangeCheck) return void this.#checkAndQueue(transaction);
    this.#unsent.add(transaction);
    if (this.#sendTimer === undefined) this.#scheduleSend(0);
  }

  /** The retry avoids refusingUrl, which other transactions may have selected again during delayMs. */
  #queueAfterDelay(transaction: TrackedTransaction, delayMs: number, refusingUrl?: string): void {
    if (!this.#isTracked(transaction)) return;
    transaction.retryTimer = setTimeout(() => {
      if (refusingUrl !== undefined) this.pool.reportFailure(refusingUrl);
      this.#queueTransaction(transaction);
    }, delayMs);
  }

  async #checkAndQueue(transaction: TrackedTransaction): Promise<void> {
    const { submission } = transaction;
    for (let roundCount = 1; this.#isTracked(transaction); roundCount++) {
      try {
        await this.checkExchange?.(submission.record, transaction.isDeposit);
        transaction.needsExchangeCheck = false;
        if (transaction.isUrgent) this.#scheduleSend(0);
        return this.#queueTransaction(transaction);
      } catch (error) {
        if (!(error instanceof NetworkError || error instanceof TransactionFailed)) {
          return this.#endTracking(transaction, new KalderaError(getErrorMessage(error), { cause: error }));
        }
        transaction.applyFailure(true, true);
        if (error instanceof TransactionFailed && error.code === "halted") {
          submission.setUnconfirmed("the exchange has halted, so the client does not send the deposit again");
        }
        await waitForDelay(computeRetryDelayMs(this.options, roundCount, error), this.pool.closeSignal);
      }
    }
  }

  #scheduleSend(delayMs: number): void {
    clearTimeout(this.#sendTimer);
    this.#sendTimer = setTimeout(() => this.#sendUnsent(), delayMs);
  }

  #sendUnsent(): void {
    this.#sendTimer = undefined;
    if (this.#unsent.size > 0 && this.#requests.size >= this.options.openRequestsMax) this.#closeSmallestRequests();
    let batch: TrackedTransaction[] = [];
    let characterCount = 0;
    const unsent = [...this.#unsent].filter((transaction) => this.#isTracked(transaction));
    this.#unsent.clear();
    for (const transaction of unsent.sort(compareSequences)) {
      const { length } = transaction.submission.record.encoded;
      const isFull = batch.length === SUBMIT_TRANSACTIONS_MAX || characterCount + length > REQUEST_CHARACTERS_MAX;
      if (isFull && batch.length > 0) {
        this.#sendBatch(batch);
        [batch, characterCount] = [[], 0];
      }
      batch.push(transaction);
      characterCount += length;
    }
    this.#sendBatch(batch);
  }

  #sendBatch(batch: TrackedTransaction[]): void {
    for (const part of splitDeferredBatch(batch).flatMap(splitUnansweredBatch)) void this.#runRequest(part);
  }

  /** Moves the transactions of as many requests to #unsent as fit in one. The newest would stay open longest. */
  #closeSmallestRequests(): void {
    const newestFirst = [...this.#requests].reverse();
    for (const request of newestFirst.sort((left, right) => left.transactions.size - right.transactions.size)) {
      if (this.#unsent.size + request.transactions.size > SUBMIT_TRANSACTIONS_MAX) return;
      for (const transaction of this.#closeRequest(request)) {
        transaction.mayBeHeld = true;
        // A deposit needs no new check for the node that already has it.
        if (request.url === this.pool.currentUrl) this.#unsent.add(transaction);
        else this.#queueTransaction(transaction);
      }
    }
  }

  async #runRequest(batch: TrackedTransaction[]): Promise<void> {
    const request = { url: this.pool.currentUrl, transactions: new Set(batch), controller: new AbortController() };
    this.#requests.add(request);
    const body = { transactions: batch.map(({ submission }) => submission.record.encoded), until: "final" };
    for (const transaction of batch) transaction.needsExchangeCheck = transaction.isDeposit;
    const { signal } = request.controller;
    const locks = this.options.openRequestsMax === 1 && "navigator" in globalThis ? navigator.locks : undefined;
    const isPolling = locks !== undefined && !(await acquireConnectionSlot(locks, request.url, signal));
    let failure: unknown;
    try {
      let updateCount = 0;
      for await (const update of this.pool.readUpdates(request.url, "/v1/submissions", signal, body)) {
        if (!this.#applyUpdate(request, update)) break;
        // The first update may precede the ledger's answer.
        if (isPolling && (++updateCount > 1 || !update.transactions?.some(({ stage }) => stage === "queued"))) {
          for (const transaction of this.#closeRequest(request)) this.#queueAfterDelay(transaction, POLL_INTERVAL_MS);
          break;
        }
      }
    } catch (error) {
      failure = error;
    }
    const unfinished = this.#closeRequest(request);
    if (unfinished.length > 0) this.#retryTransactions(request.url, unfinished, failure);
  }

  /** Returns whether the request should stay open. */
  #applyUpdate({ url, transactions }: OpenRequest, update: wire.SubmissionUpdate): boolean {
    const changes = new Map(update.transactions?.map((progress) => [progress.id, progress]));
    let prefersOtherNode = update.stale === true && this.pool.nodeCount > 1;
    if (update.stale) void this.#checkHalt();
    const pauseMs = update.pause_orders_ms;
    if (pauseMs && this.orderPause.startPause(pauseMs)) this.pool.reportFailure(url);
    for (const transaction of transactions) {
      const { submission } = transaction;
      const previousStatus = submission.state.status;
      if (!pauseMs && !transaction.isUrgent && submission.progress.stage === "sending") {
        this.orderPause.recordAdmission();
      }
      const action = transaction.applyUpdate(url, update, changes.get(submission.id));
      if (submission.state.status !== previousStatus) this.#failureCount = 0;
      if (transaction.claim && !transaction.isConfirming) void this.#confirmClaims(transaction);
      prefersOtherNode ||= action === "change_node";
      if (action === "wait" || action === "change_node") {
        if (submission.state.status !== "final" || this.#transactions.size <= TRACKED_TRANSACTIONS_MAX) continue;
        this.#endTracking(transaction, new KalderaError("too many payouts are unpaid; use waitForWithdrawal"));
      } else if (action === "confirm_refusal") {
        this.pool.reportFailure(url);
        this.#queueTransaction(transaction);
      } else if (action === "retry_refusal") {
        this.pool.reportFailure(url);
        this.#queueAfterDelay(transaction, computeRetryDelayMs(this.options, transaction.refusalCount), url);
      } else if (action === "abandon") {
        void this.#replaceTransaction(transaction);
      } else if (action === "await_confirmation") {
        if (this.#transactions.size > 2 * TRACKED_TRANSACTIONS_MAX) {
          this.#endTracking(transaction, new KalderaError("too many outcomes await a second node; look it up"));
        }
      } else {
        this.#endTracking(transaction, action === "finish" ? undefined : action);
      }
      transactions.delete(transaction);
    }
    // After the last line, reading to the end of the body lets the connection be reused.
    return transactions.size === 0 || !prefersOtherNode;
  }

  /** No node applies a block after a theft, so the calls that wait for one end as unconfirmed. */
  async #checkHalt(): Promise<void> {
    if (Date.now() < this.#nextHaltCheckMs) return;
    this.#nextHaltCheckMs = Infinity;
    const isHalted = await this.isExchangeHalted?.().catch(() => false);
    this.#nextHaltCheckMs = isHalted ? 0 : Date.now() + HALT_CHECK_INTERVAL_MS;
    if (!isHalted) return;
    for (const submission of this.listSubmissions()) submission.setUnconfirmed("a theft has halted the exchange");
  }

  /** Asks the other nodes until one confirms the transaction's newest claim, or its node withdraws that claim. */
  async #confirmClaims(transaction: TrackedTransaction): Promise<void> {
    transaction.isConfirming = true;
    let [roundCount, disputeCount] = [0, 0];
    while (transaction.claim && this.#isTracked(transaction)) {
      const checked = transaction.claim;
      const result = await confirmClaim(this.pool, transaction.submission.record, checked);
      // A deposit is never sent without a check of the exchange.
      const isUnconfirmable =
        result !== "confirmed" &&
        checked.stage === "final" &&
        !transaction.isDeposit &&
        (await isPrunedElsewhere(this.pool, transaction.submission.record, checked));
      const claim = transaction.claim as typeof checked | undefined;
      if (!claim || !this.#isTracked(transaction)) break;
      if (isUnconfirmable && !transaction.submission.progress.outcome) {
        const message = `transaction ${transaction.submission.id} is in a final block, but all nodes except one have pruned its outcome; that node says: ${checked.outcome.summary}`;
        this.#endTracking(transaction, new KalderaError(message));
        break;
      }
      if (result === "confirmed" && supportsClaim(claim, checked)) {
        [roundCount, disputeCount] = [0, 0];
        transaction.acceptClaim(checked);
        if (checked.stage === "final") this.#endTracking(transaction);
        continue;
      }
      if (result === "disputed" && ++disputeCount % DISPUTES_MAX === 0) {
        this.pool.reportFailure(claim.url);
        // The request of a final claim has ended. Any other ends at its next update.
        transaction.isDisputed = claim.stage !== "final";
        if (claim.stage === "final") {
          transaction.claim = undefined;
          this.#queueTransaction(transaction);
        }
      }
      await waitForDelay(computeRetryDelayMs(this.options, ++roundCount), this.pool.closeSignal);
    }
    transaction.isConfirming = false;
  }

  /** Fails an abandoned transaction once a no-op with its number is final. If the no-op fails, delivery resumes. */
  async #replaceTransaction(transaction: TrackedTransaction): Promise<void> {
    const { submission, abandonmentError } = transaction;
    const noOp = await this.laneFiller?.replaceRecord(submission.record).catch(() => undefined);
    if (!noOp) submission.setUnconfirmed(getErrorMessage(abandonmentError));
    const finalHeight = await noOp?.waitUntilFinal().catch(() => undefined);
    if (finalHeight !== undefined) return this.#endTracking(transaction, abandonmentError);
    transaction.resumeDelivery();
    this.#queueAfterDelay(transaction, computeRetryDelayMs(this.options, ++transaction.refusalCount));
  }

  /**
   * Each node gets one attempt without a delay. A growing delay follows each round in which all have failed.
   * A node that pauses orders gets the first retry itself, after its delay.
   */
  #retryTransactions(failedUrl: string, transactions: TrackedTransaction[], failure: unknown): void {
    const isPaused = requestsPause(failure);
    const staysOnNode =
      isPaused &&
      !this.orderPause.startPause(failure.retryAfterMs) &&
      !transactions.some(({ wasDeferred }) => wasDeferred);
    if (!staysOnNode) this.pool.reportFailure(failedUrl);
    if (this.#sendTimer === undefined) {
      const roundCount = staysOnNode ? 1 : ++this.#failureCount / this.pool.nodeCount;
      this.#scheduleSend(Number.isInteger(roundCount) ? computeRetryDelayMs(this.options, roundCount, failure) : 0);
    }
    const isInvalid = failure instanceof ExchangeError;
    const cause = failure instanceof NetworkError ? failure.cause : undefined;
    const admittedUrgent = [...this.#transactions.values()].flatMap(({ isUrgent, submission: { record, progress } }) =>
      isUrgent && !record.isNoOp && ["queued", "mempool"].includes(progress.stage) ? [record] : [],
    );
    for (const transaction of transactions) {
      const { record } = transaction.submission;
      const { wasDeferred } = transaction;
      transaction.wasDeferred = getRetryAfterMs(failure) !== undefined;
      transaction.wasLedgerUnavailable = cause instanceof ExchangeError && cause.code === "ledger_unavailable";
      transaction.applyFailure(isInvalid || transaction.wasDeferred, failure !== undefined);
      if (transaction.isStalled) this.laneFiller?.fillGaps(record.lane);
      transaction.isStalled = false;
      // The request of a cancel carries only its nearest predecessors through an overload.
      const blocksUrgent =
        !transaction.isUrgent &&
        wasDeferred &&
        admittedUrgent.some(({ lane, sequence }) => lane === record.lane && sequence > record.sequence);
      const isOverdue =
        (isPaused && transaction.isOrder) || Date.now() - transaction.startMs >= this.options.submitTimeoutMs;
      const isDeclined =
        !transaction.mayBeHeld && ((isInvalid && transaction.confirmRefusal(failedUrl, failure.code)) || isOverdue);
      if (!record.isNoOp && (isDeclined || (blocksUrgent && !transaction.submission.progress.outcome))) {
        const message = `no node accepted the transaction: ${getErrorMessage(failure)}`;
        transaction.markAbandoned(new TransactionFailed(message, isInvalid ? failure.code : "overloaded"));
        void this.#replaceTransaction(transaction);
      } else {
        this.#queueTransaction(transaction);
      }
    }
    if (splitDeferredBatch(transactions).length > 1) this.#scheduleSend(0);
  }

  /** Returns the transactions that the request was still following. */
  #closeRequest(request: OpenRequest): TrackedTransaction[] {
    const transactions = [...request.transactions];
    request.transactions.clear();
    request.controller.abort();
    this.#requests.delete(request);
    return transactions;
  }

  #endTracking(transaction: TrackedTransaction, error?: Error): void {
    const { submission, retryTimer } = transaction;
    clearTimeout(retryTimer);
    transaction.clearUnconfirmedTimer();
    if (this.#transactions.delete(submission.id) && error) submission.setFailure(error);
  }
}

function compareSequences({ submission: left }: TrackedTransaction, { submission: right }: TrackedTransaction): number {
  return left.record.lane - right.record.lane || left.record.sequence - right.record.sequence;
}

/**
 * An overloaded node declines a whole request that ends with a new order. So the retry sends separately what ends
 * with an urgent transaction, and what the node may already hold.
 */
function splitDeferredBatch(batch: TrackedTransaction[]): TrackedTransaction[][] {
  const deferred = batch.some(({ wasDeferred }) => wasDeferred) ? batch : [];
  const urgentEnd = 1 + deferred.map(({ isUrgent }) => isUrgent).lastIndexOf(true);
  const heldEnd = Math.max(urgentEnd, 1 + deferred.map(({ mayBeHeld }) => mayBeHeld).lastIndexOf(true));
  const parts = [batch.slice(0, urgentEnd), batch.slice(urgentEnd, heldEnd), batch.slice(heldEnd)];
  return parts.filter(({ length }) => length > 0);
}

/**
 * A node that lacks old blocks fails a whole request until the ledger has answered for each consumed sequence number,
 * but it delivers the transactions. Resumed records are the likeliest cause, so their retry shares no request with a
 * new transaction. The retry of an order shares none with an urgent transaction.
 */
function splitUnansweredBatch(batch: TrackedTransaction[]): TrackedTransaction[][] {
  const getGroup = ({ isNew, isUrgent, wasLedgerUnavailable }: TrackedTransaction): string =>
    [isNew || !wasLedgerUnavailable, isUrgent || !wasLedgerUnavailable].join();
  return [...new Set(batch.map(getGroup))].map((group) =>
    batch.filter((transaction) => getGroup(transaction) === group),
  );
}
