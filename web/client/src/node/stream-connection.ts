import { WebSocket } from "isows";
import { BadRequest, convertRefusal } from "../errors.js";
import { countBlocks } from "../proof/genesis.js";
import type * as wire from "../wire/index.js";
import { DifferenceDecoder } from "./difference-decoder.js";
import { isRetryableStatus, type NodePool } from "./pool.js";
import { addJitter } from "./retry.js";
import { isSelectable } from "./status.js";
import { UpdateAssembler } from "./update-parts.js";

/** A node allows 32, and the connection itself may need the status topic. */
const TOPICS_MAX = 31;
const RECONNECT_DELAY_MS_MIN = 100;
const RECONNECT_DELAY_MS_MAX = 3000;
/** A longer attempt is more likely blocked than waiting in the queue of a busy node. */
const CONNECT_DURATION_MS_MAX = 30_000;
/** A live node sends its status with each block, at most 3 s apart, so it is never probed. */
const PROBE_INTERVAL_MS = 3500;
const CURRENT_LAG_MS_MAX = 60_000;

/** stale is set while the last status of the sending node is not current. */
export type MarkedMessage = wire.StreamMessage & { stale?: boolean };

export interface Subscription {
  readonly topic: string;
  /** Whether a reconnection continues after the last message. Otherwise it starts at the node's head. */
  readonly resumes: boolean;
  /** The position to resume after. The connection advances it. */
  cursor?: string;
  /** Once a node has refused cursor as expired, that node and those tried since. The connection maintains it. */
  cursorTriedUrls?: Set<string>;
  handleMessage(message: MarkedMessage): void;
  /** Called once if the subscription ends for any cause but unsubscribing. */
  handleError(error: Error): void;
}

/** One WebSocket that reconnects, to the next node, while it has a subscription. */
export class StreamConnection {
  readonly #subscriptions = new Map<string, Subscription>();
  /** Topics whose messages may still be in flight after an unsubscribe request. */
  readonly #closingTopics = new Set<string>();
  /** The nodes that have contradicted networkId or custodyAddress since a node was last usable. */
  readonly #refusedUrls = new Set<string>();
  /** The nodes tried since a topic last advanced. The pool alone may return to a live node that refuses streams. */
  readonly #triedUrls = new Set<string>();
  /** For each topic that does not resume, a progress message at its last position on this socket. */
  readonly #progressMessages = new Map<string, wire.StreamMessage>();
  #socket: WebSocket | undefined;
  /** No request is sent to an unchecked node. */
  #nodeState: "unchecked" | "current" | "stale" = "unchecked";
  /** The height of the last status on this socket. */
  #nodeHeight = Infinity;
  /** The idle timeout while there is a socket, and the reconnection delay while there is none. */
  #timer: ReturnType<typeof setTimeout> | undefined;
  /** Aborts when the socket closes, which ends the probes of its node. */
  #watchController: AbortController | undefined;
  #failureCount = 0;
  /** When the socket was created, or 0 once it has had a message or has closed. */
  #openTimeMs = 0;

  constructor(
    private readonly pool: NodePool,
    private readonly idleTimeoutMs: number,
  ) {}

  /** Whether a recent attempt to connect has had no message yet. */
  get isConnecting(): boolean {
    return Date.now() - this.#openTimeMs < CONNECT_DURATION_MS_MAX;
  }

  /** A node keeps one position for each topic of a connection, so a connection holds a topic once. */
  canAddTopic(topic: string): boolean {
    return this.#subscriptions.size < TOPICS_MAX && !this.#subscriptions.has(topic) && !this.#closingTopics.has(topic);
  }

  addSubscription(subscription: Subscription): void {
    this.#subscriptions.set(subscription.topic, subscription);
    if (this.#subscriptions.size === 1) {
      this.#triedUrls.clear();
      this.#openSocket();
    } else {
      this.#sendSubscribe(subscription);
    }
  }

