import { CreditQueue } from "./credit.js";
import type { Delivery, ErrorInput, Input, Output, Stage, Statement } from "./messages.js";
import type { UnconfirmedReason, UpdateInput, Verdict } from "./messages.js";

/** The retry delay doubles with each round of failures, up to this factor. */
const BACKOFF_FACTOR_MAX = 8;
const UPDATE_INTERVAL_MS_MAX = 20_000;
/** By how much an update may be later than announced. Each round of failures doubles it. */
const SILENCE_MARGIN_MS = 500;
const SILENCE_MARGIN_MS_MAX = 10_000;
/** Each silent node doubles the margin until none has been for this time. Several are busy rather than dead. */
const SILENCE_MEMORY_MS = 30_000;
const SILENCE_COUNT_MAX = 2;
/** A later tick shows that the client itself is busy, so updates may wait in its sockets. */
const TICK_DELAY_MS_MAX = 50;
// A node may withhold a transaction, its payment or its blocks. These limits and inclusionBlocksMax double each time
// that a transaction reaches one, because a long queue looks the same.
const PAYMENT_STALL_RATIO = 11;
const BLOCK_TIMEOUT_MS = 10_000;
const STALL_FACTOR_MAX = 32;
const UNCONFIRMED_TIMEOUT_MS = 30_000;
/** A longer run of unused sequence numbers comes from a node's false answer. */
export const GAP_LENGTH_MAX = 1000;
/** An unpaid gap is retried after this time for each one that there is, so that hundreds do not block the event loop. */
const GAP_RETRY_DELAY_MS = 10;
const GAP_RETRY_DELAY_MS_MAX = 10_000;

/** After these refusals another transaction has the sequence number. */
export const SEQUENCE_TAKEN_CODES = ["sequence_consumed", "sequence_conflict"];

export interface DeliveryConfig {
  nodeCount: number;
  retryDelayMs: number;
  /** The number of blocks that may omit a transaction before it goes to the next node. */
  inclusionBlocksMax: number;
  /** For how many blocks an admitted transaction may be refused. A fork may also have dropped the transfer that funds it. */
  refusalBlocksMax: number;
  /** Reports whether node would take a new transaction. After false, the driver gives the input "credit" once it may. */
  hasCredit: (node: number) => boolean;
  /** Returns the time within which node sends an update after a transaction. Each update announces the next. */
  getResponseMs: (node: number) => number;
  addJitter: (delayMs: number) => number;
}

interface Entry extends Delivery {
  stage: Stage;
  /** Set while a node follows it. */
  link?: Link;
  /** The earliest time of its next attempt, while it waits for one. */
  dueMs: number;
  /** The entries with its lane and sequence number, which share this array. Each step reads it for every waiting entry. */
  slot: Entry[];
  /** That of the machine when it was sent, so that concurrent failures count as one attempt. */
  failureCount: number;
  /** Whether a node has admitted it, or has left it unanswered. */
  mayBeHeld: boolean;
  /** Whether the ledger has had it, and the head at the first refusal since then. No claim of a node restarts that count. */
  wasAdmitted?: boolean;
  refusalHeight?: number;
  hasWaitedForPause?: boolean;
  failedNode?: number;
  /** Whether its last failure was a refusal for lack of funds. */
  lacksFunds?: boolean;
  retryCount: number;
  refusalCount: number;
  /** The code of its first abandonment, which is that of its failure. */
  cause?: string;
  /** The node whose claim is being verified. */
  claimingNode?: number;
  /** The height of the update that reported its inclusion. */
  inclusionHead?: number;
  /** The first and the highest block that node has reported for it, and when the latter arrived. */
  watch?: { node: number; startHeight: number; height: number; timeMs: number };
  stallFactor: number;
  /** When its call ends for lack of an outcome. timeMs is Infinity once it has. */
  unconfirmed?: { reason: UnconfirmedReason; timeMs: number };
}

/** The transactions that one node follows. */
interface Link {
  node: number;
  entries: Set<Entry>;
  /** When the node counts as silent. */
  deadlineMs: number;
  /** Set if a late tick has postponed deadlineMs since the last update. */
  isExtended?: boolean;
  /** When it is left for being stale. */
  leaveMs: number;
  /** Statements that revoke an inclusion without a higher block. A node does not repeat them once it has one. */
  deferred: Map<Entry, Statement>;
  /** That of the last update, and when it last changed. */
  height: number;
  heightTimeMs: number;
}

