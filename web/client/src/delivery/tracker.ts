import { ExchangeError, getErrorMessage, KalderaError, NetworkError, TransactionFailed } from "../errors.js";
import type { NodePool } from "../node/pool.js";
import { addJitter, type RetryPolicy } from "../node/retry.js";
import type * as wire from "../wire/index.js";
import { ReceiptUnavailable, removeFinality } from "./claims.js";
import { DeliveryMachine, SEQUENCE_TAKEN_CODES } from "./machine.js";
import type { ErrorInput, Input, Output, Verdict } from "./messages.js";
import { decodeRecord, type RecordContent } from "./record.js";
import { Submission, type SubmissionProgress, type SubmissionRecord } from "./submission.js";

/** The sender signs nothing beyond this number in flight. As many again may wait for their payouts or receipts. */
export const TRACKED_TRANSACTIONS_MAX = 1000;
/** A transport that cannot keep a request open repeats it at this interval. */
const POLL_INTERVAL_MS = 2000;
/** While updates are stale, the tracker checks at most this often whether the exchange has halted. */
const HALT_CHECK_INTERVAL_MS = 5000;

export interface TrackerOptions extends RetryPolicy {
  /** Beyond this number of open requests, the smallest are merged. */
  openRequestsMax: number;
}

export type NodeSelection = Pick<NodePool, "closeSignal" | "currentIndex" | "nodeCount">;

/** Carries transactions and receipts. Nodes are indexes. */
export interface Transport {
  /** Submits encoded transactions, and yields the node's updates. It returns "closed" if it ends them for its own reasons. */
  submitTransactions(
    node: number,
    encoded: string[],
    signal: AbortSignal,
  ): AsyncIterable<wire.SubmissionUpdate | "closed">;
  /** Throws unless a receipt shows that the transaction has failed, or else that it has the outcome lookup. */
  checkClaim(node: number, content: RecordContent, hasFailed: boolean, lookup?: wire.TransactionLookup): Promise<void>;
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
  /** The last statement of a node, of which a payment's submission omits the finality until it is verified. */
  claim?: SubmissionProgress;
  /** By code, what nodes have said against the transaction. */
  refusals: Map<string, string>;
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
  readonly #requests = new Map<number, AbortController>();
  #timer: ReturnType<typeof setTimeout> | undefined;
  #nextHaltCheckMs = 0;

