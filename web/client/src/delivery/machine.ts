import { type BatchMember, buildBatches, isUrgent, REQUEST_TRANSACTIONS_MAX, splitDeclinedBatch } from "./batches.js";
import type { Delivery, ErrorInput, Input, Output, Stage, Statement } from "./messages.js";
import type { UnconfirmedReason, UpdateInput, Verdict } from "./messages.js";

/** The retry delay and SILENCE_MARGIN_MS double with each round of failures, up to this factor. */
const BACKOFF_FACTOR_MAX = 8;
/** A node sends its first line within this time, and each line announces the time of the next. */
const FIRST_UPDATE_MS = 1000;
const UPDATE_INTERVAL_MS_MAX = 20_000;
const SILENCE_MARGIN_MS = 1250;
// A node may withhold a transaction, its payment or its blocks. These limits double each time that a transaction
// reaches one, because a long queue looks the same.
const INCLUSION_BLOCKS_MAX = 3;
const PAYMENT_BLOCKS_MAX = 32;
const BLOCK_TIMEOUT_MS = 10_000;
const STALL_FACTOR_MAX = 32;
const UNCONFIRMED_TIMEOUT_MS = 30_000;
/** A longer run of unused sequence numbers comes from a node's false answer. */
const GAP_LENGTH_MAX = 1000;
// Without these limits, a node could withhold every order by pausing.
const PAUSE_MS_MAX = 10_000;
const PAUSES_PER_NODE_MAX = 8;

/** After these refusals another transaction has the sequence number. */
export const SEQUENCE_TAKEN_CODES = ["sequence_consumed", "sequence_conflict"];

export interface DeliveryConfig {
  nodeCount: number;
  retryDelayMs: number;
  submitTimeoutMs: number;
  openRequestsMax: number;
  addJitter: (delayMs: number) => number;
}

interface Entry extends BatchMember {
  startMs: number;
  stage: Stage;
  /** The earliest time of its next request. It is Infinity while a request or a verification is open. */
  dueMs: number;
  failedNode?: number;
  retryCount: number;
  refusalCount: number;
  /** The code of its first abandonment, which is that of its failure. */
  cause?: string;
  /** The node whose claim is being verified. */
  claimingNode?: number;
  /** The height of the line that reported its inclusion. */
  inclusionHead?: number;
  /** The first and the highest block that node has reported for it, and when the latter arrived. */
  watch?: { node: number; startHeight: number; height: number; timeMs: number };
  stallFactor: number;
  /** When its call ends for lack of an outcome. timeMs is Infinity once it has. */
  unconfirmed?: { reason: UnconfirmedReason; timeMs: number };
}

interface Group {
  /** The number of consecutive attempts that have failed since a transaction last reached a block. */
  failureCount: number;
  retryMs: number;
}

interface Request {
  id: number;
  node: number;
  group: Group;
  /** group.failureCount at its start, so that concurrent requests count as one attempt. */
  failureCount: number;
  entries: Set<Entry>;
  deadlineMs: number;
  /** Statements that revoke an inclusion without a higher block. A node does not repeat them once it has one. */
  deferred: Statement[];
}

/**
 * Decides when and where transactions are sent, and when they have ended. It has no I/O, timer or key.
 *
 * Invariant: a transaction is signed once, and fails only once its sequence number is final for another transaction.
 * A browser, a proxy or a node may hold a copy, so a refusal, an expiry or an overload proves nothing. It only makes
 * the machine ask for a no-op with that number.
 */
export class DeliveryMachine {
  /** The index of the selected node. The driver sets it when a read has selected another. */
  node = 0;
  readonly #entries = new Map<string, Entry>();
  /** The entries that were declined twice in a row while no urgent entry of their lane was admitted. */
  readonly #obstacles = new WeakSet<Entry>();
  readonly #requests = new Map<number, Request>();
  readonly #groups = new Map<string, Group>();
  /** By lane, the sequence number after the last final one, which a lagging node may not know. */
  readonly #finalSequences = new Map<number, number>();
  #requestCount = 0;
  #pauseEndMs = 0;
  /** The number of pauses, less one for each order that was admitted without one. */
  #pauseCount = 0;
  #nowMs = 0;
  #outputs: Output[] = [];

