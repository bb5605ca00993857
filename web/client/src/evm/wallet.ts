import { AuthenticationError, KalderaError, TransactionFailed } from "../errors.js";
import { getEvmChainNumber, normalizeAddress, validateAccountForm } from "../ledger/address.js";
import type { EvmCall, EvmNetwork } from "./contract.js";
import { EvmEndpoint, type EvmProvider, formatQuantity, getProviderMessage } from "./endpoint.js";

/** With these codes of EIP-1193, a provider has sent nothing: the user has declined, or the request is not permitted or not supported. */
const UNSENT_CODES = [4001, 4100, 4200];

/** An account of an EIP-1193 provider. It owns the exchange account with the same address. */
export class EvmWallet {
  readonly address: string;
  readonly #endpoint: EvmEndpoint;

  constructor(
    readonly provider: EvmProvider,
    address: string,
  ) {
    validateAccountForm(true, address);
    this.address = normalizeAddress(address);
    this.#endpoint = new EvmEndpoint(provider);
  }

  /** Asks the wallet to switch to the EVM chain of chainId, unless it is there. */
  async selectChain(chainId: string): Promise<void> {
    await this.#endpoint.checkChain(chainId).catch(async (error: unknown) => {
      const parameters = { chainId: formatQuantity(getEvmChainNumber(chainId)) };
      await this.#endpoint.call("wallet_switchEthereumChain", parameters).catch(() => {
        throw error;
      });
    });
  }

  /**
   * Has the provider sign and send call, and returns the transaction's hash. After a TransactionFailed or a NetworkError,
   * nothing was sent.
   */
  async sendCall({ chainId, custodyAddress }: EvmNetwork, call: EvmCall): Promise<string> {
    const chainNumber = formatQuantity(getEvmChainNumber(chainId));
    await this.#endpoint.checkChain(chainId);
    if ((await this.#endpoint.call("eth_getCode", custodyAddress, "latest")) === "0x") {
      throw new TransactionFailed(`the wallet's chain has no contract at ${custodyAddress}`, "other_exchange");
    }
    const request = { ...call, from: this.address };
    const gas = await this.#endpoint.call<string>("eth_estimateGas", request).catch((error: Error) => {
      throw new TransactionFailed(`the call would fail, so nothing was sent: ${error.message}`, "reverted");
    });
    // The state may change before the block: a first holder costs a token half as much gas again.
    const transaction = { ...request, chainId: chainNumber, gas: formatQuantity(2 * Number(gas)) };
    try {
      const hash = await this.provider.request({ method: "eth_sendTransaction", params: [transaction] });
      if (typeof hash === "string" && /^0x[0-9a-f]{64}$/i.test(hash)) return hash.toLowerCase();
      throw new Error("it has returned no transaction hash");
    } catch (cause) {
      const message = getProviderMessage(cause);
      if (UNSENT_CODES.includes((cause as { code?: number } | undefined)?.code ?? 0)) {
        throw new TransactionFailed(`the wallet sent nothing: ${message}`, "declined");
      }
      throw new WalletOutcomeUnknown(`the wallet failed; check its activity before you repeat the call: ${message}`, {
        cause,
      });
    }
  }
}

/** A wallet's call may have executed, but the client cannot tell which transaction is its own, or what that has moved. */
export class WalletOutcomeUnknown extends KalderaError {
  override name = "WalletOutcomeUnknown";
}

/** Asks provider for its selected account, which may prompt its user. */
export async function connectWallet(provider: EvmProvider): Promise<EvmWallet> {
  const accounts = await new EvmEndpoint(provider).call<string[]>("eth_requestAccounts").catch((error: Error) => {
    throw new AuthenticationError(`the wallet shared no account: ${getProviderMessage(error.cause)}`, 0, "declined");
  });
  if (!accounts?.[0]) throw new AuthenticationError("the wallet shared no account", 0, "declined");
  return new EvmWallet(provider, accounts[0]);
}
