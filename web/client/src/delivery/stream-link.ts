import { base64 } from "@scure/base";
import { WebSocket } from "isows";
import { ExchangeError, NetworkError } from "../errors.js";
import { isOtherExchange, type NodePool } from "../node/pool.js";
import { waitForDelay } from "../node/retry.js";
import type { NetworkRules } from "../public-client.js";
import type * as wire from "../wire/index.js";
import { buildLookup, type LookupContext } from "./compact-lookup.js";
import type { Link, LinkHandler, LinkTransaction } from "./link.js";
import { validateProgress } from "./request-link.js";
import { decodeGreeting, decodeUpdate, encodeRequests, FLAG_MEMPOOL, INITIAL_CREDIT_BYTES } from "./stream-codec.js";
import { type CompactOutcome, STREAM_PATH, type StreamStatement, type StreamUpdate } from "./stream-codec.js";

/** The response time without a connection. It covers the handshakes with another region. */
const CONNECT_MS = 1750;
/** A proxy may also ignore a WebSocket instead of refusing it. */
const HANDSHAKE_TIMEOUT_MS = 5000;
/** For this time after a failed handshake, the node gets only HTTP requests. */
const UPGRADE_RETRY_MS = 30_000;
/** By how much an update may be late before the connection is closed. The machine leaves it much sooner. */
const DEAD_CONNECTION_MARGIN_MS = 8000;
const ANNOUNCED_MS_MAX = 20_000;
const ROUND_TRIP_MS_MAX = 500;
/** A connection without transactions is closed after this time. Outside a browser, it would keep its process alive. */
const IDLE_TIMEOUT_MS = "document" in globalThis ? 60_000 : 4000;
/** A faster node is selected only if its stream is live within this time. */
const MOVE_TIMEOUT_MS = 2000;
const MOVE_POLL_INTERVAL_MS = 50;

interface Follow extends LinkTransaction {
  bytes: Uint8Array;
  /** When it was passed to the connection, until its first inclusion. */
  sendMs?: number;
  /** When it was written, until its first statement. It is set only with awaitsMempool. */
  writeMs?: number;
  /** Whether the node says that a block holds it. */
  isIncluded?: boolean;
  /** Set while a compact outcome waits for finality. */
  outcome?: CompactOutcome;
  /** The hash of the block of outcome, if an update has named it. */
  includingHash?: string | undefined;
}

/** The link on a node's trader stream. It uses fallback, the link through HTTP, while the stream is unavailable. */
export class StreamLink implements Link {
  #connection: Connection | undefined;
  /** If set, the link uses HTTP. From then on, it also tries to connect. */
  #upgradeMs: number | undefined;

  constructor(
    private readonly pool: NodePool,
    private readonly url: string,
    private readonly loadNetwork: () => Promise<NetworkRules>,
    private readonly fallback: Link,
    private readonly handler: LinkHandler,
  ) {
    pool.closeSignal.addEventListener("abort", () => this.#connection?.end(pool.closeSignal.reason));
  }

  send(transactions: LinkTransaction[]): void {
    if (this.pool.closeSignal.aborted) return;
    this.#connectIfDue();
    this.#getRoute()?.send(transactions);
  }

  release(ids: string[]): void {
    this.#connection?.release(ids);
    this.fallback.release(ids);
  }

  hasCredit(): boolean {
    return this.#getRoute()?.hasCredit() ?? true;
  }

  getResponseMs(): number {
    return this.#getRoute()?.getResponseMs() ?? CONNECT_MS;
  }

  #getRoute(): Link | undefined {
    return this.#upgradeMs === undefined ? this.#connection : this.fallback;
  }

  #connectIfDue(): void {
    if (performance.now() >= (this.#upgradeMs ?? 0)) this.#connection ??= this.#connect();
  }

  /** It changes only where later calls go. The node keeps the transactions that it has, so none is sent again. */
  async #moveToFasterNode(node: number, intervalMs: number): Promise<void> {
    const { comparer, closeSignal } = this.pool;
    const fasterNode = await comparer.findFasterNode(node, intervalMs);
    if (fasterNode === undefined || closeSignal.aborted) return;
    const faster = this.handler.getLink(fasterNode) as StreamLink;
    faster.#connectIfDue();
    for (const deadlineMs = performance.now() + MOVE_TIMEOUT_MS; !faster.#connection?.isCurrent;) {
      if (performance.now() > deadlineMs || closeSignal.aborted) return faster.#connection?.retire();
      await waitForDelay(MOVE_POLL_INTERVAL_MS, closeSignal);
    }
    comparer.selectFasterNode(node, fasterNode);
    this.#connection?.retire();
    this.handler.handleCredit();
  }

