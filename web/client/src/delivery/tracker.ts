import { ExchangeError, getErrorMessage, KalderaError, NetworkError, TransactionFailed } from "../errors.js";
import { isOtherExchange, type NodePool } from "../node/pool.js";
import { addJitter, type RetryPolicy } from "../node/retry.js";
import type * as wire from "../wire/index.js";
import { ReceiptUnavailable, removeFinality, removeLimitRefunds } from "./claims.js";
import type { Link, Transport } from "./link.js";
import { DeliveryMachine, SEQUENCE_TAKEN_CODES } from "./machine.js";
import type { ErrorInput, Input, Output, Ticket, Verdict } from "./messages.js";
import { supersedesCall, type Content, createSupersededError, decodeRecord, type RecordContent } from "./record.js";
import { isSent, Submission, type SubmissionProgress, type SubmissionRecord } from "./submission.js";

/** The limit of transactions in flight. As many again may wait for their payouts or receipts. */
export const TRACKED_TRANSACTIONS_MAX = 1000;
/** Cancels, revocations and the dead-man switch may exceed that limit by this number, so that no burst of orders refuses them. */
export const PROTECTIVE_RESERVE_COUNT = 500;
/** A node may keep a transaction out of this many blocks, and out of as many as come within INCLUSION_MS_MIN. */
const INCLUSION_BLOCKS_MIN = 3;
const INCLUSION_MS_MIN = 1500;
/** The sender of a funding transfer that a fork has dropped needs this multiple of those blocks to resubmit it. */
const REFUSAL_FACTOR = 2;
const LATE_TIMER_MS = 50;
/** While updates are stale, the tracker checks at most this often whether the exchange has halted. */
const HALT_CHECK_INTERVAL_MS = 5000;

export interface TrackerOptions extends RetryPolicy {
  /** Beyond this number of open requests, the smallest are merged. */
  openRequestsMax: number;
  /** For how long a call waits for credit. */
  creditTimeoutMs: number;
}

export type NodeSelection = Pick<NodePool, "closeSignal" | "currentIndex" | "nodeCount"> &
  Partial<Pick<NodePool, "trust">>;

/** A call that is signed once it has credit. */
interface WaitingCall extends Ticket {
  content: Content;
  sign(): Promise<unknown>;
  resolve(result: unknown): void;
  reject(error: unknown): void;
}

export interface ExchangeChecker {
  /** Throws unless record may be sent. A NetworkError or TransactionFailed postpones it, and any other error ends it. */
  checkRecord(record: SubmissionRecord, content: RecordContent): Promise<void>;
  isHalted(): Promise<boolean>;
}

/** Signs the no-ops that the machine asks for. */
export interface LaneFiller {
  signNoOp(lane: number, sequence: number): Promise<unknown>;
  fetchSequence(lane: number): Promise<number>;
}

interface Tracked {
  submission: Submission;
  content: RecordContent;
  needsExchangeCheck: boolean;
  awaitsMempool: boolean;
  /** It counts the attempts, so that a check can tell whether its own is still the last. */
  sendCount: number;
  /** The last statement of a node, of which a payment's submission omits the finality until it is verified. */
  claim?: SubmissionProgress;
  /** By code, what nodes have said against the transaction. */
  refusals: Map<string, string>;
  /** The nodes that have shown another exchange since the last statement about the transaction. */
  otherExchangeNodes: Set<number>;
  verificationError?: string;
  /** The number of consecutive verifications for which the node had no receipt. */
  unavailableCount: number;
}

/** Connects one account's DeliveryMachine to a clock, a transport and the callers' submissions. It decides no retry. */
export class SubmissionTracker {
  /** Absent without a signer. A refused transaction then stays unconfirmed. */
  laneFiller: LaneFiller | undefined;
  /** Set when a refusal has shown that a node's own copy of the account is outdated. */
  needsFreshAccount = false;
  readonly machine: DeliveryMachine;
  readonly #tracked = new Map<string, Tracked>();
  readonly #links: Link[] = [];
  readonly #waitingCalls = new Set<WaitingCall>();
  /** The first of them, once the machine has it. The others wait for signatures too, which is no lack of credit. */
  #ticket: WaitingCall | undefined;
  /** The signature in progress. Its sequence number and its credit are not yet in use, so no other may start. */
  #signing: Promise<unknown> | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #timerMs = Infinity;
  #nextHaltCheckMs = 0;

