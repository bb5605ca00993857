// The connection to the node that serves the page. The node pushes its status, which is polled only during a silence.

import { Catalog, PublicClient, type wire } from "@kaldera/client";
import { batch, computed, signal } from "@preact/signals";
import { createCoalescedTask } from "./coalesce";

/** The status is polled once a block is this late, to detect a node that is down or paused. */
const STATUS_TIMEOUT_MS = 2000;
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
export const isLedgerIdle = signal(false);
/** Whether a status request has been unanswered for STATUS_TIMEOUT_MS, as when the node is paused. */
export const isUnresponsive = signal(false);
export const isDisconnected = signal(false);
/** A background tab neither reads nor follows a market. */
export const isVisible = signal(!document.hidden);
/** Nothing is signed on the basis of data that may be stale. */
export const isLive = computed(() => !isDisconnected.value && status.value?.state === "live");
/** Whether the data shown is that of the ledger's head. */
export const isCurrent = computed(() => isLive.value && !status.value?.stale);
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
let pollTimer: number | undefined;
let streamHeight = -1;
let pushCount = 0;
let needsNetwork = true;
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
    // After a reconnection, the node may follow another genesis.
    needsNetwork ||= type === "subscribed" && pushCount > 0;
    if (!pushed) continue;
    pushCount++;
    streamHeight = pushed.height;
    isPolling.value = false;
    applyStatus(pushed);
    if (needsNetwork && network.value) requestPoll();
    else schedulePoll();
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
      network.value = { ...getNetwork(), parameters: rules.parameters };
    });
  }
}

function schedulePoll(): void {
  const expectsPush = isLive.value && streamHeight >= (status.value?.height ?? 0);
  const handleSilence = (): void => {
    // The stream has had a whole timeout to deliver the block of the previous status.
    isPolling.value = isLive.value && streamHeight < (status.value?.height ?? 0);
    requestPoll();
  };
  clearTimeout(pollTimer);
  pollTimer = window.setTimeout(handleSilence, STATUS_TIMEOUT_MS + (expectsPush ? getBlockIntervalMs() : 0));
}

async function pollStatus(): Promise<void> {
  schedulePoll();
  if (!isVisible.value && network.value) return;
  const slowTimer = setTimeout(() => (isUnresponsive.value = true), STATUS_TIMEOUT_MS);
  const previousPushCount = pushCount;
  try {
    const polled = await client.api.getStatus();
    // A restarted node, or one with another genesis, may be below the previous height.
    if (pushCount === previousPushCount || needsNetwork) {
      client.api.heightMin = polled.state === "syncing" ? 0 : polled.height;
    }
    needsNetwork ||= polled.height > streamHeight && polled.block_hash !== status.value?.block_hash;
    proxyWarning.value = polled.proxy_warning;
    if (pushCount === previousPushCount) applyStatus(polled);
    if (needsNetwork) await loadNetwork();
  } catch {
    isDisconnected.value = needsNetwork = true;
  } finally {
    clearTimeout(slowTimer);
    isUnresponsive.value = false;
  }
}

async function loadNetwork(): Promise<void> {
  const [nextNetwork, nextMarkets] = await Promise.all([
    client.api.getNetwork(),
    client.api.listMarkets().catch(() => undefined),
  ]);
  // A new genesis invalidates the cached catalog, chain id and custody address.
  if (network.value && network.value.genesis_hash !== nextNetwork.genesis_hash) return location.reload();
  needsNetwork = false;
  batch(() => {
    if (nextMarkets) markets.value = nextMarkets.items;
    network.value = nextNetwork;
  });
}

function applyStatus(next: wire.Status): void {
  const previous = status.value;
  const hasNewBlock = next.block_hash !== previous?.block_hash;
  const hasNewState = next.state !== previous?.state || next.history.complete !== previous.history.complete;
  const needsReload = isDisconnected.value || hasNewState || (hasNewBlock && streamHeight < next.height);
  if (hasNewBlock || needsReload) lastChangeMs = Date.now();
  const idleMsMax = Math.max(IDLE_MS_MIN, IDLE_INTERVALS_MAX * getBlockIntervalMs());
  batch(() => {
    isLedgerIdle.value = getBlockIntervalMs() > 0 && Date.now() - lastChangeMs > idleMsMax;
    status.value = next;
    isDisconnected.value = false;
    if (next.state === "syncing") return;
    raiseHeightMin(next.height);
    if (network.value) network.value = { ...network.value, height: next.height };
    if (hasNewBlock) blockRevision.value++;
    if (needsReload && previous) reloadRevision.value++;
  });
}

/** Returns 0 for a ledger that is stepped manually. */
export function getBlockIntervalMs(): number {
  return network.peek()?.block_interval_ms ?? 0;
}
