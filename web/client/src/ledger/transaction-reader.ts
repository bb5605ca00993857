import { hex } from "@scure/base";
import type { ByteReader } from "./codec.js";
import { computeTransactionId, KIND_DATA, KIND_TRANSFER, type LedgerTransaction } from "./transaction.js";

const ADDRESS_BYTES = 20;
const PUBLIC_KEY_BYTES = 32;
export const HASH_BYTES = 32;

/** The parts of an encoded transaction that proofs and tracking need. */
export interface TransactionSummary extends Pick<LedgerTransaction, "lane" | "sequence" | "expiryHeight"> {
  sender: Uint8Array;
  /** A transfer has a recipient, a data operation a payload, and a change of authority neither. */
  operations: { recipient?: Uint8Array; payload?: Uint8Array }[];
}

/** Like readTransaction, for the submitted form, which starts with a format version and the chain id. */
export function readEnvelope(reader: ByteReader): TransactionSummary & { chainId: string; computeId: () => string } {
  reader.readByte(); // The format version.
  const chainId = new TextDecoder().decode(reader.readBytes());
  const bodyOffset = reader.offset;
  const summary = readTransaction(reader);
  const body = reader.input.subarray(bodyOffset, reader.offset);
  return { ...summary, chainId, computeId: () => hex.encode(computeTransactionId(chainId, body)) };
}

/** Reads a transaction up to its signatures. It does not check the ledger's size limits. */
export function readTransaction(reader: ByteReader): TransactionSummary {
  const sender = reader.readFixed(ADDRESS_BYTES);
  const lane = reader.readByte();
  const sequence = reader.readNumber();
  reader.readUint(); // The authority version.
  const expiryHeight = reader.readNumber();
  const hasAnchor = reader.readByte() !== 0;
  if (hasAnchor) {
    reader.readUint();
    reader.readFixed(HASH_BYTES);
  }
  const operations: TransactionSummary["operations"] = [];
  const operationCount = reader.readNumber();
  while (operations.length < operationCount) operations.push(readOperation(reader));
  return { sender, lane, sequence, expiryHeight, operations };
}

function readOperation(reader: ByteReader): TransactionSummary["operations"][number] {
  const kind = reader.readByte();
  if (kind === KIND_DATA) return { payload: reader.readBytes() };
  if (kind === KIND_TRANSFER) {
    const recipient = reader.readFixed(ADDRESS_BYTES);
    reader.readBytes(); // The coin.
    reader.readUint(); // The amount.
    reader.readBytes(); // The memo.
    return { recipient };
  }
  reader.readUint(); // The threshold.
  for (let remainingCount = reader.readNumber(); remainingCount > 0; remainingCount--) {
    reader.readFixed(PUBLIC_KEY_BYTES);
    reader.readUint(); // The weight.
  }
  return {};
}
