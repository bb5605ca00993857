// Gives a client's operations the conditions of rules version 6: each names its exchange, and an order executes soon
// after its signature or never, and never without the dead-man switch that was meant to cover it.

import { formatAddress, isEvmAddress, parseAddress } from "../ledger/address.js";
import type { LedgerTransaction } from "../ledger/transaction.js";
import type { NodeApi } from "../node/api.js";
import { waitWithTimeout } from "../node/retry.js";
import type { Trust } from "../node/trust.js";
import { STANDARD_INTERVAL_MS } from "../proof/genesis.js";
import { appendConditions, canPlaceOrder, computeExchangeId } from "../protocol/conditions.js";
import { computePlacementDurationMs, CONDITIONS_RULES_VERSION } from "../protocol/conditions.js";
import { type OperationSummary, summarizeOperation } from "../protocol/operation.js";
import { classifyOperations, type Content } from "./record.js";
import type { Submission } from "./submission.js";

/** While the rules lack conditions, a call reads them again once the last read is this old. */
const RULES_AGE_MS_MAX = 30_000;
/** An order and a payment to another wallet wait this long for that read. No other call waits. */
const RULES_WAIT_MS = 1000;
/** Without a signed header the interval is a node's word, which must not lengthen a deadline without a bound. */
const REPORTED_INTERVAL_MS_MAX = 15_000;
/** The chain id of `kaldera devnet --evm` starts with it. */
const DEVNET_CHAIN_ID_PREFIX = "eip155-1337-";
/** These rejections show that the client may be wrong about the rules. */
const RULES_REASONS = ["malformed_operation", "wrong_exchange", "invalid_recipient"];

type Operations = LedgerTransaction["operations"];

/** An operation that sets or removes a dead-man switch. */
interface SwitchRequest {
  end: NonNullable<OperationSummary["switchEnd"]>;
  operationIndex: number;
  /** It is absent while the operation is being sent. */
  submission?: Submission;
  /** The time from which it was known that the operation can never execute. */
  failureTimeMs?: number;
}

export interface SendContext {
  custodyAddress: string;
  /** The time and the ledger's known head when the call was made. A switch that was to run then covers its orders. */
  callTimeMs: number;
  callHeight: number;
  /** Replaces the default duration of a placement. */
  durationMs?: number;
}

export class ConditionPolicy {
  /** By account in the kal form, the requests that may decide its switch, in the order in which they were sent. */
  readonly #switchRequests = new Map<string, SwitchRequest[]>();
  readonly #account: string;
  readonly #isEvm: boolean;
  #readTimeMs = -Infinity;
  #read: Promise<unknown> | undefined;
  /** Whether an order gets its conditions even if the last node has reported older rules. */
  #hasConfirmedConditions = false;
  /** The start of the poll that has set #hasConfirmedConditions. */
  #pollTimeMs = -Infinity;
  #poll: Promise<unknown> | undefined;

  constructor(
    private readonly api: Pick<NodeApi, "getNetwork" | "pollRulesVersion">,
    private readonly trust: Trust,
    account: string,
  ) {
    this.#account = formatAddress(parseAddress(account));
    this.#isEvm = isEvmAddress(account);
  }

