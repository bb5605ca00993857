import {
  BadRequest,
  BadResponse,
  ClientClosed,
  convertRefusal,
  ExchangeError,
  getErrorMessage,
  InvalidProof,
  NetworkError,
} from "../errors.js";
import type * as wire from "../wire/index.js";
import { NodeComparer } from "./comparison.js";
import { readLines } from "./lines.js";
import { getRetryAfterMs } from "./retry.js";
import { isSelectable } from "./status.js";
import { Trust, type TrustOptions } from "./trust.js";

/** Longer than the 5 s for which a node may hold a request that has min_height. */
const DEFAULT_TIMEOUT_MS = 8000;
/** A timer with a longer duration fires at once. */
const TIMEOUT_MS_MAX = 2 ** 31 - 1;
// A paused node accepts connections and never answers. A short timeout would also fail slow links and long
// requests, so the pool leaves a silent node early only for one that has answered the same probe.
const REQUEST_PROBE_INTERVAL_MS = 400;
const PROBE_TIMEOUT_MS = 500;
const STATUS_READ_TIMEOUT_MS = 8000;
const PROBED_NODES_MAX = 8;
/** The Go client has the same values. */
const POLL_TIMEOUT_MS = 1000;
const POLLED_NODES_MAX = 4;
/** No node can make the client wait for longer than this. */
const RETRY_AFTER_MS_MAX = 10_000;
const HEAD_HEADER = "Kaldera-Head";
/** A node refuses a submission with the code other_exchange unless this is the hash of its genesis. */
const GENESIS_HEADER = "Kaldera-Genesis-Hash";
const NETWORK_PATH = "/v1/network";
const OTHER_EXCHANGE_MESSAGE = "it serves another exchange";

export interface PoolOptions extends TrustOptions {
  /** The base URLs of nodes of one network, in order of preference. */
  urls: string[];
  /** The timeout of one request to one node. */
  timeoutMs?: number;
}

/** A node that fails a probe is unavailable if another passes it, and else stale. */
type NodeState = "current" | "stale" | "unavailable";

type StatusAnswer = "selectable" | "rate_limited" | "failed";

/** Reports whether a request that got this HTTP status may succeed later or on another node. */
export function isRetryableStatus(status: number): boolean {
  return status === 429 || status >= 500;
}

/** Reports whether a node had not yet backfilled the history that a read needs. */
function isHistoryUnavailable(error: unknown): boolean {
  return hasCauseCode(error, "history_unavailable");
}

/** Reports whether a node lacked the block that a read needs. */
export function isBehind(error: unknown): boolean {
  return hasCauseCode(error, "behind");
}

function hasCauseCode(error: unknown, code: string): boolean {
  const cause = error instanceof NetworkError && error.cause;
  return cause instanceof ExchangeError && cause.code === code;
}

/** For a lookup whose caller treats a record that no node can rule out like an absent one. */
export function ignoreHistoryUnavailable(error: unknown): undefined {
  if (!isHistoryUnavailable(error)) throw error;
}

/** Reports whether a node has failed because it serves another exchange than the client's. */
export function isOtherExchange(error: unknown): boolean {
  return error instanceof NetworkError && error.cause instanceof InvalidProof;
}

/** Sends HTTP requests to one of several nodes. It uses a node until that node fails. */
export class NodePool {
  readonly urls: readonly string[];
  readonly trust: Trust;
  readonly comparer = new NodeComparer(this);
  /** The index of the selected node in urls. */
  currentIndex = 0;
  readonly #timeoutMs: number;
  readonly #closeController = new AbortController();
  /** The nodes that have reported the pinned network since they were last unreachable, each with its genesis hash. */
  readonly #verifiedUrls = new Map<string, string>();
  /** The unanswered probe of each node. */
  readonly #statusReads = new Map<string, Promise<StatusAnswer>>();

  constructor({ urls, timeoutMs, ...options }: PoolOptions) {
    if (!Array.isArray(urls)) throw new BadRequest(`urls has type ${typeof urls}, expected an array`);
    this.urls = [...new Set(urls.map(normalizeUrl))];
    if (this.nodeCount === 0) throw new BadRequest("urls is empty, expected the URL of at least one node");
    this.#timeoutMs = timeoutMs ?? DEFAULT_TIMEOUT_MS;
    this.trust = new Trust(this.urls, options);
  }

  get currentUrl(): string {
    return this.urls[this.currentIndex] as string;
  }

  get nodeCount(): number {
    return this.urls.length;
  }

  /** Aborts, with a ClientClosed error as its reason, when the pool is closed. */
  get closeSignal(): AbortSignal {
    return this.#closeController.signal;
  }

