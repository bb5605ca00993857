import { hex } from "@scure/base";
import { ADDRESS_BYTES, formatAccount } from "./address.js";
import type { ByteReader } from "./codec.js";
import { PUBLIC_KEY_BYTES, SIGNATURE_BYTES } from "./key.js";
import {
  computeTransactionId,
  FLAG_ANCHOR,
  FLAG_EXPIRY_TIME,
  KIND_DATA,
  KIND_SET_AUTHORITY,
  KIND_TRANSFER,
} from "./transaction.js";
import type { LedgerOperation, LedgerTransaction } from "./transaction.js";

export const HASH_BYTES = 32;
const KIND_SET_SUBSTITUTE_KEY = 4;

/** The ledger executes at most one transaction with these values. */
export type Slot = Pick<LedgerTransaction, "sender" | "lane" | "sequence">;

/** The parts of an encoded transaction that proofs and tracking need. */
export interface TransactionSummary extends Slot {
  expiryHeight: number;
  operations: (LedgerOperation | { kind: "authority" })[];
}

/** Like readTransaction, for the submitted form, which starts with a format version and the chain id. */
export function readEnvelope(reader: ByteReader): TransactionSummary & { chainId: string; id: string } {
  reader.readByte(); // The format version.
  const chainId = reader.readText();
  const bodyOffset = reader.offset;
  const summary = readTransaction(reader);
  const body = reader.input.subarray(bodyOffset, reader.offset);
  return { ...summary, chainId, id: hex.encode(computeTransactionId(chainId, body)) };
}

/** Returns the form of an account on chainId, or without it the kal form. */
export function readAddress(reader: ByteReader, chainId = ""): string {
  return formatAccount(chainId, reader.readFixed(ADDRESS_BYTES));
}

/** Reads a transaction up to its signatures. It does not check the ledger's size limits. With chainId, the sender and recipients have its form. */
export function readTransaction(reader: ByteReader, chainId?: string): TransactionSummary {
  const [sender, lane, sequence] = [readAddress(reader, chainId), reader.readByte(), reader.readNumber()];
  reader.readUint(); // The authority version.
  const [expiryHeight, flags] = [reader.readNumber(), reader.readByte()];
  if (flags & FLAG_ANCHOR) {
    reader.readUint();
    reader.readFixed(HASH_BYTES);
  }
  if (flags & FLAG_EXPIRY_TIME) reader.readUint();
  return { sender, lane, sequence, expiryHeight, operations: reader.readList(() => readOperation(reader, chainId)) };
}

function readOperation(reader: ByteReader, chainId?: string): TransactionSummary["operations"][number] {
  const kind = reader.readByte();
  if (kind === KIND_DATA) return { kind: "data", payload: reader.readBytes() };
  if (kind === KIND_TRANSFER) {
    const to = readAddress(reader, chainId);
    return { kind: "transfer", to, coin: reader.readText(), amount: reader.readUint(), memo: reader.readText() };
  }
  if (kind === KIND_SET_SUBSTITUTE_KEY) {
    reader.readFixed(ADDRESS_BYTES + PUBLIC_KEY_BYTES + SIGNATURE_BYTES);
  } else if (kind === KIND_SET_AUTHORITY) {
    // An authority with owners has a 0 before its threshold, and an address after each key and weight.
    const hasOwners = reader.readUint() === 0n;
    // A second 0 marks one that refuses transfers.
    if (hasOwners && reader.readUint() === 0n) reader.readUint();
    reader.readList(() => [reader.readFixed(PUBLIC_KEY_BYTES), reader.readUint(), hasOwners && readAddress(reader)]);
  } else {
    throw new RangeError(`operation kind ${kind} is unknown`);
  }
  return { kind: "authority" };
}