  constructor(
    private readonly sender: string,
    private readonly nodes: NodeSelection,
    private readonly transport: Transport,
    private readonly exchange: ExchangeChecker,
    private readonly options: TrackerOptions,
  ) {
    const retryDelayMs = options.firstDelayMs;
    const hasCredit = (node: number): boolean =>
      !(this.#signing && node === this.machine.node) && this.#getLink(node).hasCredit();
    const getResponseMs = (node: number): number => this.#getLink(node).getResponseMs();
    const limits = {
      inclusionBlocksMax: INCLUSION_BLOCKS_MIN,
      refusalBlocksMax: REFUSAL_FACTOR * INCLUSION_BLOCKS_MIN,
    };
    this.machine = new DeliveryMachine({
      ...limits,
      nodeCount: nodes.nodeCount,
      retryDelayMs,
      addJitter,
      hasCredit,
      getResponseMs,
    });
    nodes.closeSignal.addEventListener("abort", () => {
      for (const id of this.#tracked.keys()) this.#endTracking(id, nodes.closeSignal.reason as Error);
      for (const call of this.#waitingCalls) this.#failCall(call, nodes.closeSignal.reason);
    });
  }

  setBlockInterval(intervalMs: number): void {
    this.machine.config.inclusionBlocksMax = Math.max(
      INCLUSION_BLOCKS_MIN,
      Math.floor(INCLUSION_MS_MIN / (intervalMs || Infinity)),
    );
    this.machine.config.refusalBlocksMax = REFUSAL_FACTOR * this.machine.config.inclusionBlocksMax;
  }

  /** Calls sign, which passes a transaction to trackRecord, after the earlier calls and once a node has credit. */
  signWithCredit<T>(content: Content, sign: () => Promise<T>): Promise<T> {
    return new Promise((resolve, reject) => {
      this.nodes.closeSignal.throwIfAborted();
      const deadlineMs = performance.now() + this.options.creditTimeoutMs;
      this.#waitingCalls.add({ content, sign, deadlineMs, resolve: resolve, reject });
      this.#requestCredit();
    });
  }

  /** Calls sign after the earlier calls that have credit, and before the others. It fails those that would outlive its cancels. */
  async signUrgently<T>(content: Content, sign: () => Promise<T>): Promise<T> {
    while (this.#signing) await this.#signing;
    const signing = this.#startSigning(sign);
    for (const call of this.#waitingCalls) {
      if (supersedesCall(content, call.content)) this.#failCall(call, createSupersededError());
    }
    return signing;
  }

  /** The transactions that have neither failed nor become final. */
  listTracked(): Pick<Tracked, "submission" | "content">[] {
    return [...this.#tracked.values()];
  }

  /** Reports whether a transaction has not reached the stage that its call awaits. */
  hasPendingCall(): boolean {
    return [...this.#tracked.values()].some(({ submission, awaitsMempool }) =>
      awaitsMempool ? !isSent(submission) : submission.state.status === "pending",
    );
  }

  /** The calls' transactions that no node has reported in a final block. */
  listInFlight(): RecordContent[] {
    const inFlight = [...this.#tracked.values()].filter(({ claim }) => !claim?.outcome?.inclusion?.final);
    return inFlight.map(({ content }) => content).filter(({ kind }) => kind !== "no_op");
  }

  /** isNew means that nobody has sent the bytes yet, and awaitsBlock that earlier progress is not needed. */
  trackRecord(record: SubmissionRecord, isNew = false, awaitsBlock = false): Submission {
    this.nodes.closeSignal.throwIfAborted();
    const content = decodeRecord(record, this.sender);
    const { id, lane, sequence, kind, isPayment } = content;
    const known = this.#tracked.get(id);
    if (known) return known.submission;
    // Another process may have sent the same no-op, or the same keyless transaction, before a handover.
    if (isNew && kind !== "no_op" && this.laneFiller) content.handoverCount = this.nodes.trust?.countHandovers() ?? 0;
    const submission = new Submission(record);
    this.#tracked.set(id, {
      submission,
      content,
      needsExchangeCheck: !isNew,
      awaitsMempool: !awaitsBlock,
      sendCount: 0,
      refusals: new Map(),
      otherExchangeNodes: new Set(),
      unavailableCount: 0,
    });
    const flags = { isPayment, cancelsAll: content.cancelsAll, isResumed: !isNew, isKeyless: !this.laneFiller };
    const deadlineMs = performance.now() + this.options.submitTimeoutMs;
    this.#step({ type: "add", delivery: { id, lane, sequence, kind, ...flags, deadlineMs } });
    return submission;
  }

  #startSigning<T>(sign: () => Promise<T>): Promise<T> {
    const result = sign();
    this.#signing = Promise.allSettled([result]).then(() => {
      this.#signing = undefined;
      this.#requestCredit();
    });
    return result;
  }

  #requestCredit(): void {
    const [first] = this.#waitingCalls;
    if (!first || this.#signing) return;
    if (this.#ticket) return this.#step({ type: "credit" });
    // Even a late call gets one attempt.
    [this.#ticket, first.deadlineMs] = [first, Math.max(first.deadlineMs, performance.now() + 1)];
    this.#step({ type: "call", ticket: first });
  }

  #failCall(call: WaitingCall, error: unknown): void {
    this.#waitingCalls.delete(call);
    call.reject(error);
    if (call !== this.#ticket) return;
    this.#ticket = undefined;
    this.#step({ type: "credit", removedTicket: call });
    queueMicrotask(() => this.#requestCredit());
  }

  /** Applies input, and then every tick that is due. An output may cause a nested step. */
  #step(input: Input): void {
    const nowMs = performance.now();
    for (let next = input; ; next = { type: "tick" }) {
      this.machine.node = this.nodes.currentIndex;
      const outputs = this.machine.step(nowMs, next);
      this.nodes.currentIndex = this.machine.node;
      for (const output of outputs) this.#applyOutput(output);
      const wakeTimeMs = this.machine.getWakeTimeMs();
      if (wakeTimeMs > nowMs || this.nodes.closeSignal.aborted) return this.#setTimer(wakeTimeMs);
    }
  }

  /** It postpones only a timer that is no longer needed, which would keep a process alive. An early tick does no harm. */
  #setTimer(wakeTimeMs: number): void {
    if (wakeTimeMs >= this.#timerMs && wakeTimeMs < Infinity) return;
    clearTimeout(this.#timer);
    this.#timerMs = wakeTimeMs;
    if (wakeTimeMs === Infinity) return;
    const tick = (): void => {
      this.#timerMs = Infinity;
      this.#step({ type: "tick" });
    };
    // Timers run before input. After a busy period, the second one lets a node's waiting messages show that it is not silent.
    const delayMs = Math.ceil(Math.max(0, wakeTimeMs - performance.now()));
    this.#timer = setTimeout(
      () => (performance.now() - wakeTimeMs > LATE_TIMER_MS ? (this.#timer = setTimeout(tick, LATE_TIMER_MS)) : tick()),
      delayMs,
    );
  }

  #getLink(node: number): Link {
    return (this.#links[node] ??= this.transport.createLink(node, {
      handleUpdate: (update) => this.#applyUpdate(node, update),
      handleFailure: (ids, error) => this.#applyFailure(node, ids, error),
      handleCredit: () => this.#requestCredit(),
      getLink: (other) => this.#getLink(other),
    }));
  }

  #applyOutput(output: Output): void {
    if ("ticket" in output) {
      const call = output.ticket as WaitingCall;
      const message = this.machine.hasUnpaidGap
        ? "nobody pays operation_fee for an earlier transaction, so nothing was sent; deposit coins, or grant the key again"
        : "no node had capacity for the call in time, so nothing was sent";
      if (output.type === "no_credit") return this.#failCall(call, new TransactionFailed(message, "overloaded"));
      this.#waitingCalls.delete(call);
      this.#ticket = undefined;
      return call.resolve(this.#startSigning(() => call.sign()));
    }
    if ("ids" in output) {
      return output.type === "send"
        ? this.#sendTransactions(output.node, output.ids)
        : this.#getLink(output.node).release(output.ids);
    }
    // After a failure of either, the machine asks again at the next refusal or stall.
    if (output.type === "sign_no_op") return void this.laneFiller?.signNoOp(output.lane, output.sequence).catch(String);
    if (output.type === "read_account") {
      const applySequence = (sequence: number): void => this.#step({ type: "account", lane: output.lane, sequence });
      return void this.laneFiller?.fetchSequence(output.lane).then(applySequence, String);
    }
    const tracked = this.#tracked.get(output.id);
    if (!tracked) return;
    const { submission, content, refusals } = tracked;
    if (output.type === "verify") {
      void this.#verifyClaim(tracked, output.node, output.claim);
    } else if (output.type === "progress") {
      const { stage } = output;
      const outcome = content.isPayment && output.outcome ? removeLimitRefunds(output.outcome) : output.outcome;
      tracked.claim = { stage, outcome };
      const isPaid = outcome?.operations.some(({ payout }) => payout);
      const unverified: SubmissionProgress = {
        stage: stage !== "final" ? stage : isPaid ? "paid" : "included",
        outcome: outcome && removeFinality(outcome),
      };
      submission.setProgress(content.isPayment ? unverified : tracked.claim, output.isUnconfirmed);
    } else if (output.type === "unconfirmed") {
      const causes = {
        unresolved: [...refusals.values()][0],
        unproven: tracked.verificationError,
        gap: "its sequence number is far above the lane's next one",
        no_history: "no node that answers has the history with its outcome",
      };
      submission.setUnconfirmed(causes[output.reason] ?? "no node reports its outcome");
    } else if (output.type === "final") {
      this.#tracked.delete(output.id);
      if (content.isPayment && tracked.claim) submission.setProgress(tracked.claim);
    } else {
      this.#tracked.delete(output.id);
      const code = SEQUENCE_TAKEN_CODES.includes(output.code) ? "sequence_consumed" : output.code;
      const cause = refusals.get(code) ?? "another transaction has its sequence number";
      submission.setFailure(new TransactionFailed(`transaction ${output.id} had no effect: ${cause}`, code));
    }
  }

  #sendTransactions(node: number, ids: string[]): void {
    const members = ids.flatMap((id) => this.#tracked.get(id) ?? []);
    const unchecked = members.filter(({ needsExchangeCheck }) => needsExchangeCheck);
    const ready = members.filter(({ needsExchangeCheck }) => !needsExchangeCheck);
    for (const tracked of members) tracked.sendCount++;
    for (const tracked of unchecked) void this.#checkAndSend(node, tracked);
    this.#passToLink(node, ready);
  }

  /** The ledger accepts a deposit to a halted exchange, so each repetition of one needs a check. */
  #passToLink(node: number, members: Tracked[]): void {
    for (const tracked of members) tracked.needsExchangeCheck = tracked.content.isDeposit;
    this.#getLink(node).send(
      members.map(({ submission, content, awaitsMempool }) => ({
        awaitsMempool,
        encoded: submission.record.encoded,
        content,
        mayBeHeld: isSent(submission),
      })),
    );
  }

