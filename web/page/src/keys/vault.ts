// Key files at rest, encrypted under a passphrase. Each address has its own storage entry, so
// saving one key, in any tab, never rewrites another.

import { decodeKeyFile, type PrivateKey } from "@kaldera/client";
import { scryptAsync } from "@noble/hashes/scrypt.js";
import { base64, hex } from "@scure/base";

export const PASSPHRASE_LENGTH_MIN = 10;

const STORAGE_PREFIX = "kaldera.key.";
/** The address of a trade-only key follows. The entry holds its account, which the page shows while the key is locked. */
const ACCOUNT_STORAGE_PREFIX = "kaldera.account.";
/** The address of an account follows. The entry holds a StoredRotation as JSON. */
const ROTATION_STORAGE_PREFIX = "kaldera.rotation.";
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

/** The replacement of an account's key. */
export interface StoredRotation {
  /** That of the new key, in hexadecimal. */
  publicKey: string;
  /** The encrypted new key. It is absent once it has become the stored key of the account. */
  record?: string;
  /** The last transaction that was sent to install it. */
  transactionId?: string;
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
  const record = await encryptKey(key, passphrase);
  if (key.account) writeEntry(storage, ACCOUNT_STORAGE_PREFIX + key.address, key.account);
  writeEntry(storage, STORAGE_PREFIX + key.address, record);
  if (!key.account) storage.removeItem(ACCOUNT_STORAGE_PREFIX + key.address);
}

/** Stores successor beside the key that it will replace. It never overwrites another, whose rotation may still execute. */
export async function saveSuccessor(storage: Storage, successor: PrivateKey, passphrase: string): Promise<void> {
  const [record, publicKey] = [await encryptKey(successor, passphrase), hex.encode(successor.publicKey)];
  const stored = loadRotation(storage, successor.address);
  if (!stored?.record) return saveRotation(storage, successor.address, { publicKey, record });
  if (stored.publicKey !== publicKey) throw new Error("another tab has started a replacement with a different key");
}

/** Returns the new key of an unfinished rotation, if there is one. */
export async function loadSuccessor(
  storage: Storage,
  address: string,
  passphrase: string,
): Promise<PrivateKey | undefined> {
  const record = loadRotation(storage, address)?.record;
  return record === undefined ? undefined : decryptKey(record, address, passphrase);
}

/** Makes the successor with publicKey the stored key. It needs no passphrase, and a repetition completes an interrupted call. */
export function installSuccessor(storage: Storage, address: string, publicKey: string): void {
  const stored = loadRotation(storage, address);
  if (!stored?.record || stored.publicKey !== publicKey) return;
  writeEntry(storage, STORAGE_PREFIX + address, stored.record);
  saveRotation(storage, address, { publicKey });
}

export function loadRotation(storage: Storage, address: string): StoredRotation | undefined {
  try {
    return (JSON.parse(storage.getItem(ROTATION_STORAGE_PREFIX + address) ?? "") as StoredRotation | null) ?? undefined;
  } catch {
    return undefined;
  }
}

export function saveRotation(storage: Storage, address: string, rotation: StoredRotation): void {
  writeEntry(storage, ROTATION_STORAGE_PREFIX + address, JSON.stringify(rotation));
}

export function deleteRotation(storage: Storage, address: string): void {
  storage.removeItem(ROTATION_STORAGE_PREFIX + address);
}

function writeEntry(storage: Storage, name: string, value: string): void {
  try {
    storage.setItem(name, value);
  } catch (cause) {
    throw new Error("the browser refused to store the key; free some site storage and try again", { cause });
  }
}

async function encryptKey(key: PrivateKey, passphrase: string): Promise<string> {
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
  return encodeRecord({ salt, nonce, ciphertext: new Uint8Array(ciphertext) });
}

async function decryptKey(record: string, address: string, passphrase: string): Promise<PrivateKey> {
  const { salt, nonce, ciphertext } = decodeRecord(record);
  const cipherKey = await deriveCipherKey(passphrase, salt);
  const plaintext = await crypto.subtle.decrypt(buildCipher(nonce, address), cipherKey, ciphertext).catch(() => {
    throw new Error("the passphrase is incorrect; if you forgot it, import your key file again");
  });
  return decodeKeyFile(new TextDecoder().decode(plaintext));
}

export async function loadKey(storage: Storage, address: string, passphrase: string): Promise<PrivateKey> {
  const key = await decryptKey(storage.getItem(STORAGE_PREFIX + address) ?? "", address, passphrase);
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
  deleteRotation(storage, address);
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