/**
 * Decides when a call may be signed, where its transaction is sent, and when it has ended. It has no I/O, timer or key.
 *
 * Invariant: a transaction is signed once, and fails only once its sequence number is final for another transaction.
 * A browser, a proxy or a node may hold a copy, so a refusal, an expiry or an overload proves nothing. It only makes
 * the machine ask for a no-op with that number.
 */
export class DeliveryMachine {
  /** The index of the selected node. The driver sets it when a read has selected another. */
  node = 0;
  readonly #entries = new Map<string, Entry>();
  /** The entries that are on no link and in no verification. */
  readonly #waiting = new Set<Entry>();
  /** The entries whose unconfirmed time is still to come. */
  readonly #timed = new Set<Entry>();
  /**
   * The entries whose no-op a gateway on an EVM chain has refused for lack of funds. It relays only a few such no-ops
   * ahead of a cancel, so no call gets a sequence number until each has ended.
   */
  readonly #gaps = new Set<Entry>();
  /** By lane, its entries in the order of their sequence numbers. */
  readonly #lanes = new Map<number, Entry[]>();
  readonly #links: Link[];
  readonly #credit = new CreditQueue();
  /** By lane, the sequence number after the last final one, which a lagging node may not know. */
  readonly #finalSequences = new Map<number, number>();
  /** The number of consecutive attempts that have failed since a transaction last reached a block. */
  #failureCount = 0;
  /** The nodes that were left for silence, each within SILENCE_MEMORY_MS of the last, and the time of the newest. */
  #silences = { count: 0, timeMs: 0 };
  /** The end of the delay that follows a round of failures. */
  #retryMs = 0;
  #nowMs = 0;
  #outputs: Output[] = [];

