import { generateKey } from "@kaldera/client";
import { expect, test } from "vitest";
import { deleteKey, listAddresses, loadAccount, loadKey, saveKey } from "../src/keys/vault";

const PASSPHRASE = "café passphrase";
const [key, otherKey] = [generateKey(), generateKey()];
const storageKey = `kaldera.key.${key.address}`;

function createStorage(initialEntries: Record<string, string> = {}): Storage {
  const entries = new Map(Object.entries(initialEntries));
  return {
    get length() {
      return entries.size;
    },
    key: (index) => [...entries.keys()][index] ?? null,
    getItem: (name) => entries.get(name) ?? null,
    setItem: (name, value) => void entries.set(name, value),
    removeItem: (name) => void entries.delete(name),
    clear: () => entries.clear(),
  };
}

const initialStorage = createStorage();
await saveKey(initialStorage, key, PASSPHRASE);
const record = initialStorage.getItem(storageKey) ?? "";

test("a key loads only with its passphrase, in any Unicode normalization form", async () => {
  const loaded = await loadKey(initialStorage, key.address, PASSPHRASE.normalize("NFD"));
  expect(loaded.encodeKeyFile()).toBe(key.encodeKeyFile());
  await expect(loadKey(initialStorage, key.address, "cafe passphrase")).rejects.toThrow("passphrase is incorrect");
});

test("a trade-only key's record names its account, and one of an earlier release gets it from its entry", async () => {
  const storage = createStorage({ [storageKey]: record, [`kaldera.account.${key.address}`]: otherKey.address });
  const loaded = await loadKey(storage, key.address, PASSPHRASE);
  expect(loaded.account).toBe(otherKey.address);
  await saveKey(storage, loaded, PASSPHRASE);
  storage.removeItem(`kaldera.account.${key.address}`);
  expect((await loadKey(storage, key.address, PASSPHRASE)).account).toBe(otherKey.address);
  expect(loadAccount(storage, key.address)).toBe(otherKey.address);
});

test("the record does not contain the seed", () => {
  expect(record + atob(JSON.parse(record).ciphertext)).not.toContain(JSON.parse(key.encodeKeyFile()).seed);
});

test("saving or deleting one key leaves the others unchanged", async () => {
  const storage = createStorage({ [storageKey]: record, unrelated: "1" });
  await saveKey(storage, otherKey, "another passphrase");
  expect(listAddresses(storage)).toEqual([key.address, otherKey.address].sort());
  deleteKey(storage, otherKey.address);
  expect(listAddresses(storage)).toEqual([key.address]);
  expect(storage.getItem(storageKey)).toBe(record);
});

test("a record does not load under another address", async () => {
  const storage = createStorage({ [`kaldera.key.${otherKey.address}`]: record });
  await expect(loadKey(storage, otherKey.address, PASSPHRASE)).rejects.toThrow("import your key file again");
});

test.each([
  ["truncated", record.slice(0, -9)],
  ["null", "null"],
  ["of a newer version", JSON.stringify({ ...JSON.parse(record), version: 99 })],
])("a record that is %s is reported and kept", async (_description, text) => {
  const storage = createStorage({ [storageKey]: text });
  await expect(loadKey(storage, key.address, PASSPHRASE)).rejects.toThrow("corrupted or from another version");
  expect(listAddresses(storage)).toEqual([key.address]);
});

test("a short passphrase and a full storage are errors", async () => {
  const storage = createStorage();
  await expect(saveKey(storage, key, "short")).rejects.toThrow("expected at least 10");
  storage.setItem = () => {
    throw new DOMException("full", "QuotaExceededError");
  };
  await expect(saveKey(storage, key, PASSPHRASE)).rejects.toThrow("refused to store the key");
});
