// Checks the client against the vectors that TestSharedVectors of the Go package protocol pins.

import { readFileSync } from "node:fs";
import { hex } from "@scure/base";
import { expect, test } from "vitest";
import { readQuotes } from "../src/delivery/stream-codec.js";
import { BadRequest } from "../src/errors.js";
import { parseAddress } from "../src/ledger/address.js";
import { ByteReader } from "../src/ledger/codec.js";
import { decodeKeyFile } from "../src/ledger/key.js";
import { type LedgerTransaction, signTransaction } from "../src/ledger/transaction.js";
import { formatAmount, parseAmount } from "../src/protocol/amount.js";
import { appendConditions } from "../src/protocol/conditions.js";
import {
  computePayoutId,
  type Deadline,
  encodeOperation,
  type Operation,
  summarizeOperation,
} from "../src/protocol/operation.js";

interface Vectors {
  chainId: string;
  key: { file: string; publicKey: string; address: string };
  addresses: { text: string; bytes?: string }[];
  amounts: { text: string; decimals: number; units?: string; formatted?: string }[];
  operations: { operation: object; encoded: string }[];
  conditions: (Deadline & { payload: string; encoded: string; exchangeId: string; needsSwitch: boolean })[];
  ladders: { firstId: string; encoded: string; encodedOutcomes: string; outcomes: Record<string, string>[] }[];
  transactions: { transaction: object; id: string; encoded: string; payoutIdOfLast: string }[];
}

const vectors: Vectors = JSON.parse(
  readFileSync(new URL("../../../protocol/testdata/vectors.json", import.meta.url), "utf8"),
);
const key = decodeKeyFile(vectors.key.file);

/** Converts the fields that JSON holds as strings to bigint and Uint8Array. */
function reviveFields(input: object): unknown {
  return JSON.parse(JSON.stringify(input), (field, value) => {
    if (
      ["id", "firstId", "price", "quantity", "amount", "nonce", "triggerPrice", "stopLimitPrice", "minimum"].includes(
        field,
      )
    )
      return BigInt(value);
    return field === "payload" ? hex.decode(value) : value;
  });
}

test("a key file written by Go decodes to the same key and encodes to the same text", () => {
  expect(hex.encode(key.publicKey)).toBe(vectors.key.publicKey);
  expect(key.address).toBe(vectors.key.address);
  expect(key.encodeKeyFile()).toBe(vectors.key.file);
});

test.each(vectors.addresses)("address $text", ({ text, bytes }) => {
  if (bytes === undefined) {
    expect(() => parseAddress(text)).toThrow(BadRequest);
  } else {
    expect(hex.encode(parseAddress(text))).toBe(bytes);
  }
});

test.each(vectors.amounts)("amount $text with $decimals decimals", ({ text, decimals, units, formatted }) => {
  if (units === undefined) {
    expect(() => parseAmount(text, decimals)).toThrow(BadRequest);
  } else {
    expect(parseAmount(text, decimals)).toBe(BigInt(units));
    expect(formatAmount(BigInt(units), decimals)).toBe(formatted);
  }
});

test.each(vectors.operations)("operation $operation.kind", ({ operation, encoded }) => {
  expect(hex.encode(encodeOperation(reviveFields(operation) as Operation))).toBe(encoded);
});

test.each(vectors.ladders)("ladder $firstId", ({ encoded, encodedOutcomes, outcomes, ...fields }) => {
  const ladder = reviveFields({ kind: "replace_ladder", ...fields }) as Operation;
  expect(hex.encode(encodeOperation(ladder))).toBe(encoded);
  expect(ladder).toMatchObject(summarizeOperation(hex.decode(encoded)).ladder ?? expect.unreachable());
  expect(readQuotes(new ByteReader(hex.decode(encodedOutcomes)), BigInt(fields.firstId))).toMatchObject(
    outcomes.map(({ orderId, status, filledQuantity }) => ({
      orderId: BigInt(orderId),
      status,
      filled: BigInt(filledQuantity),
    })),
  );
});

test.each(vectors.transactions)("transaction $id", async (vector) => {
  const transaction = reviveFields(vector.transaction) as LedgerTransaction;
  const signed = await signTransaction(vectors.chainId, transaction, key);
  expect(signed.id).toBe(vector.id);
  expect(hex.encode(signed.encoded)).toBe(vector.encoded);
  expect(computePayoutId(vectors.chainId, signed.id, transaction.operations.length - 1)).toBe(vector.payoutIdOfLast);
});

test.each(vectors.conditions)("conditions $encoded", ({ payload, encoded, exchangeId, needsSwitch, ...deadline }) => {
  const conditions = {
    exchangeId: /[^0]/.test(exchangeId) ? hex.decode(exchangeId) : undefined,
    placementDeadline: deadline.timeMs > 0 ? deadline : undefined,
    needsSwitch,
  };
  expect(hex.encode(appendConditions(hex.decode(payload), conditions))).toBe(encoded);
});