  constructor(readonly config: DeliveryConfig) {
    const state = { deadlineMs: Infinity, leaveMs: Infinity, height: 0, heightTimeMs: 0 };
    this.#links = Array.from({ length: config.nodeCount }, (_, node) => ({
      ...state,
      node,
      entries: new Set(),
      deferred: new Map(),
    }));
  }

  /** Whether the calls wait for a no-op that a gateway has refused for lack of funds. */
  get hasUnpaidGap(): boolean {
    return this.#gaps.size > 0;
  }

  /** Only a tick sends or signs. */
  step(nowMs: number, input: Input): Output[] {
    [this.#nowMs, this.#outputs] = [nowMs, []];
    const link = "node" in input ? this.#links[input.node] : undefined;
    const entry = "id" in input ? this.#entries.get(input.id) : undefined;
    if (input.type === "add") this.#addEntry(input.delivery);
    else if (input.type === "call") this.#credit.addTicket(input.ticket, nowMs);
    else if (input.type === "credit") this.#credit.retry(input.removedTicket);
    else if (input.type === "update" && link) this.#applyUpdate(link, input);
    else if (input.type === "error" && link) this.#applyError(link, input);
    else if (input.type === "verdict" && entry) this.#applyVerdict(entry, input.verdict);
    else if (input.type === "account") this.#fillGaps(input.lane, input.sequence);
    else if (input.type === "remove" && entry) this.#removeEntry(entry);
    else if (input.type === "tick") this.#applyTick();
    return this.#outputs;
  }

  /** Returns the time of the next tick, or Infinity. */
  getWakeTimeMs(): number {
    let wakeTimeMs = this.#credit.getWakeTimeMs(this.node, this.#retryMs);
    for (const entry of this.#waiting) wakeTimeMs = Math.min(wakeTimeMs, this.#getSendTimeMs(entry));
    for (const { unconfirmed } of this.#timed) wakeTimeMs = Math.min(wakeTimeMs, unconfirmed?.timeMs ?? Infinity);
    return Math.min(wakeTimeMs, ...this.#links.map(getDeadlineMs));
  }

  /** accountSequence is a node's pending number, which counts other programs' transactions. */
  getNextSequence(lane: number, accountSequence: number): number {
    return this.#scanLane(lane, accountSequence).nextSequence;
  }

  #addEntry(delivery: Delivery): void {
    if (this.#entries.has(delivery.id)) return;
    const counters = { retryCount: 0, refusalCount: 0, failureCount: 0, stallFactor: 1 };
    const lane = this.#getLane(delivery.lane);
    const previousIndex = lane.findLastIndex(({ sequence }) => sequence <= delivery.sequence);
    const previous = lane[previousIndex];
    const slot = previous?.sequence === delivery.sequence ? previous.slot : [];
    const entry: Entry = { ...delivery, ...counters, slot, stage: "sending", mayBeHeld: delivery.isResumed, dueMs: 0 };
    lane.splice(previousIndex + 1, 0, entry);
    slot.push(entry);
    this.#entries.set(entry.id, entry);
    this.#schedule(entry, this.#nowMs);
    if (entry.kind === "other") return;
    this.#retryMs = 0;
    this.#movePredecessors(entry);
  }

  /**
   * Sends with urgent the earlier entries of its lane that another node, which has no credit, has yet to get into the
   * mempool. That node holds them behind other traders' orders, because it does not know that an urgent one follows.
   */
  #movePredecessors(urgent: Entry): void {
    const isBlocking = ({ kind, lane, sequence, wasAdmitted, failedNode }: Entry): boolean =>
      kind === "other" &&
      lane === urgent.lane &&
      sequence < urgent.sequence &&
      !wasAdmitted &&
      failedNode !== this.node;
    for (const link of this.#links) {
      const moved = link.node === this.node ? [] : [...link.entries].filter(isBlocking);
      if (moved.length === 0 || this.config.hasCredit(link.node)) continue;
      for (const entry of this.#releaseEntries(link, moved)) {
        entry.mayBeHeld = true;
        this.#schedule(entry, this.#nowMs);
      }
    }
  }

  #applyTick(): void {
    for (const link of this.#links) this.#leaveIfSilent(link);
    for (const entry of this.#timed) {
      if (entry.unconfirmed && entry.unconfirmed.timeMs <= this.#nowMs) this.#reportUnconfirmed(entry);
    }
    const isDue = (entry: Entry): boolean => this.#getSendTimeMs(entry) <= this.#nowMs;
    // The credit is current only once the driver has sent every earlier call.
    if (![...this.#waiting].some(isDue)) return this.#serveTickets();
    this.#consolidateUnpaidLanes();
    const due = [...this.#waiting].filter(isDue);
    // An entry avoids the node that has failed it last, which others may have selected again during a delay.
    const selectNode = ({ failedNode }: Entry): number =>
      (this.node + Number(failedNode === this.node)) % this.config.nodeCount;
    for (const link of this.#links) {
      this.#sendEntries(link, sortEntries(due.filter((entry) => selectNode(entry) === link.node)));
    }
    this.#consolidateUnpaidLanes(); // A blocked entry may just have been sent.
  }

  #sendEntries(link: Link, entries: Entry[]): void {
    if (entries.length === 0) return;
    if (link.entries.size === 0) link.leaveMs = Infinity;
    link.deadlineMs = Math.min(getDeadlineMs(link), this.#computeDeadlineMs(this.config.getResponseMs(link.node)));
    for (const entry of entries) {
      this.#detach(entry);
      [entry.link, entry.failureCount] = [link, this.#failureCount];
      link.entries.add(entry);
    }
    this.#outputs.push({ type: "send", node: link.node, ids: entries.map(({ id }) => id) });
  }

  /**
   * Sends the entries of each lane to the node of its findBlockedEntry. Only a no-op, or an entry that lacks funds ahead
   * of a cancel-all, returns to the node that has failed it last, because a second node must confirm any other refusal.
   */
  #consolidateUnpaidLanes(): void {
    for (const lane of this.#lanes.values()) {
      const blocked = findBlockedEntry(lane);
      const target = blocked?.link;
      if (!target) continue;
      const moved = lane.filter((entry) => {
        if (entry.link === target || entry.inclusionHead !== undefined) return false;
        const mayReturn =
          entry.kind === "no_op" || (entry.lacksFunds && blocked.cancelsAll && yieldsTo(entry, blocked));
        if (entry.failedNode === target.node && !mayReturn) return false;
        return !!entry.link || (this.#waiting.has(entry) && this.#getSendTimeMs(entry) <= this.#nowMs);
      });
      for (const link of this.#links) {
        const released = moved.filter((entry) => entry.link === link);
        if (released.length > 0) for (const entry of this.#releaseEntries(link, released)) entry.mayBeHeld = true;
      }
      this.#sendEntries(target, moved);
    }
  }

  /** Reports whether node has the blocked entry of the lane, and entry yields to it. */
  #blocksUnpaidLane(entry: Entry, node: number): boolean {
    const blocked = entry.kind === "no_op" ? undefined : findBlockedEntry(this.#getLane(entry.lane));
    return blocked?.link?.node === node && yieldsTo(entry, blocked);
  }

  #leaveIfSilent(link: Link): void {
    const tickDelayMs = this.#nowMs - getDeadlineMs(link);
    if (tickDelayMs < 0) return;
    link.isExtended = tickDelayMs > TICK_DELAY_MS_MAX && !link.isExtended;
    if (link.isExtended) {
      link.deadlineMs = this.#nowMs + Math.min(2 * tickDelayMs, SILENCE_MARGIN_MS_MAX);
      return;
    }
    this.#silences = { count: Math.min(this.#countRecentSilences() + 1, SILENCE_COUNT_MAX), timeMs: this.#nowMs };
    this.#failEntries(link.node, this.#releaseEntries(link, [...link.entries]), { kind: "lost" });
  }

  #countRecentSilences(): number {
    return this.#nowMs - this.#silences.timeMs < SILENCE_MEMORY_MS ? this.#silences.count : 0;
  }

  #serveTickets(): void {
    for (const ticket of this.#credit.takeExpired(this.#nowMs)) this.#outputs.push({ type: "no_credit", ticket });
    if (this.#credit.takeNodeChange(this.#nowMs, this.config.nodeCount > 1)) this.#leaveNode(this.node);
    // While every node fails, nothing more is signed.
    const hasCredit = (node: number): boolean => !this.hasUnpaidGap && this.config.hasCredit(node);
    const ticket = this.#retryMs <= this.#nowMs && this.#credit.takeFirst(this.#nowMs, this.node, hasCredit);
    if (ticket) this.#outputs.push({ type: "sign", ticket });
  }

  #applyUpdate(link: Link, { height, nextUpdateMs = 0, pauseMs, isStale, statements }: UpdateInput): void {
    link.deadlineMs = this.#computeDeadlineMs(Math.min(nextUpdateMs, UPDATE_INTERVAL_MS_MAX));
    link.isExtended = false;
    const failureCount = this.#failureCount;
    if (pauseMs) this.#credit.startPause(this.#nowMs, Math.min(pauseMs, UPDATE_INTERVAL_MS_MAX));
    for (const entry of link.entries) if (entry.watch?.node !== link.node) this.#watchHeight(entry, link.node, height);
    for (const statement of statements) {
      const entry = this.#entries.get(statement.id);
      if (entry?.link === link) this.#applyStatement(link, entry, statement, height);
    }
    const needsScan = height !== link.height || this.#nowMs - link.heightTimeMs >= BLOCK_TIMEOUT_MS;
    if (height !== link.height) {
      [link.height, link.heightTimeMs] = [height, this.#nowMs];
      for (const [entry, statement] of [...link.deferred]) this.#applyStatement(link, entry, statement, height);
    }
    const stalled = needsScan ? [...link.entries].filter((entry) => this.#detectStall(entry, link.node, height)) : [];
    const omitted = stalled.filter(({ inclusionHead }) => inclusionHead === undefined);
    for (const lane of new Set(omitted.map((entry) => entry.lane))) this.#outputs.push({ type: "read_account", lane });
    if (isStale) this.#failureCount = failureCount;
    // In an election every node is stale. After one round, each gets as much time as a silent one.
    link.leaveMs = isStale ? Math.min(link.leaveMs, this.#computeDeadlineMs(0)) : Infinity;
    const isLeft = isStale && (link.leaveMs <= this.#nowMs || failureCount < this.config.nodeCount);
    const leaving = isLeft && this.config.nodeCount > 1 ? [...link.entries] : stalled;
    if (leaving.length > 0) this.#retryEntries(link.node, this.#releaseEntries(link, leaving));
  }

  #applyStatement(link: Link, entry: Entry, statement: Statement, height: number): void {
    const { stage, outcome, refusal } = statement;
    link.deferred.delete(entry);
    // The blocks that came while it was on its way do not count.
    if (entry.stage === "sending" && entry.watch) entry.watch.startHeight = height;
    const isIncluded = ["included", "paid", "final"].includes(stage);
    // A fork always raises the height, so a node without a higher block cannot revoke an inclusion.
    const isLagging = !isIncluded && height <= (entry.inclusionHead ?? -1);
    if (!isLagging) entry.inclusionHead = isIncluded ? height : undefined;
    if (stage === "refused") {
      if (entry.mayBeHeld && !isLagging) this.#setStage(entry, "unknown");
      return this.#applyRefusal(entry, link.node, refusal?.code ?? "refused", height, refusal?.final);
    }
    entry.mayBeHeld = true;
    if (isIncluded) this.#failureCount = 0;
    else if (entry.kind === "urgent") this.#retryGaps(entry.lane);
    if (isIncluded || stage === "mempool") {
      entry.wasAdmitted = true;
      if (entry.unconfirmed?.reason !== "unproven" && entry.unconfirmed) {
        entry.unconfirmed = undefined;
        this.#timed.delete(entry);
      }
    }
    if (isLagging) link.deferred.set(entry, statement);
    else this.#setStage(entry, stage, outcome);
    if (stage !== "final") return;
    if (entry.isPayment) return this.#startVerification(entry, link.node, "executed");
    this.#endEntry(entry, { type: "final", id: entry.id });
    if (entry.kind !== "no_op") return;
    for (const other of entry.slot.filter(({ claimingNode }) => claimingNode === undefined)) {
      if (other.link) this.#releaseEntries(other.link, [other]);
      this.#startVerification(other, link.node, "failed");
    }
  }

  #watchHeight(entry: Entry, node: number, height: number): NonNullable<Entry["watch"]> {
    if (entry.watch?.node !== node) entry.watch = { node, startHeight: height, height, timeMs: this.#nowMs };
    if (height > entry.watch.height) [entry.watch.height, entry.watch.timeMs] = [height, this.#nowMs];
    return entry.watch;
  }

  #detectStall(entry: Entry, node: number, height: number): boolean {
    const [watch, { stallFactor }] = [this.#watchHeight(entry, node, height), entry];
    const blockCountMax =
      this.config.inclusionBlocksMax * (entry.inclusionHead === undefined ? 1 : PAYMENT_STALL_RATIO);
    const lacksBlocks = this.config.nodeCount > 1 && this.#nowMs - watch.timeMs >= BLOCK_TIMEOUT_MS * stallFactor;
    if (height - watch.startHeight < blockCountMax * stallFactor && !lacksBlocks) return false;
    [entry.watch, entry.stallFactor] = [undefined, Math.min(STALL_FACTOR_MAX, 2 * stallFactor)];
    return true;
  }

  /** One node's refusal may come from its own lag, so the transaction is abandoned only at the second. */
  #applyRefusal(entry: Entry, node: number, code: string, height: number, isFinal = false): void {
    // A node can deny the receipt of a failure that needs none, so a second one must confirm it.
    const isConfirmed = entry.isPayment || entry.refusalCount + 1 >= Math.min(2, this.config.nodeCount);
    if (isFinal && isConfirmed && entry.kind !== "no_op") {
      entry.cause ??= code;
      return this.#startVerification(entry, node, "failed");
    }
    this.#retryEntry(entry, node);
    if (code === "mempool_full") return;
    if (entry.wasAdmitted) entry.refusalHeight ??= height;
    entry.refusalCount++;
    entry.lacksFunds = code === "insufficient_funds";
    // Another gateway's copy would split the lane.
    if (entry.lacksFunds && this.#blocksUnpaidLane(entry, node)) return this.#abandonEntry(entry, code);
    if (entry.refusalCount < Math.min(2, this.config.nodeCount)) return;
    const refusedBlockCount = height - (entry.refusalHeight ?? height);
    const mayBeFunded = refusedBlockCount >= 0 && refusedBlockCount < this.config.refusalBlocksMax;
    // The ledger would refuse a no-op with a number that is too high as well.
    if (code === "sequence_too_high" && !entry.isKeyless) {
      this.#outputs.push({ type: "read_account", lane: entry.lane });
    } else if (entry.kind === "no_op") this.#failNoOp(entry, code);
    else if (!entry.wasAdmitted || !mayBeFunded) this.#abandonEntry(entry, code);
  }

  #failNoOp(noOp: Entry, code: string): void {
    this.#removeEntry(noOp, { type: "failed", id: noOp.id, code });
    if (code !== "insufficient_funds") return;
    for (const entry of noOp.slot) {
      const delayMs = Math.min(this.#gaps.add(entry).size * GAP_RETRY_DELAY_MS, GAP_RETRY_DELAY_MS_MAX);
      entry.dueMs = Math.max(entry.dueMs, this.#nowMs + delayMs);
    }
  }

  /** Ends the delays of the gaps in lane, because a node now has an urgent entry, ahead of which it may relay no-ops. */
  #retryGaps(lane: number): void {
    for (const entry of this.#gaps) {
      if (entry.lane === lane) entry.dueMs = Math.min(entry.dueMs, this.#nowMs + this.config.retryDelayMs);
    }
  }

  #applyError(link: Link, error: ErrorInput): void {
    const entries = error.ids.flatMap((id) => this.#entries.get(id) ?? []).filter((entry) => entry.link === link);
    for (const entry of entries) this.#detach(entry);
    if (entries.length > 0) this.#failEntries(link.node, entries, error);
  }

  /** The entries are on no link. */
  #failEntries(node: number, failed: Entry[], error: Omit<ErrorInput, "type" | "node" | "ids">): void {
    const { kind, code = "refused", retryAfterMs = 0, pausesOrders = false } = error;
    const keepsNode = pausesOrders && !failed.some(({ hasWaitedForPause }) => hasWaitedForPause);
    const entries: Entry[] = [];
    for (const entry of failed) {
      entry.hasWaitedForPause = pausesOrders && !entry.hasWaitedForPause;
      entry.mayBeHeld ||= kind === "lost";
      const stage = entry.mayBeHeld ? "unknown" : "busy";
      if (entry.inclusionHead === undefined && entry.stage !== stage) this.#setStage(entry, stage);
      // Some nodes only drop a transaction if they cannot tell which one has consumed its sequence number.
      const isConsumed = entry.sequence < (this.#finalSequences.get(entry.lane) ?? 0);
      const isUndecided = code === "history_unavailable" || (code === "dropped" && isConsumed);
      if (isUndecided) this.#startUnconfirmedTimer(entry, "no_history");
      // A node drops a transaction behind a gap. Each move restarts the count of blocks, so it may never stall.
      if (code === "dropped" && entry === this.#getLane(entry.lane)[0]) {
        this.#outputs.push({ type: "read_account", lane: entry.lane });
      }
      // A node may lack the blocks to answer for an old transaction, which must delay no other.
      const lacksHistory = entry.unconfirmed?.reason === "no_history" && retryAfterMs === 0;
      const isOld = kind === "lost" && (lacksHistory || (entry.isResumed && !entry.wasAdmitted));
      if (kind === "invalid") this.#applyRefusal(entry, node, code, 0);
      else if (entry.kind === "no_op" && isUndecided && entry.slot.length === 1) {
        this.#failNoOp(entry, "sequence_consumed"); // No call needs its outcome.
      } else if (kind === "postponed" || isOld) this.#retryEntry(entry, node);
      else entries.push(entry);
    }
    if (entries.length === 0) return;
    this.#retryEntries(node, entries, Math.min(retryAfterMs, UPDATE_INTERVAL_MS_MAX), keepsNode);
    if (kind !== "declined") return;
    // Unless another node gets them at once, a no-op, which needs no credit, is the fastest way past these entries.
    const isOverloaded = this.#retryMs > this.#nowMs && ["overloaded", "rate_limited"].includes(code);
    for (const entry of entries.filter(({ kind }) => kind !== "no_op")) {
      const isOverdue = entry.deadlineMs <= this.#nowMs && !entry.mayBeHeld;
      if (isOverdue || (isOverloaded && this.#blocksUrgentEntry(entry))) this.#abandonEntry(entry, "overloaded");
    }
  }

  /** Reports whether entry keeps out of blocks a cancel or a withdrawal that a node has been given. */
  #blocksUrgentEntry({ kind, lane, sequence, inclusionHead }: Entry): boolean {
    const isLaterUrgent = (later: Entry): boolean =>
      later.kind === "urgent" && later.sequence > sequence && !!later.link;
    return kind === "other" && inclusionHead === undefined && this.#getLane(lane).some(isLaterUrgent);
  }

  /** Gives each node one attempt at once, and lets a growing delay follow each round. With keepsNode, the delay comes first. */
  #retryEntries(node: number, entries: Entry[], retryAfterMs = 0, keepsNode = false): void {
    let attemptCount = this.config.nodeCount;
    if (!keepsNode) {
      attemptCount = Math.min(entries.at(-1)?.failureCount ?? 0, this.#failureCount) + 1;
      this.#failureCount = Math.max(this.#failureCount, attemptCount);
      this.#leaveNode(node);
    }
    for (const entry of entries) {
      [entry.failedNode, entry.lacksFunds] = [keepsNode ? undefined : node, false];
      this.#schedule(entry, this.#nowMs);
    }
    const delayMs = this.#computeDelayMs(attemptCount);
    if (delayMs > 0) this.#retryMs = Math.max(this.#retryMs, this.#nowMs + Math.max(delayMs, retryAfterMs));
  }

  #retryEntry(entry: Entry, node: number): void {
    this.#leaveNode(node);
    [entry.failedNode, entry.lacksFunds] = [node, false];
    // Only the second node gets the transaction at once, because the cause is rarely the node.
    const attemptCount = ++entry.retryCount === 1 ? 1 : entry.retryCount * this.config.nodeCount;
    this.#schedule(entry, this.#nowMs + this.#computeDelayMs(attemptCount));
  }

  #abandonEntry(entry: Entry, code: string): void {
    entry.cause ??= code;
    this.#startUnconfirmedTimer(entry, "unresolved");
    if (SEQUENCE_TAKEN_CODES.includes(code)) return;
    if (entry.isKeyless) this.#reportUnconfirmed(entry);
    else this.#outputs.push({ type: "sign_no_op", lane: entry.lane, sequence: entry.sequence });
  }

  /** It keeps an earlier timer. */
  #startUnconfirmedTimer(entry: Entry, reason: UnconfirmedReason): NonNullable<Entry["unconfirmed"]> {
    if (!entry.unconfirmed) this.#timed.add(entry);
    return (entry.unconfirmed ??= { reason, timeMs: this.#nowMs + UNCONFIRMED_TIMEOUT_MS });
  }

  #startVerification(entry: Entry, node: number, claim: "executed" | "failed"): void {
    this.#detach(entry);
    entry.claimingNode = node;
    this.#outputs.push({ type: "verify", id: entry.id, node, claim });
  }

  #applyVerdict(entry: Entry, verdict: Verdict): void {
    const { id, claimingNode, cause = "sequence_consumed" } = entry;
    if (claimingNode === undefined) return;
    if (verdict === "executed") return this.#endEntry(entry, { type: "final", id });
    if (verdict === "failed") return this.#endEntry(entry, { type: "failed", id, code: cause });
    entry.claimingNode = entry.inclusionHead = undefined;
    entry.wasAdmitted = false; // The node may have invented that too.
    this.#startUnconfirmedTimer(entry, "unproven").reason = "unproven";
    this.#retryEntry(entry, claimingNode);
    // No receipt proves a key rotation, and the sequence number is still unused. The new key can sign a no-op for it.
    if (cause === "wrong_authority_version") this.#abandonEntry(entry, cause);
  }

  /** An unused number blocks the later ones of its lane. A no-op consumes it, because no request is signed twice. */
  #fillGaps(lane: number, accountSequence: number): void {
    const { nextSequence, unusedSequences } = this.#scanLane(lane, accountSequence);
    // A node may have invented a final transaction, which would block the lane for ever. The ledger refuses a needless no-op.
    const slots = new Set(this.#getLane(lane).map(formatSlot));
    const doubtedEnd = Math.min(this.#finalSequences.get(lane) ?? 0, accountSequence + GAP_LENGTH_MAX);
    for (let sequence = accountSequence; sequence < doubtedEnd; sequence++) {
      if (!slots.has(formatSlot({ lane, sequence }))) this.#outputs.push({ type: "sign_no_op", lane, sequence });
    }
    for (const sequence of unusedSequences) this.#outputs.push({ type: "sign_no_op", lane, sequence });
    for (const entry of this.#getLane(lane)) {
      if (entry.sequence < nextSequence) continue;
      this.#startUnconfirmedTimer(entry, "gap");
      this.#reportUnconfirmed(entry);
    }
  }

  /** Returns the number after the lane's transactions, and the unused ones below it. It ignores those behind a long gap. */
  #scanLane(lane: number, accountSequence: number): { nextSequence: number; unusedSequences: number[] } {
    let nextSequence = Math.max(accountSequence, this.#finalSequences.get(lane) ?? 0);
    const unusedSequences: number[] = [];
    for (const { sequence } of this.#getLane(lane)) {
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
    if (output) this.#outputs.push(output);
    else if (entry.link) this.#releaseEntries(entry.link, [entry]);
    this.#detach(entry);
    this.#entries.delete(entry.id);
    this.#timed.delete(entry);
    if (this.#gaps.delete(entry)) this.#credit.retry();
    this.#getLane(entry.lane).splice(this.#getLane(entry.lane).indexOf(entry), 1);
    entry.slot.splice(entry.slot.indexOf(entry), 1);
  }

  /** Returns entries in order. */
  #releaseEntries({ node }: Link, entries: Entry[]): Entry[] {
    for (const entry of sortEntries(entries)) this.#detach(entry);
    this.#outputs.push({ type: "release", node, ids: entries.map(({ id }) => id) });
    return entries;
  }

  /** Takes entry off its link, or out of the waiting entries. */
  #detach(entry: Entry): void {
    entry.link?.entries.delete(entry);
    entry.link?.deferred.delete(entry);
    entry.link = undefined;
    this.#waiting.delete(entry);
  }

  #schedule(entry: Entry, dueMs: number): void {
    this.#detach(entry);
    entry.dueMs = dueMs;
    this.#waiting.add(entry);
  }

  #setStage(entry: Entry, stage: Stage, outcome?: Statement["outcome"]): void {
    entry.stage = stage;
    const isUnconfirmed = entry.unconfirmed?.timeMs === Infinity;
    this.#outputs.push({ type: "progress", id: entry.id, stage, outcome, isUnconfirmed });
  }

  #reportUnconfirmed(entry: Entry): void {
    const { id, unconfirmed } = entry;
    if (!unconfirmed || !this.#timed.delete(entry)) return;
    unconfirmed.timeMs = Infinity;
    this.#outputs.push({ type: "unconfirmed", id, reason: unconfirmed.reason });
  }

  #leaveNode(node: number): void {
    if (this.node !== node) return;
    this.node = (node + 1) % this.config.nodeCount;
    this.#credit.retry();
  }

  /**
   * A transaction that a no-op is replacing waits for the end of that no-op. If a node lacks the history to end the no-op,
   * it may still have the outcome of the transaction, so both are sent.
   */
  #getSendTimeMs(entry: Entry): number {
    const isReplacing = ({ kind, unconfirmed }: Entry): boolean =>
      kind === "no_op" && unconfirmed?.reason !== "no_history";
    const isReplaced = entry.kind !== "no_op" && entry.slot.some(isReplacing);
    return isReplaced ? Infinity : Math.max(entry.dueMs, this.#retryMs);
  }

  #getLane(lane: number): Entry[] {
    if (!this.#lanes.has(lane)) this.#lanes.set(lane, []);
    return this.#lanes.get(lane) as Entry[];
  }

  /** Returns 0 unless attemptCount completes a round of the nodes. */
  #computeDelayMs(attemptCount: number): number {
    const { nodeCount, retryDelayMs, addJitter } = this.config;
    if (attemptCount % nodeCount !== 0) return 0;
    return addJitter(retryDelayMs * Math.min(BACKOFF_FACTOR_MAX, 2 ** (attemptCount / nodeCount - 1)));
  }

  /** A link that is slow to every node, or to the only one, gets a longer margin. */
  #computeDeadlineMs(announcedMs: number): number {
    const { nodeCount } = this.config;
    const doublingCount = Math.max(Math.floor(this.#failureCount / nodeCount), this.#countRecentSilences());
    const factor = nodeCount === 1 ? Infinity : 2 ** doublingCount;
    return this.#nowMs + announcedMs + Math.min(SILENCE_MARGIN_MS_MAX, SILENCE_MARGIN_MS * factor);
  }
}

function getDeadlineMs({ entries, deadlineMs }: Link): number {
  return entries.size > 0 ? deadlineMs : Infinity;
}

/** Keeps the positions of the lanes, and sorts the entries of each by sequence number. */
function sortEntries(entries: Entry[]): Entry[] {
  const descending = new Map(entries.map(({ lane }) => [lane, [] as Entry[]]));
  for (const entry of entries.toSorted((left, right) => right.sequence - left.sequence)) {
    descending.get(entry.lane)?.push(entry);
  }
  entries.forEach(({ lane }, index) => (entries[index] = descending.get(lane)?.pop() as Entry));
  return entries;
}

/**
 * Returns the first cancel-all, or else the first urgent entry, that a node follows behind one that was abandoned for lack of funds. A gateway on an EVM
 * chain then relays most no-ops only ahead of a cancel that it holds, and a relay posts only the consecutive sequence
 * numbers that it has. So such a lane advances by a few in a block if it is spread over several gateways.
 */
function findBlockedEntry(lane: Entry[]): Entry | undefined {
  const unpaidIndex = lane.findIndex(({ cause }) => cause === "insufficient_funds");
  if (unpaidIndex < 0) return undefined;
  const candidates = lane.filter(
    ({ kind, link, inclusionHead }, index) =>
      index > unpaidIndex && kind === "urgent" && link && inclusionHead === undefined,
  );
  return candidates.find(({ cancelsAll }) => cancelsAll) ?? candidates[0];
}

/** Reports whether one refusal for lack of funds, by the node of blocked, abandons entry. */
function yieldsTo({ kind, sequence }: Entry, blocked: Entry): boolean {
  return sequence < blocked.sequence && (kind === "other" || (kind === "urgent" && !!blocked.cancelsAll));
}

function formatSlot({ lane, sequence }: Pick<Delivery, "lane" | "sequence">): string {
  return `${lane}:${sequence}`;
}
