// Reads of the EVM chain. The client believes this endpoint, so it is always the user's choice and never a node's.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";
import { BadRequest, getErrorMessage, NetworkError } from "../errors.js";
import { getEvmChainNumber } from "../ledger/address.js";

const REQUEST_TIMEOUT_MS = 20_000;

/** A provider of EIP-1193, such as window.ethereum. */
export interface EvmProvider {
  // Libraries narrow the argument to their own list of methods, which only any accepts.
  // eslint-disable-next-line @typescript-eslint/no-explicit-any
  request(request: any): Promise<unknown>;
}

export interface EvmLog {
  address: string;
  topics: string[];
  data: string;
  logIndex: string;
  blockNumber: string;
  transactionHash: string;
}

export interface EvmReceipt {
  transactionHash: string;
  blockNumber: string;
  blockHash: string;
  status: string;
  logs: EvmLog[];
}

export interface EvmTransaction {
  hash: string;
  from: string;
  to: string | null;
  nonce: string;
  input: string;
}

export interface EvmBlock<Transaction = string> {
  number: string;
  hash: string;
  timestamp: string;
  logsBloom?: string;
  transactions: Transaction[];
}

/** The EVM endpoint has failed, serves another chain, or has not yet finalized a block. No node is at fault. */
export class EvmUnavailable extends NetworkError {
  override name = "EvmUnavailable";
}

export function formatQuantity(value: number): string {
  return `0x${value.toString(16)}`;
}

/** Returns a provider that sends each request to the JSON-RPC endpoint at url. */
function createHttpProvider(url: string): EvmProvider {
  // No error may quote url, which often holds an API key. fetch does so for one that is invalid or has credentials.
  if (!/^https?:\/\//.test(url) || !URL.canParse(url)) {
    throw new BadRequest("evmProvider is invalid, expected an http or https URL");
  }
  const [target, headers] = [new URL(url), new Headers({ "Content-Type": "application/json" })];
  if (target.username || target.password) {
    headers.set("Authorization", `Basic ${encodeCredentials(target)}`);
    target.username = target.password = "";
  }
  return {
    async request(request: object): Promise<unknown> {
      const response = await fetch(target, {
        method: "POST",
        headers,
        body: JSON.stringify({ jsonrpc: "2.0", id: 1, ...request }),
        signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
      });
      const { result, error } = (await response.json()) as { result?: unknown; error?: { message: string } };
      if (error) throw new Error(error.message, { cause: error });
      return result;
    },
  };
}

function encodeCredentials({ username, password }: URL): string {
  try {
    return base64.encode(utf8ToBytes(decodeURIComponent(`${username}:${password}`)));
  } catch {
    throw new BadRequest("the user or the password in evmProvider has an invalid percent escape; write % as %25");
  }
}

/** A wallet's provider rejects with a plain object. */
export function getProviderMessage(error: unknown): string {
  const { message } = (error ?? {}) as { message?: unknown };
  return (typeof message === "string" ? message : getErrorMessage(error)).slice(0, 500);
}

export class EvmEndpoint {
  readonly #provider: EvmProvider;

  constructor(provider: EvmProvider | string) {
    this.#provider = typeof provider === "string" ? createHttpProvider(provider) : provider;
    if (typeof this.#provider?.request !== "function") {
      throw new BadRequest("the EVM provider has no method request, which EIP-1193 requires");
    }
  }

  async call<T>(method: string, ...params: unknown[]): Promise<T> {
    try {
      return (await this.#provider.request({ method, params })) as T;
    } catch (cause) {
      throw new EvmUnavailable(`${method} at the EVM endpoint: ${getProviderMessage(cause)}`, { cause });
    }
  }

  /** Calls read, and checks the chain before and after it, because a wallet's user can switch chains at any time. */
  async readOnChain<T>(chainId: string, read: () => Promise<T>): Promise<T> {
    await this.checkChain(chainId);
    const result = await read();
    await this.checkChain(chainId);
    return result;
  }

  async checkChain(chainId: string): Promise<void> {
    const [actual, expected] = [Number(await this.call("eth_chainId")), getEvmChainNumber(chainId)];
    if (actual === expected) return;
    throw new EvmUnavailable(`the EVM endpoint serves chain ${actual}, but the exchange settles on chain ${expected}`);
  }

  async getBlock<Transaction = string>(
    block: number | "latest" | "finalized",
    hasTransactions = false,
  ): Promise<EvmBlock<Transaction>> {
    // MetaMask caches this tag until a request for the latest block has seen a new one.
    if (block === "finalized") await this.call("eth_blockNumber");
    const tag = typeof block === "number" ? formatQuantity(block) : block;
    const found = await this.call<EvmBlock<Transaction> | null>("eth_getBlockByNumber", tag, hasTransactions);
    if (!found) throw new EvmUnavailable(`the EVM endpoint has no block ${block}`);
    return found;
  }

  /** Reports whether no reorg can remove receipt. */
  async isFinalized({ blockNumber, blockHash }: EvmReceipt): Promise<boolean> {
    if (Number(blockNumber) > Number((await this.getBlock("finalized")).number)) return false;
    // This read comes last, because a reorg may have replaced the receipt's block before its height was finalized.
    return (await this.getBlock(Number(blockNumber))).hash === blockHash;
  }

  callContract(to: string, data: string): Promise<string> {
    return this.call("eth_call", { to, data }, "latest");
  }
}
