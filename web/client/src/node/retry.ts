import { NetworkError } from "../errors.js";

/** The delay doubles up to this multiple of the first. */
const DELAY_FACTOR_MAX = 8;

export interface RetryPolicy {
  /** The delay after every node has failed once. */
  firstDelayMs: number;
  /** For how long a transaction is offered to nodes that decline it as overloaded. */
  submitTimeoutMs: number;
}

/** Returns the delay after roundCount rounds in which every node failed. */
export function computeRetryDelayMs({ firstDelayMs }: RetryPolicy, roundCount: number, failure?: unknown): number {
  const delayMs = addJitter(firstDelayMs * Math.min(DELAY_FACTOR_MAX, 2 ** (roundCount - 1)));
  return Math.max(delayMs, getRetryAfterMs(failure) ?? 0);
}

/** The jitter spreads the clients of one node. */
export function addJitter(delayMs: number): number {
  return (delayMs * (1 + Math.random())) / 2;
}

/** Returns a number only if a node declined the request with status 429 or 503. */
export function getRetryAfterMs(failure: unknown): number | undefined {
  return failure instanceof NetworkError ? failure.retryAfterMs : undefined;
}

/** Repeats read while nodes decline it with status 429 or 503, for up to policy.submitTimeoutMs. */
export async function retryDeclinedRead<T>(policy: RetryPolicy, read: () => Promise<T>): Promise<T> {
  const deadlineMs = Date.now() + policy.submitTimeoutMs;
  for (let roundCount = 1; ; roundCount++) {
    try {
      return await read();
    } catch (error) {
      const delayMs = computeRetryDelayMs(policy, roundCount, error);
      if (getRetryAfterMs(error) === undefined || Date.now() + delayMs > deadlineMs) throw error;
      await waitForDelay(delayMs);
    }
  }
}

/** Resolves after delayMs, or as soon as signal aborts. */
export function waitForDelay(delayMs: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const endWait = (): void => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", endWait);
      resolve();
    };
    const timer = setTimeout(endWait, signal?.aborted ? 0 : delayMs);
    signal?.addEventListener("abort", endWait);
  });
}

/** Resolves once promise has settled, or after timeoutMs. */
export async function waitWithTimeout(promise: Promise<unknown>, timeoutMs: number): Promise<void> {
  const controller = new AbortController();
  await Promise.race([Promise.allSettled([promise]), waitForDelay(timeoutMs, controller.signal)]);
  controller.abort();
}
