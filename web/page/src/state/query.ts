import { useCallback, useEffect, useState } from "preact/hooks";
import { formatError } from "../format";
import { subscribeToAccount } from "./account-changes";
import { createCoalescedTask } from "./coalesce";
import {
  blockRevision,
  isLive,
  isPolling,
  isVisible,
  pollStartMs,
  reloadRevision,
  scaleToLedgerPace,
  status,
} from "./node";
import { findProvisionalParts } from "./provisional";

const RETRY_DELAY_MS_MIN = 2000;
const RETRY_DELAY_MS_MAX = 30_000;
/** A devnet may produce blocks much faster than anyone can read them. */
const RELOAD_GAP_MS = 200;
export const ACCOUNT_AGE_MS_MAX = 5000;
export const LATE_ACCOUNT_ERROR = "The node is late in reading this account.";

/** For data that no stream topic covers, in a view that the user has opened to watch it. */
export const FOREGROUND_SCHEDULE = { intervalMs: 9000 };
/** For data that can change without a message of the account's topic, but rarely does. */
export const BACKGROUND_SCHEDULE = { intervalMs: 60_000 };

/** After a failed refresh both fields are set: data is then the last successful result. */
export interface Query<T> {
  data?: T;
  error?: string;
}

/** When data is read again, apart from after a gap in the stream, and once a record in it has become final. */
export interface Schedule<T = unknown> {
  /** After each block or fork that changes this account. Data that is ACCOUNT_AGE_MS_MAX late gets an error. */
  account?: string;
  /** After a block, but no sooner than this time, at the pace of the ledger, after the last read. */
  intervalMs?: number;
  /** Whenever this number changes. */
  revision?: number;
  /** With the backoff of a failed read, if this returns true for the data. Its identity must be stable. */
  needsRetry?: (data: T) => boolean;
}

/**
 * Loads data now, and again by schedule. Views never patch what they hold, so a fork or a missed
 * message needs no special case. A result for earlier dependencies is never returned.
 */
export function useQuery<T>(loadData: () => Promise<T>, dependencies: unknown[], schedule: Schedule<T>): Query<T> {
  // eslint-disable-next-line react-hooks/exhaustive-deps -- The rule checks the callers of useQuery instead.
  const loader = useCallback(loadData, dependencies);
  const [state, setState] = useState<Query<T> & { loader?: unknown }>({});
  const { account, intervalMs, revision, needsRetry } = schedule;
  useEffect(
    () =>
      startQuery(loader, { account, intervalMs, needsRetry }, (result) =>
        setState((previous) => ({ ...(previous.loader === loader && previous), ...result, loader })),
      ),
    [loader, account, intervalMs, revision, needsRetry],
  );
  return state.loader === loader ? state : {};
}

/** Returns the function that stops the query. */
export function startQuery<T>(
  loadData: () => Promise<T>,
  schedule: Schedule<T>,
  onResult: (result: Query<T>) => void,
): () => void {
  let [isStopped, isDeferred, failureCount, loadTimeMs] = [false, false, 0, Infinity];
  let provisional = findProvisionalParts(undefined);
  let reloadTimer: number | undefined;
  let hasCurrentData = false;
  /** Since when the data may be outdated, according to the requests for the running read and for the next one. */
  let [runningRequestMs, nextRequestMs] = [Infinity, Infinity];
  let ageTimer: number | undefined;
  const checkAge = (): void => {
    clearTimeout(ageTimer);
    const remainingMs = Math.min(runningRequestMs, nextRequestMs) + ACCOUNT_AGE_MS_MAX - Date.now();
    if (!schedule.account || !hasCurrentData || remainingMs === Infinity) return;
    hasCurrentData = remainingMs > 0;
    if (hasCurrentData) ageTimer = window.setTimeout(checkAge, remainingMs);
    else onResult({ error: LATE_ACCOUNT_ERROR });
  };
  const reloadData = async (): Promise<void> => {
    isDeferred = !isVisible.peek();
    if (isDeferred || isStopped) return;
    clearTimeout(reloadTimer);
    loadTimeMs = Date.now();
    [runningRequestMs, nextRequestMs] = [nextRequestMs, Infinity];
    const result: Query<T> = await loadData().then(
      (data) => ({ data, error: undefined }),
      (error: unknown) => ({ error: formatError(error) }),
    );
    if (isStopped) return;
    provisional = findProvisionalParts(result.data);
    const hasFailed = result.error || (result.data !== undefined && schedule.needsRetry?.(result.data));
    failureCount = hasFailed ? failureCount + 1 : 0;
    // A node that becomes live again raises reloadRevision.
    if (hasFailed && isLive.value) reloadTimer = window.setTimeout(requestReload, computeRetryDelayMs(failureCount));
    onResult(result);
    [hasCurrentData, runningRequestMs] = [result.data !== undefined, Infinity];
    checkAge();
    if (hasNewFinalRecord()) requestReload();
  };
  const queueReload = createCoalescedTask(reloadData, RELOAD_GAP_MS);
  const requestReload = (): void => {
    // A block that a poll finds may be as old as the previous poll.
    nextRequestMs = Math.min(nextRequestMs, isPolling.peek() ? pollStartMs.peek() : Date.now());
    checkAge();
    queueReload();
  };
  const hasNewFinalRecord = (): boolean => provisional.heightMin <= (status.peek()?.final_height ?? 0);
  const handleBlock = (): void => {
    const { intervalMs = provisional.hasQueuePosition ? BACKGROUND_SCHEDULE.intervalMs : undefined } = schedule;
    if (hasNewFinalRecord()) requestReload();
    if (intervalMs === undefined || failureCount > 0 || loadTimeMs === Infinity) return;
    clearTimeout(reloadTimer);
    reloadTimer = window.setTimeout(requestReload, loadTimeMs + scaleToLedgerPace(intervalMs) - Date.now());
  };
  // A signal calls a new subscriber at once, so the last subscription makes the first read.
  const subscriptions = [
    schedule.account ? subscribeToAccount(schedule.account, requestReload) : undefined,
    blockRevision.subscribe(handleBlock),
    isVisible.subscribe(() => isDeferred && requestReload()),
    reloadRevision.subscribe(requestReload),
  ];
  return () => {
    isStopped = true;
    clearTimeout(ageTimer);
    clearTimeout(reloadTimer);
    for (const unsubscribe of subscriptions) unsubscribe?.();
  };
}

/** The jitter spreads the pages of an overloaded node. */
function computeRetryDelayMs(failureCount: number): number {
  return (Math.min(RETRY_DELAY_MS_MAX, RETRY_DELAY_MS_MIN * 2 ** (failureCount - 1)) * (1 + Math.random())) / 2;
}