  removeSubscription(subscription: Subscription): void {
    const { topic } = subscription;
    if (this.#subscriptions.get(topic) !== subscription) return;
    if (this.#sendRequest({ type: "unsubscribe", topic })) this.#closingTopics.add(topic);
    this.#deleteTopic(topic);
  }

  failSubscriptions(error: Error): void {
    for (const subscription of this.#subscriptions.values()) {
      this.#deleteTopic(subscription.topic);
      subscription.handleError(error);
    }
  }

  #deleteTopic(topic: string): void {
    this.#subscriptions.delete(topic);
    this.#progressMessages.delete(topic);
    if (this.#subscriptions.size === 0) this.#closeSocket();
  }

  #selectUrl(): string {
    const { currentUrl, urls } = this.pool;
    if (this.#triedUrls.size === urls.length) this.#triedUrls.clear();
    const url = [currentUrl, ...urls].find((candidate) => !this.#triedUrls.has(candidate)) ?? currentUrl;
    this.#triedUrls.add(url);
    this.#subscriptions.forEach(({ cursorTriedUrls }) => cursorTriedUrls?.add(url));
    return url;
  }

  #openSocket(): void {
    const url = this.#selectUrl();
    const socket = new WebSocket(`${url.replace(/^http/, "ws")}/v1/stream`);
    socket.binaryType = "arraybuffer";
    const reconnect = (): void => this.#scheduleReconnect(url);
    this.#socket = socket;
    this.#openTimeMs = Date.now();
    this.#setTimer(reconnect, this.idleTimeoutMs);
    const postponeProbe = (): void => {
      this.#watchController?.abort();
      this.#watchController = new AbortController();
      this.pool.watchNode(url, PROBE_INTERVAL_MS, this.#watchController.signal, reconnect);
    };
    postponeProbe();
    socket.onopen = () => void this.#checkAndSubscribe(socket, url);
    socket.onclose = reconnect;
    // A close event follows each error, but Node.js throws an error event that has no listener.
    socket.onerror = () => undefined;
    let hasSubscribed = false;
    const assembler = new UpdateAssembler();
    const decoder = new DifferenceDecoder();
    socket.onmessage = (event: MessageEvent<string | ArrayBuffer>) => {
      this.#openTimeMs = 0;
      const message = parseMessage(event.data, decoder);
      hasSubscribed ||= message?.type === "subscribed";
      if (message?.error?.status === 429 && (hasSubscribed || this.pool.nodeCount === 1)) {
        return this.#repeatRequest(message.topic);
      }
      if (message?.error?.code === "behind" && this.#isCursorUnreachable(message.topic)) {
        message.error = { ...message.error, status: 410, code: "cursor_expired" };
      }
      if (!message || (message.error && isRetryableStatus(message.error.status))) return reconnect();
      const isCurrentStatus = message.status && isSelectable(message.status);
      // One URL may be a load balancer, so the connection's own status topic must not keep it on a stalled node.
      if (isCurrentStatus || this.#subscriptions.has(message.topic)) this.#setTimer(reconnect, this.idleTimeoutMs);
      if (isCurrentStatus) postponeProbe();
      const whole = assembler.addMessage(message);
      if (whole === "invalid") reconnect();
      else if (whole !== "incomplete") this.#dispatchMessage(whole, url);
    };
  }

  async #checkAndSubscribe(socket: WebSocket, url: string): Promise<void> {
    // A reader of the only node's status, such as each web page, needs no request for it.
    const needsProbe = this.pool.nodeCount > 1 || !this.#subscriptions.has("status");
    const result = await this.pool.checkStreamNode(url, needsProbe);
    if (this.#socket !== socket) return;
    if (result === "other_exchange" && this.#refusedUrls.add(url).size === this.pool.nodeCount) {
      this.#refusedUrls.clear();
      return this.failSubscriptions(
        new BadRequest("every node reports another network id or custody address than the options"),
      );
    }
    if (result !== "current" && result !== "stale") return this.#scheduleReconnect(url);
    this.#refusedUrls.clear();
    this.#nodeState = result;
    this.#sendRequest({ type: "differences" });
    if (!this.#subscriptions.has("status")) this.#sendRequest({ type: "subscribe", topic: "status" });
    this.#subscriptions.forEach((subscription) => this.#sendSubscribe(subscription));
  }

  #dispatchMessage(message: wire.StreamMessage, url: string): void {
    if (message.status) this.#updateNodeState(isSelectable(message.status) ? "current" : "stale");
    this.#nodeHeight = message.status?.height ?? this.#nodeHeight;
    if (message.type === "unsubscribed") this.#closingTopics.delete(message.topic);
    const isLive = message.status ? isSelectable(message.status) : ["update", "progress"].includes(message.type);
    if (isLive && this.#subscriptions.has(message.topic)) {
      this.#failureCount = 0;
      if (![...this.#subscriptions.values()].some(({ cursorTriedUrls }) => cursorTriedUrls)) this.#triedUrls.clear();
    }
    const subscription = this.#subscriptions.get(message.topic);
    if (!subscription) return;
    if (message.error?.code === "cursor_expired") {
      this.#progressMessages.delete(message.topic);
      // A node that skips blocks ends all its subscriptions, also those that need no continuity.
      if (!subscription.resumes) return this.#sendSubscribe(subscription);
      // A node that has just loaded a snapshot refuses a cursor that the others can resume.
      subscription.cursorTriedUrls ??= new Set([url]);
      if (subscription.cursorTriedUrls.size < this.pool.nodeCount) return this.#scheduleReconnect(url);
    }
    if (message.error) {
      this.#deleteTopic(message.topic);
      subscription.handleError(convertRefusal(message.error));
      return;
    }
    subscription.cursorTriedUrls = undefined;
    const { topic, cursor, height, final_height } = message;
    if (subscription.resumes) subscription.cursor = cursor;
    else if (topic !== "status") {
      this.#progressMessages.set(topic, { type: "progress", topic, cursor, height, final_height });
    }
    this.#deliverMessage(message);
  }

  /** A stale node may send nothing more, so a change of state itself notifies the readers that hold a value. */
  #updateNodeState(state: "current" | "stale"): void {
    if (state === this.#nodeState) return;
    this.#nodeState = state;
    this.#progressMessages.forEach((message) => this.#deliverMessage(message));
  }

  #deliverMessage(message: wire.StreamMessage): void {
    const marked = this.#nodeState === "stale" ? { ...message, stale: true } : message;
    this.#subscriptions.get(message.topic)?.handleMessage(marked);
  }

  /** A node may have invented the cursor of topic. A current node that is far below it would never reach it. */
  #isCursorUnreachable(topic: string): boolean {
    const cursorHeight = Number.parseInt(this.#subscriptions.get(topic)?.cursor ?? "");
    return (
      this.#nodeState === "current" &&
      cursorHeight > this.#nodeHeight + countBlocks(this.pool.trust.network ?? {}, CURRENT_LAG_MS_MAX)
    );
  }

  #scheduleReconnect(failedUrl: string): void {
    this.#closeSocket();
    this.pool.reportFailure(failedUrl);
    const delayMs = Math.min(RECONNECT_DELAY_MS_MAX, RECONNECT_DELAY_MS_MIN * 2 ** this.#failureCount++);
    this.#setTimer(() => this.#openSocket(), addJitter(delayMs));
  }

  #closeSocket(): void {
    clearTimeout(this.#timer);
    this.#watchController?.abort();
    this.#closingTopics.clear();
    this.#progressMessages.clear();
    [this.#nodeState, this.#nodeHeight] = ["unchecked", Infinity];
    this.#openTimeMs = 0;
    if (!this.#socket) return;
    this.#socket.onopen = this.#socket.onclose = this.#socket.onmessage = null;
    this.#socket.close();
    this.#socket = undefined;
  }

  #setTimer(callback: () => void, delayMs: number): void {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(callback, delayMs);
  }

  /** A reconnection would pay for every topic again. The node itself delays the request after a refused one. */
  #repeatRequest(topic: string): void {
    const subscription = this.#subscriptions.get(topic);
    if (subscription) this.#sendSubscribe(subscription);
    else if (this.#closingTopics.has(topic)) this.#sendRequest({ type: "unsubscribe", topic });
    else if (topic === "status") this.#sendRequest({ type: "subscribe", topic });
  }

  #sendSubscribe({ topic, cursor }: Subscription): void {
    this.#sendRequest({ type: "subscribe", topic, cursor });
  }

  /** Returns false unless the socket is open and its node is checked. The check subscribes to every topic. */
  #sendRequest(request: wire.StreamRequest): boolean {
    if (this.#nodeState === "unchecked" || this.#socket?.readyState !== WebSocket.OPEN) return false;
    this.#socket.send(JSON.stringify(request));
    return true;
  }
}

function parseMessage(data: string | ArrayBuffer, decoder: DifferenceDecoder): wire.StreamMessage | undefined {
  try {
    const text = typeof data === "string" ? data : decoder.decodeMessage(new Uint8Array(data));
    return JSON.parse(text) as wire.StreamMessage;
  } catch {
    return undefined;
  }
}
