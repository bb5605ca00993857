import { BadRequest, ClientClosed, ExchangeError, getErrorMessage, NetworkError } from "../errors.js";
import type * as wire from "../wire/index.js";

/** Longer than the 5 s for which a node may hold a request that has min_height. */
const DEFAULT_TIMEOUT_MS = 8000;

export interface PoolOptions {
  /** The base URLs of nodes of one network, in order of preference. */
  urls: string[];
  /** The timeout of one request to one node. */
  timeoutMs?: number;
}

/** Reports whether a request that got this HTTP status may succeed later or on another node. */
export function isRetryableStatus(status: number): boolean {
  return status === 429 || status >= 500;
}

/** Sends HTTP requests to one of several nodes. It uses a node until that node fails. */
export class NodePool {
  readonly #urls: string[];
  readonly #timeoutMs: number;
  readonly #closeController = new AbortController();
  #currentUrl: string;

  constructor({ urls, timeoutMs = DEFAULT_TIMEOUT_MS }: PoolOptions) {
    this.#urls = [...new Set(urls.map(normalizeUrl))];
    if (this.#urls[0] === undefined) {
      throw new BadRequest("urls is empty, expected the URL of at least one node");
    }
    this.#currentUrl = this.#urls[0];
    this.#timeoutMs = timeoutMs;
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

  /** Tries each node at most once. Returns a stale response only if no node gives a current one. */
  async get<T>(path: string): Promise<T> {
    const failures: string[] = [];
    let staleResponse: T | undefined;
    for (const url of this.#listFromCurrent()) {
      try {
        const response = await this.#sendRequest<T & { stale?: boolean }>(url, path, {});
        if (!response.stale) return response;
        staleResponse ??= response;
        this.reportFailure(url);
      } catch (error) {
        if (!(error instanceof NetworkError)) throw error;
        failures.push(error.message);
      }
    }
    if (staleResponse) return staleResponse;
    throw new NetworkError(failures.join("; "));
  }

  /** Tries one node only: after a NetworkError the caller must assume that the request may have taken effect. */
  post<T>(path: string, body: object): Promise<T> {
    const headers = { "Content-Type": "application/json" };
    return this.#sendRequest(this.#currentUrl, path, { method: "POST", headers, body: JSON.stringify(body) });
  }

  close(): void {
    this.#closeController.abort(new ClientClosed("the client is closed"));
  }

  async #sendRequest<T>(url: string, path: string, init: RequestInit): Promise<T> {
    this.closeSignal.throwIfAborted();
    try {
      const response = await fetch(url + path, { ...init, signal: AbortSignal.timeout(this.#timeoutMs) });
      if (!response.ok) throw await decodeError(response);
      return (await response.json()) as T;
    } catch (error) {
      if (error instanceof ExchangeError && !isRetryableStatus(error.status)) throw error;
      this.reportFailure(url);
      throw new NetworkError(`node ${url}: ${getErrorMessage(error)}`, { cause: error });
    }
  }

  #listFromCurrent(): string[] {
    const index = this.#urls.indexOf(this.#currentUrl);
    return [...this.#urls.slice(index), ...this.#urls.slice(0, index)];
  }
}

function normalizeUrl(url: string): string {
  if (!/^https?:\/\//.test(url) || !URL.canParse(url)) {
    throw new BadRequest(`node URL ${JSON.stringify(url)} is invalid, expected one such as http://127.0.0.1:8700`);
  }
  return url.replace(/\/$/, "");
}

/** A body that is not a node's error object, such as a proxy's error page, counts as a failure of that node. */
async function decodeError(response: Response): Promise<Error> {
  const body = (await response.json().catch(() => undefined)) as Partial<wire.Error> | undefined;
  return body?.code && body.detail
    ? new ExchangeError(body.detail, response.status, body.code)
    : new Error(body?.detail ?? `HTTP status ${response.status}`);
}
