// Mirrors certificate.go of the Go package proof. A block's body is read only after the producer's signature has
// vouched for it, so the ledger's own size limits are not checked again.

import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { base64, hex } from "@scure/base";
import { parseAddress } from "../ledger/address.js";
import { ByteReader, computeDigest, encodeUint, isEqualBytes } from "../ledger/codec.js";
import { verifySignature } from "../ledger/key.js";
import { HASH_BYTES, readTransaction } from "../ledger/transaction-reader.js";
import { FINALITY_DEPTH } from "../node/tracked-transaction.js";
import type * as wire from "../wire/index.js";
import type { Genesis } from "./genesis.js";

const FORMAT_VERSION = 1;
const KIND_CHECKPOINT = 64;
const SIGNATURE_BYTES = 64;

export interface Header {
  height: number;
  parent: Uint8Array;
  timestampMs: number;
  bodyHash: Uint8Array;
  hash: Uint8Array;
}

/** Checks that custody published checkpoint in a final block, and returns that block's header. */
export function verifyCheckpoint(genesis: Genesis, checkpoint: wire.Checkpoint, certificate: wire.Certificate): Header {
  const reader = new ByteReader(base64.decode(certificate.block));
  const header = readSignedHeader(genesis, reader);
  verifyFinality(genesis, header, certificate.descendants);
  const body = reader.readBytes();
  if (!isEqualBytes(sha256(body), header.bodyHash)) {
    throw new Error(`block ${header.height} has another body than its header names`);
  }
  // Up to the start block, one key may have controlled the custody account.
  if (checkpoint.height < genesis.startHeight || checkpoint.height >= header.height) {
    throw new Error(
      `checkpoint height is ${checkpoint.height}, expected ${genesis.startHeight} to ${header.height - 1}`,
    );
  }
  if (!hasLastPayload(body, parseAddress(genesis.custodyAddress), encodeCheckpoint(checkpoint))) {
    throw new Error(
      `no custody transaction in block ${header.height} has the checkpoint of height ${checkpoint.height}`,
    );
  }
  return header;
}

/** A hash of another size could move bytes between the adjacent fields of a preimage. */
export function decodeHash(text: string): Uint8Array {
  const hash = hex.decode(text);
  if (hash.length !== HASH_BYTES) throw new Error(`a hash has ${hash.length} bytes, expected ${HASH_BYTES}`);
  return hash;
}

function encodeCheckpoint({ height, block_hash, state_hash }: wire.Checkpoint): Uint8Array {
  const prefix = Uint8Array.of(FORMAT_VERSION, KIND_CHECKPOINT);
  return concatBytes(prefix, encodeUint(height), decodeHash(block_hash), decodeHash(state_hash));
}

/** No fork replaces a block with FINALITY_DEPTH descendants. */
function verifyFinality(genesis: Genesis, header: Header, descendants: string[]): void {
  if (descendants.length !== FINALITY_DEPTH) {
    throw new Error(`certificate has ${descendants.length} descendants, expected ${FINALITY_DEPTH}`);
  }
  let parent = header;
  for (const encoded of descendants) {
    const child = readSignedHeader(genesis, new ByteReader(base64.decode(encoded)));
    if (!isEqualBytes(child.parent, parent.hash)) {
      throw new Error(`block ${child.height} is not the child of block ${parent.height}, which may be orphaned`);
    }
    parent = child;
  }
}

/** Reads from the start of reader's input. */
function readSignedHeader({ chainId, producerKey }: Genesis, reader: ByteReader): Header {
  const version = reader.readByte();
  if (version !== FORMAT_VERSION) throw new Error(`block version is ${version}, expected ${FORMAT_VERSION}`);
  const height = reader.readNumber();
  const parent = reader.readFixed(HASH_BYTES);
  const timestampMs = reader.readNumber();
  reader.readUint(); // The branch.
  const bodyHash = reader.readFixed(HASH_BYTES);
  const hash = computeDigest("ledger/block", chainId, reader.input.subarray(0, reader.offset));
  if (!verifySignature(hex.decode(producerKey), hash, reader.readFixed(SIGNATURE_BYTES))) {
    throw new Error(`block ${height} is not signed by producer ${producerKey}`);
  }
  return { height, parent, timestampMs, bodyHash, hash };
}

/** Reports whether body has a transaction of sender whose last operation is the data operation payload. */
function hasLastPayload(body: Uint8Array, sender: Uint8Array, payload: Uint8Array): boolean {
  const reader = new ByteReader(body);
  for (let remainingCount = reader.readNumber(); remainingCount > 0; remainingCount--) {
    const transaction = readTransaction(reader);
    reader.readBytes(); // The signers.
    const lastPayload = transaction.operations.at(-1)?.payload;
    if (lastPayload && isEqualBytes(transaction.sender, sender) && isEqualBytes(lastPayload, payload)) return true;
  }
  return false;
}
