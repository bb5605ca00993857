// The selected account and its decrypted key, which exists only in this tab's memory.

import { type PrivateKey, type Signer, TradingClient } from "@kaldera/client";
import { batch, computed, signal } from "@preact/signals";
import { deleteKey, listAddresses, loadKey, saveKey } from "./vault";

export const IDLE_LOCK_MINUTES = 15;

const SELECTED_ADDRESS_STORAGE_KEY = "kaldera.address";

export type KeyDialogName = "connect" | "create" | "import" | "unlock" | "account" | "export" | "remove";

const unlockedKey = signal<PrivateKey>();
const tradingClients = new Map<string, TradingClient>();
const lockChannel = new BroadcastChannel("kaldera.lock");
let lastInputMs = Date.now();

export const storedAddresses = signal<string[]>([]);
export const selectedAddress = signal<string>();
export const isUnlocked = computed(() => unlockedKey.value !== undefined);
export const keyDialog = signal<KeyDialogName>();

export function startSession(): void {
  selectAccount(localStorage.getItem(SELECTED_ADDRESS_STORAGE_KEY) ?? undefined);
  addEventListener("storage", applyStorageChange);
  lockChannel.addEventListener("message", lockKey);
  setInterval(lockKeyIfIdle, 10_000);
  for (const type of ["pointerdown", "keydown"]) {
    addEventListener(type, () => {
      lockKeyIfIdle(); // Timers do not run while the device is suspended.
      lastInputMs = Date.now();
    });
  }
}

/** Selects address, or the first stored one if address is not stored. The account starts locked. */
export function selectAccount(address: string | undefined): void {
  const addresses = listAddresses(localStorage);
  batch(() => {
    lockKey();
    storedAddresses.value = addresses;
    selectedAddress.value = addresses.find((stored) => stored === address) ?? addresses[0];
  });
  if (selectedAddress.value) localStorage.setItem(SELECTED_ADDRESS_STORAGE_KEY, selectedAddress.value);
}

export async function addAccount(key: PrivateKey, passphrase: string): Promise<void> {
  await saveKey(localStorage, key, passphrase);
  selectAccount(key.address);
  unlockedKey.value = key;
}

export function removeAccount(address: string): void {
  deleteKey(localStorage, address);
  selectAccount(undefined);
}

export async function unlockKey(address: string, passphrase: string): Promise<void> {
  const key = await loadKey(localStorage, address, passphrase);
  if (selectedAddress.value === address) unlockedKey.value = key;
}

export function lockKeyInAllTabs(): void {
  lockKey();
  lockChannel.postMessage("lock");
}

function lockKey(): void {
  unlockedKey.value = undefined;
}

export function openKeyDialog(name: KeyDialogName): void {
  keyDialog.value = name;
}

export function closeKeyDialog(): void {
  keyDialog.value = undefined;
}

/** Resolves to the selected address once its key is unlocked, or to undefined if the user declines. */
export async function requestUnlock(): Promise<string | undefined> {
  const address = selectedAddress.value;
  if (!isUnlocked.value) {
    openKeyDialog("unlock");
    let unsubscribe: (() => void) | undefined;
    await new Promise<void>((resolve) => (unsubscribe = keyDialog.subscribe((name) => name ?? resolve())));
    unsubscribe?.();
  }
  return unlockedKey.value?.address === address ? address : undefined;
}

/** A client outlives the selection of its account, because it resubmits transactions until they are final. */
export function getTradingClient(address: string): TradingClient {
  const trader =
    tradingClients.get(address) ?? new TradingClient({ urls: [location.origin], signer: createSigner(address) });
  tradingClients.set(address, trader);
  return trader;
}

/** The signer holds no reference to the key, so locking revokes it. */
function createSigner(address: string): Signer {
  const getKey = (): PrivateKey => {
    applyStorageChange(); // A suspended tab may have missed the event.
    if (unlockedKey.value?.address !== address) throw new Error(`the key of ${address} is locked`);
    return unlockedKey.value;
  };
  return {
    address,
    get publicKey() {
      return getKey().publicKey;
    },
    signDigest: (digest) => getKey().signDigest(digest),
  };
}

/** Drops the selected key if another tab has removed it. */
function applyStorageChange(): void {
  storedAddresses.value = listAddresses(localStorage);
  if (selectedAddress.value && !storedAddresses.value.includes(selectedAddress.value)) {
    selectAccount(undefined);
    closeKeyDialog();
  }
}

function lockKeyIfIdle(): void {
  if (Date.now() - lastInputMs >= IDLE_LOCK_MINUTES * 60_000) lockKey();
}