  /** Notices the activation of conditions. Call it for each call, before its turn to be signed. */
  async refreshRules(operations: Operations): Promise<void> {
    const readTimeMs = Math.max(this.#readTimeMs, this.trust.reportedRules.timeMs);
    if (!this.#hasConditions() && performance.now() - readTimeMs >= RULES_AGE_MS_MAX) this.#readRules();
    const content = classifyOperations(operations);
    const polling = placesOrders(content) ? this.#confirmConditions() : undefined;
    if (this.#read && content.summaries.some((summary) => canPlaceOrder(summary) || this.#paysOtherWallet(summary))) {
      await waitWithTimeout(this.#read, RULES_WAIT_MS);
    }
    if (polling) await polling;
  }

  /** Passes operations with their conditions to send. Call it in the order in which they will execute. */
  async sendOperations(
    operations: Operations,
    { custodyAddress, callTimeMs, callHeight, durationMs = this.#computeDurationMs() }: SendContext,
    send: (operations: Operations) => Promise<Submission>,
  ): Promise<Submission> {
    // The cancels of a key rotation are meant for every exchange.
    const isRotation = operations.some(({ kind }) => kind === "authority");
    const exchangeId = isRotation ? undefined : computeExchangeId(custodyAddress);
    const followsClock = !outrunsClock(this.trust.network?.chainId, this.trust.reportedNetwork?.block_interval_ms);
    const placementDeadline = followsClock ? { timeMs: this.trust.getTimeMs() + durationMs, durationMs } : undefined;
    const hasConditions =
      this.#hasConditions() || (this.#hasConfirmedConditions && placesOrders(classifyOperations(operations)));
    const requests: SwitchRequest[] = [];
    const conditional = operations.map((operation, operationIndex): Operations[number] => {
      if (operation.kind !== "data") return operation;
      const summary = summarizeOperation(operation.payload);
      const { account = this.#account, switchEnd: end } = summary;
      if (end) requests.push(this.#addSwitchRequest(account, { end, operationIndex }));
      if (!hasConditions) return operation;
      const needsSwitch = followsClock && this.#isSwitchRunning(account, callTimeMs, callHeight);
      const conditions = { exchangeId, placementDeadline, needsSwitch, namesWallet: this.#paysOtherWallet(summary) };
      return { kind: "data", payload: appendConditions(operation.payload, conditions) };
    });
    try {
      const submission = await send(conditional);
      for (const request of requests) this.#watchFailure(request, submission);
      this.#watchRejections(submission);
      return submission;
    } catch (error) {
      for (const request of requests) request.failureTimeMs = this.trust.getTimeMs();
      throw error;
    }
  }

  /** Forgets the account's requests for the switch that are final in a block up to height. */
  forgetSwitchRequests(height: number): void {
    const isLater = ({ submission }: SwitchRequest): boolean =>
      submission?.state.status !== "final" || submission.state.height > height;
    this.#switchRequests.set(this.#account, this.#switchRequests.get(this.#account)?.filter(isLater) ?? []);
  }

  /** On an EVM chain, validateRecipientForm has required the 0x form of every recipient. */
  #paysOtherWallet({ to }: OperationSummary): boolean {
    return this.#isEvm && to !== undefined && to !== this.#account;
  }

  #hasConditions(): boolean {
    return this.trust.reportedRules.version >= CONDITIONS_RULES_VERSION;
  }

  /** Sets #hasConfirmedConditions, so that no single node can deny them. It returns a promise until a poll has a result. */
  #confirmConditions(): Promise<unknown> | undefined {
    if (this.#hasConditions()) {
      [this.#hasConfirmedConditions, this.#pollTimeMs] = [true, -Infinity];
      return undefined;
    }
    const nowMs = performance.now();
    if (nowMs - this.#pollTimeMs >= RULES_AGE_MS_MAX) {
      this.#poll ??= this.api
        .pollRulesVersion(CONDITIONS_RULES_VERSION)
        .then((isConfirmed) => ([this.#hasConfirmedConditions, this.#pollTimeMs] = [isConfirmed, nowMs]))
        .finally(() => (this.#poll = undefined));
    }
    return this.#pollTimeMs === -Infinity ? this.#poll : undefined;
  }

  #computeDurationMs(): number {
    // Where a producer signs headers, a node could withhold them to lengthen the deadline.
    const reportedNetwork = this.trust.network?.producerKey ? undefined : this.trust.reportedNetwork;
    const reportedMs = Math.min(reportedNetwork?.block_interval_ms ?? 0, REPORTED_INTERVAL_MS_MAX);
    const profileMs = this.trust.network?.blockIntervalMs ?? STANDARD_INTERVAL_MS;
    return computePlacementDurationMs(this.trust.getHead()?.intervalMs || reportedMs || profileMs);
  }

  /** After a failure, a later call repeats the read. */
  #readRules(): void {
    this.#readTimeMs = performance.now();
    this.#read ??= this.api
      .getNetwork()
      .then(
        ({ stale, parameters }) => stale ?? this.trust.recordRulesVersion(Number(parameters?.rules_version)),
        String,
      )
      .finally(() => (this.#read = undefined));
  }

  #watchRejections(submission: Submission): void {
    const unsubscribe = submission.subscribe(() => {
      const { outcome } = submission.progress;
      if (!outcome) return;
      unsubscribe();
      if (outcome.operations.some(({ reason }) => RULES_REASONS.includes(reason?.code ?? ""))) this.#readRules();
    });
  }

  #watchFailure(request: SwitchRequest, submission: Submission): void {
    request.submission = submission;
    const recordFailure = (): void => {
      const { status } = submission.state;
      if (status === "failed" || (status === "final" && isRejected(request))) {
        request.failureTimeMs ??= this.trust.getTimeMs();
      }
    };
    submission.subscribe(recordFailure);
    recordFailure();
  }

  /** It forgets the requests that have failed for good, and those before one that has succeeded for good. */
  #addSwitchRequest(account: string, request: SwitchRequest): SwitchRequest {
    const live = (this.#switchRequests.get(account) ?? []).filter(({ failureTimeMs }) => failureTimeMs === undefined);
    const lastFinalIndex = live.findLastIndex(({ submission }) => submission?.state.status === "final");
    this.#switchRequests.set(account, [...live.slice(Math.max(0, lastFinalIndex)), request]);
    return request;
  }

  /** Reports whether a switch of this client was meant to cover a call at timeMs and height, even if no block has it yet.
   * One that fails while the call waits still counts, and so does one whose rejection a fork can undo. */
  #isSwitchRunning(account: string, timeMs: number, height: number): boolean {
    const isRunning = ({ end }: SwitchRequest): boolean => (end.timeMs > 0 ? timeMs < end.timeMs : height < end.height);
    const deciding = this.#switchRequests.get(account)?.findLast((request) => {
      if (request.failureTimeMs !== undefined) return timeMs < request.failureTimeMs && isRunning(request);
      return isRunning(request) || !isRejected(request);
    });
    return deciding !== undefined && isRunning(deciding);
  }
}

/** Reports whether the ledger's time gains on every clock, so that each placement deadline and switch would soon be in its past.
 * An EVM block's timestamp exceeds its parent's by at least a second. The interval is a node's word, so it counts only for a devnet. */
export function outrunsClock(chainId = "", intervalMs = 0): boolean {
  return chainId.startsWith(DEVNET_CHAIN_ID_PREFIX) && intervalMs > 0 && intervalMs < 1000;
}

/** A ladder without quotes only cancels. */
function placesOrders({ kind, summaries }: Content): boolean {
  return kind === "other" && summaries.some(canPlaceOrder);
}

function isRejected({ submission, operationIndex }: SwitchRequest): boolean {
  return submission?.progress.outcome?.operations[operationIndex]?.status === "rejected";
}