  /** Selects replacement, by default the node after failedUrl, unless a concurrent request has already left that node. */
  reportFailure(failedUrl: string, replacement = this.#listFromCurrent()[1] ?? failedUrl): void {
    if (failedUrl === this.currentUrl) this.currentIndex = this.urls.indexOf(replacement);
  }

  /** Tries each node at most once. Returns a stale response only if no node gives a current one. */
  async get<T>(path: string, timeoutMs?: number): Promise<T> {
    const failures: NetworkError[] = [];
    let staleResponse: T | undefined;
    for (const url of this.#iterateNodes()) {
      try {
        const response = await this.#sendRequest<T & { stale?: boolean }>(url, path, {}, timeoutMs);
        if (!response.stale) return response;
        staleResponse ??= response;
        this.reportFailure(url);
      } catch (error) {
        if (!(error instanceof NetworkError)) throw error;
        failures.push(error);
      }
    }
    if (staleResponse) return staleResponse;
    rejectOtherExchange(failures);
    const retryAfterMs = failures.map(getRetryAfterMs).find((delayMs) => delayMs !== undefined);
    const cause = (failures.find(isHistoryUnavailable) ?? failures.find(isBehind))?.cause;
    throw new NetworkError(failures.map(getErrorMessage).join("; "), { retryAfterMs, cause });
  }

  /** Calls read for one node after another until it succeeds, for responses that must come from the same node. */
  async readFromOneNode<T>(read: (get: <Body>(path: string) => Promise<Body>, url: string) => Promise<T>): Promise<T> {
    const failures: unknown[] = [];
    for (const url of this.#iterateNodes()) {
      try {
        return await read((path) => this.getFromNode(url, path), url);
      } catch (error) {
        if (error instanceof BadResponse) this.reportFailure(url);
        failures.push(error);
      }
    }
    rejectOtherExchange(failures);
    const isDeclined = (error: unknown): boolean => getRetryAfterMs(error) !== undefined;
    throw failures.find((error) => error instanceof BadResponse) ?? failures.find(isDeclined) ?? failures[0];
  }

