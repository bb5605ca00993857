// Checks the client against the vectors of the Go package keyfile.

import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { BadRequest } from "../src/errors.js";
import { decodePhrase, generateKey } from "../src/ledger/key.js";

interface Vector {
  name: string;
  text: string;
  account?: string;
  seed?: string;
  error?: string;
  isCanonical?: boolean;
}

const vectors: Vector[] = JSON.parse(
  readFileSync(new URL("../../../keyfile/testdata/phrases.json", import.meta.url), "utf8"),
);

test.each(vectors)("phrase: $name", ({ text, account, seed, error, isCanonical }) => {
  if (error) return expect(() => decodePhrase(text, account)).toThrow(new BadRequest(error));
  const key = decodePhrase(text, account);
  if (account) expect(key.address).toBe(account);
  expect(JSON.parse(key.encodeKeyFile()).seed).toBe(seed);
  if (isCanonical) expect(key.encodePhrase()).toBe(text);
});

test("a trade-only key has no phrase", () => {
  expect(() => generateKey(generateKey().address).encodePhrase()).toThrow("trade-only");
});
