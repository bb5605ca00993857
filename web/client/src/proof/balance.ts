// Mirrors balance.go and merkle.go of the Go package proof, whose test vectors it shares.

import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { getErrorMessage, InvalidProof, StaleProof } from "../errors.js";
import { parseAddress } from "../ledger/address.js";
import { ByteReader, encodeBytes, isEqualBytes } from "../ledger/codec.js";
import { formatAmount } from "../protocol/amount.js";
import type * as wire from "../wire/index.js";
import { verifyCheckpoint } from "./certificate.js";
import { countBlocks, type Genesis } from "./genesis.js";
import { decodeHash } from "./header.js";
import { decodeField, type Listings, openState } from "./listing.js";
import type { BlockTime } from "./receipt.js";

/** The greatest age of the block that holds a checkpoint, and the longest delay, counted in blocks, between the two. */
const AGE_MS_MAX = 180_000;
const DELAY_MS_MAX = 126_000;
/** The number of leaves in a bucket, and of children of a node. */
const ARITY = 4;
const DEPTH_MAX = 15;
const PREFIX_BUCKET = 0;
const PREFIX_NODE = 1;
const PREFIX_ROOT = 2;

/** What an account held after the block of a checkpoint. */
export interface VerifiedBalances extends wire.Checkpoint {
  /** The block in which custody published the checkpoint. */
  certified_height: number;
  certified_timestamp_ms: number;
  address: string;
  balances: wire.Balance[];
}

/** Returns the balances of address, or throws InvalidProof, or StaleProof if the checkpoint is not recent at nowMs. */
export function verifyBalances(
  genesis: Genesis,
  address: string,
  proof: wire.BalanceProof,
  certificate: wire.Certificate,
  nowMs: number,
): VerifiedBalances {
  return verifyCertifiedBalances(
    genesis,
    address,
    proof,
    () => verifyCheckpoint(genesis, proof.checkpoint, certificate),
    nowMs,
  );
}

/** Like verifyBalances. certify returns the block in which custody has published the checkpoint of proof, or throws. */
export function verifyCertifiedBalances(
  genesis: Genesis,
  address: string,
  proof: wire.BalanceProof,
  certify: () => BlockTime,
  nowMs: number,
): VerifiedBalances {
  const owner = parseAddress(address);
  let verified: VerifiedBalances;
  try {
    const { height, block_hash, state_hash } = proof.checkpoint;
    const header = certify();
    const leaves = proof.leaves.map(decodeField);
    const fields = [
      decodeField(proof.scalars),
      computeAccountsRoot(proof, leaves),
      ...proof.trailing_fields.map(decodeField),
    ];
    const listings = openState({ ...genesis, genesisHash: genesis.hash }, proof.checkpoint, fields, proof.listings);
    const certification = { certified_height: header.height, certified_timestamp_ms: header.timestampMs };
    verified = {
      height,
      block_hash,
      state_hash,
      ...certification,
      address,
      balances: decodeBalances(genesis, listings, owner, leaves),
    };
  } catch (error) {
    throw new InvalidProof(`invalid proof: ${getErrorMessage(error)}`, { cause: error });
  }
  verifyRecency(verified, countBlocks(genesis, DELAY_MS_MAX), nowMs);
  return verified;
}

function verifyRecency(verified: VerifiedBalances, delayBlocksMax: number, nowMs: number): void {
  const { height, certified_height, certified_timestamp_ms } = verified;
  const ageMs = nowMs - certified_timestamp_ms;
  if (Number.isNaN(ageMs) || Math.abs(ageMs) > AGE_MS_MAX) {
    const offset = `${Math.ceil(Math.abs(ageMs) / 1000)} seconds ${ageMs < 0 ? "ahead of" : "old by"} this clock`;
    throw new StaleProof(`block ${certified_height} is ${offset}; the maximum is ${AGE_MS_MAX / 1000}`);
  }
  const delayBlocks = certified_height - height;
  if (delayBlocks > delayBlocksMax) {
    throw new StaleProof(
      `the checkpoint reached the ledger after ${delayBlocks} blocks; the maximum is ${delayBlocksMax}`,
    );
  }
}

function computeAccountsRoot(proof: wire.BalanceProof, leaves: Uint8Array[]): Uint8Array {
  const levels = proof.siblings ?? [];
  if (leaves.length !== ARITY || levels.length > DEPTH_MAX || levels.some(({ length }) => length !== ARITY - 1)) {
    throw new Error(`expected ${ARITY} leaves and at most ${DEPTH_MAX} levels of ${ARITY - 1} siblings`);
  }
  let index = proof.bucket_index;
  if (!Number.isInteger(index) || index < 0 || index >= ARITY ** levels.length) {
    throw new Error(`bucket_index ${index} is outside a tree of ${levels.length} levels`);
  }
  let hash = sha256(concatBytes(Uint8Array.of(PREFIX_BUCKET), ...leaves.map(encodeBytes)));
  for (const siblings of levels) {
    hash = sha256(
      concatBytes(Uint8Array.of(PREFIX_NODE), ...siblings.map(decodeHash).toSpliced(index % ARITY, 0, hash)),
    );
    index = Math.floor(index / ARITY);
  }
  return sha256(concatBytes(Uint8Array.of(PREFIX_ROOT, levels.length), hash));
}

/**
 * A leaf holds the address, then the available amounts, the held amounts and the fee remainders of the primary assets,
 * then the id and those three values of each listed token that the account has.
 */
function decodeBalances(genesis: Genesis, listings: Listings, owner: Uint8Array, leaves: Uint8Array[]): wire.Balance[] {
  const leaf = leaves.find((candidate) => isEqualBytes(candidate.subarray(0, owner.length), owner));
  if (!leaf) throw new Error("no leaf belongs to the address");
  const reader = new ByteReader(leaf.subarray(owner.length));
  const holdings = genesis.assets
    .map((asset) => ({ ...asset, available: reader.readUint() }))
    .map((holding) => ({ ...holding, held: reader.readUint() }));
  genesis.assets.forEach(() => reader.readUint());
  while (reader.hasRemainder) {
    const token = listings.assets[reader.readByte() - genesis.assets.length];
    const [available, held] = [reader.readUint(), reader.readUint(), reader.readUint()];
    if (!token) throw new Error("the leaf has a token that is not listed");
    if (available + held > 0n) holdings.push({ ...token, available, held });
  }
  return holdings.map(({ symbol, decimals, available, held }) => ({
    asset: symbol,
    available: formatAmount(available, decimals),
    held: formatAmount(held, decimals),
    total: formatAmount(available + held, decimals),
  }));
}
