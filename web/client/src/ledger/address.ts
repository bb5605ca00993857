import { bech32 } from "@scure/base";
import { BadRequest } from "../errors.js";
import { computeDigest } from "./codec.js";

const ADDRESS_PREFIX = "kal";
const ADDRESS_BYTES = 20;
const ADDRESS_TEXT_LENGTH = 42;

/** Returns the address that publicKey controls. It is the same on every chain. */
export function deriveAddress(publicKey: Uint8Array): string {
  const digest = computeDigest("ledger/address", "", publicKey);
  return formatAddress(digest.subarray(0, ADDRESS_BYTES));
}

export function formatAddress(address: Uint8Array): string {
  return bech32.encodeFromBytes(ADDRESS_PREFIX, address);
}

/** Decodes the Bech32 form of an address and verifies its checksum. */
export function parseAddress(text: string): Uint8Array {
  if (typeof text !== "string") throw new BadRequest(`address has type ${typeof text}, expected a string`);
  if (text.length !== ADDRESS_TEXT_LENGTH) {
    throw new BadRequest(`address has ${text.length} characters, expected ${ADDRESS_TEXT_LENGTH}`);
  }
  // The error of bech32.decode suggests the checksum that would make a mistyped address valid.
  const decoded = bech32.decodeUnsafe(text);
  if (!decoded) {
    throw new BadRequest("address has an invalid character or checksum");
  }
  if (decoded.prefix !== ADDRESS_PREFIX) {
    throw new BadRequest(`address has prefix "${decoded.prefix}", expected "${ADDRESS_PREFIX}"`);
  }
  return bech32.fromWords(decoded.words);
}
