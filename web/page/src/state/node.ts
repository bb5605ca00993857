// The connection to the node that serves the page.

import { Catalog, PublicClient, type wire } from "@kaldera/client";
import { batch, computed, signal } from "@preact/signals";
import { createCoalescedTask } from "./coalesce";

/** The status is polled after this long without a block, to detect a node that is down or syncing. */
const STATUS_INTERVAL_MS = 2000;
/** A devnet may produce blocks much faster than anyone can read them. */
const REFRESH_INTERVAL_MS_MIN = 400;

export const client = new PublicClient({ urls: [location.origin] });

export const status = signal<wire.Status>();
export const network = signal<wire.Network>();
export const isDisconnected = signal(false);
/** Nothing is signed on the basis of data that may be stale. */
export const isLive = computed(() => !isDisconnected.value && status.value?.state === "live");
/** Increases whenever the node's data may have changed: after a block, a fork or a reconnection. */
export const revision = signal(0);

let catalog: Catalog | undefined;

/** Views are mounted only after the network is loaded. */
export function getNetwork(): wire.Network {
  if (!network.value) throw new Error("the network is not loaded");
  return network.value;
}

export function getCatalog(): Catalog {
  return (catalog ??= new Catalog(getNetwork().catalog));
}

/** Follows the node for the life of the page. Resolves once the network is loaded. */
export function connectToNode(): Promise<void> {
  let pollTimer: number | undefined;
  const requestRefresh = createCoalescedTask(() => {
    clearTimeout(pollTimer);
    pollTimer = window.setTimeout(requestRefresh, STATUS_INTERVAL_MS);
    return refreshStatus();
  }, REFRESH_INTERVAL_MS_MIN);
  requestRefresh();
  document.addEventListener("visibilitychange", requestRefresh);
  void followBlocks(requestRefresh);
  return new Promise((resolve) => network.subscribe((value) => value && resolve()));
}

async function followBlocks(requestRefresh: () => void): Promise<void> {
  for await (const message of client.stream.followTopic("blocks")) {
    if (message.type !== "progress") requestRefresh();
  }
}

async function refreshStatus(): Promise<void> {
  if (document.hidden && network.value) return; // A background tab does not load the node with reads.
  const responses = await Promise.all([client.api.getStatus(), client.api.getNetwork()]).catch(() => undefined);
  if (!responses) {
    isDisconnected.value = true;
    return;
  }
  const [nextStatus, nextNetwork] = responses;
  // A new genesis invalidates the cached catalog, chain id and custody address.
  if (network.value && network.value.genesis_hash !== nextNetwork.genesis_hash) return location.reload();
  const hasChanged = isDisconnected.value || formatDataVersion(status.value) !== formatDataVersion(nextStatus);
  client.api.heightMin = nextStatus.height;
  batch(() => {
    status.value = nextStatus;
    network.value = nextNetwork;
    isDisconnected.value = false;
    if (hasChanged && nextStatus.state !== "syncing") revision.value++;
  });
}

function formatDataVersion(value: wire.Status | undefined): string {
  return [value?.state, value?.block_hash, value?.history.complete].join();
}
