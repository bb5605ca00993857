// Which of an account's records need no notice any more. All tabs share that, and a reload keeps it.

import { signal } from "@preact/signals";

/** It exceeds the records of a list that the page holds, so an id is forgotten only after its record has left them. */
const SEEN_IDS_MAX = 100;
const STORAGE_PREFIX = "kaldera.seen.v1.";

interface SeenRecords {
  /** The final height when this browser first showed the account. Older records never get a notice. */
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
  const seen = { startHeight, ids: [...new Set([...ids, ...earlierIds])].slice(0, SEEN_IDS_MAX) };
  try {
    localStorage.setItem(storageKey, [startHeight, ...seen.ids].join(" "));
    unsavedRecords.delete(storageKey);
  } catch {
    unsavedRecords.set(storageKey, seen);
  }
  revision.value++;
}