  async #checkAndSend(node: number, tracked: Tracked): Promise<void> {
    const { submission, content, sendCount } = tracked;
    const isLastAttempt = (): boolean => this.#tracked.get(content.id)?.sendCount === sendCount;
    try {
      await this.exchange.checkRecord(submission.record, content);
      if (isLastAttempt()) this.#passToLink(node, [tracked]);
    } catch (error) {
      if (error instanceof TransactionFailed && error.code === "halted") {
        submission.setUnconfirmed("the exchange has halted, so the client does not send the deposit again");
      }
      if (!(error instanceof NetworkError || error instanceof TransactionFailed)) {
        this.#endTracking(submission.id, new KalderaError(getErrorMessage(error), { cause: error }));
      } else if (isLastAttempt()) {
        this.#step({ type: "error", node, ids: [content.id], kind: "postponed" });
      }
    }
  }

  #applyFailure(node: number, ids: string[], error: unknown): void {
    let failure: Omit<ErrorInput, "type" | "node" | "ids"> = { kind: "lost" };
    if (error instanceof NetworkError) failure.code = findRefusalCode(error);
    if (error instanceof ExchangeError && error.status > 0) failure = { kind: "invalid", code: error.code };
    if (error instanceof NetworkError && error.retryAfterMs !== undefined) {
      const { retryAfterMs, pausesOrders } = error;
      failure = { kind: "declined", retryAfterMs, pausesOrders, code: findRefusalCode(error) };
    }
    const code = failure.kind === "invalid" && failure.code ? failure.code : "overloaded";
    for (const id of failure.kind === "lost" ? [] : ids) {
      this.#tracked.get(id)?.refusals.set(code, `no node accepted the transaction: ${getErrorMessage(error)}`);
    }
    this.#step({ type: "error", node, ids, ...failure });
    if (isOtherExchange(error)) for (const id of ids) this.#recordOtherExchange(node, id);
  }

  /** The machine returns to a node only after a round of the others, so a repetition shows that none has answered. */
  #recordOtherExchange(node: number, id: string): void {
    const tracked = this.#tracked.get(id);
    if (tracked?.otherExchangeNodes.has(node)) {
      tracked.submission.setUnconfirmed("every node that answers serves another exchange, as after a relaunch");
    }
    tracked?.otherExchangeNodes.add(node);
  }

  #applyUpdate(node: number, update: wire.SubmissionUpdate): void {
    const { height, stale: isStale, next_update_ms: nextUpdateMs, pause_orders_ms: pauseMs } = update;
    const statements = update.transactions ?? [];
    for (const { id, refusal } of statements) {
      this.#tracked.get(id)?.otherExchangeNodes.clear();
      if (!refusal) continue;
      const { code, message } = refusal;
      this.#tracked.get(id)?.refusals.set(code, `the ledger refused the transaction: ${message || code}`);
      this.needsFreshAccount ||= [...SEQUENCE_TAKEN_CODES, "wrong_authority_version"].includes(code);
    }
    this.#step({ type: "update", node, height, isStale, nextUpdateMs, pauseMs, statements });
    if (isStale) void this.#checkHalt();
    const trackedCountMax = 2 * TRACKED_TRANSACTIONS_MAX + PROTECTIVE_RESERVE_COUNT;
    for (const { id } of statements) {
      if (this.#tracked.size <= trackedCountMax || !this.#tracked.get(id)?.claim?.outcome) continue;
      this.#endTracking(id, new KalderaError("too many payments are unpaid or unverified; use waitForWithdrawal"));
    }
  }

  async #verifyClaim(tracked: Tracked, node: number, claim: "executed" | "failed"): Promise<void> {
    let verdict: Verdict = claim;
    try {
      await this.transport.checkClaim(node, tracked.content, claim === "failed", tracked.claim?.outcome);
    } catch (error) {
      [verdict, tracked.verificationError] = ["unproven", getErrorMessage(error)];
      tracked.unavailableCount = error instanceof ReceiptUnavailable ? tracked.unavailableCount + 1 : 0;
      if (tracked.unavailableCount >= this.nodes.nodeCount) {
        const message = `transaction ${tracked.content.id} may have executed: ${tracked.verificationError}`;
        return this.#endTracking(tracked.content.id, new KalderaError(message));
      }
    }
    this.#step({ type: "verdict", id: tracked.content.id, verdict });
  }

  /** No node applies a block after a theft, so the calls that wait for one end as unconfirmed. */
  async #checkHalt(): Promise<void> {
    if (performance.now() < this.#nextHaltCheckMs) return;
    this.#nextHaltCheckMs = Infinity;
    const isHalted = await this.exchange.isHalted().catch(() => false);
    this.#nextHaltCheckMs = isHalted ? 0 : performance.now() + HALT_CHECK_INTERVAL_MS;
    if (!isHalted) return;
    for (const { submission, content } of this.#tracked.values()) {
      // The ledger still executes a transfer between wallets.
      const hasOperation = content.operations.some(
        ({ kind }, index) => kind === "data" && content.summaries[index]?.kind !== "nonce",
      );
      if (hasOperation || content.isDeposit) submission.setUnconfirmed("a theft has halted the exchange");
    }
  }

  #endTracking(id: string, error: Error): void {
    const tracked = this.#tracked.get(id);
    this.#tracked.delete(id);
    this.#step({ type: "remove", id });
    tracked?.submission.setFailure(error);
  }
}

/** Returns the code of the node's answer that has caused error. */
function findRefusalCode({ cause }: Error): string | undefined {
  if (!(cause instanceof ExchangeError)) return cause instanceof Error ? findRefusalCode(cause) : undefined;
  // A submission's failed wait has one code for every cause.
  const lacksHistory = cause.code === "ledger_unavailable" && cause.message.startsWith("history_unavailable: ");
  return lacksHistory ? "history_unavailable" : cause.code;
}
