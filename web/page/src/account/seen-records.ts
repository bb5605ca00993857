// Which of an account's records need no notice any more. All tabs share that, and a reload keeps it.

import { signal } from "@preact/signals";

/** It exceeds the records of a list that the page holds, so an id is forgotten only after its record has left them. */
const SEEN_IDS_MAX = 1000;
const STORAGE_PREFIX = "kaldera.seen.v1.";

interface SeenRecords {
  /** No record up to this height needs a notice. It starts at the final height when this browser first shows the account. */
  startHeight: number;
  ids: string[];
}

const revision = signal(0);
addEventListener("storage", () => revision.value++);
/** It has what a full storage has refused. */
const unsavedRecords = new Map<string, SeenRecords>();

export function formatSeenKey(genesisHash: string, address: string, noun: string): string {
  return `${STORAGE_PREFIX}${genesisHash}.${address}.${noun}`;
}

/** Deletes the entries of address, on every network. */
export function deleteSeen(address: string): void {
  for (const storageKey of [...Object.keys(localStorage), ...unsavedRecords.keys()]) {
    if (storageKey.startsWith(STORAGE_PREFIX) && storageKey.includes(`.${address}.`)) {
      localStorage.removeItem(storageKey);
      unsavedRecords.delete(storageKey);
    }
  }
}

/** Returns undefined before the first markSeen. The read subscribes the caller. */
export function loadSeen(storageKey: string): SeenRecords | undefined {
  void revision.value;
  const text = localStorage.getItem(storageKey);
  if (unsavedRecords.has(storageKey) || text === null) return unsavedRecords.get(storageKey);
  const [startHeight, ...ids] = text.split(" ");
  return { startHeight: Number(startHeight) || 0, ids };
}

/** Only the first call uses finalHeight. An id has no space. */
export function markSeen(storageKey: string, finalHeight: number, ids: string[]): void {
  const { startHeight, ids: earlierIds } = loadSeen(storageKey) ?? { startHeight: finalHeight, ids: [] };
  saveSeen(storageKey, { startHeight, ids: [...new Set([...ids, ...earlierIds])].slice(0, SEEN_IDS_MAX) });
}

/** Marks every record up to height. It has no effect before the first markSeen. */
export function markSeenUpTo(storageKey: string, height: number): void {
  const seen = loadSeen(storageKey);
  if (seen && seen.startHeight < height) saveSeen(storageKey, { ...seen, startHeight: height });
}

function saveSeen(storageKey: string, seen: SeenRecords): void {
  try {
    localStorage.setItem(storageKey, [seen.startHeight, ...seen.ids].join(" "));
    unsavedRecords.delete(storageKey);
  } catch {
    unsavedRecords.set(storageKey, seen);
  }
  revision.value++;
}
