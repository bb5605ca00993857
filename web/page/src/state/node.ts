// The connection to the node that serves the page. The node pushes its status, which is polled only during a silence.

import {
  Catalog,
  openNetwork,
  PublicClient,
  STANDARD_INTERVAL_MS,
  TransactionFailed,
  type wire,
} from "@kaldera/client";
import { batch, computed, signal } from "@preact/signals";
import { formatCount, formatDuration } from "../format";
import { createCoalescedTask } from "./coalesce";

/** The node pushes its status at least this often, also while no block arrives. */
const STATUS_INTERVAL_MS_MAX = 5000;
/** The status is polled once a push is this late, to detect a node that is down or paused. */
const STATUS_TIMEOUT_MS = 2000;
/** To spare a busy node, a late or failed poll postpones the next by this multiple of its duration, up to the maximum. */
const POLL_BACKOFF_FACTOR = 8;
const POLL_BACKOFF_MS_MAX = 15_000;
/** The ledger counts as stopped after this many block intervals without a block, and at least the minimum time. */
const IDLE_INTERVALS_MAX = 5;
const IDLE_MS_MIN = 15_000;

/** The directory of the page, with a final slash. A proxy may serve the node under a path prefix. */
export const NODE_URL = new URL(".", location.origin + location.pathname).href;
export const client = new PublicClient({ urls: [NODE_URL] });

export const status = signal<wire.Status>();
export const network = signal<wire.Network>();
export const markets = signal<wire.Market[]>([]);
export const proxyWarning = signal<string>();
/** Whether blocks arrive only by polling, as behind a proxy that does not forward WebSockets. */
export const isPolling = signal(false);
/** Whether a push of the status is overdue. Until the page polls, the values of topics may be outdated. */
export const isStreamSilent = signal(false);
export const isLedgerIdle = signal(false);
/** Whether a status request has been unanswered for STATUS_TIMEOUT_MS, as when the node is paused. */
export const isUnresponsive = signal(false);
/** Whether a backoff postpones the next poll, so that blocks may pass unseen. */
export const isPollPostponed = signal(false);
/** When the last answered poll began. reloadRevision reflects every block that the node had by then. */
export const pollStartMs = signal(0);
export const isDisconnected = signal(false);
/** A background tab neither reads nor follows a market. */
export const isVisible = signal(!document.hidden);
/** Nothing is signed on the basis of data that may be stale. */
export const isLive = computed(() => !isDisconnected.value && status.value?.state === "live");
/** Whether the data shown is that of the ledger's head. */
export const isCurrent = computed(
  () =>
    isLive.value &&
    !status.value?.stale &&
    !isUnresponsive.value &&
    !isPollPostponed.value &&
    (isPolling.value || !isStreamSilent.value),
);
/** Increases with each block. */
export const blockRevision = signal(0);
/** Increases with each fork. */
export const forkRevision = signal(0);
/** Increases whenever data may have changed without a stream message, so that all of it must be read again. */
export const reloadRevision = signal(0);

/** Votes change the rules of a market, so the catalog follows the node. */
const networkCatalog = computed(() => getNetwork().catalog);
const catalog = computed(() => {
  const current = new Catalog(networkCatalog.value);
  current.updateRules(markets.value);
  return current;
});
const requestPoll = createCoalescedTask(pollStatus);
const requestListings = createCoalescedTask(loadListings);
let reportedAssetCount = 0;
let pollTimer: number | undefined;
let streamHeight = -1;
let pushCount = 0;
/** What the last poll since a push found. A node that is recovering has answered once since it was unavailable. */
let polledState: "available" | "unavailable" | "recovering" = "available";
let lastChangeMs = Date.now();

/** Views are mounted only after the network is loaded. */
export function getNetwork(): wire.Network {
  if (!network.value) throw new Error("the network is not loaded");
  return network.value;
}

export function getCatalog(): Catalog {
  return catalog.value;
}

