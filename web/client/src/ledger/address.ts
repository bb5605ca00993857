import { concatBytes } from "@noble/hashes/utils.js";
import { bech32 } from "@scure/base";
import { BadRequest } from "../errors.js";
import { computeDigest } from "./codec.js";

const ADDRESS_PREFIX = "kal";
const GRANT_ID_PREFIX = "kaltrade";
export const ADDRESS_BYTES = 20;
const ADDRESS_TEXT_LENGTH = 42;

/** Returns the address that publicKey controls. It is the same on every chain. */
export function deriveAddress(publicKey: Uint8Array): string {
  const digest = computeDigest("ledger/address", "", publicKey);
  return formatAddress(digest.subarray(0, ADDRESS_BYTES));
}

export function formatAddress(address: Uint8Array): string {
  return bech32.encodeFromBytes(ADDRESS_PREFIX, address);
}

/** Returns the id under which account grants a trade-only key. */
export function formatGrantId(key: string, account: string): string {
  const addresses = [parseAddress(key), parseAddress(account)];
  if (key.toLowerCase() === account.toLowerCase() || addresses.some((bytes) => bytes.every((byte) => byte === 0))) {
    throw new BadRequest(`a trade-only key has address ${key} and account ${account}, expected two nonzero addresses`);
  }
  return bech32.encodeFromBytes(GRANT_ID_PREFIX, concatBytes(...addresses));
}

/** Returns the address of the key that text names. text is that address, or the key's grant id for account. */
export function parseTradeKey(text: string, account: string): string {
  if (!String(text).toLowerCase().startsWith(GRANT_ID_PREFIX)) return formatAddress(parseAddress(text));
  const decoded = bech32.decodeUnsafe(text);
  const bytes = decoded?.prefix === GRANT_ID_PREFIX ? bech32.fromWordsUnsafe(decoded.words) : undefined;
  if (bytes?.length !== 2 * ADDRESS_BYTES) {
    throw new BadRequest("grant id has an invalid character, length or checksum");
  }
  const owner = formatAddress(bytes.subarray(ADDRESS_BYTES));
  if (owner !== account) throw new BadRequest(`the key was created for account ${owner}, not for ${account}`);
  return formatAddress(bytes.subarray(0, ADDRESS_BYTES));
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

/** On such a chain no EVM key controls the address of an Ed25519 key, so coins that a user sent to it would be lost. */
export function isEvmChainId(chainId: string): boolean {
  return /^eip155-[1-9]\d{0,14}-[0-9a-f]{40}$/.test(chainId);
}
