import { inspect } from "node:util";
import fc from "fast-check";
import { expect, test } from "vitest";
import {
  AMOUNT_MAX,
  BadRequest,
  decodeKeyFile,
  parseTradeKey,
  formatAmount,
  parseAddress,
  parseAmount,
  parseOrderId,
  PrivateKey,
} from "../src/index.js";

fc.configureGlobal({ seed: 1, numRuns: 2000 });

const key = new PrivateKey(new Uint8Array(32).fill(0xab));
const keyFile = key.encodeKeyFile();

/** Generates text with one character replaced. */
function mutateText(text: string): fc.Arbitrary<string> {
  return fc
    .tuple(fc.nat(text.length - 1), fc.string({ minLength: 1, maxLength: 1 }))
    .map(([index, character]) => text.slice(0, index) + character + text.slice(index + 1))
    .filter((mutated) => mutated.toLowerCase() !== text);
}

test("formatting and parsing an amount is lossless", () => {
  const property = fc.property(fc.bigInt(0n, AMOUNT_MAX), fc.nat(9), (amount, decimals) => {
    expect(parseAmount(formatAmount(amount, decimals), decimals)).toBe(amount);
  });
  fc.assert(property);
});

test.each<[string, (text: string) => unknown]>([
  ["parseAmount", (text) => parseAmount(text, 3)],
  ["parseAddress", parseAddress],
  ["parseOrderId", parseOrderId],
  ["decodeKeyFile", decodeKeyFile],
])("%s throws only BadRequest", (_name, parseText) => {
  const texts = fc.oneof(fc.string({ unit: "binary" }), fc.json(), fc.stringMatching(/^[0-9.e,-]{0,30}$/));
  const property = fc.property(texts, (text) => {
    try {
      parseText(text);
      return true;
    } catch (error) {
      return error instanceof BadRequest;
    }
  });
  fc.assert(property);
});

test("an address with one wrong character is refused", () => {
  fc.assert(fc.property(mutateText(key.address), (text) => void expect(() => parseAddress(text)).toThrow(BadRequest)));
});

test("a key file with one wrong character is refused without quoting the seed", () => {
  const property = fc.property(mutateText(keyFile.trim()), (text) => {
    expect(() => decodeKeyFile(text)).toThrow(/^key file (?!.*abab)/);
  });
  fc.assert(property);
});

test("a key file that an editor saved with a byte order mark, indentation and CRLF is the same key", () => {
  const edited = "\uFEFF" + JSON.stringify(JSON.parse(keyFile), null, 2).replaceAll("\n", "\r\n");
  expect(decodeKeyFile(edited).address).toBe(key.address);
});

test("logging a key does not show its seed", () => {
  expect(inspect(key, { showHidden: true }) + JSON.stringify(key)).not.toMatch(/seed|abab|171,\s*171/);
});

test("a trade-only key has the grant id and the key file that Go writes", () => {
  const account = "kal16mkqj0fgp2fak0gquh6wl5fq8p56zzpp8g8fzw";
  const grantId = "kaltrade16s9ryp9ntedz7nmqyjnryd5a33vz92ma6mkqj0fgp2fak0gquh6wl5fq8p56zzpptfzpk8";
  const address = "kal16s9ryp9ntedz7nmqyjnryd5a33vz92maqdh0ju";
  const text = `${JSON.stringify({ version: 2, address, seed: "01".repeat(32), account })}\n`;
  const tradeKey = decodeKeyFile(text);
  expect([tradeKey.grantId, tradeKey.encodeKeyFile()]).toEqual([grantId, text]);
  expect([grantId, address].map((id) => parseTradeKey(id.toUpperCase(), account))).toEqual([address, address]);
  expect(() => parseTradeKey(grantId, address)).toThrow(`created for account ${account}`);
  expect(() => parseTradeKey(grantId.replace("zpk8", "zpk9"), account)).toThrow("checksum");
  expect(() => decodeKeyFile(text.replace(account, address))).toThrow(BadRequest);
  expect(() => decodeKeyFile(text.replace('"account"', '"other"'))).toThrow("no account");
  expect(decodeKeyFile(text.replace('"version":2', '"version":1')).account).toBeUndefined();
});
