import { concatBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { parseAddress } from "./address.js";
import { computeDigest, encodeBytes, encodeUint, validateTextSize } from "./codec.js";
import { requestSignature, type Signer } from "./key.js";

const FORMAT_VERSION = 1;
export const KIND_TRANSFER = 1;
export const KIND_DATA = 2;
const NO_ANCHOR = 0;
const HAS_ANCHOR = 1;
export const MEMO_BYTES_MAX = 2048;

/** An operation of the base ledger. The amount of a transfer is in base units. */
export type LedgerOperation =
  { kind: "transfer"; to: string; coin: string; amount: bigint; memo: string } | { kind: "data"; payload: Uint8Array };

/** A block that must be on the chain for a transaction to be valid. */
export interface Anchor {
  height: number;
  /** In hexadecimal. */
  hash: string;
}

/** An atomic list of operations by one account. */
export interface LedgerTransaction {
  sender: string;
  /** Selects one of the sender's independent sequence numbers. */
  lane: number;
  /** The number of transactions that the lane has executed. The ledger consumes each number once. */
  sequence: number;
  authorityVersion: number;
  /** The last height that may include the transaction; 0 never expires. */
  expiryHeight: number;
  anchor?: Anchor;
  operations: LedgerOperation[];
}

export interface SignedTransaction {
  /** The transaction id in hexadecimal. */
  id: string;
  /** The bytes to submit. */
  encoded: Uint8Array;
}

/** Signs transaction for chainId. */
export async function signTransaction(
  chainId: string,
  transaction: LedgerTransaction,
  signer: Signer,
): Promise<SignedTransaction> {
  const body = encodeTransaction(transaction);
  const id = computeTransactionId(chainId, body);
  const signatures = concatBytes(encodeUint(1), await requestSignature(signer, id));
  return { id: hex.encode(id), encoded: encodeEnvelope(chainId, body, signatures) };
}

/** Returns the bytes of a transaction that has no signature yet. */
export function encodeUnsignedTransaction(chainId: string, transaction: LedgerTransaction): Uint8Array {
  return encodeEnvelope(chainId, encodeTransaction(transaction), encodeUint(0));
}

/** Returns the digest that identifies the encoded transaction body, and that its signers sign. */
export function computeTransactionId(chainId: string, body: Uint8Array): Uint8Array {
  return computeDigest("ledger/transaction", chainId, body);
}

function encodeEnvelope(chainId: string, body: Uint8Array, signatures: Uint8Array): Uint8Array {
  return concatBytes(Uint8Array.of(FORMAT_VERSION), encodeBytes(chainId), body, signatures);
}

function encodeTransaction(transaction: LedgerTransaction): Uint8Array {
  return concatBytes(
    parseAddress(transaction.sender),
    Uint8Array.of(transaction.lane),
    encodeUint(transaction.sequence),
    encodeUint(transaction.authorityVersion),
    encodeUint(transaction.expiryHeight),
    encodeAnchor(transaction.anchor),
    encodeUint(transaction.operations.length),
    ...transaction.operations.map(encodeLedgerOperation),
  );
}

function encodeAnchor(anchor?: Anchor): Uint8Array {
  if (!anchor) return Uint8Array.of(NO_ANCHOR);
  return concatBytes(Uint8Array.of(HAS_ANCHOR), encodeUint(anchor.height), hex.decode(anchor.hash));
}

function encodeLedgerOperation(operation: LedgerOperation): Uint8Array {
  if (operation.kind === "data") {
    return concatBytes(Uint8Array.of(KIND_DATA), encodeBytes(operation.payload));
  }
  validateTextSize("memo", operation.memo, MEMO_BYTES_MAX);
  return concatBytes(
    Uint8Array.of(KIND_TRANSFER),
    parseAddress(operation.to),
    encodeBytes(operation.coin),
    encodeUint(operation.amount),
    encodeBytes(operation.memo),
  );
}
