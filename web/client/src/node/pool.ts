import {
  BadRequest,
  BadResponse,
  ClientClosed,
  convertRefusal,
  ExchangeError,
  getErrorMessage,
  KalderaError,
  NetworkError,
} from "../errors.js";
import type * as wire from "../wire/index.js";
import { readLines } from "./lines.js";
import { getRetryAfterMs, requestsPause } from "./retry.js";
import { isSelectable } from "./status.js";

/** Longer than the 5 s for which a node may hold a request that has min_height. */
const DEFAULT_TIMEOUT_MS = 8000;
// A paused node accepts connections and never answers. A short timeout would also fail slow links and long
// requests, so the pool leaves a silent node early only for one that has answered the same probe.
const REQUEST_PROBE_INTERVAL_MS = 400;
const PROBE_TIMEOUT_MS = 500;
/** A node that has just answered over a slow link must not count as stale. */
const ABSENCE_PROBE_TIMEOUT_MS = 3000;
const PROBED_NODES_MAX = 8;
/** A node sends the first update of a submission within a second. */
const FIRST_UPDATE_PROBE_INTERVAL_MS = 1500;
/** Each update announces the time of the next. A node that is later by this much counts as lost. */
const UPDATE_MARGIN_MS = 1000;
// No node can make the client wait for longer than these.
const RETRY_AFTER_MS_MAX = 10_000;
const UPDATE_INTERVAL_MS_MAX = 20_000;
/** No honest node that calls itself current is this far behind a true height. */
export const HEIGHT_MARGIN_BLOCKS = 20;
const NETWORK_PATH = "/v1/network";

export interface PoolOptions {
  /** The base URLs of nodes of one network, in order of preference. */
  urls: string[];
  /** The timeout of one request to one node. */
  timeoutMs?: number;
  /** If set, a node that reports another custody address is refused, so it cannot redirect deposits. */
  custodyAddress?: string;
}

/** A node's exchange has another custody address than PoolOptions.custodyAddress. */
class CustodyMismatch extends Error {}

/** Reports whether a request that got this HTTP status may succeed later or on another node. */
export function isRetryableStatus(status: number): boolean {
  return status === 429 || status >= 500;
}

/** Reports whether a node lacked the block that a read needs. */
export function isBehind(error: unknown): boolean {
  return hasRefusalCode(error, "behind");
}

/** Reports whether a node had not yet backfilled the history that a read needs. */
export function isHistoryUnavailable(error: unknown): boolean {
  return hasRefusalCode(error, "history_unavailable");
}

/** For a lookup whose caller treats a record that no node can rule out like an absent one. */
export function ignoreHistoryUnavailable(error: unknown): undefined {
  if (!isHistoryUnavailable(error)) throw error;
}

function hasRefusalCode(error: unknown, code: string): boolean {
  return error instanceof NetworkError && error.cause instanceof ExchangeError && error.cause.code === code;
}

/** Sends HTTP requests to one of several nodes. It uses a node until that node fails. */
export class NodePool {
  readonly #urls: string[];
  readonly #timeoutMs: number;
  readonly #closeController = new AbortController();
  readonly #custodyAddress: string | undefined;
  /** The nodes that have reported #custodyAddress since they were last unreachable. */
  readonly #verifiedUrls = new Set<string>();
  #currentUrl: string;

  constructor({ urls, timeoutMs, custodyAddress }: PoolOptions) {
    if (!Array.isArray(urls)) throw new BadRequest(`urls has type ${typeof urls}, expected an array`);
    this.#urls = [...new Set(urls.map(normalizeUrl))];
    if (this.#urls[0] === undefined) {
      throw new BadRequest("urls is empty, expected the URL of at least one node");
    }
    this.#currentUrl = this.#urls[0];
    this.#timeoutMs = timeoutMs ?? DEFAULT_TIMEOUT_MS;
    this.#custodyAddress = custodyAddress?.toLowerCase();
  }

  get urls(): readonly string[] {
    return this.#urls;
  }

