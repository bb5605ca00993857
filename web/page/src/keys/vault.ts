// Key files at rest, encrypted under a passphrase. Each address has its own storage entry, so
// saving one key, in any tab, never rewrites another.

import { decodeKeyFile, type PrivateKey } from "@kaldera/client";
import { scryptAsync } from "@noble/hashes/scrypt.js";
import { base64 } from "@scure/base";

export const PASSPHRASE_LENGTH_MIN = 10;

const STORAGE_PREFIX = "kaldera.key.";
/** The address of a trade-only key follows. The entry holds its account, which the page shows while the key is locked. */
const ACCOUNT_STORAGE_PREFIX = "kaldera.account.";
/** A record is scrypt with SCRYPT_OPTIONS, then AES-256-GCM with the address as associated data. */
const RECORD_VERSION = 2;
/** Each passphrase guess needs 128 MiB. WebCrypto has no memory-hard derivation (journal/browser-keys.md). */
const SCRYPT_OPTIONS = { N: 2 ** 17, r: 8, p: 1, dkLen: 32 };
const SALT_BYTES = 16;
const NONCE_BYTES = 12;

type Bytes = Uint8Array<ArrayBuffer>;

interface EncryptedKey {
  salt: Bytes;
  nonce: Bytes;
  ciphertext: Bytes;
}

/** Lists the stored addresses, including those whose record is unreadable. */
export function listAddresses(storage: Storage): string[] {
  return Array.from({ length: storage.length }, (_, index) => storage.key(index) ?? "")
    .filter((storageKey) => storageKey.startsWith(STORAGE_PREFIX))
    .map((storageKey) => storageKey.slice(STORAGE_PREFIX.length))
    .sort();
}

/** Stores key under passphrase. Saving a stored key again changes its passphrase. */
export async function saveKey(storage: Storage, key: PrivateKey, passphrase: string): Promise<void> {
  if (passphrase.length < PASSPHRASE_LENGTH_MIN) {
    throw new Error(`the passphrase has ${passphrase.length} characters, expected at least ${PASSPHRASE_LENGTH_MIN}`);
  }
  const salt = crypto.getRandomValues(new Uint8Array(SALT_BYTES));
  const nonce = crypto.getRandomValues(new Uint8Array(NONCE_BYTES));
  const cipherKey = await deriveCipherKey(passphrase, salt);
  const ciphertext = await crypto.subtle.encrypt(
    buildCipher(nonce, key.address),
    cipherKey,
    encodeText(key.encodeKeyFile()),
  );
  const record = encodeRecord({ salt, nonce, ciphertext: new Uint8Array(ciphertext) });
  try {
    if (key.account) storage.setItem(ACCOUNT_STORAGE_PREFIX + key.address, key.account);
    storage.setItem(STORAGE_PREFIX + key.address, record);
    if (!key.account) storage.removeItem(ACCOUNT_STORAGE_PREFIX + key.address);
  } catch (cause) {
    throw new Error("the browser refused to store the key; free some site storage and try again", { cause });
  }
}

export async function loadKey(storage: Storage, address: string, passphrase: string): Promise<PrivateKey> {
  const { salt, nonce, ciphertext } = decodeRecord(storage.getItem(STORAGE_PREFIX + address) ?? "");
  const cipherKey = await deriveCipherKey(passphrase, salt);
  const plaintext = await crypto.subtle.decrypt(buildCipher(nonce, address), cipherKey, ciphertext).catch(() => {
    throw new Error("the passphrase is incorrect; if you forgot it, import your key file again");
  });
  const key = decodeKeyFile(new TextDecoder().decode(plaintext));
  // Earlier releases stored the account only beside the record.
  if (!key.account) return key.bindAccount(loadAccount(storage, address));
  storage.setItem(ACCOUNT_STORAGE_PREFIX + address, key.account);
  return key;
}

/** Returns the account for which the stored key acts: its own address, unless it is a trade-only key. */
export function loadAccount(storage: Storage, address: string): string {
  return storage.getItem(ACCOUNT_STORAGE_PREFIX + address) ?? address;
}

export function deleteKey(storage: Storage, address: string): void {
  storage.removeItem(STORAGE_PREFIX + address);
  storage.removeItem(ACCOUNT_STORAGE_PREFIX + address);
}

/** Normalization makes a passphrase independent of how a keyboard composes accented letters. */
async function deriveCipherKey(passphrase: string, salt: Bytes): Promise<CryptoKey> {
  const secret = await scryptAsync(passphrase.normalize("NFKC"), salt, SCRYPT_OPTIONS);
  return crypto.subtle.importKey("raw", Uint8Array.from(secret), "AES-GCM", false, ["encrypt", "decrypt"]);
}

function buildCipher(nonce: Bytes, address: string): AesGcmParams {
  return { name: "AES-GCM", iv: nonce, additionalData: encodeText(address) };
}

function encodeText(text: string): Bytes {
  return new TextEncoder().encode(text);
}

function encodeRecord({ salt, nonce, ciphertext }: EncryptedKey): string {
  return JSON.stringify({
    version: RECORD_VERSION,
    salt: base64.encode(salt),
    nonce: base64.encode(nonce),
    ciphertext: base64.encode(ciphertext),
  });
}

function decodeRecord(text: string): EncryptedKey {
  try {
    const record = JSON.parse(text) as Record<keyof EncryptedKey, string> & { version: number };
    if (record.version !== RECORD_VERSION) throw new Error(`version is ${record.version}, expected ${RECORD_VERSION}`);
    const decodeField = (field: keyof EncryptedKey): Bytes => Uint8Array.from(base64.decode(record[field]));
    return { salt: decodeField("salt"), nonce: decodeField("nonce"), ciphertext: decodeField("ciphertext") };
  } catch (cause) {
    throw new Error("the stored key is corrupted or from another version; import your key file again", { cause });
  }
}
