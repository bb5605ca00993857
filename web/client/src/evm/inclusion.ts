// Follows a wallet's EVM transaction to a finalized block. It reads only the EVM endpoint.

import { randomBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { TransactionFailed } from "../errors.js";
import { type EvmCall, type ExpectedLog, matchesLog } from "./contract.js";
import type { EvmEndpoint, EvmReceipt, EvmTransaction } from "./endpoint.js";
import { WalletOutcomeUnknown } from "./wallet.js";

/** One poll searches at most this many blocks for a replacement. */
const SEARCH_BLOCKS_MAX = 64;
/** A tag is "kldr" in ASCII, and then TAG_RANDOM_BYTES. */
const TAG_PREFIX = "6b6c6472";
const TAG_RANDOM_BYTES = 8;

/**
 * Appends a unique tag to the input of call, which a contract ignores. A wallet keeps it when it speeds the call up,
 * extends it or wraps it, so it tells a replacement from another call with equal arguments.
 */
export function addTag({ to, data }: EvmCall): EvmCall & { tag: string } {
  const tag = TAG_PREFIX + hex.encode(randomBytes(TAG_RANDOM_BYTES));
  return { to, data: data + tag, tag };
}

/** A sent transaction, as JSON. */
export interface SentCall extends EvmCall {
  from: string;
  hash: string;
  /** The finalized block before it was sent. */
  blockNumber: number;
  /** It is absent until the endpoint has shown the transaction. */
  nonce?: number;
  /** The end of data, from addTag. */
  tag?: string;
  /** The log of its effect. An approval has none, because any equal one serves its purpose. */
  log?: ExpectedLog;
}

/**
 * A wallet's user can speed a transaction up or cancel it, which replaces it by one with the same nonce and another hash.
 * So a missing receipt proves nothing. Only the finalized transaction with the nonce decides.
 */
export class InclusionWatcher {
  #nextSearchNumber: number;

  constructor(
    private readonly endpoint: EvmEndpoint,
    private readonly chainId: string,
    private readonly sent: SentCall,
  ) {
    this.#nextSearchNumber = sent.blockNumber;
  }

  /** Returns the receipt of the call, if a block has it. Throws TransactionFailed once it can never succeed. */
  async poll(): Promise<{ receipt?: EvmReceipt; isFinalized?: boolean }> {
    const receipt = (await this.#getReceipt(this.sent.hash)) ?? (await this.#findReplacement());
    if (!receipt) return {};
    const isFinalized = await this.endpoint.isFinalized(receipt);
    if (Number(receipt.status) === 1) return { receipt, isFinalized };
    if (!isFinalized) return {};
    throw new TransactionFailed(`EVM transaction ${receipt.transactionHash} reverted`, "reverted");
  }

  /** Records the nonce in the sent call. A failure is repeated by the next poll. */
  async loadNonce(): Promise<void> {
    if (this.sent.nonce !== undefined) return;
    const known = await this.endpoint.call<EvmTransaction | null>("eth_getTransactionByHash", this.sent.hash);
    // The transaction of a contract account is another key's.
    if (known?.from.toLowerCase() === this.sent.from.toLowerCase()) this.sent.nonce = Number(known.nonce);
  }

  #getReceipt(hash: string): Promise<EvmReceipt | null> {
    return this.endpoint.call("eth_getTransactionReceipt", hash);
  }

  async #findReplacement(): Promise<EvmReceipt | null> {
    await this.loadNonce();
    const { from, nonce } = this.sent;
    if (nonce === undefined || Number(await this.endpoint.call("eth_getTransactionCount", from, "latest")) <= nonce) {
      return null;
    }
    const finalizedNumber = Number((await this.endpoint.getBlock("finalized")).number);
    const lastNumber = Math.min(finalizedNumber, this.#nextSearchNumber + SEARCH_BLOCKS_MAX);
    for (let number = this.#nextSearchNumber; number <= lastNumber; number++) {
      const { transactions } = await this.endpoint.getBlock<EvmTransaction>(number, true);
      const found = transactions.find(
        (candidate) => candidate.from.toLowerCase() === from.toLowerCase() && Number(candidate.nonce) === nonce,
      );
      if (found) return this.#adoptReplacement(found);
    }
    await this.endpoint.checkChain(this.chainId); // After a switch of chains, the same block numbers must be searched again.
    this.#nextSearchNumber = Math.max(this.#nextSearchNumber, lastNumber + 1);
    return null;
  }

  /** Returns the receipt of the finalized transaction with the call's nonce, and throws unless that is the call. */
  async #adoptReplacement({ hash, input }: EvmTransaction): Promise<EvmReceipt | null> {
    const { data, tag, log } = this.sent;
    const hasInput = (digits: string): boolean => input.toLowerCase().includes(digits);
    const argumentDigits = data.slice("0x".length, data.length - (tag?.length ?? 0));
    const receipt = await this.#getReceipt(hash);
    const isSameCall = hash === this.sent.hash || (log ? tag !== undefined && hasInput(tag) : hasInput(argumentDigits));
    if (!receipt || isSameCall) return receipt;
    const isOtherCall = hasInput(argumentDigits + TAG_PREFIX);
    if (isOtherCall || !log || !receipt.logs.some((candidate) => matchesLog(candidate, log))) {
      throw new TransactionFailed(`EVM transaction ${hash} has replaced the call`, "sequence_consumed");
    }
    throw new WalletOutcomeUnknown(
      `EVM transaction ${hash} has replaced the call with the same effect, but may belong to another call; check the wallet's activity before you repeat it`,
    );
  }
}
