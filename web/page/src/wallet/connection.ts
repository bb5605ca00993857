// The browser wallet that owns the account on an EVM chain. The page also reads that chain only through it.

import { connectWallet, type EvmProvider, EvmWallet, isEvmChainId } from "@kaldera/client";
import { computed, signal } from "@preact/signals";
import { network } from "../state/node";

const SELECTED_WALLET_STORAGE_KEY = "kaldera.wallet";
const WALLETS_MAX = 16;

type BrowserProvider = EvmProvider & { on?(event: "accountsChanged", listener: (accounts: string[]) => void): void };

export interface WalletOption {
  id: string;
  name: string;
  provider: BrowserProvider;
}

const announcedWallets = signal<WalletOption[]>([]);
const connectedWallet = signal<EvmWallet>();
const watchedProviders = new WeakSet<BrowserProvider>();

export const isEvm = computed(() => isEvmChainId(network.value?.chain_id ?? ""));
export const connectLabel = computed(() => (isEvm.value ? "Connect a wallet" : "Add a key"));
export const wallet = computed(() => (isEvm.value ? connectedWallet.value : undefined));

/** Returns the wallets that have announced themselves by EIP-6963, or else the injected one. */
export function listWallets(): WalletOption[] {
  const { ethereum: provider } = globalThis as { ethereum?: BrowserProvider };
  const injected = provider ? [{ id: "injected", name: "Browser wallet", provider }] : [];
  return announcedWallets.value.length > 0 ? announcedWallets.value : injected;
}

/** Discovers the wallets, and reconnects the selected one if it still shares an account. It causes no prompt. */
export function discoverWallets(): void {
  addEventListener("eip6963:announceProvider", (event) => {
    const { info, provider } = (
      event as CustomEvent<{ info: { rdns: string; name: string }; provider: BrowserProvider }>
    ).detail;
    const others = announcedWallets.value.filter(({ id }) => id !== info.rdns);
    announcedWallets.value = [...others, { id: info.rdns, name: info.name, provider }].slice(0, WALLETS_MAX);
    restoreConnection();
  });
  dispatchEvent(new Event("eip6963:requestProvider"));
  restoreConnection();
}

export async function selectWallet(option: WalletOption): Promise<void> {
  const connected = await connectWallet(option.provider);
  await connected.selectChain(network.value?.chain_id ?? "");
  localStorage.setItem(SELECTED_WALLET_STORAGE_KEY, option.id);
  applyAccounts(option, [connected.address]);
}

export function disconnectWallet(): void {
  localStorage.removeItem(SELECTED_WALLET_STORAGE_KEY);
  connectedWallet.value = undefined;
}

function restoreConnection(): void {
  const option = listWallets().find(({ id }) => id === localStorage.getItem(SELECTED_WALLET_STORAGE_KEY));
  option?.provider.request({ method: "eth_accounts" }).then(
    (accounts) => applyAccounts(option, accounts as string[]),
    (error: unknown) => console.warn("the wallet did not reconnect", error),
  );
}

function applyAccounts(option: WalletOption, [account]: string[]): void {
  const { id, provider } = option;
  if (localStorage.getItem(SELECTED_WALLET_STORAGE_KEY) !== id) return;
  if (!watchedProviders.has(provider)) provider.on?.("accountsChanged", (accounts) => applyAccounts(option, accounts));
  watchedProviders.add(provider);
  const next = account ? new EvmWallet(provider, account) : undefined;
  const current = connectedWallet.value;
  if (next?.address !== current?.address || next?.provider !== current?.provider) connectedWallet.value = next;
}
