// The selected account and its decrypted key, which exists only in this tab's memory.

import { isEvmAddress, NetworkError, type PrivateKey, type Signer } from "@kaldera/client";
import { batch, computed, effect, signal, untracked } from "@preact/signals";
import { hex } from "@scure/base";
import { deleteSeen } from "../account/seen-records";
import { discoverWallets, isEvm, wallet } from "../wallet/connection";
import { client, network } from "../state/node";
import {
  deleteKey,
  deleteRotation,
  listAddresses,
  loadAccount,
  loadKey,
  loadRotation,
  saveKey,
  type StoredRotation,
} from "./vault";

export const IDLE_LOCK_MINUTES = 15;

const SELECTED_ADDRESS_STORAGE_KEY = "kaldera.address";

export type KeyDialogName =
  | "connect"
  | "create"
  | "import"
  | "recover"
  | "rotate"
  | "phrase"
  | "unlock"
  | "account"
  | "export"
  | "remove"
  | "wallet"
  | "enable";

const unlockedKey = signal<PrivateKey>();
const lockChannel = new BroadcastChannel("kaldera.lock");
let lastInputMs = Date.now();

export const storedAddresses = signal<string[]>([]);
/** The address of the selected key. */
export const selectedAddress = signal<string>();
/** The replacement of the selected key, while it is unfinished or the user has not dismissed its notice. */
export const selectedRotation = signal<StoredRotation>();
/** The account that the page shows: that of the wallet or the selected key, or the one for which a trade-only key trades. */
export const accountAddress = signal<string>();
/** Whether the page has only a trade-only key of that account. */
export const isTradeOnly = computed(() => !wallet.value && accountAddress.value !== selectedAddress.value);
/** The selected key, once the account is known not to have granted it. */
export const ungrantedKey = signal<string>();
/** Whether the wallet must send orders and cancels itself. */
export const lacksTradeKey = computed(
  () => wallet.value !== undefined && [undefined, ungrantedKey.value].includes(selectedAddress.value),
);
export const isUnlocked = computed(() => unlockedKey.value !== undefined);
export const keyDialog = signal<KeyDialogName>();

export function startSession(): void {
  const isNetworkKnown = computed(() => network.value !== undefined);
  effect(() => {
    if (isEvm.value) untracked(discoverWallets);
  });
  effect(() => {
    void wallet.value; // The usable keys depend on it.
    if (isNetworkKnown.value) {
      untracked(() => selectAccount(localStorage.getItem(SELECTED_ADDRESS_STORAGE_KEY) ?? undefined));
    }
  });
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
  const addresses = listUsableKeys();
  batch(() => {
    lockKey();
    storedAddresses.value = addresses;
    selectedAddress.value = addresses.find((stored) => stored === address) ?? addresses[0];
    accountAddress.value = wallet.value?.address ?? (selectedAddress.value && getTradedAccount(selectedAddress.value));
    reloadRotation();
  });
  if (selectedAddress.value) localStorage.setItem(SELECTED_ADDRESS_STORAGE_KEY, selectedAddress.value);
}

/** One origin may have served networks of both ledgers. With a wallet, only its own trade-only keys count. */
function listUsableKeys(): string[] {
  return listAddresses(localStorage).filter((address) => {
    const account = getTradedAccount(address);
    return wallet.value ? account === wallet.value.address : isEvmAddress(account) === isEvm.value;
  });
}

export function getTradedAccount(keyAddress: string): string {
  return loadAccount(localStorage, keyAddress);
}

export async function addAccount(key: PrivateKey, passphrase: string): Promise<void> {
  if (isEvmAddress(key.account ?? "") !== isEvm.value) {
    throw new Error(
      isEvm.value
        ? "on an EVM chain, only a trade-only key of a wallet can be added"
        : "the key trades for a wallet on an EVM chain",
    );
  }
  if (wallet.value && key.account !== wallet.value.address) {
    throw new Error("the key trades for another wallet; disconnect this one first");
  }
  // All keys of an account share one storage entry, so an outdated one must not overwrite the valid one.
  await requireCurrentKey(key);
  const stored = loadRotation(localStorage, key.address);
  if (stored?.record && stored.publicKey !== hex.encode(key.publicKey)) {
    throw new Error(
      "this browser is replacing the account's key; finish that, or remove the key from this browser first",
    );
  }
  await saveKey(localStorage, key, passphrase);
  deleteRotation(localStorage, key.address);
  if (key.isSuccessor) lockKeyInAllTabs(); // They may hold the replaced key.
  selectAccount(key.address);
  unlockedKey.value = key;
}

/** Throws unless the ledger's head lets key sign for its address. Nobody replaces a trade-only key. */
export async function requireCurrentKey({ address, account, publicKey, isSuccessor }: PrivateKey): Promise<void> {
  if (account) return;
  const { keys } = await client.api.getLedgerAccount(address, { fresh: true });
  if (keys ? !keys.includes(hex.encode(publicKey)) : isSuccessor) {
    throw new Error("this key does not control its account: it has been replaced, or its rotation has not executed");
  }
}

/** Decrypts the stored key for a backup, and throws if it has been replaced. With allowsUnchecked, a NetworkError prevents no backup. */
export async function loadBackupKey(
  address: string,
  passphrase: string,
  allowsUnchecked: boolean,
): Promise<PrivateKey> {
  const key = await loadKey(localStorage, address, passphrase);
  if (loadRotation(localStorage, address)?.record) throw new Error("this key is being replaced; finish that first");
  await requireCurrentKey(key).catch((error: unknown) => {
    if (!allowsUnchecked || !(error instanceof NetworkError)) throw error;
  });
  return key;
}

/** Unlocks the selected account with key, which is decrypted already. */
export function setUnlockedKey(key: PrivateKey): void {
  if (selectedAddress.value === key.address) unlockedKey.value = key;
}

/** Updates selectedRotation after a change of the storage. */
export function reloadRotation(): void {
  const stored = selectedAddress.peek() ? loadRotation(localStorage, selectedAddress.peek() ?? "") : undefined;
  if (JSON.stringify(stored) !== JSON.stringify(selectedRotation.peek())) selectedRotation.value = stored;
}

export function removeAccount(address: string): void {
  deleteKey(localStorage, address);
  selectAccount(undefined);
  deleteSeen(address);
}

export async function unlockKey(address: string, passphrase: string): Promise<void> {
  const key = await loadKey(localStorage, address, passphrase);
  if (selectedAddress.value !== address) return;
  if (accountAddress.value !== (key.account ?? address)) selectAccount(address);
  unlockedKey.value = key;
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

/** The signer holds no reference to the key, so locking revokes it. */
export function createSigner(address: string): Signer {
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

/** Drops the selected key if another tab has removed it, and locks it if another tab has changed its account. */
function applyStorageChange(): void {
  storedAddresses.value = listUsableKeys();
  reloadRotation();
  const address = selectedAddress.value;
  if (address && (!storedAddresses.value.includes(address) || getTradedAccount(address) !== accountAddress.value)) {
    selectAccount(address);
    closeKeyDialog();
  }
}

function lockKeyIfIdle(): void {
  if (Date.now() - lastInputMs >= IDLE_LOCK_MINUTES * 60_000) lockKey();
}
