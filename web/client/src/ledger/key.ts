import * as ed25519 from "@noble/ed25519";
import { sha512 } from "@noble/hashes/sha2.js";
import { concatBytes, randomBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { AuthenticationError, BadRequest, getErrorMessage } from "../errors.js";
import { deriveAddress, formatGrantId, isEvmAddress, normalizeAddress } from "./address.js";
import { decodeSeedPhrase, encodeSeedPhrase } from "./phrase.js";
import { buildSuccessorSeed, isSuccessorSeed, isSuccessorSeedOf } from "./successor.js";

// This enables the synchronous API, which does not depend on WebCrypto.
ed25519.hashes.sha512 = sha512;

/** The part of node:crypto that signs. */
interface NodeCrypto {
  createPrivateKey(options: { key: Uint8Array; format: "der"; type: "pkcs8" }): object;
  sign(algorithm: null, message: Uint8Array, key: object): Uint8Array;
}

/** Node.js signs much faster than JavaScript does. A browser's WebCrypto is asynchronous. */
const nodeCrypto = (
  globalThis as { process?: { getBuiltinModule?(name: string): NodeCrypto } }
).process?.getBuiltinModule?.("node:crypto");
/** It precedes a seed in the PKCS #8 form of an Ed25519 key. */
const PKCS8_PREFIX = hex.decode("302e020100300506032b657004220420");

const SEED_BYTES = 32;
export const PUBLIC_KEY_BYTES = 32;
export const SIGNATURE_BYTES = 64;

/** The size limit of a key file. */
export const KEY_FILE_BYTES_MAX = 4096;

/** Signs transactions for one account. Implement it to keep the secret outside the process. */
export interface Signer {
  readonly address: string;
  /** Set for a trade-only key: the account for which it trades. */
  readonly account?: string;
  readonly publicKey: Uint8Array | ArrayBuffer;
  /** Returns the Ed25519 signature of a 32-byte digest. WebCrypto returns an ArrayBuffer. */
  signDigest(digest: Uint8Array): Uint8Array | ArrayBuffer | Promise<Uint8Array | ArrayBuffer>;
}

/** Returns the public key of signer, followed by its signature of digest. */
export async function requestSignature(signer: Signer, digest: Uint8Array): Promise<Uint8Array> {
  try {
    const publicKey = requireBytes("publicKey", signer.publicKey, PUBLIC_KEY_BYTES);
    return concatBytes(publicKey, requireBytes("the signature", await signer.signDigest(digest), SIGNATURE_BYTES));
  } catch (error) {
    const failure = new AuthenticationError(`the signer failed: ${getErrorMessage(error)}`, 0, "signer_failed");
    throw Object.assign(failure, { cause: error });
  }
}

function requireBytes(name: string, value: Uint8Array | ArrayBuffer, size: number): Uint8Array {
  const bytes = value instanceof ArrayBuffer ? new Uint8Array(value) : value;
  if (bytes instanceof Uint8Array && bytes.length === size) return bytes;
  throw new BadRequest(`${name} is not a Uint8Array or an ArrayBuffer of ${size} bytes`);
}

/** An Ed25519 key in memory. The seed is a private field, so logs and JSON.stringify never show it. */
export class PrivateKey implements Signer {
  /** The ledger account for which the key signs. It derives from publicKey, unless the key is a successor. */
  readonly address: string;
  /** Whether the key is a result of generateSuccessorKey. */
  readonly isSuccessor: boolean;
  readonly publicKey: Uint8Array;
  readonly account: string | undefined;
  /** For a trade-only key, what its account passes to grantTradeKey. It names both addresses. */
  readonly grantId: string | undefined;
  readonly #seed: Uint8Array;
  #nodeKey: object | undefined;

  /** It throws unless the key belongs to address, which only a successor needs. */
  constructor(seed: Uint8Array, account?: string, address?: string) {
    this.#seed = Uint8Array.from(requireBytes("seed", seed, SEED_BYTES));
    this.publicKey = ed25519.getPublicKey(this.#seed);
    this.isSuccessor = isSuccessorSeed(this.#seed);
    if (this.isSuccessor && address === undefined) {
      throw new BadRequest("the key has replaced another, so it needs the address of its account");
    }
    this.address = address?.toLowerCase() ?? deriveAddress(this.publicKey);
    if (
      !this.isSuccessor
        ? this.address !== deriveAddress(this.publicKey)
        : isEvmAddress(this.address) || !isSuccessorSeedOf(this.#seed, this.address)
    ) {
      throw new BadRequest(`the key does not belong to account ${address}`);
    }
    this.grantId = account === undefined ? undefined : formatGrantId(this.address, account);
    this.account = account && normalizeAddress(account);
  }

  signDigest(digest: Uint8Array): Uint8Array {
    if (!nodeCrypto) return ed25519.sign(digest, this.#seed);
    this.#nodeKey ??= nodeCrypto.createPrivateKey({
      key: concatBytes(PKCS8_PREFIX, this.#seed),
      format: "der",
      type: "pkcs8",
    });
    return Uint8Array.from(nodeCrypto.sign(null, digest, this.#nodeKey));
  }

  /** Returns this key as a trade-only key of account, unless it already acts for account. */
  bindAccount(account: string): PrivateKey {
    if (normalizeAddress(account) === (this.account ?? this.address)) return this;
    if (this.account) throw new BadRequest(`the key trades for account ${this.account}, not for ${account}`);
    if (this.isSuccessor) throw new BadRequest(`the key controls account ${this.address}, not ${account}`);
    return new PrivateKey(this.#seed, account);
  }

  /** Returns the 24 BIP-39 words that encode the seed. An EVM wallet derives an unrelated key from them. */
  encodePhrase(): string {
    if (this.account) throw new BadRequest("a trade-only key has no recovery phrase, which would lose its account");
    return encodeSeedPhrase(this.#seed);
  }

  /** Returns the key file that the kaldera command reads. It contains the unencrypted seed. */
  encodeKeyFile(): string {
    const { address, account } = this;
    return (
      JSON.stringify({
        version: this.isSuccessor ? 3 : account ? 2 : 1,
        address,
        seed: hex.encode(this.#seed),
        account,
      }) + "\n"
    );
  }
}

export function verifySignature(publicKey: Uint8Array, digest: Uint8Array, signature: Uint8Array): boolean {
  return ed25519.verify(signature, digest, publicKey);
}

/** Returns a new random key. With account, it is a trade-only key of that account. */
export function generateKey(account?: string): PrivateKey {
  return new PrivateKey(randomBytes(SEED_BYTES), account);
}

/** Returns a new random key for the account at address. It can sign once submitKeyRotation has installed it. */
export function generateSuccessorKey(address: string): PrivateKey {
  return new PrivateKey(buildSuccessorSeed(address), undefined, address);
}

/**
 * Returns the key of a recovery phrase. It ignores case, spacing and punctuation. Words that are numbered from 1 to 24
 * are read in that order, so a phrase may be written in columns. It verifies that the key belongs to address, which
 * only the phrase of a successor needs.
 */
export function decodePhrase(text: string, address?: string): PrivateKey {
  return new PrivateKey(decodeSeedPhrase(text), undefined, address);
}

/** Decodes a key file written by "kaldera key new" or by encodeKeyFile. Errors never quote the seed. */
export function decodeKeyFile(text: string): PrivateKey {
  const { version, address, seed, account } = parseKeyFileFields(text);
  if (version !== 1 && version !== 2 && version !== 3) {
    const found = typeof version === "number" ? version : "none";
    throw new BadRequest(`key file has version ${found}, expected 1 to 3`);
  }
  if (typeof seed !== "string" || !/^[0-9a-f]{64}$/i.test(seed)) {
    throw new BadRequest("key file has no seed of 64 hexadecimal digits");
  }
  if (typeof address !== "string") throw new BadRequest("key file has no address");
  if (version === 2 && typeof account !== "string") throw new BadRequest("key file has version 2, but no account");
  const key = new PrivateKey(
    hex.decode(seed),
    version === 2 ? (account as string) : undefined,
    version === 3 ? address : undefined,
  );
  if (key.address !== address.toLowerCase()) {
    throw new BadRequest("key file is corrupted: its seed does not derive its address");
  }
  return key;
}

function parseKeyFileFields(text: string): Record<string, unknown> {
  if (typeof text !== "string") throw new BadRequest(`key file has type ${typeof text}, expected its text`);
  if (text.length > KEY_FILE_BYTES_MAX) {
    throw new BadRequest(`key file has more than ${KEY_FILE_BYTES_MAX} bytes`);
  }
  try {
    return { ...(JSON.parse(text.trim()) as object) };
  } catch {
    // The SyntaxError is dropped because it quotes the input.
    throw new BadRequest('key file is not JSON; expected a file written by "kaldera key new"');
  }
}