/** Makes later reads reflect the block at height. */
export function raiseHeightMin(height: number): void {
  client.api.heightMin = Math.max(client.api.heightMin, height);
}

/** Returns the height from which a period counts. It throws unless the node is live and current. */
export async function fetchCurrentHeight(): Promise<number> {
  const { state, stale, height } = await client.api.getStatus();
  if (state === "live" && !stale) return height;
  throw new TransactionFailed("the node does not know the current block, from which the period counts", "stale");
}

/** Follows the node for the life of the page. Resolves once the network is loaded. */
export function connectToNode(): Promise<void> {
  requestPoll();
  document.addEventListener("visibilitychange", () => (isVisible.value = !document.hidden));
  void followStatus();
  void followForks();
  const loading = new Promise<void>((resolve) => network.subscribe((value) => value && resolve()));
  void loading.then(followRules);
  return loading;
}

async function followStatus(): Promise<void> {
  for await (const { type, status: pushed } of client.stream.followTopic("status")) {
    // After a reconnection, the node may be below the previous height.
    if (type === "subscribed") client.api.heightMin = 0;
    if (!pushed) continue;
    pushCount++;
    streamHeight = pushed.height;
    polledState = "available";
    batch(() => (isPolling.value = isStreamSilent.value = isPollPostponed.value = false));
    applyStatus(pushed);
    if (network.value) schedulePoll();
    requestListings();
  }
}

async function followForks(): Promise<void> {
  for await (const { type } of client.stream.followTopic("blocks")) {
    if (type === "rollback") forkRevision.value++;
  }
}

async function followRules(): Promise<void> {
  for await (const { rules } of client.stream.followTopic("rules")) {
    if (!rules) continue;
    batch(() => {
      markets.value = rules.markets;
      reportedAssetCount = rules.asset_count;
      network.value = { ...getNetwork(), parameters: rules.parameters };
    });
    requestListings();
  }
}

/** Reads the catalog again if the rules show a listing that it lacks. After a failure, the next block tries again. */
async function loadListings(): Promise<void> {
  const known = network.value?.catalog;
  if (!known || (markets.value.length <= known.markets.length && reportedAssetCount <= known.assets.length)) return;
  const loaded = await client.api.getNetwork().catch(() => undefined);
  if (loaded && getCatalog().isExtendedBy(loaded.catalog)) network.value = { ...getNetwork(), catalog: loaded.catalog };
}

function schedulePoll(backoffMs = 0): void {
  const expectsPush = !isPolling.value && network.value;
  const handleSilence = (): void => {
    isStreamSilent.value = network.value !== undefined;
    if (!isPolling.value && network.value && client.stream.isConnecting) {
      // Reads would add to the load of a node that cannot accept its connections fast enough.
      isDisconnected.value = true;
      return schedulePoll();
    }
    requestPoll();
  };
  const pushIntervalMs = expectsPush ? Math.max(STATUS_INTERVAL_MS_MAX, getBlockIntervalMs()) : 0;
  clearTimeout(pollTimer);
  pollTimer = window.setTimeout(handleSilence, pushIntervalMs + STATUS_TIMEOUT_MS + backoffMs);
}

