import { keccak_256 } from "@noble/hashes/sha3.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { bech32, hex } from "@scure/base";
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

/** Returns the 0x form, whose letter case is the checksum of EIP-55. */
export function formatEvmAddress(address: Uint8Array): string {
  const digits = hex.encode(address);
  const checksum = hex.encode(keccak_256(utf8ToBytes(digits)));
  return `0x${digits.replace(/[a-f]/g, (digit, index: number) => (checksum.charAt(index) >= "8" ? digit.toUpperCase() : digit))}`;
}

/** Returns the form that the wallets of chainId show. The address of an Ed25519 key always has that of formatAddress. */
export function formatAccount(chainId: string, address: Uint8Array): string {
  return isEvmChainId(chainId) ? formatEvmAddress(address) : formatAddress(address);
}

/** Returns the spelling of text that the API uses, so that equal addresses of one form are equal strings. */
export function normalizeAddress(text: string): string {
  return isEvmAddress(text) ? formatEvmAddress(parseAddress(text)) : text.toLowerCase();
}

export function isEvmAddress(text: string): boolean {
  return String(text).startsWith("0x");
}

/** An address in the other ledger's form belongs to another kind of key, which cannot spend a payment on this ledger. */
export function validateAccountForm(isEvm: boolean, text: string): void {
  if (typeof text === "string" && isEvmAddress(text) !== isEvm) {
    throw new BadRequest(
      isEvm
        ? "address does not start with 0x; on an EVM chain, only the address of an EVM wallet can own an account"
        : "address starts with 0x, but this network is not on an EVM chain; expected an address that starts with kal1",
    );
  }
  parseAddress(text);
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
  const owner = (isEvmAddress(account) ? formatEvmAddress : formatAddress)(bytes.subarray(ADDRESS_BYTES));
  if (owner !== account) throw new BadRequest(`the key was created for account ${owner}, not for ${account}`);
  return formatAddress(bytes.subarray(0, ADDRESS_BYTES));
}

/** Decodes the Bech32 form or the 0x form of an address, and verifies its checksum. */
export function parseAddress(text: string): Uint8Array {
  if (typeof text !== "string") throw new BadRequest(`address has type ${typeof text}, expected a string`);
  if (text.length !== ADDRESS_TEXT_LENGTH) {
    throw new BadRequest(`address has ${text.length} characters, expected ${ADDRESS_TEXT_LENGTH}`);
  }
  if (isEvmAddress(text)) return parseEvmAddress(text);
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

/** Text with an upper-case letter must have the checksum. */
function parseEvmAddress(text: string): Uint8Array {
  const address = /^0x[0-9a-f]+$/i.test(text) && hex.decode(text.slice(2));
  if (address && [text.toLowerCase(), formatEvmAddress(address)].includes(text)) return address;
  throw new BadRequest("address has an invalid character or checksum");
}

/** Returns the id of the EVM chain that chainId names. */
export function getEvmChainNumber(chainId: string): number {
  return Number(chainId.split("-")[1]);
}

/** On such a chain no EVM key controls the address of an Ed25519 key, so coins that a user sent to it would be lost. */
export function isEvmChainId(chainId: string): boolean {
  return /^eip155-[1-9]\d{0,14}-[0-9a-f]{40}$/.test(chainId);
}