  #connect(): Connection {
    const onSlow = (node: number, intervalMs: number): void => void this.#moveToFasterNode(node, intervalMs);
    const onOpen = (): void => (this.#upgradeMs = undefined);
    const onEnd = (transactions: LinkTransaction[], error: unknown, wasOpen: boolean): void => {
      this.#connection = undefined;
      if (this.pool.closeSignal.aborted) return;
      // A browser does not say why a handshake has failed, so HTTP must show whether the node works.
      if (wasOpen || isOtherExchange(error)) {
        this.#upgradeMs = undefined;
        const ids = transactions.map(({ content }) => content.id);
        this.handler.handleFailure(ids, error);
      } else {
        this.#upgradeMs = performance.now() + UPGRADE_RETRY_MS;
        this.fallback.send(transactions);
      }
      this.handler.handleCredit();
    };
    return new Connection(this.pool, this.url, this.loadNetwork(), { ...this.handler, onOpen, onSlow, onEnd });
  }
}

interface ConnectionHandler extends LinkHandler {
  onOpen(): void;
  /** The pool's comparer has reserved a comparison for node. */
  onSlow(node: number, intervalMs: number): void;
  onEnd(transactions: LinkTransaction[], error: unknown, wasOpen: boolean): void;
}

/** One WebSocket. */
class Connection implements Link {
  /** Whether the node has sent an update, and the last was not stale. */
  isCurrent = false;
  readonly #follows = new Map<number, Follow>();
  readonly #tagsById = new Map<string, number>();
  readonly #startMs = performance.now();
  #socket: WebSocket | undefined;
  /** It is set by the greeting. */
  #context: LookupContext | undefined;
  #lastTag = 0;
  #usedCreditBytes = 0;
  #creditLimitBytes = INITIAL_CREDIT_BYTES;
  #responseMs = CONNECT_MS;
  #roundTripMs = 0;
  #heartbeatMs = 0;
  #intervalMs = 0;
  #isRetired = false;
  #lastWriteMs = 0;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #hasEnded = false;

