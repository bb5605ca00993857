import { concatBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { parseAddress } from "./address.js";
import { computeDigest, encodeBytes, encodeUint, validateTextSize } from "./codec.js";
import { requestSignature, type Signer } from "./key.js";

export const KIND_TRANSFER = 1;
export const KIND_DATA = 2;
export const KIND_SET_AUTHORITY = 3;
export const FLAG_ANCHOR = 1;
export const FLAG_EXPIRY_TIME = 2;
export const MEMO_BYTES_MAX = 2048;

/** The amount is in base units. */
export type LedgerTransfer = { kind: "transfer"; to: string; coin: string; amount: bigint; memo: string };

/** An operation of the base ledger. */
export type LedgerOperation = LedgerTransfer | { kind: "data"; payload: Uint8Array };

/** An operation of the base ledger that gives the sender's account to one key. */
export type KeyRotation = { kind: "authority"; publicKey: Uint8Array };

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
  /** The last block time, in Unix milliseconds, that may include it. It needs headers of version 2. */
  expiryTimeMs?: number;
  anchor?: Anchor;
  operations: (LedgerOperation | KeyRotation)[];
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
  const id = computeTransactionId(chainId, encodeTransaction(transaction));
  const signatures = concatBytes(encodeUint(1), await requestSignature(signer, id));
  return { id: hex.encode(id), encoded: encodeEnvelope(chainId, transaction, signatures) };
}

/** Returns the bytes of a transaction that has no signature yet. */
export function encodeUnsignedTransaction(chainId: string, transaction: LedgerTransaction): Uint8Array {
  return encodeEnvelope(chainId, transaction, encodeUint(0));
}

/** Returns the digest that identifies the encoded transaction body, and that its signers sign. */
export function computeTransactionId(chainId: string, body: Uint8Array): Uint8Array {
  return computeDigest("ledger/transaction", chainId, body);
}

function encodeEnvelope(chainId: string, transaction: LedgerTransaction, signatures: Uint8Array): Uint8Array {
  const version = transaction.expiryTimeMs ? 2 : 1;
  return concatBytes(Uint8Array.of(version), encodeBytes(chainId), encodeTransaction(transaction), signatures);
}

/** Returns the body, whose digest is the id. The sequence number of a wallet's transaction may exceed 2^53. */
export function encodeTransaction(
  transaction: Omit<LedgerTransaction, "sequence"> & { sequence: number | bigint },
): Uint8Array {
  const { anchor, expiryTimeMs } = transaction;
  return concatBytes(
    parseAddress(transaction.sender),
    Uint8Array.of(transaction.lane),
    encodeUint(transaction.sequence),
    encodeUint(transaction.authorityVersion),
    encodeUint(transaction.expiryHeight),
    Uint8Array.of((anchor ? FLAG_ANCHOR : 0) | (expiryTimeMs ? FLAG_EXPIRY_TIME : 0)),
    ...(anchor ? [encodeUint(anchor.height), hex.decode(anchor.hash)] : []),
    ...(expiryTimeMs ? [encodeUint(expiryTimeMs)] : []),
    encodeUint(transaction.operations.length),
    ...transaction.operations.map(encodeLedgerOperation),
  );
}

function encodeLedgerOperation(operation: LedgerOperation | KeyRotation): Uint8Array {
  if (operation.kind === "authority") {
    const [threshold, keyCount, weight] = [encodeUint(1), encodeUint(1), encodeUint(1)];
    return concatBytes(Uint8Array.of(KIND_SET_AUTHORITY), threshold, keyCount, operation.publicKey, weight);
  }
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
