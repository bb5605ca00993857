// The connection to the node that serves the page.

import { Catalog, PublicClient, type wire } from "@kaldera/client";
import { batch, computed, signal } from "@preact/signals";
import { createCoalescedTask } from "./coalesce";

/** The status is polled after this long without a block, to detect a node that is down or syncing. */
const STATUS_INTERVAL_MS = 2000;
/** A devnet may produce blocks much faster than anyone can read them. */
const REFRESH_INTERVAL_MS_MIN = 400;
/** The ledger counts as stopped after this many block intervals without a block, and at least the minimum time. */
const IDLE_INTERVALS_MAX = 5;
const IDLE_MS_MIN = 15_000;

export const client = new PublicClient({ urls: [location.origin] });

export const status = signal<wire.Status>();
export const network = signal<wire.Network>();
export const markets = signal<wire.Market[]>([]);
/** Whether blocks arrive only by polling, as behind a proxy that does not forward WebSockets. */
export const isPolling = signal(false);
export const isLedgerIdle = signal(false);
/** Whether a status request has been unanswered for STATUS_INTERVAL_MS, as when the node is paused. */
export const isUnresponsive = signal(false);
export const isDisconnected = signal(false);
/** Nothing is signed on the basis of data that may be stale. */
export const isLive = computed(() => !isDisconnected.value && status.value?.state === "live");
/** Whether the data shown is that of the ledger's head. */
export const isCurrent = computed(() => isLive.value && !status.value?.stale);
/** Increases whenever the node's data may have changed: after a block, a fork or a reconnection. */
export const revision = signal(0);

/** Votes change the rules of a market, so the catalog follows the node. */
const catalog = computed(() => {
  const current = new Catalog(getNetwork().catalog);
  current.updateRules(markets.value);
  return current;
});
let streamHeight = -1;
let lastChangeMs = Date.now();

/** Views are mounted only after the network is loaded. */
export function getNetwork(): wire.Network {
  if (!network.value) throw new Error("the network is not loaded");
  return network.value;
}

export function getCatalog(): Catalog {
  return catalog.value;
}

/** Follows the node for the life of the page. Resolves once the network is loaded. */
export function connectToNode(): Promise<void> {
  let pollTimer: number | undefined;
  const pollStatus = (): void => {
    // The stream has had a whole interval to deliver the block of the previous status.
    isPolling.value = isLive.value && streamHeight < (status.value?.height ?? 0);
    requestRefresh();
  };
  const requestRefresh = createCoalescedTask(() => {
    clearTimeout(pollTimer);
    pollTimer = window.setTimeout(pollStatus, STATUS_INTERVAL_MS);
    return refreshStatus();
  }, REFRESH_INTERVAL_MS_MIN);
  requestRefresh();
  document.addEventListener("visibilitychange", requestRefresh);
  void followBlocks(requestRefresh);
  return new Promise((resolve) => network.subscribe((value) => value && resolve()));
}

async function followBlocks(requestRefresh: () => void): Promise<void> {
  for await (const message of client.stream.followTopic("blocks")) {
    streamHeight = message.height;
    isPolling.value = false;
    if (message.type !== "progress") requestRefresh();
  }
}

async function refreshStatus(): Promise<void> {
  if (document.hidden && network.value) return; // A background tab does not load the node with reads.
  const slowTimer = setTimeout(() => (isUnresponsive.value = true), STATUS_INTERVAL_MS);
  const responses = await Promise.all([
    client.api.getStatus(),
    client.api.getNetwork(),
    client.api.listMarkets().catch(() => undefined),
  ]).catch(() => undefined);
  clearTimeout(slowTimer);
  isUnresponsive.value = false;
  if (!responses) {
    isDisconnected.value = true;
    return;
  }
  const [nextStatus, nextNetwork, nextMarkets] = responses;
  // A new genesis invalidates the cached catalog, chain id and custody address.
  if (network.value && network.value.genesis_hash !== nextNetwork.genesis_hash) return location.reload();
  const hasChanged = isDisconnected.value || formatDataVersion(status.value) !== formatDataVersion(nextStatus);
  client.api.heightMin = nextStatus.height;
  if (hasChanged) lastChangeMs = Date.now();
  const intervalMs = nextNetwork.block_interval_ms;
  batch(() => {
    if (nextMarkets) markets.value = nextMarkets.items;
    isLedgerIdle.value =
      intervalMs > 0 && Date.now() - lastChangeMs > Math.max(IDLE_MS_MIN, IDLE_INTERVALS_MAX * intervalMs);
    status.value = nextStatus;
    network.value = nextNetwork;
    isDisconnected.value = false;
    if (hasChanged && nextStatus.state !== "syncing") revision.value++;
  });
}

function formatDataVersion(value: wire.Status | undefined): string {
  return [value?.state, value?.block_hash, value?.history.complete].join();
}