  /** PoolOptions.custodyAddress in lower case. */
  get custodyAddress(): string | undefined {
    return this.#custodyAddress;
  }

  get currentUrl(): string {
    return this.#currentUrl;
  }

  get nodeCount(): number {
    return this.#urls.length;
  }

  /** Aborts, with a ClientClosed error as its reason, when the pool is closed. */
  get closeSignal(): AbortSignal {
    return this.#closeController.signal;
  }

  /** Selects the node after failedUrl, unless a concurrent request has already left that node. */
  reportFailure(failedUrl: string): void {
    if (failedUrl === this.#currentUrl) {
      this.#currentUrl = this.#listFromCurrent()[1] ?? failedUrl;
    }
  }

  /**
   * Tries each node at most once. Returns a stale response only if no node gives a current one. With checksAbsence, it
   * accepts not_found only from a current node or from all nodes, since stale nodes of earlier releases answer it too.
   */
  async get<T>(path: string, timeoutMs?: number, checksAbsence = false): Promise<T> {
    let absenceCount = 0;
    const failures: NetworkError[] = [];
    let staleResponse: T | undefined;
    for (const url of this.#iterateNodes()) {
      try {
        const response = await this.#sendRequest<T & { stale?: boolean }>(url, path, {}, timeoutMs);
        if (!response.stale) return response;
        staleResponse ??= response;
        this.reportFailure(url);
      } catch (error) {
        if (checksAbsence && isNotFound(error) && ++absenceCount < this.nodeCount) {
          if (isCurrent(await probeNode(url, ABSENCE_PROBE_TIMEOUT_MS))) throw error;
          this.reportFailure(url);
          const cause = new ExchangeError("it lacks the record, but may be outdated", 503, "history_unavailable");
          failures.push(new NetworkError(`${url}: ${cause.message}`, { cause }));
          continue;
        }
        if (!(error instanceof NetworkError)) throw error;
        failures.push(error);
      }
    }
    if (staleResponse) return staleResponse;
    rejectOtherExchange(failures);
    const retryAfterMs = failures.map(getRetryAfterMs).find((delayMs) => delayMs !== undefined);
    throw new NetworkError(failures.map(getErrorMessage).join("; "), {
      retryAfterMs,
      cause: (failures.find(isBehind) ?? failures.find(isHistoryUnavailable))?.cause,
    });
  }

