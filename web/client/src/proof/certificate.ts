// Mirrors certificate.go of the Go package proof. A block's body is read only after the producer's signature has
// vouched for it, so the ledger's own size limits are not checked again.

import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { base64 } from "@scure/base";
import { ByteReader, encodeUint, isEqualBytes } from "../ledger/codec.js";
import { readTransaction } from "../ledger/transaction-reader.js";
import type * as wire from "../wire/index.js";
import type { Genesis } from "./genesis.js";
import { computeMerkleRoot, decodeHash, FINALITY_DEPTH, type Header } from "./header.js";
import { readSignedHeader, verifyDescendants } from "./header.js";

/** The format version and the kind of custody's data operation. */
const CHECKPOINT_PREFIX = Uint8Array.of(1, 64);
/** A leaf ends with the entry that brings its entries to this size. */
const LEAF_BYTES_MIN = 4096;

/** Returns the payload of the data operation with which a batch publishes a checkpoint. */
export function encodeCheckpoint({ height, block_hash, state_hash }: wire.Checkpoint): Uint8Array {
  return concatBytes(CHECKPOINT_PREFIX, encodeUint(height), decodeHash(block_hash), decodeHash(state_hash));
}

/** Checks that custody published checkpoint in a final block, and returns that block's header. */
export function verifyCheckpoint(genesis: Genesis, checkpoint: wire.Checkpoint, certificate: wire.Certificate): Header {
  const reader = new ByteReader(base64.decode(certificate.block ?? ""));
  const header = readSignedHeader(genesis, reader);
  if (certificate.descendants?.length !== FINALITY_DEPTH) {
    throw new Error(`a block needs ${FINALITY_DEPTH} descendants`);
  }
  const readDescendant = (encoded: string): Header => readSignedHeader(genesis, new ByteReader(base64.decode(encoded)));
  verifyDescendants(header, certificate.descendants.map(readDescendant));
  const body = reader.readBytes();
  if (!isEqualBytes(header.intervalMs ? computeMerkleRoot(splitBody(body)) : sha256(body), header.bodyHash)) {
    throw new Error(`block ${header.height} has another body than its header names`);
  }
  const payload = encodeCertifiedCheckpoint(genesis, checkpoint, header.height);
  const bodyReader = new ByteReader(body);
  const matches = bodyReader.readList(() => {
    const { sender, operations } = readTransaction(
      header.intervalMs ? new ByteReader(bodyReader.readBytes()) : bodyReader,
    );
    bodyReader.readBytes(); // The signers.
    const last = operations.at(-1);
    return sender === genesis.custodyAddress && last?.kind === "data" && isEqualBytes(last.payload, payload);
  });
  if (!matches.includes(true)) {
    throw new Error(
      `no custody transaction in block ${header.height} has the checkpoint of height ${checkpoint.height}`,
    );
  }
  return header;
}

/** Like encodeCheckpoint, for a batch in the block at certifiedHeight. */
export function encodeCertifiedCheckpoint(
  { startHeight }: Pick<Genesis, "startHeight">,
  checkpoint: wire.Checkpoint,
  certifiedHeight: number,
): Uint8Array {
  const { height } = checkpoint;
  // Up to the start block, one key may have controlled the custody account.
  if (!Number.isSafeInteger(height) || height < startHeight || height >= certifiedHeight) {
    throw new Error(
      `checkpoint height is ${height}, expected an integer from ${startHeight} to ${certifiedHeight - 1}`,
    );
  }
  return encodeCheckpoint(checkpoint);
}

/** Returns the leaves of a body of version 2, whose entries each hold a transaction and its signers. */
function splitBody(body: Uint8Array): Uint8Array[] {
  const [reader, leaves] = [new ByteReader(body), [] as Uint8Array[]];
  for (let index = 0, count = reader.readNumber(); index < count;) {
    const [firstIndex, offset] = [index, reader.offset];
    for (; index < count && reader.offset - offset < LEAF_BYTES_MIN; index++) {
      reader.readBytes();
      reader.readBytes();
    }
    leaves.push(concatBytes(encodeUint(firstIndex), body.subarray(offset, reader.offset)));
  }
  return leaves;
}
