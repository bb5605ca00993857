// Signed block headers and the Merkle tree of their bodies. They mirror the Go package ledger.

import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { base64, hex } from "@scure/base";
import { isEvmChainId } from "../ledger/address.js";
import { ByteReader, computeDigest, isEqualBytes } from "../ledger/codec.js";
import { SIGNATURE_BYTES, verifySignature } from "../ledger/key.js";
import { HASH_BYTES } from "../ledger/transaction-reader.js";
import type { Genesis } from "./genesis.js";
import {
  type Handover,
  type HandoverMemory,
  readHandovers,
  selectProducerKey,
  supersedesHandovers,
} from "./handovers.js";

/** The number of descendants that make a block final. */
export const FINALITY_DEPTH = 2;
/** Version 2 with the hash of an EVM block. */
const EVM_VERSION = 0x82;
const PATH_LENGTH_MAX = 32;
const PREFIX_LEAF = 0;
const PREFIX_NODE = 1;
const HANDOVER_FLAG = 0x40;
const EPOCH_SHIFT = 32n;

/** With handoverMemory, a verification learns each final handover, and refuses the keys that have retired. */
type Producer = Pick<Genesis, "chainId" | "producerKey"> & { handoverMemory?: HandoverMemory };

export interface Header {
  height: number;
  parent: Uint8Array;
  timestampMs: number;
  /** It is 0 in version 1, whose bodyHash is a plain hash and not a Merkle root. */
  intervalMs: number;
  bodyHash: Uint8Array;
  /** The digest of the other fields. On an EVM chain, a child names the EVM block's hash instead. */
  hash: Uint8Array;
  /** They lead from the first producer key to the one that has signed the block. */
  handovers: Handover[];
}

/** Reads from the start of reader's input, and checks the producer's signature. */
export function readSignedHeader({ chainId, producerKey, handoverMemory }: Producer, reader: ByteReader): Header {
  if (!producerKey) throw new Error("no key vouches for the headers of an EVM chain");
  const { epoch, ...header } = readHeader(chainId, reader);
  const { height, hash, handovers } = header;
  const key = selectProducerKey(chainId, producerKey, handoverMemory?.final ?? [], { ...header, epoch });
  if (!verifySignature(hex.decode(key), hash, reader.readFixed(SIGNATURE_BYTES))) {
    throw new Error(`block ${height} is not signed by producer ${key}`);
  }
  const final = handovers.filter((handover) => handover.height + FINALITY_DEPTH <= height);
  if (handoverMemory && supersedesHandovers(final, handoverMemory.final)) {
    handoverMemory.final = final;
    handoverMemory.onFinal?.(base64.encode(reader.input.subarray(0, reader.offset)));
  }
  return header;
}

/** Reads from the start of reader's input up to the signature. */
export function readHeader(chainId: string, reader: ByteReader): Header & { epoch: number } {
  const [version, isEvm] = [reader.readByte(), isEvmChainId(chainId)];
  if (!(isEvm ? [EVM_VERSION] : [1, 2, 2 | HANDOVER_FLAG]).includes(version)) {
    throw new Error(`header version is ${version}, expected ${isEvm ? EVM_VERSION : "1 or 2"}`);
  }
  if (isEvm) reader.readFixed(HASH_BYTES); // The hash of the EVM block.
  const handovers = version === (2 | HANDOVER_FLAG) ? readHandovers(reader) : [];
  const [height, parent, timestampMs] = [reader.readNumber(), reader.readFixed(HASH_BYTES), reader.readNumber()];
  const epoch = Number(reader.readUint() >> EPOCH_SHIFT);
  const intervalMs = version === 1 ? 0 : reader.readNumber();
  const bodyHash = reader.readFixed(HASH_BYTES);
  const hash = computeDigest("ledger/block", chainId, reader.input.subarray(0, reader.offset));
  return { height, parent, timestampMs, intervalMs, bodyHash, hash, handovers, epoch };
}

/** Returns the handovers that a header in Base64 claims. It verifies nothing, and a malformed one has none. */
export function listClaimedHandovers(encoded = ""): Handover[] {
  try {
    const reader = new ByteReader(base64.decode(encoded));
    return reader.readByte() === (2 | HANDOVER_FLAG) ? readHandovers(reader) : [];
  } catch {
    return [];
  }
}

export function decodeSignedHeader(producer: Producer, encoded: string): Header {
  const reader = new ByteReader(base64.decode(encoded));
  const header = readSignedHeader(producer, reader);
  if (reader.hasRemainder) throw new Error(`the header of block ${header.height} has trailing bytes`);
  return header;
}

/** Checks that each of descendants is the child of the header before it. */
export function verifyDescendants(header: Header, descendants: Header[]): void {
  let parent = header;
  for (const child of descendants) {
    if (!isEqualBytes(child.parent, parent.hash)) {
      throw new Error(`block ${child.height} is not the child of block ${parent.height}, which may be orphaned`);
    }
    parent = child;
  }
}

/** A hash of another size could move bytes between the adjacent fields of a preimage. */
export function decodeHash(text: string): Uint8Array {
  const hash = hex.decode(text);
  if (hash.length !== HASH_BYTES) throw new Error(`a hash has ${hash.length} bytes, expected ${HASH_BYTES}`);
  return hash;
}

/** Returns the root of the tree in which path holds the siblings of leaf. Go encodes an empty path as null. */
export function foldMerklePath(leaf: Uint8Array, path: string[] | null): Uint8Array {
  if (path && path.length > PATH_LENGTH_MAX) throw new Error(`a path has more than ${PATH_LENGTH_MAX} hashes`);
  return (path ?? []).map(decodeHash).reduce((hash, sibling) => hashNode(hash, sibling), hashLeaf(leaf));
}

export function computeMerkleRoot(leaves: Uint8Array[]): Uint8Array {
  let level = leaves.map(hashLeaf);
  while (level.length > 1) {
    level = level.flatMap((hash, index, hashes) => (index % 2 === 0 ? [hashNode(hash, hashes[index + 1])] : []));
  }
  return level[0] ?? new Uint8Array(HASH_BYTES);
}

function hashLeaf(leaf: Uint8Array): Uint8Array {
  return sha256(concatBytes(Uint8Array.of(PREFIX_LEAF), leaf));
}

/** The children are sorted, because each leaf starts with its own index. A hash without a sibling moves up unchanged. */
function hashNode(hash: Uint8Array, sibling?: Uint8Array): Uint8Array {
  if (!sibling) return hash;
  const children = hex.encode(hash) < hex.encode(sibling) ? [hash, sibling] : [sibling, hash];
  return sha256(concatBytes(Uint8Array.of(PREFIX_NODE), ...children));
}