  /**
   * Returns height, unless at most one node has nearly reached it and a current node has not. It then returns the
   * highest such head that a second node has nearly reached, or else the highest.
   */
  async confirmHeight(height: number): Promise<number> {
    const results = await Promise.allSettled(this.#urls.map((url) => this.getFromNode<wire.Status>(url, "/v1/status")));
    const statuses = results.flatMap((result) => (result.status === "fulfilled" ? [result.value] : []));
    const lower = statuses.filter((status) => status.height + HEIGHT_MARGIN_BLOCKS < height);
    const current = lower.filter(({ state, stale }) => state === "live" && !stale);
    if (statuses.length - lower.length > 1 || current.length === 0) return height;
    const heads = current.map((status) => status.height).sort((left, right) => right - left);
    const confirmed = heads.find((head, index) => head - (heads[index + 1] ?? -Infinity) <= HEIGHT_MARGIN_BLOCKS);
    return confirmed ?? Math.max(...heads);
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

  getFromNode<T>(url: string, path: string): Promise<T> {
    return this.#sendRequest(url, path, {});
  }

  /** Tries one node only: after a NetworkError the caller must assume that the request may have taken effect. */
  post<T>(path: string, body: object): Promise<T> {
    return this.#sendRequest(this.#currentUrl, path, buildPost(body));
  }

  /**
   * Yields the lines of a submission, or without body those of a wait, from the node at url. It throws a NetworkError
   * if the node fails or a line is overdue. The caller selects the next node and retries.
   */
  async *readUpdates(
    url: string,
    path: string,
    signal: AbortSignal,
    body?: object,
  ): AsyncGenerator<wire.SubmissionUpdate, void> {
    signal.throwIfAborted();
    const [controller, probeController] = [new AbortController(), new AbortController()];
    const abortRequest = (): void => controller.abort(new Error("it stopped responding"));
    let timer = setTimeout(abortRequest, this.#timeoutMs);
    signal.addEventListener("abort", abortRequest);
    this.watchNode(url, FIRST_UPDATE_PROBE_INTERVAL_MS, probeController.signal, abortRequest);
    try {
      await this.#verifyNode(url, controller.signal);
      const response = await fetch(url + path, { ...(body && buildPost(body)), signal: controller.signal });
      if (!response.ok || !response.body) throw await decodeError(response);
      for await (const line of readLines(response.body)) {
        const update = JSON.parse(line) as wire.SubmissionUpdate;
        if (!Number.isSafeInteger(update.height)) throw new Error("a line of the response has no height");
        probeController.abort();
        clearTimeout(timer);
        const intervalMs = Math.min(update.next_update_ms ?? 0, UPDATE_INTERVAL_MS_MAX);
        timer = setTimeout(abortRequest, intervalMs + UPDATE_MARGIN_MS);
        yield update;
      }
    } catch (error) {
      signal.throwIfAborted();
      throw this.#recordFailure(url, error);
    } finally {
      clearTimeout(timer);
      signal.removeEventListener("abort", abortRequest);
      probeController.abort();
      controller.abort();
    }
  }

  /** Probes the node at url every intervalMs until signal aborts. Calls onReplaced once a live node has replaced it. */
  watchNode(url: string, intervalMs: number, signal: AbortSignal, onReplaced: () => void): void {
    if (this.nodeCount === 1) return;
    const checkNode = async (): Promise<void> => {
      const keepsNode = isServing(await probeNode(url)) || signal.aborted;
      const replacement = keepsNode ? undefined : await this.#findNode(url, isServing);
      if (signal.aborted) return;
      if (replacement === undefined) {
        timer = setTimeout(() => void checkNode(), intervalMs);
        return;
      }
      if (this.#currentUrl === url) this.#currentUrl = replacement;
      onReplaced();
    };
    let timer = setTimeout(() => void checkNode(), intervalMs);
    signal.addEventListener("abort", () => clearTimeout(timer));
  }

  /** Like leaveStaleNode, after a new check of the custody address, for a stream that has connected to url. */
  async checkStreamNode(
    url: string,
    needsProbe: boolean,
  ): Promise<"current" | "stale" | "unavailable" | "other_exchange"> {
    if (this.#custodyAddress !== undefined) {
      // The node may have restarted with another exchange since its last check.
      this.#verifiedUrls.delete(url);
      try {
        await this.#verifyNode(url, AbortSignal.timeout(this.#timeoutMs));
      } catch (error) {
        return error instanceof CustodyMismatch ? "other_exchange" : "unavailable";
      }
    }
    return needsProbe ? this.#leaveStaleNode(url) : "current";
  }

  /** Probes the node at url. Unless it shows that it is current, it is unavailable if another does, and else stale. */
  async #leaveStaleNode(url: string): Promise<"current" | "stale" | "unavailable"> {
    if (isCurrent(await probeNode(url))) return "current";
    const replacement = await this.#findNode(url, isCurrent);
    if (replacement === undefined) return "stale";
    if (this.#currentUrl === url) this.#currentUrl = replacement;
    return "unavailable";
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
      const response = await fetch(url + path, { ...init, signal: controller.signal });
      if (!response.ok) throw await decodeError(response);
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

  /** Checks the node's custody address before its first use. Returns the network if it had to read it. */
  async #verifyNode(url: string, signal: AbortSignal): Promise<wire.Network | undefined> {
    if (this.#custodyAddress === undefined || this.#verifiedUrls.has(url)) return undefined;
    const response = await fetch(url + NETWORK_PATH, { signal });
    if (!response.ok) throw await decodeError(response);
    const network = (await response.json()) as wire.Network;
    if (network.custody_address !== this.#custodyAddress) {
      throw new CustodyMismatch(
        `it reports custody address ${network.custody_address}, expected ${this.#custodyAddress}`,
      );
    }
    this.#verifiedUrls.add(url);
    return network;
  }

  /** A node that did not answer may return with another exchange. */
  #recordFailure(url: string, error: unknown): Error {
    if (!(error instanceof KalderaError)) this.#verifiedUrls.delete(url);
    return convertFailure(url, error);
  }

  /** Probes other nodes concurrently, and resolves to the first whose result isAccepted. */
  #findNode(excludedUrl: string, isAccepted: (result: ProbeResult) => boolean): Promise<string | undefined> {
    const candidates = this.#listFromCurrent().filter((url) => url !== excludedUrl);
    const probes = candidates.slice(0, PROBED_NODES_MAX).map(async (url) => {
      if (isAccepted(await probeNode(url))) return url;
      throw new NetworkError("the node is not live");
    });
    return Promise.any(probes).catch(() => undefined);
  }

  /** Yields each node once. A failure has selected the next node, or one that is known to be live. */
  *#iterateNodes(): Generator<string> {
    const untried = new Set(this.#urls);
    while (untried.size > 0) {
      const url = this.#listFromCurrent().find((candidate) => untried.has(candidate)) as string;
      untried.delete(url);
      yield url;
    }
  }

  #listFromCurrent(): string[] {
    const index = this.#urls.indexOf(this.#currentUrl);
    return [...this.#urls.slice(index), ...this.#urls.slice(0, index)];
  }
}

/** Throws BadRequest if every node has failed because it contradicts the option custodyAddress. */
function rejectOtherExchange(failures: unknown[]): void {
  if (failures.every((error) => error instanceof NetworkError && error.cause instanceof CustodyMismatch)) {
    throw new BadRequest(failures.map(getErrorMessage).join("; "));
  }
}

type ProbeResult = "current" | "rate_limited" | "unavailable";

/** A node is current if it answers within timeoutMs with a status that isSelectable. */
async function probeNode(url: string, timeoutMs = PROBE_TIMEOUT_MS): Promise<ProbeResult> {
  try {
    const response = await fetch(`${url}/v1/status`, { signal: AbortSignal.timeout(timeoutMs) });
    if (isSelectable((await response.json()) as wire.Status)) return "current";
    return response.status === 429 ? "rate_limited" : "unavailable";
  } catch {
    return "unavailable";
  }
}

function isCurrent(result: ProbeResult): boolean {
  return result === "current";
}

/** A node that limits this client's rate may be stale, but it is running and completes the requests that it has admitted. */
function isServing(result: ProbeResult): boolean {
  return result !== "unavailable";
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
  const refusal = convertRefusal({ detail: body.detail, status: response.status, code: body.code });
  if (!isRetryableStatus(response.status)) return refusal;
  const retryAfterMs = [429, 503].includes(response.status)
    ? Math.min(body.retry_after_ms ?? 0, RETRY_AFTER_MS_MAX)
    : undefined;
  return new NetworkError(body.detail, { cause: refusal, retryAfterMs, pausesOrders: body.pause_orders });
}

/** Returns an ExchangeError, which every node would repeat, unchanged. Any other failure is that of the node. */
function convertFailure(url: string, error: unknown): Error {
  if (error instanceof ExchangeError) return error;
  // The rest of the URL may hold a credential.
  const message = `node ${new URL(url).origin}: ${getErrorMessage(error)}`;
  const cause = error instanceof NetworkError ? error.cause : error;
  return new NetworkError(message, { cause, retryAfterMs: getRetryAfterMs(error), pausesOrders: requestsPause(error) });
}

function buildPost(body: object): RequestInit {
  return { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(body) };
}

export function isNotFound(error: unknown): boolean {
  return error instanceof ExchangeError && error.code === "not_found";
}