  constructor(private readonly config: DeliveryConfig) {}

  /** Only a tick sends, so that concurrent calls share a request. */
  step(nowMs: number, input: Input): Output[] {
    [this.#nowMs, this.#outputs] = [nowMs, []];
    const request = "request" in input ? this.#requests.get(input.request) : undefined;
    const entry = "id" in input ? this.#entries.get(input.id) : undefined;
    if (input.type === "add") this.#addEntry(input.delivery);
    else if (input.type === "update" && request) this.#applyUpdate(request, input);
    else if (input.type === "error" && request) this.#applyError(request, input);
    else if (input.type === "verdict" && entry) this.#applyVerdict(entry, input.verdict);
    else if (input.type === "account") this.#fillGaps(input.lane, input.sequence);
    else if (input.type === "remove" && entry) this.#removeEntry(entry);
    else if (input.type === "tick") this.#applyTick();
    return this.#outputs;
  }

  /** Returns the time of the next tick, or Infinity. */
  getWakeTimeMs(): number {
    return Math.min(
      ...this.#listSendable().map((entry) => this.#getSendTimeMs(entry)),
      ...[...this.#requests.values()].map(({ deadlineMs }) => deadlineMs),
      ...[...this.#entries.values()].map(({ unconfirmed }) => unconfirmed?.timeMs ?? Infinity),
    );
  }

  /** accountSequence is a node's pending number, which counts other programs' transactions. */
  getNextSequence(lane: number, accountSequence: number): number {
    return this.#scanLane(lane, accountSequence).nextSequence;
  }

  /** Reports whether new orders must fail before they are signed. */
  isPaused(nowMs: number): boolean {
    return nowMs < this.#pauseEndMs;
  }

  #addEntry(delivery: Delivery): void {
    if (this.#entries.has(delivery.id)) return;
    const counters = { retryCount: 0, refusalCount: 0, stallFactor: 1 };
    const state = { stage: "sending" as const, mayBeHeld: delivery.isResumed, wasDeclined: false };
    this.#entries.set(delivery.id, { ...delivery, ...counters, ...state, startMs: this.#nowMs, dueMs: this.#nowMs });
    if (isUrgent(delivery)) this.#getGroup(delivery).retryMs = 0;
  }

  #applyTick(): void {
    for (const request of this.#requests.values()) {
      if (request.deadlineMs > this.#nowMs) continue;
      this.#outputs.push({ type: "close", request: request.id });
      this.#applyError(request, { kind: "lost" });
    }
    for (const entry of this.#entries.values()) {
      if (entry.unconfirmed && entry.unconfirmed.timeMs <= this.#nowMs) this.#reportUnconfirmed(entry);
    }
    const due = this.#listSendable().filter((entry) => this.#getSendTimeMs(entry) <= this.#nowMs);
    for (let first = due[0]; first; first = due.find(({ dueMs }) => dueMs !== Infinity)) {
      const [group, node] = [this.#getGroup(first), this.#selectNode(first)];
      const members = due.filter(
        (entry) => entry.dueMs !== Infinity && this.#getGroup(entry) === group && this.#selectNode(entry) === node,
      );
      if (this.#requests.size >= this.config.openRequestsMax) this.#mergeRequests(group, members);
      for (const batch of buildBatches(members)) this.#openRequest(group, node, batch);
    }
  }

  /** Moves the transactions of as many small requests of group to members as fit in one. The newest would stay open longest. */
  #mergeRequests(group: Group, members: Entry[]): void {
    const newestFirst = [...this.#requests.values()].filter((request) => request.group === group).reverse();
    for (const request of newestFirst.sort((left, right) => left.entries.size - right.entries.size)) {
      if (members.length + request.entries.size > REQUEST_TRANSACTIONS_MAX) return;
      for (const entry of request.entries) entry.mayBeHeld = true;
      members.push(...request.entries);
      this.#closeRequest(request);
    }
  }

  #openRequest(group: Group, node: number, batch: Entry[]): void {
    const id = ++this.#requestCount;
    const deadlineMs = this.#computeDeadlineMs(group, FIRST_UPDATE_MS);
    const { failureCount } = group;
    this.#requests.set(id, { id, node, group, failureCount, entries: new Set(batch), deadlineMs, deferred: [] });
    for (const entry of batch) entry.dueMs = Infinity;
    this.#outputs.push({ type: "send", request: id, node, ids: batch.map((entry) => entry.id) });
  }

  #closeRequest(request: Request): void {
    if (this.#requests.delete(request.id)) this.#outputs.push({ type: "close", request: request.id });
  }

  #applyUpdate(request: Request, update: UpdateInput): void {
    const { node, group, entries } = request;
    request.deadlineMs = this.#computeDeadlineMs(group, Math.min(update.nextUpdateMs ?? 0, UPDATE_INTERVAL_MS_MAX));
    if (update.pauseMs && this.#startPause(update.pauseMs)) this.#leaveNode(node);
    const statements = [...request.deferred.splice(0), ...update.statements];
    for (const statement of new Map(statements.map((latest) => [latest.id, latest])).values()) {
      const entry = this.#entries.get(statement.id);
      if (entry && entries.has(entry)) this.#applyStatement(request, entry, statement, update);
    }
    const stalled = [...entries].filter((entry) => this.#detectStall(entry, node, update.height));
    const omitted = stalled.filter(({ inclusionHead }) => inclusionHead === undefined);
    for (const lane of new Set(omitted.map((entry) => entry.lane))) this.#outputs.push({ type: "read_account", lane });
    if (entries.size > 0 && stalled.length === 0 && !(update.isStale && this.config.nodeCount > 1)) return;
    this.#closeRequest(request);
    if (entries.size > 0) this.#retryRequest(request);
  }

  #applyStatement(request: Request, entry: Entry, statement: Statement, update: UpdateInput): void {
    const { stage, outcome, refusal } = statement;
    if (!update.pauseMs && !isUrgent(entry) && entry.stage === "sending" && this.#pauseCount > 0) this.#pauseCount--;
    entry.wasDeclined = false;
    const isIncluded = ["included", "paid", "final"].includes(stage);
    // A fork always raises the height, so a node without a higher block cannot revoke an inclusion.
    const isLagging = !isIncluded && update.height <= (entry.inclusionHead ?? -1);
    if (!isLagging) entry.inclusionHead = isIncluded ? update.height : undefined;
    if (stage === "refused") {
      request.entries.delete(entry);
      if (entry.mayBeHeld && !isLagging) this.#setStage(entry, "unknown");
      return this.#applyRefusal(entry, request.node, refusal?.code ?? "refused", refusal?.final);
    }
    entry.mayBeHeld = true;
    if (isIncluded) request.group.failureCount = 0;
    if ((isIncluded || stage === "mempool") && entry.unconfirmed?.reason !== "unproven") entry.unconfirmed = undefined;
    if (isLagging) request.deferred.push(statement);
    else this.#setStage(entry, stage, outcome);
    if (entry.kind === "urgent") this.#abandonObstacles(entry.lane);
    if (stage !== "final") return;
    request.entries.delete(entry);
    if (entry.isPayment) return this.#startVerification(entry, request.node, "executed");
    this.#endEntry(entry, { type: "final", id: entry.id });
    if (entry.kind !== "no_op") return;
    for (const other of this.#listSendable()) {
      if (formatSlot(other) === formatSlot(entry)) this.#startVerification(other, request.node, "failed");
    }
  }

  #detectStall(entry: Entry, node: number, height: number): boolean {
    if (entry.watch?.node !== node) entry.watch = { node, startHeight: height, height, timeMs: this.#nowMs };
    const { watch, stallFactor } = entry;
    if (height > watch.height) [watch.height, watch.timeMs] = [height, this.#nowMs];
    const blockCountMax = entry.inclusionHead === undefined ? INCLUSION_BLOCKS_MAX : PAYMENT_BLOCKS_MAX;
    const lacksBlocks = this.config.nodeCount > 1 && this.#nowMs - watch.timeMs >= BLOCK_TIMEOUT_MS * stallFactor;
    if (height - watch.startHeight < blockCountMax * stallFactor && !lacksBlocks) return false;
    [entry.watch, entry.stallFactor] = [undefined, Math.min(STALL_FACTOR_MAX, 2 * stallFactor)];
    return true;
  }

  /** One node's refusal may come from its own lag, so the transaction is abandoned only at the second. */
  #applyRefusal(entry: Entry, node: number, code: string, isFinal = false): void {
    // A node can deny the receipt of a failure that needs none, so a second one must confirm it.
    const isConfirmed = entry.isPayment || entry.refusalCount + 1 >= Math.min(2, this.config.nodeCount);
    if (isFinal && isConfirmed && entry.kind !== "no_op") {
      entry.cause ??= code;
      return this.#startVerification(entry, node, "failed");
    }
    this.#retryEntry(entry, node);
    if (++entry.refusalCount < Math.min(2, this.config.nodeCount)) return;
    if (entry.kind === "no_op") this.#removeEntry(entry, { type: "failed", id: entry.id, code });
    else this.#abandonEntry(entry, code);
  }

  #applyError(
    request: Request,
    { kind, code, retryAfterMs = 0, pausesOrders }: Omit<ErrorInput, "type" | "request">,
  ): void {
    this.#requests.delete(request.id);
    const entries = [...request.entries];
    const declinedBefore = entries.filter(({ wasDeclined }) => wasDeclined);
    for (const entry of entries) {
      entry.wasDeclined = kind === "declined";
      entry.mayBeHeld ||= kind === "lost" || kind === "closed";
      const stage = entry.mayBeHeld ? "unknown" : "busy";
      if (kind === "closed") entry.dueMs = this.#nowMs + retryAfterMs;
      else if (entry.inclusionHead === undefined && entry.stage !== stage) this.#setStage(entry, stage);
      if (kind === "invalid") this.#applyRefusal(entry, request.node, code ?? "refused");
    }
    if (kind === "closed" || kind === "invalid") return;
    const keepsNode = pausesOrders && !this.#startPause(retryAfterMs) && declinedBefore.length === 0;
    this.#retryRequest(request, retryAfterMs, keepsNode);
    if (kind !== "declined") return;
    for (const entry of entries) {
      const isOverdue =
        (pausesOrders && entry.kind === "order") || this.#nowMs - entry.startMs >= this.config.submitTimeoutMs;
      const isObstacle = declinedBefore.includes(entry) && this.#blocksUrgentEntry(entry);
      if (entry.kind !== "no_op" && ((isOverdue && !entry.mayBeHeld) || isObstacle)) {
        this.#obstacles.delete(entry);
        this.#abandonEntry(entry, "overloaded");
      } else if (entry.kind !== "no_op" && declinedBefore.includes(entry)) this.#obstacles.add(entry);
    }
    if (splitDeclinedBatch(entries).length > 1) request.group.retryMs = 0;
  }

  /** The admission of a cancel can arrive after the decline of its predecessors. */
  #abandonObstacles(lane: Entry["lane"]): void {
    for (const entry of this.#listSendable()) {
      if (entry.lane !== lane || !this.#obstacles.delete(entry)) continue;
      if (entry.wasDeclined && this.#blocksUrgentEntry(entry)) this.#abandonEntry(entry, "overloaded");
    }
  }

  /** The request of a cancel carries only its nearest predecessors through an overload. */
  #blocksUrgentEntry(entry: Entry): boolean {
    const isBlocked = ({ kind, lane, sequence, stage }: Entry): boolean =>
      kind === "urgent" && lane === entry.lane && sequence > entry.sequence && ["queued", "mempool"].includes(stage);
    return !isUrgent(entry) && entry.inclusionHead === undefined && [...this.#entries.values()].some(isBlocked);
  }

  /** Each node gets one attempt at once, and a growing delay follows each round. With keepsNode, the delay comes first. */
  #retryRequest({ node, group, failureCount, entries }: Request, retryAfterMs = 0, keepsNode = false): void {
    for (const entry of entries) [entry.dueMs, entry.failedNode] = [this.#nowMs, keepsNode ? undefined : node];
    const attemptCount = Math.min(failureCount, group.failureCount) + 1;
    if (!keepsNode) {
      this.#leaveNode(node);
      group.failureCount = Math.max(group.failureCount, attemptCount);
    }
    const delayMs = this.#computeDelayMs(keepsNode ? this.config.nodeCount : attemptCount);
    if (delayMs > 0) group.retryMs = Math.max(group.retryMs, this.#nowMs + Math.max(delayMs, retryAfterMs));
  }

  #retryEntry(entry: Entry, node: number): void {
    this.#leaveNode(node);
    entry.failedNode = node;
    // Only the second node gets the transaction at once, because the cause is rarely the node.
    const attemptCount = ++entry.retryCount === 1 ? 1 : entry.retryCount * this.config.nodeCount;
    entry.dueMs = this.#nowMs + this.#computeDelayMs(attemptCount);
  }

  #abandonEntry(entry: Entry, code: string): void {
    entry.cause ??= code;
    entry.unconfirmed ??= { reason: "unresolved", timeMs: this.#nowMs + UNCONFIRMED_TIMEOUT_MS };
    // The ledger would refuse a no-op for these causes too.
    if ([...SEQUENCE_TAKEN_CODES, "mempool_full"].includes(code)) return;
    if (entry.isKeyless) this.#reportUnconfirmed(entry);
    else if (code === "sequence_too_high") this.#outputs.push({ type: "read_account", lane: entry.lane });
    else this.#outputs.push({ type: "sign_no_op", lane: entry.lane, sequence: entry.sequence });
  }

  #startVerification(entry: Entry, node: number, claim: "executed" | "failed"): void {
    [entry.dueMs, entry.claimingNode] = [Infinity, node];
    this.#outputs.push({ type: "verify", id: entry.id, node, claim });
  }

  #applyVerdict(entry: Entry, verdict: Verdict): void {
    const { id, claimingNode, cause = "sequence_consumed", unconfirmed } = entry;
    if (claimingNode === undefined) return;
    if (verdict === "executed") return this.#endEntry(entry, { type: "final", id });
    if (verdict === "failed") return this.#endEntry(entry, { type: "failed", id, code: cause });
    entry.claimingNode = entry.inclusionHead = undefined;
    entry.unconfirmed = { reason: "unproven", timeMs: unconfirmed?.timeMs ?? this.#nowMs + UNCONFIRMED_TIMEOUT_MS };
    this.#retryEntry(entry, claimingNode);
  }

  /** An unused number blocks the later ones of its lane. A no-op consumes it, because no request is signed twice. */
  #fillGaps(lane: number, accountSequence: number): void {
    const { nextSequence, unusedSequences } = this.#scanLane(lane, accountSequence);
    // A node may have invented a final transaction, which would block the lane for ever. The ledger refuses a needless no-op.
    const slots = new Set([...this.#entries.values()].map(formatSlot));
    const doubtedEnd = Math.min(this.#finalSequences.get(lane) ?? 0, accountSequence + GAP_LENGTH_MAX);
    for (let sequence = accountSequence; sequence < doubtedEnd; sequence++) {
      if (!slots.has(formatSlot({ lane, sequence }))) this.#outputs.push({ type: "sign_no_op", lane, sequence });
    }
    for (const sequence of unusedSequences) this.#outputs.push({ type: "sign_no_op", lane, sequence });
    for (const entry of this.#entries.values()) {
      if (entry.lane !== lane || entry.sequence < nextSequence) continue;
      entry.unconfirmed ??= { reason: "gap", timeMs: this.#nowMs };
      this.#reportUnconfirmed(entry);
    }
  }

  /** Returns the number after the lane's transactions, and the unused ones below it. It ignores those behind a long gap. */
  #scanLane(lane: number, accountSequence: number): { nextSequence: number; unusedSequences: number[] } {
    let nextSequence = Math.max(accountSequence, this.#finalSequences.get(lane) ?? 0);
    const unusedSequences: number[] = [];
    const sequences = [...this.#entries.values()].flatMap((entry) => (entry.lane === lane ? [entry.sequence] : []));
    for (const sequence of sequences.sort((left, right) => left - right)) {
      if (unusedSequences.length + sequence - nextSequence > GAP_LENGTH_MAX) break;
      while (nextSequence < sequence) unusedSequences.push(nextSequence++);
      nextSequence = Math.max(nextSequence, sequence + 1);
    }
    return { nextSequence, unusedSequences };
  }

  #endEntry(entry: Entry, output: Output): void {
    this.#finalSequences.set(entry.lane, Math.max(this.#finalSequences.get(entry.lane) ?? 0, entry.sequence + 1));
    this.#removeEntry(entry, output);
  }

  #removeEntry(entry: Entry, output?: Output): void {
    this.#entries.delete(entry.id);
    if (output) return void this.#outputs.push(output);
    for (const request of this.#requests.values()) {
      if (request.entries.delete(entry) && request.entries.size === 0) this.#closeRequest(request);
    }
  }

  #setStage(entry: Entry, stage: Stage, outcome?: Statement["outcome"]): void {
    entry.stage = stage;
    const isUnconfirmed = entry.unconfirmed?.timeMs === Infinity;
    this.#outputs.push({ type: "progress", id: entry.id, stage, outcome, isUnconfirmed });
  }

  #reportUnconfirmed({ id, unconfirmed }: Entry): void {
    if (!unconfirmed || unconfirmed.timeMs === Infinity) return;
    unconfirmed.timeMs = Infinity;
    this.#outputs.push({ type: "unconfirmed", id, reason: unconfirmed.reason });
  }

  /** Starts a pause, unless one is running. Returns whether to leave the node. */
  #startPause(durationMs: number): boolean {
    if (this.isPaused(this.#nowMs)) return false;
    this.#pauseEndMs = this.#nowMs + Math.min(durationMs, PAUSE_MS_MAX);
    this.#pauseCount = (this.#pauseCount + 1) % PAUSES_PER_NODE_MAX;
    return this.#pauseCount === 0;
  }

  #leaveNode(node: number): void {
    if (this.node === node) this.node = (node + 1) % this.config.nodeCount;
  }

  /** Other transactions may have selected failedNode again during a delay. */
  #selectNode({ failedNode }: Entry): number {
    return failedNode === this.node ? (this.node + 1) % this.config.nodeCount : this.node;
  }

  /** Lists the transactions that wait for a request. One that a no-op is replacing waits for the end of that no-op. */
  #listSendable(): Entry[] {
    const entries = [...this.#entries.values()];
    const replacedSlots = new Set(entries.filter(({ kind }) => kind === "no_op").map(formatSlot));
    return entries.filter(
      (entry) => entry.dueMs !== Infinity && (entry.kind === "no_op" || !replacedSlots.has(formatSlot(entry))),
    );
  }

  #getSendTimeMs(entry: Entry): number {
    return Math.max(entry.dueMs, this.#getGroup(entry).retryMs);
  }

  #getGroup({ group: name }: Delivery): Group {
    const group = this.#groups.get(name) ?? { failureCount: 0, retryMs: 0 };
    this.#groups.set(name, group);
    return group;
  }

  /** Returns 0 unless attemptCount completes a round of the nodes. */
  #computeDelayMs(attemptCount: number): number {
    const { nodeCount, retryDelayMs, addJitter } = this.config;
    if (attemptCount % nodeCount !== 0) return 0;
    return addJitter(retryDelayMs * Math.min(BACKOFF_FACTOR_MAX, 2 ** (attemptCount / nodeCount - 1)));
  }

  /** A link that is slow to every node, or to the only one, gets a longer margin. */
  #computeDeadlineMs({ failureCount }: Group, announcedMs: number): number {
    const { nodeCount } = this.config;
    const factor = nodeCount === 1 ? Infinity : 2 ** Math.floor(failureCount / nodeCount);
    return this.#nowMs + announcedMs + SILENCE_MARGIN_MS * Math.min(BACKOFF_FACTOR_MAX, factor);
  }
}

function formatSlot({ lane, sequence }: Pick<Delivery, "lane" | "sequence">): string {
  return `${lane}:${sequence}`;
}