  constructor(
    private readonly pool: NodePool,
    private readonly url: string,
    network: Promise<NetworkRules>,
    private readonly handler: ConnectionHandler,
  ) {
    this.#setTimeout(HANDSHAKE_TIMEOUT_MS);
    network.then((rules) => this.#openSocket(rules)).catch((error: unknown) => this.end(error));
  }

  hasCredit(): boolean {
    return this.#usedCreditBytes < this.#creditLimitBytes;
  }

  getResponseMs(): number {
    return this.#responseMs;
  }

  send(transactions: LinkTransaction[]): void {
    this.release(transactions.map(({ content }) => content.id));
    for (const transaction of transactions) {
      if (this.#context && this.#follows.size === 0) this.#setTimeout(this.#responseMs + DEAD_CONNECTION_MARGIN_MS);
      const follow = { ...transaction, bytes: base64.decode(transaction.encoded), sendMs: performance.now() };
      this.#follows.set(++this.#lastTag, follow);
      this.#tagsById.set(follow.content.id, this.#lastTag);
      this.#usedCreditBytes += getCreditBytes(follow);
      if (this.#context) this.#submit(this.#lastTag, follow);
    }
  }

  release(ids: string[]): void {
    for (const tag of ids.flatMap((id) => this.#tagsById.get(id) ?? [])) {
      const follow = this.#removeFollow(tag);
      if (this.#context) this.#socket?.send(encodeRequests([{ tag }]));
      else this.#usedCreditBytes -= getCreditBytes(follow);
    }
  }

  /** Closes the connection once it has no transaction, unless its node is selected again. */
  retire(): void {
    this.#isRetired = true;
    if (this.#context && this.#follows.size === 0 && this.pool.currentUrl !== this.url) {
      this.end(new NetworkError("the client has selected a faster node"));
    }
  }

  end(error: unknown): void {
    if (this.#hasEnded) return;
    this.#hasEnded = true;
    clearTimeout(this.#timer);
    // In Node.js, close would wait 30 s for a node that is cut off.
    const socket: { terminate?(): void; close(): void } | undefined = this.#socket;
    if (socket?.terminate) socket.terminate();
    else socket?.close();
    this.handler.onEnd([...this.#follows.values()], error, this.#context !== undefined);
  }

  #setTimeout(delayMs: number): void {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => this.end(new NetworkError("the node's stream is silent")), delayMs);
  }

  #submit(tag: number, follow: Follow): void {
    const { bytes, awaitsMempool } = follow;
    this.#lastWriteMs = performance.now();
    if (awaitsMempool) follow.writeMs = this.#lastWriteMs;
    this.#socket?.send(encodeRequests([{ tag, flags: awaitsMempool ? FLAG_MEMPOOL : 0, transaction: bytes }]));
  }

  #removeFollow(tag: number): Follow {
    const follow = this.#follows.get(tag) as Follow;
    this.#follows.delete(tag);
    this.#tagsById.delete(follow.content.id);
    if (this.#context && this.#follows.size === 0) this.#setTimeout(IDLE_TIMEOUT_MS);
    return follow;
  }

  #openSocket(network: NetworkRules): void {
    if (this.#hasEnded) return;
    const socket = (this.#socket = new WebSocket(this.url.replace(/^http/, "ws") + STREAM_PATH));
    socket.binaryType = "arraybuffer";
    socket.onclose = () => this.end(new NetworkError("the node's stream has closed"));
    // A close event follows each error, but Node.js throws an error event that has no listener.
    socket.onerror = () => undefined;
    socket.onmessage = ({ data }: MessageEvent<ArrayBuffer>) => {
      try {
        if (this.#hasEnded) return;
        if (this.#context) this.#applyUpdate(decodeUpdate(new Uint8Array(data)), this.#context);
        else this.#applyGreeting(new Uint8Array(data), network);
      } catch (error) {
        // An outcome may name a market that was listed since. The next connection then knows it.
        if (error instanceof RangeError) network.loadListings().catch(() => undefined);
        this.end(new NetworkError("the node's stream is malformed", { cause: error }));
      }
    };
  }

  #applyGreeting(message: Uint8Array, { chainId, custodyAddress, catalog }: NetworkRules): void {
    const greeting = decodeGreeting(message);
    if (greeting.custody_address !== custodyAddress || !this.pool.trust.acceptsNetworkId(greeting.network_id)) {
      return this.end(this.pool.reportOtherExchange(this.url));
    }
    // A handshake takes at least two round trips.
    this.#roundTripMs = Math.min((performance.now() - this.#startMs) / 2, ROUND_TRIP_MS_MAX);
    this.#heartbeatMs = Number(greeting.heartbeat_ms) || 0;
    this.#intervalMs = Number(greeting.block_interval_ms) || 0;
    this.#updateResponseMs(0);
    this.#context = { chainId, catalog, reasons: new Map() };
    this.handler.onOpen();
    if (this.#follows.size === 0) this.#setTimeout(IDLE_TIMEOUT_MS);
    for (const [tag, follow] of this.#follows) this.#submit(tag, follow);
  }

  #updateResponseMs(busyHeartbeatMs: number): void {
    this.#responseMs = Math.min(Math.max(this.#heartbeatMs, busyHeartbeatMs), ANNOUNCED_MS_MAX) + this.#roundTripMs;
  }

  /** It changes no follow before the whole update has proved valid, so that an error fails them all. */
  #applyUpdate(update: StreamUpdate, context: LookupContext): void {
    const { asOf, signedHead, statements } = update;
    if (signedHead.length > 0) this.pool.trust.recordHead(this.url, base64.encode(signedHead));
    if (update.rulesVersion) this.pool.trust.recordRulesVersion(update.rulesVersion);
    for (const [number, reason] of update.reasons) context.reasons.set(number, reason);
    if (update.busyHeartbeatMs !== undefined) this.#updateResponseMs(update.busyHeartbeatMs);
    const latest = new Map<number, StreamStatement>();
    const nowMs = performance.now();
    for (const [tag, { outcome, writeMs = nowMs }] of this.#follows) {
      // A node does not acknowledge a request, but it would have declined it by now.
      if (nowMs - writeMs > this.#responseMs / 2) latest.set(tag, { tag, kind: "queued" });
      if (outcome && outcome.height <= asOf.final_height) latest.set(tag, { tag, kind: "included", outcome });
    }
    for (const statement of statements) if (this.#follows.has(statement.tag)) latest.set(statement.tag, statement);
    const results = [...latest.values()].map((statement) => ({
      statement,
      result: this.#convertStatement(statement, asOf, context),
    }));
    const transactions: wire.TransactionProgress[] = [];
    const failedIds = new Map<string, { ids: string[]; error: Error }>();
    const [{ comparer }, node] = [this.pool, this.pool.urls.indexOf(this.url)];
    let needsComparison = !!update.isSlow && comparer.reserveOnRequest(node);
    for (const { statement, result } of results) {
      const follow = this.#follows.get(statement.tag) as Follow;
      if (result instanceof Error) {
        if (!failedIds.has(result.message)) failedIds.set(result.message, { ids: [], error: result });
        failedIds.get(result.message)?.ids.push(follow.content.id);
      } else {
        [follow.isIncluded, follow.outcome] = [
          !!result.outcome,
          statement.kind === "included" ? statement.outcome : undefined,
        ];
        follow.includingHash =
          follow.outcome?.height === result.outcome?.height ? result.outcome?.block_hash : undefined;
        follow.writeMs = undefined;
        if (follow.isIncluded && follow.sendMs !== undefined) {
          needsComparison ||= comparer.reserveOnInclusion(node, nowMs - follow.sendMs, this.#intervalMs);
          follow.sendMs = undefined;
        }
        transactions.push(result);
      }
      if (result instanceof Error || result.stage === "final" || result.stage === "refused") {
        this.#removeFollow(statement.tag);
      }
    }
    // The node may have written update before a request arrived.
    const mayLackRequest =
      nowMs - this.#lastWriteMs < this.#responseMs && [...this.#follows.values()].some(({ isIncluded }) => !isIncluded);
    const nextUpdateMs = Math.min(update.nextUpdateMs, mayLackRequest ? this.#responseMs : ANNOUNCED_MS_MAX);
    if (this.#follows.size > 0) this.#setTimeout(nextUpdateMs + DEAD_CONNECTION_MARGIN_MS);
    this.#creditLimitBytes = update.creditLimitBytes;
    this.handler.handleUpdate({ ...asOf, transactions, next_update_ms: nextUpdateMs });
    for (const { ids, error } of failedIds.values()) this.handler.handleFailure(ids, error);
    this.handler.handleCredit();
    this.isCurrent = !asOf.stale;
    if (needsComparison) this.handler.onSlow(node, this.#intervalMs);
    if (this.#isRetired) this.retire();
  }

  /** Returns an error if the node no longer follows the transaction. */
  #convertStatement(
    statement: StreamStatement,
    asOf: wire.AsOf,
    context: LookupContext,
  ): wire.TransactionProgress | Error {
    const follow = this.#follows.get(statement.tag) as Follow;
    const { content } = follow;
    const { id } = content;
    if (statement.kind === "included") {
      const includingHash = statement.outcome === follow.outcome ? follow.includingHash : undefined;
      const outcome = buildLookup(statement.outcome, content, asOf, context, includingHash);
      return { id, stage: outcome.inclusion?.final ? "final" : "included", outcome };
    }
    if (statement.kind === "declined") {
      const { code, detail, retryAfterMs } = statement;
      if (code === "ledger_unavailable") {
        return new NetworkError(detail, { cause: new ExchangeError(detail, 502, code) });
      }
      const isInvalid = code === "invalid_request" || code === "too_large";
      const cause = new ExchangeError(detail, isInvalid ? 400 : 503, code);
      return isInvalid ? cause : new NetworkError(detail, { cause, retryAfterMs });
    }
    if (statement.kind !== "json") return { id, stage: statement.kind };
    const [progress] = statement.line.transactions ?? [];
    if (progress?.id !== id) throw new RangeError(`the statement about transaction ${id} describes another`);
    validateProgress(progress);
    this.pool.trust.recordHead(this.url, statement.line.head);
    if (progress.stage !== "unknown") return progress;
    const cause = new ExchangeError("the node has dropped the transaction", 0, "dropped");
    return new NetworkError(cause.message, { cause });
  }
}

function getCreditBytes({ content, bytes }: Follow): number {
  return content.kind === "other" ? bytes.length : 0;
}
