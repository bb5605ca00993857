import { BadRequest, generateKey, NetworkError, TransactionFailed } from "@kaldera/client";
import { expect, test } from "vitest";
import { escapeControlCharacters, formatDecimal, formatError } from "../src/format";
import { parseLookupQuery } from "../src/lookup/lookup-query";

const { address } = generateKey();

test.each([
  ["0.00100", "0.00100"],
  ["-1234.5678", "-1,234.5678"],
  ["1152921504606846977", "1,152,921,504,606,846,977"],
])("%s is displayed as %s", (text, expected) => {
  expect(formatDecimal(text)).toBe(expected);
});

test("control characters are escaped and other text is kept", () => {
  expect(escapeControlCharacters("<b>口座\u202e\n\u001b")).toBe("<b>口座\\u202e\\u000a\\u001b");
});

test.each([
  { text: "AB".repeat(32), expected: { kind: "transaction", id: "ab".repeat(32) } },
  { text: "12".repeat(16), expected: { kind: "payout", id: "12".repeat(16) } },
  { text: "007", expected: { kind: "order", owner: address, id: "7" } },
  { text: `${address}/7`, expected: { kind: "order", owner: address, id: "7" } },
  { text: address.toUpperCase(), expected: { kind: "account", address } },
])("lookup query %# has kind $expected.kind", ({ text, expected }) => {
  expect(parseLookupQuery(text, address)).toEqual(expected);
});

test.each(["7", "ab".repeat(31), "../status", "kal1x", `${address}/${"9".repeat(21)}`])(
  "lookup query %# is refused",
  (text) => {
    expect(() => parseLookupQuery(text, undefined)).toThrow(BadRequest);
  },
);

test.each([
  new NetworkError("node http://127.0.0.1:8700: no response within 8000 ms"),
  new NetworkError("retry in 250 ms", { retryAfterMs: 250 }),
  ...["sequence_consumed", "sequence_conflict", "expired"].map((code) => new TransactionFailed("sequence 7", code)),
])("the error %s is explained without its numbers", (error) => {
  expect(formatError(error)).toMatch(/^\D{20,}$/);
});

test("a gateway's refusal for the relay fee does not blame the wallet", () => {
  const message = "the available funds cover operation_fee 0 times";
  expect(formatError(new TransactionFailed(message, "insufficient_funds"))).toContain("relay fee");
  expect(formatError(new TransactionFailed("the transfers exceed it", "insufficient_funds"))).toContain("wallet");
});

test("a used fee allowance asks for a grant, and not for a deposit", () => {
  const message = "the fee allowance of key kal1 covers operation_fee 0 times";
  expect(formatError(new TransactionFailed(message, "insufficient_funds"))).toContain("Grant it again");
});

test("an order behind an unpaid transaction does not blame the node", () => {
  const message = "nobody pays operation_fee for an earlier transaction";
  expect(formatError(new TransactionFailed(message, "overloaded"))).toContain("relay fee");
});

test("a payment's memo is looked up as its payout", () => {
  const id = "ab".repeat(16);
  for (const memo of [`kaldera:withdrawal:${id}`, `kaldera:refund:${id} rent`]) {
    expect(parseLookupQuery(memo, undefined)).toEqual({ kind: "payout", id });
  }
});

test("an error that starts with an address keeps its case", () => {
  expect(formatError(new Error("kal1abc has no account"))).toBe("kal1abc has no account.");
});
