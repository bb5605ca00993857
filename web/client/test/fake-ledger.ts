import { base64, hex } from "@scure/base";
import { NetworkError, type wire } from "../src/index.js";
import { computeDigest } from "../src/ledger/codec.js";
import type { LedgerRelay } from "../src/node/tracker.js";

export const CHAIN_ID = "test";

const BODY_OFFSET = 2 + CHAIN_ID.length;
const SIGNATURES_BYTES = 1 + 32 + 64;
/** The offset in the body. Tests use sequence numbers below 128, which take one byte. */
const SEQUENCE_OFFSET = 21;

interface Transaction {
  id: string;
  sequence: number;
}

/** A manually stepped ledger with one account, whose lanes all share one sequence. */
export class FakeLedger implements LedgerRelay {
  /** How submissions fail: before they reach the ledger, after that, or with a refusal. */
  fault: "lost_request" | "lost_reply" | "insufficient_funds" | undefined;
  readonly submitted: string[] = [];
  readonly #blocks: Transaction[][] = [];
  readonly #mempool = new Map<number, Transaction>();

  listExecutedIds(): string[] {
    return this.#blocks.flat().map(({ id }) => id);
  }

  produceBlocks(count: number): void {
    for (let index = 0; index < count; index++) {
      const block = this.#listIncludable();
      for (const { sequence } of block) this.#mempool.delete(sequence);
      this.#blocks.push(block);
    }
  }

  /** Replaces the top depth blocks by a longer, empty branch, and loses the mempool. */
  forkChain(depth: number): void {
    const removed = this.#blocks.splice(-depth);
    this.#mempool.clear();
    this.produceBlocks(removed.length + 1);
  }

  /** Adds a transaction that another program signed with the same key. */
  addForeignTransaction(sequence: number): void {
    this.#mempool.set(sequence, { id: "foreign", sequence });
  }

  async getLedgerAccount(address: string): Promise<wire.LedgerAccount> {
    const sequence = this.listExecutedIds().length;
    const pendingSequence = sequence + this.#listIncludable().length;
    return {
      address,
      height: this.#blocks.length,
      exists: true,
      balances: {},
      authority_version: 0,
      sequences: [sequence, sequence],
      pending_sequences: [pendingSequence, pendingSequence],
    };
  }

  async getLedgerTransaction(id: string): Promise<wire.LedgerTransaction> {
    const height = this.#blocks.length;
    const includedHeight = this.#blocks.findIndex((block) => block.some((entry) => entry.id === id)) + 1;
    if (includedHeight === 0) return { id, height, status: "unknown", final: false };
    return { id, height, status: "included", included_height: includedHeight, final: height >= includedHeight + 2 };
  }

  async submitTransactions(transactions: string[]): Promise<wire.SubmitResponse> {
    this.submitted.push(...transactions);
    if (this.fault === "lost_request") throw new NetworkError("the request was lost");
    const results = transactions
      .map(decodeTransaction)
      .map((entry) => ({ id: entry.id, code: this.#admitTransaction(entry) }));
    if (this.fault === "lost_reply") throw new NetworkError("the reply was lost");
    return { results };
  }

  #admitTransaction(transaction: Transaction): string {
    if (this.fault === "insufficient_funds") return this.fault;
    if (transaction.sequence < this.listExecutedIds().length) return "sequence_consumed";
    const pending = this.#mempool.get(transaction.sequence);
    if (pending) return pending.id === transaction.id ? "already_pending" : "sequence_conflict";
    this.#mempool.set(transaction.sequence, transaction);
    return "accepted";
  }

  #listIncludable(sequence = this.listExecutedIds().length): Transaction[] {
    const next = this.#mempool.get(sequence);
    return next ? [next, ...this.#listIncludable(sequence + 1)] : [];
  }
}

function decodeTransaction(encoded: string): Transaction {
  const body = base64.decode(encoded).slice(BODY_OFFSET, -SIGNATURES_BYTES);
  return { id: hex.encode(computeDigest("ledger/transaction", CHAIN_ID, body)), sequence: body[SEQUENCE_OFFSET] };
}
