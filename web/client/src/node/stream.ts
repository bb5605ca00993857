import { KalderaError } from "../errors.js";
import type { NodePool } from "./pool.js";
import { type MarkedMessage, StreamConnection, type Subscription } from "./stream-connection.js";

const DEFAULT_IDLE_TIMEOUT_MS = 60_000;
const BUFFERED_MESSAGES_MAX = 4096;

export interface WatchOptions {
  /** Aborting it ends the iteration without an error. */
  signal?: AbortSignal;
}

export interface ResumeOptions extends WatchOptions {
  /** The cursor of the last processed event, from any node. Without it the stream starts at the head. */
  cursor?: string;
}

/** The topics of a node's WebSocket API. They share a connection, which is open only while one is read. */
export class NodeStream {
  readonly #connections: StreamConnection[] = [];

  constructor(
    private readonly pool: NodePool,
    private readonly idleTimeoutMs = DEFAULT_IDLE_TIMEOUT_MS,
  ) {
    pool.closeSignal.addEventListener("abort", () => {
      for (const connection of this.#connections) connection.failSubscriptions(pool.closeSignal.reason as Error);
    });
  }

  /** Whether a connection waits for its node to accept it, as when thousands of clients connect at once. */
  get isConnecting(): boolean {
    return this.#connections.some((connection) => connection.isConnecting);
  }

  /** Yields a topic's messages with no gap or duplicate across reconnections, or throws cursor_expired. */
  resumeTopic(topic: string, options: ResumeOptions = {}): AsyncGenerator<MarkedMessage, void> {
    return this.#readMessages({ topic, resumes: true, cursor: options.cursor }, options.signal);
  }

  /** Yields a topic's messages from the head. Each reconnection skips to the head with a subscribed message. */
  followTopic(topic: string, options: WatchOptions = {}): AsyncGenerator<MarkedMessage, void> {
    return this.#readMessages({ topic, resumes: false }, options.signal);
  }

  async *#readMessages(
    position: Pick<Subscription, "topic" | "resumes" | "cursor">,
    signal?: AbortSignal,
  ): AsyncGenerator<MarkedMessage, void> {
    this.pool.closeSignal.throwIfAborted();
    // A node names the topic of an account in lower case, also for an address in the 0x form.
    position = { ...position, topic: position.topic.replace(/:0x\w+/, (address) => address.toLowerCase()) };
    const connection = this.#findConnection(position.topic);
    const buffer: (MarkedMessage | Error)[] = [];
    let resolveWait = (): void => undefined;
    const wakeReader = (): void => resolveWait();
    const enqueueItem = (item: MarkedMessage | Error): void => {
      if (buffer.push(item) === BUFFERED_MESSAGES_MAX) {
        connection.removeSubscription(subscription);
        const cause = `topic ${position.topic} has ${BUFFERED_MESSAGES_MAX} unread messages`;
        buffer.push(new KalderaError(`${cause}; read faster, and resume from the last cursor`));
      }
      wakeReader();
    };
    const subscription = { ...position, handleMessage: enqueueItem, handleError: enqueueItem };
    connection.addSubscription(subscription);
    signal?.addEventListener("abort", wakeReader);
    try {
      while (!signal?.aborted && !this.pool.closeSignal.aborted) {
        const item = buffer.shift();
        if (item instanceof Error) throw item;
        if (item) yield item;
        else await new Promise<void>((resolve) => (resolveWait = resolve));
      }
    } finally {
      signal?.removeEventListener("abort", wakeReader);
      connection.removeSubscription(subscription);
    }
  }

  #findConnection(topic: string): StreamConnection {
    let connection = this.#connections.find((candidate) => candidate.canAddTopic(topic));
    if (!connection) {
      connection = new StreamConnection(this.pool, this.idleTimeoutMs);
      this.#connections.push(connection);
    }
    return connection;
  }
}