  constructor(
    private readonly sender: string,
    private readonly nodes: NodeSelection,
    private readonly transport: Transport,
    private readonly exchange: ExchangeChecker,
    { firstDelayMs: retryDelayMs, ...options }: TrackerOptions,
  ) {
    this.machine = new DeliveryMachine({ ...options, nodeCount: nodes.nodeCount, retryDelayMs, addJitter });
    nodes.closeSignal.addEventListener("abort", () => {
      for (const id of this.#tracked.keys()) this.#endTracking(id, nodes.closeSignal.reason as Error);
    });
  }

  /** The transactions that have neither failed nor become final. */
  listTracked(): Pick<Tracked, "submission" | "content">[] {
    return [...this.#tracked.values()];
  }

  /** The calls' transactions that no node has reported in a final block. */
  listInFlight(): RecordContent[] {
    const inFlight = [...this.#tracked.values()].filter(({ claim }) => !claim?.outcome?.inclusion?.final);
    return inFlight.map(({ content }) => content).filter(({ kind }) => kind !== "no_op");
  }

  /** isNew means that nobody has sent the bytes yet. */
  trackRecord(record: SubmissionRecord, isNew = false): Submission {
    this.nodes.closeSignal.throwIfAborted();
    const content = decodeRecord(record, this.sender);
    const { id, lane, sequence, kind, isPayment } = content;
    const known = this.#tracked.get(id);
    if (known) return known.submission;
    const submission = new Submission(record);
    this.#tracked.set(id, {
      submission,
      content,
      needsExchangeCheck: !isNew,
      refusals: new Map(),
      unavailableCount: 0,
    });
    // A failed check of the exchange, or a node that lacks old blocks, must not delay other transactions.
    const group = content.isDeposit ? "deposit" : isNew ? "" : "resumed";
    const flags = { isPayment, isResumed: !isNew, isKeyless: !this.laneFiller };
    this.#step({ type: "add", delivery: { id, lane, sequence, kind, ...flags, group, size: record.encoded.length } });
    return submission;
  }

  #step(input: Input): void {
    this.machine.node = this.nodes.currentIndex;
    const outputs = this.machine.step(performance.now(), input);
    this.nodes.currentIndex = this.machine.node;
    for (const output of outputs) this.#applyOutput(output);
    clearTimeout(this.#timer);
    const delayMs = this.machine.getWakeTimeMs() - performance.now();
    if (delayMs < Infinity) {
      this.#timer = setTimeout(() => this.#step({ type: "tick" }), Math.ceil(Math.max(0, delayMs)));
    }
  }

  #applyOutput(output: Output): void {
    if (output.type === "send") return void this.#runRequest(output.request, output.node, output.ids);
    if (output.type === "close") return this.#requests.get(output.request)?.abort();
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
      const { stage, outcome } = (tracked.claim = { stage: output.stage, outcome: output.outcome });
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

  async #runRequest(request: number, node: number, ids: string[]): Promise<void> {
    const controller = new AbortController();
    this.#requests.set(request, controller);
    const listMembers = (): Tracked[] => ids.flatMap((id) => this.#tracked.get(id) ?? []);
    let end: Omit<ErrorInput, "type" | "request"> = { kind: "lost" };
    try {
      await Promise.all(listMembers().map((tracked) => this.#checkExchange(tracked)));
      controller.signal.throwIfAborted();
      const encoded = listMembers().map(({ submission }) => submission.record.encoded);
      for await (const update of this.transport.submitTransactions(node, encoded, controller.signal)) {
        if (update === "closed") end = { kind: "closed", retryAfterMs: POLL_INTERVAL_MS };
        else this.#applyUpdate(request, update);
      }
    } catch (error) {
      if (error instanceof ExchangeError && error.status > 0) end = { kind: "invalid", code: error.code };
      if (error instanceof NetworkError && error.retryAfterMs !== undefined) {
        end = { kind: "declined", retryAfterMs: error.retryAfterMs, pausesOrders: error.pausesOrders };
      }
      for (const { refusals } of end.kind === "lost" ? [] : listMembers()) {
        refusals.set(end.code ?? "overloaded", `no node accepted the transaction: ${getErrorMessage(error)}`);
      }
    }
    this.#requests.delete(request);
    controller.abort();
    this.#step({ type: "error", request, ...end });
  }

  /** The ledger accepts a deposit to a halted exchange, so each repetition of one needs a check. */
  async #checkExchange(tracked: Tracked): Promise<void> {
    const { submission, content } = tracked;
    try {
      if (tracked.needsExchangeCheck) await this.exchange.checkRecord(submission.record, content);
      tracked.needsExchangeCheck = content.isDeposit;
    } catch (error) {
      if (error instanceof TransactionFailed && error.code === "halted") {
        submission.setUnconfirmed("the exchange has halted, so the client does not send the deposit again");
      }
      if (error instanceof NetworkError || error instanceof TransactionFailed) throw error;
      this.#endTracking(submission.id, new KalderaError(getErrorMessage(error), { cause: error }));
    }
  }

  #applyUpdate(request: number, update: wire.SubmissionUpdate): void {
    const { height, stale: isStale, next_update_ms: nextUpdateMs, pause_orders_ms: pauseMs } = update;
    const statements = update.transactions ?? [];
    for (const { id, stage, outcome, refusal } of statements) {
      // This also throws if operations is not a list of objects.
      const isMalformed = outcome ? outcome.operations.some(({ status }) => !status) : false;
      if (isMalformed || (stage === "final" && !outcome?.inclusion?.final)) {
        throw new NetworkError("a line is malformed");
      }
      if (!refusal) continue;
      const { code, message } = refusal;
      this.#tracked.get(id)?.refusals.set(code, `the ledger refused the transaction: ${message || code}`);
      this.needsFreshAccount ||= [...SEQUENCE_TAKEN_CODES, "wrong_authority_version"].includes(code);
    }
    // After the last line, reading to the end of the body lets the connection be reused.
    if (!nextUpdateMs && statements.length > 0 && statements.every(({ done }) => done)) this.#requests.delete(request);
    this.#step({ type: "update", request, height, isStale, nextUpdateMs, pauseMs, statements });
    if (isStale) void this.#checkHalt();
    for (const { id } of statements) {
      if (this.#tracked.size <= 2 * TRACKED_TRANSACTIONS_MAX || !this.#tracked.get(id)?.claim?.outcome) continue;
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
    for (const { submission } of this.#tracked.values()) submission.setUnconfirmed("a theft has halted the exchange");
  }

  #endTracking(id: string, error: Error): void {
    const tracked = this.#tracked.get(id);
    this.#tracked.delete(id);
    this.#step({ type: "remove", id });
    tracked?.submission.setFailure(error);
  }
}
