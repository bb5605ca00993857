// The seed of a key that replaces another is random bytes, a marker that derives from them, and a checksum of them and
// the account. So its recovery phrase says that it needs an account, and verifies that. See keyfile/rotation.go.

import { concatBytes, randomBytes } from "@noble/hashes/utils.js";
import { parseAddress } from "./address.js";
import { computeDigest, isEqualBytes } from "./codec.js";

const RANDOM_BYTES = 22;
const MARKER_BYTES = 6;
const CHECKSUM_BYTES = 4;

export function buildSuccessorSeed(account: string, random: Uint8Array = randomBytes(RANDOM_BYTES)): Uint8Array {
  const checksum = computeDigest("keyfile/successor-account", "", random, parseAddress(account));
  return concatBytes(random, computeMarker(random), checksum.subarray(0, CHECKSUM_BYTES));
}

export function isSuccessorSeed(seed: Uint8Array): boolean {
  const marker = seed.subarray(RANDOM_BYTES, RANDOM_BYTES + MARKER_BYTES);
  return isEqualBytes(marker, computeMarker(seed.subarray(0, RANDOM_BYTES)));
}

export function isSuccessorSeedOf(seed: Uint8Array, account: string): boolean {
  return isEqualBytes(seed, buildSuccessorSeed(account, seed.subarray(0, RANDOM_BYTES)));
}

function computeMarker(random: Uint8Array): Uint8Array {
  return computeDigest("keyfile/successor", "", random).subarray(0, MARKER_BYTES);
}
