import { EventEmitter, once } from "node:events";
import { base64, hex } from "@scure/base";
import type { wire } from "../src/index.js";
import { ByteReader, computeDigest } from "../src/ledger/codec.js";
import { readTransaction } from "../src/ledger/transaction-reader.js";

export const CHAIN_ID = "test";

const BODY_OFFSET = 2 + CHAIN_ID.length;
const SIGNATURES_BYTES = 1 + 32 + 64;

interface Transaction {
  id: string;
  sequence: number;
  expiryHeight?: number;
  isNoOp?: boolean;
}

/** A manually stepped ledger with one account, whose lanes all share one sequence. */
export class FakeLedger {
  /** Returns the code with which the ledger refuses a new transaction with this sequence number, by default unless it is a no-op. */
  findRefusal: ((sequence: number) => string | undefined) | undefined;
  refusesNoOps = false;
  readonly #events = new EventEmitter().setMaxListeners(0);
  readonly submitted: string[] = [];
  readonly #blocks: Transaction[][] = [];
  readonly #mempool = new Map<number, Transaction>();

  listExecutedIds(): string[] {
    return this.#blocks.flat().map(({ id }) => id);
  }

  findFinalId(sequence: number): string | undefined {
    return this.#blocks.slice(0, -2).flat()[sequence]?.id;
  }

  produceBlocks(count: number): void {
    for (let index = 0; index < count; index++) {
      const block = this.#listIncludable();
      for (const { sequence } of block) this.#mempool.delete(sequence);
      this.#blocks.push(block);
    }
    this.#events.emit("block");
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

  /** Yields the updates of an honest gateway, one for each head, until every transaction is final or refused. */
  async *submitAndWait(
    encoded: string[],
    signal?: AbortSignal,
    forwards = true,
  ): AsyncGenerator<wire.SubmissionUpdate> {
    this.submitted.push(...encoded);
    yield* this.#generateUpdates(encoded.map(decodeTransaction), signal, forwards);
  }

  /** Like submitAndWait, without submitting. */
  waitForTransaction(id: string, signal?: AbortSignal): AsyncGenerator<wire.SubmissionUpdate> {
    return this.#generateUpdates([{ id, sequence: -1 }], signal, false);
  }

  async *#generateUpdates(
    open: Transaction[],
    signal: AbortSignal | undefined,
    forwards: boolean,
  ): AsyncGenerator<wire.SubmissionUpdate> {
    while (open.length > 0) {
      const height = this.#blocks.length;
      const transactions = open.map((transaction) => this.#findProgress(transaction, forwards));
      open = open.filter((_, index) => !["final", "refused"].includes(transactions[index].stage));
      yield { height, final_height: height - 2, transactions, next_update_ms: 20_000 } as wire.SubmissionUpdate;
      if (open.length > 0 && height === this.#blocks.length) await once(this.#events, "block", { signal });
    }
  }

  #findProgress(
    transaction: Transaction,
    forwards: boolean,
  ): { id: string; stage: string; outcome?: object; refusal?: object } {
    const { id } = transaction;
    const height = this.#blocks.findIndex((block) => block.some((entry) => entry.id === id)) + 1;
    if (height > 0) {
      const final = this.#blocks.length >= height + 2;
      const outcome = { height: this.#blocks.length, inclusion: { height, final }, operations: [] };
      return { id, stage: final ? "final" : "included", outcome };
    }
    const code = forwards ? this.#admitTransaction(transaction) : "accepted";
    const final = transaction.sequence < this.#blocks.slice(0, -2).flat().length;
    return ["accepted", "already_pending"].includes(code)
      ? { id, stage: "mempool" }
      : { id, stage: "refused", refusal: { code, final } };
  }

  #admitTransaction(transaction: Transaction): string {
    if (this.#blocks.length >= (transaction.expiryHeight || Infinity)) return "expired";
    const refusal = (!transaction.isNoOp || this.refusesNoOps) && this.findRefusal?.(transaction.sequence);
    if (refusal) return refusal;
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
  const { sequence, expiryHeight, operations } = readTransaction(new ByteReader(body));
  return {
    id: hex.encode(computeDigest("ledger/transaction", CHAIN_ID, body)),
    sequence,
    expiryHeight,
    isNoOp: operations.length === 1,
  };
}