async function pollStatus(): Promise<void> {
  if (!isVisible.value && network.value) return schedulePoll();
  const slowTimer = setTimeout(() => (isUnresponsive.value = true), STATUS_TIMEOUT_MS);
  const [previousPushCount, startMs] = [pushCount, Date.now()];
  let needsBackoff = true;
  try {
    const polled = await client.api.getStatus();
    const wasStatusLate = isUnresponsive.value;
    if (isStreamSilent.value) recordSilentPoll(polled);
    // Without the stream, only the network and the markets show what a block has changed in the rules.
    const needsRules = isPolling.value && (polled.block_hash !== status.value?.block_hash || !markets.value.length);
    proxyWarning.value = polled.proxy_warning;
    if (pushCount === previousPushCount) applyStatus(polled);
    pollStartMs.value = startMs;
    if (!network.value || needsRules) {
      const loaded = await client.api.getNetwork();
      // A node that syncs reports the catalog of the genesis.
      const keepsCatalog = network.value && polled.state === "syncing";
      network.value = keepsCatalog ? { ...loaded, catalog: getNetwork().catalog } : loaded;
    }
    if (needsRules && polled.state !== "syncing") markets.value = (await client.api.listMarkets()).items;
    needsBackoff = wasStatusLate;
  } catch {
    isDisconnected.value = pushCount === previousPushCount;
    if (isDisconnected.value) polledState = "unavailable";
  } finally {
    clearTimeout(slowTimer);
    isPollPostponed.value = needsBackoff && (pushCount === previousPushCount || !network.value);
    isUnresponsive.value = false;
    const backoffMs = Math.min(POLL_BACKOFF_FACTOR * (Date.now() - startMs), POLL_BACKOFF_MS_MAX);
    schedulePoll(isPollPostponed.value ? backoffMs : 0);
  }
}

/** Starts polling, which only a push ends. After an outage, the stream first gets one more timeout to reconnect. */
function recordSilentPoll({ state }: wire.Status): void {
  const wasUnavailable = polledState === "unavailable" || (polledState === "available" && isUnresponsive.value);
  if (state === "syncing") polledState = "unavailable";
  else if (wasUnavailable) polledState = "recovering";
  else isPolling.value = true;
}

function applyStatus(next: wire.Status): void {
  // A new genesis invalidates the cached catalog, chain id and custody address.
  if (network.value && network.value.genesis_hash !== next.genesis_hash) return location.reload();
  const previous = status.value;
  const hasNewBlock = next.block_hash !== previous?.block_hash;
  const hasNewState = next.state !== previous?.state || next.history.complete !== previous.history.complete;
  const needsReload = isDisconnected.value || hasNewState || (hasNewBlock && streamHeight < next.height);
  if (hasNewBlock || needsReload) lastChangeMs = Date.now();
  // The ledger may have restarted with another interval.
  const intervalMs = next.block_interval_ms ?? getBlockIntervalMs();
  const idleMsMax = Math.max(IDLE_MS_MIN, IDLE_INTERVALS_MAX * intervalMs);
  batch(() => {
    isLedgerIdle.value = intervalMs > 0 && Date.now() - lastChangeMs > idleMsMax;
    status.value = next;
    isDisconnected.value = false;
    // A restarted node may be below the previous height.
    if (needsReload) client.api.heightMin = 0;
    if (next.state === "syncing") return;
    raiseHeightMin(next.height);
    if (network.value) network.value = { ...network.value, height: next.height, block_interval_ms: intervalMs };
    if (hasNewBlock) blockRevision.value++;
    if (needsReload && previous) reloadRevision.value++;
  });
}

let profileIntervalMs: number | undefined;

/** Returns the block interval from which the network's periods derive. Only a test runs its ledger at another pace. */
export function getProfileIntervalMs(): number {
  const current = network.peek();
  if (current?.descriptor) {
    profileIntervalMs ??= openNetwork(current.network_id, current.descriptor).blockIntervalMs ?? STANDARD_INTERVAL_MS;
  }
  return profileIntervalMs ?? STANDARD_INTERVAL_MS;
}

/** Returns the time of the blocks that last durationMs at the interval of the profile. */
export function scaleToLedgerPace(durationMs: number): number {
  return (durationMs * getBlockIntervalMs()) / getProfileIntervalMs();
}

/** Returns the time that blockCount blocks take, or their number if the ledger has no fixed interval. */
export function formatBlockDuration(blockCount: number): string {
  const intervalMs = getBlockIntervalMs();
  return intervalMs > 0 ? formatDuration(blockCount * intervalMs) : formatCount(blockCount, "block");
}

/** Returns 0 for a ledger that is stepped manually. */
export function getBlockIntervalMs(): number {
  return network.peek()?.block_interval_ms ?? 0;
}