  /**
   * Reads path from the selected node and the next ones at once, to check a statement that no proof supports. It passes each
   * answer to addAnswer, until that returns true, each node has answered or failed, or POLL_TIMEOUT_MS has passed. It changes no selection.
   */
  async pollNodes<T>(path: string, addAnswer: (answer: T) => boolean): Promise<void> {
    const controller = new AbortController();
    const signal = AbortSignal.any([this.closeSignal, controller.signal]);
    // Without a listener of its own, Node.js can collect a timeout's signal before it aborts.
    AbortSignal.timeout(POLL_TIMEOUT_MS).addEventListener("abort", () => controller.abort());
    const readAnswer = async (url: string): Promise<void> => {
      const answer = (await (await this.#fetchResponse(url, path, { signal })).json()) as T;
      if (!signal.aborted && addAnswer(answer)) controller.abort();
    };
    await Promise.allSettled(this.#listFromCurrent().slice(0, POLLED_NODES_MAX).map(readAnswer));
  }

  /** waitMs is for how long path asks the node to hold the request. */
  getFromNode<T>(url: string, path: string, waitMs = 0): Promise<T> {
    return this.#sendRequest(url, path, {}, Math.min(TIMEOUT_MS_MAX, this.#timeoutMs + waitMs));
  }

  /** Makes one request, which has no effect on the selection. */
  async fetchStatus(url: string, timeoutMs: number): Promise<wire.Status> {
    const signal = AbortSignal.any([this.closeSignal, AbortSignal.timeout(timeoutMs)]);
    const status = (await (await this.#fetchResponse(url, "/v1/status", { signal })).json()) as wire.Status;
    if (!Number.isSafeInteger(status.height)) throw new BadResponse("the status has no height");
    return status;
  }

  /** Tries one node only: after a NetworkError the caller must assume that the request may have taken effect. */
  post<T>(path: string, body: object): Promise<T> {
    return this.#sendRequest(this.currentUrl, path, buildPost(body));
  }

  /** Yields the lines of a submission to the node at url. The caller detects a silent node, and selects the next. */
  async *readUpdates(url: string, body: object, signal: AbortSignal): AsyncGenerator<wire.SubmissionUpdate, void> {
    try {
      await this.#verifyNode(url, signal);
      const request = buildPost(body, await this.#requireGenesis(url, signal));
      const response = await this.#fetchResponse(url, "/v1/submissions", { ...request, signal });
      for await (const line of readLines(response.body ?? new ReadableStream())) {
        const update = JSON.parse(line) as wire.SubmissionUpdate;
        if (!Number.isSafeInteger(update.height)) throw new Error("a line of the response has no height");
        this.trust.recordHead(url, update.head);
        yield update;
      }
    } catch (error) {
      signal.throwIfAborted();
      throw this.#recordFailure(url, error);
    }
  }

  /** Probes the node at url every intervalMs until signal aborts. Calls onReplaced once a live node has replaced it. */
  watchNode(url: string, intervalMs: number, signal: AbortSignal, onReplaced: () => void): void {
    if (this.nodeCount === 1) return;
    const checkNode = async (): Promise<void> => {
      if ((await this.#replaceFailedNode(url, true, signal)) === "unavailable") onReplaced();
      else if (!signal.aborted) timer = setTimeout(() => void checkNode(), intervalMs);
    };
    let timer = setTimeout(() => void checkNode(), intervalMs);
    signal.addEventListener("abort", () => clearTimeout(timer));
  }

  /** Checks a node to which a stream has connected. It may have restarted with another exchange since its last check. */
  async checkStreamNode(url: string, needsProbe: boolean): Promise<NodeState | "other_exchange"> {
    this.#verifiedUrls.delete(url);
    try {
      await this.#verifyNode(url, AbortSignal.timeout(this.#timeoutMs));
    } catch (error) {
      return error instanceof InvalidProof ? "other_exchange" : "unavailable";
    }
    return needsProbe ? this.#replaceFailedNode(url, false) : "current";
  }

  /** Records that the node at url serves another exchange, and returns the error of its requests. */
  reportOtherExchange(url: string): Error {
    return this.#recordFailure(url, new InvalidProof(OTHER_EXCHANGE_MESSAGE));
  }

  close(): void {
    this.#closeController.abort(new ClientClosed("the client is closed"));
  }

  async #sendRequest<T>(url: string, path: string, init: RequestInit, timeoutMs = this.#timeoutMs): Promise<T> {
    this.closeSignal.throwIfAborted();
    const controller = new AbortController();
    const abortRequest = (cause: string): void => controller.abort(new Error(cause));
    const timer = setTimeout(() => abortRequest(`no response within ${timeoutMs} ms`), timeoutMs);
    this.watchNode(url, REQUEST_PROBE_INTERVAL_MS, controller.signal, () =>
      abortRequest("it is unresponsive or stale, and another node is live"),
    );
    try {
      const network = await this.#verifyNode(url, controller.signal);
      if (network && path === NETWORK_PATH) return network as T;
      const response = await this.#fetchResponse(url, path, { ...init, signal: controller.signal });
      const isCsv = response.headers.get("Content-Type")?.startsWith("text/csv");
      return (await (isCsv ? response.text() : response.json())) as T;
    } catch (error) {
      if (!(error instanceof ExchangeError)) this.reportFailure(url);
      throw this.#recordFailure(url, error);
    } finally {
      clearTimeout(timer);
      controller.abort();
    }
  }

  async #fetchResponse(url: string, path: string, init: RequestInit): Promise<Response> {
    const response = await fetch(url + path, init);
    this.trust.recordHead(url, response.headers.get(HEAD_HEADER));
    if (!response.ok) throw await decodeError(response);
    return response;
  }

  /** Checks the node's network before its first use. Returns the network if it had to read it. */
  async #verifyNode(url: string, signal: AbortSignal): Promise<wire.Network | undefined> {
    if (!this.trust.isPinned || this.#verifiedUrls.has(url)) return undefined;
    const network = (await (await this.#fetchResponse(url, NETWORK_PATH, { signal })).json()) as wire.Network;
    this.trust.checkNetwork(network);
    this.#verifiedUrls.set(url, network.genesis_hash);
    return network;
  }

  /**
   * Returns the headers with which a node refuses a submission if it has restarted with another exchange since its check.
   * An earlier release would fail a browser's preflight for them, so a page of another origin reads the network instead.
   */
  async #requireGenesis(url: string, signal: AbortSignal): Promise<Record<string, string>> {
    const genesisHash = this.#verifiedUrls.get(url) ?? this.trust.reportedNetwork?.genesis_hash;
    if (!genesisHash) return {};
    const isCrossOrigin = "location" in globalThis && location.origin !== new URL(url).origin;
    if (!isCrossOrigin) return { [GENESIS_HEADER]: genesisHash };
    const network = (await (await this.#fetchResponse(url, NETWORK_PATH, { signal })).json()) as wire.Network;
    if (network.genesis_hash !== genesisHash) throw new InvalidProof(OTHER_EXCHANGE_MESSAGE);
    return {};
  }

  /** Returns an ExchangeError, which every node would repeat, unchanged. Any other failure is that of the node. */
  #recordFailure(url: string, error: unknown): Error {
    if (error instanceof ExchangeError) return error;
    // A node that did not answer may return with another exchange.
    if (!(error instanceof NetworkError)) this.#verifiedUrls.delete(url);
    // The rest of the URL may hold a credential.
    const message = `node ${new URL(url).origin}: ${getErrorMessage(error)}`;
    return new NetworkError(message, error instanceof NetworkError ? error : { cause: error });
  }

  /** Keeps the node at url if it passes a probe, and else selects the first other one that does, if any. */
  async #replaceFailedNode(url: string, acceptsRateLimit: boolean, signal?: AbortSignal): Promise<NodeState> {
    if ((await this.#probeNode(url, acceptsRateLimit)) || signal?.aborted) return "current";
    const candidates = this.#listFromCurrent().filter((other) => other !== url);
    const probes = candidates.slice(0, PROBED_NODES_MAX).map(async (other) => {
      if (await this.#probeNode(other, acceptsRateLimit)) return other;
      throw new NetworkError("the node is not live");
    });
    const replacement = await Promise.any(probes).catch(() => undefined);
    if (replacement === undefined || signal?.aborted) return "stale";
    this.reportFailure(url, replacement);
    return "unavailable";
  }

  /**
   * Reports whether the node answers in time with a status that isSelectable. A node that limits this client's rate may
   * be stale, but it completes the requests that it has admitted, so it passes with acceptsRateLimit.
   */
  async #probeNode(url: string, acceptsRateLimit: boolean): Promise<boolean> {
    let timer: ReturnType<typeof setTimeout> | undefined;
    const timeout = new Promise<undefined>((resolve) => (timer = setTimeout(resolve, PROBE_TIMEOUT_MS)));
    const answer = await Promise.race([this.#joinStatusRead(url), timeout]);
    clearTimeout(timer);
    return answer === "selectable" || (acceptsRateLimit && answer === "rate_limited");
  }

  /** The request outlasts its probe and serves later ones. A busy node must read an abandoned request anyway. */
  #joinStatusRead(url: string): Promise<StatusAnswer> {
    let answer = this.#statusReads.get(url);
    if (!answer) {
      const signal = AbortSignal.any([this.closeSignal, AbortSignal.timeout(STATUS_READ_TIMEOUT_MS)]);
      answer = readStatus(url, signal).finally(() => this.#statusReads.delete(url));
      this.#statusReads.set(url, answer);
    }
    return answer;
  }

  /** Yields each node once. A failure has selected the next node, or one that is known to be live. */
  *#iterateNodes(): Generator<string> {
    const untried = new Set(this.urls);
    while (untried.size > 0) {
      const url = this.#listFromCurrent().find((candidate) => untried.has(candidate)) as string;
      untried.delete(url);
      yield url;
    }
  }

  #listFromCurrent(): string[] {
    return [...this.urls.slice(this.currentIndex), ...this.urls.slice(0, this.currentIndex)];
  }
}

/** Throws BadRequest if every node has failed because it contradicts the options networkId or custodyAddress. */
function rejectOtherExchange(failures: unknown[]): void {
  if (failures.every(isOtherExchange)) {
    throw new BadRequest(failures.map(getErrorMessage).join("; "));
  }
}

async function readStatus(url: string, signal: AbortSignal): Promise<StatusAnswer> {
  try {
    const response = await fetch(`${url}/v1/status`, { signal });
    if (isSelectable((await response.json()) as wire.Status)) return "selectable";
    return response.status === 429 ? "rate_limited" : "failed";
  } catch {
    return "failed";
  }
}

/** The error omits url, which may hold a credential. */
function normalizeUrl(url: string, index: number): string {
  if (!/^https?:\/\/[^@?#/]+(\/[^?#]*)?$/.test(url) || !URL.canParse(url)) {
    const expected = "a URL such as http://127.0.0.1:8700, without a user, a query or a fragment";
    throw new BadRequest(`urls[${index}] is invalid, expected ${expected}`);
  }
  return url.replace(/\/$/, "");
}

/** A body that is not a node's error object, such as a proxy's error page, counts as a failure of that node. */
async function decodeError(response: Response): Promise<Error> {
  const body = (await response.json().catch(() => undefined)) as Partial<wire.Error> | undefined;
  if (!body?.code || !body.detail) return new Error(body?.detail ?? `HTTP status ${response.status}`);
  if (body.code === "other_exchange") return new InvalidProof(OTHER_EXCHANGE_MESSAGE);
  const refusal = convertRefusal({ ...(body as wire.Error), status: response.status });
  if (!isRetryableStatus(response.status)) return refusal;
  const retryAfterMs = [429, 503].includes(response.status)
    ? Math.min(body.retry_after_ms ?? 0, RETRY_AFTER_MS_MAX)
    : undefined;
  return new NetworkError(body.detail, { cause: refusal, retryAfterMs, pausesOrders: body.pause_orders });
}

function buildPost(body: object, headers?: Record<string, string>): RequestInit {
  return { method: "POST", headers: { "Content-Type": "application/json", ...headers }, body: JSON.stringify(body) };
}
