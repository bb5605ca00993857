// Checks the verifier against the vectors that the Go package proof pins.

import "./cached-signatures.js";
import { readFileSync } from "node:fs";
import { base64, hex } from "@scure/base";
import fc from "fast-check";
import { expect, test } from "vitest";
import { InvalidProof, openNetwork, PrivateKey, signTransaction, verifyReceipt, type wire } from "../src/index.js";
import { decodeSignedHeader } from "../src/proof/header.js";

interface ReceiptCase {
  name: string;
  id: string;
  sender: string;
  lane: number;
  sequence: number;
  operation: number;
  receipt: wire.Receipt;
  expected?: { failures?: { reason?: string }[] };
}

const vectors = JSON.parse(readFileSync(new URL("../../../proof/testdata/receipts.json", import.meta.url), "utf8"));
const cases: ReceiptCase[] = vectors.cases;
const network = openNetwork(vectors.network_id, vectors.descriptor);

/** Returns the result in the form of the vectors. The client has no names for reasons. */
function verifyCase({ id, operation, receipt, ...slot }: ReceiptCase): object {
  const query = { id, slot, operationIndex: operation };
  const { transaction, conflict, failures, payment } = verifyReceipt(network, query, receipt);
  return {
    height: transaction?.header.height,
    conflict_id: conflict?.id,
    failures: failures?.map(({ operationIndex, isRefunded }) => ({
      operation: operationIndex,
      is_refunded: isRefunded,
    })),
    payment: payment && {
      height: payment.batch.header.height,
      kind: payment.payoutKind,
      to: payment.to,
      coin: payment.coin,
      amount: String(payment.amount),
    },
  };
}

test.each(cases)("receipt: $name", (receiptCase) => {
  const { expected } = receiptCase;
  if (!expected) return expect(() => verifyCase(receiptCase)).toThrow(InvalidProof);
  const failures = expected.failures?.map((failure) => ({ ...failure, reason: undefined }));
  expect(verifyCase(receiptCase)).toEqual({ ...expected, failures });
});

/** Yields a copy of value for each byte of each of its strings, with that byte altered. */
function* alterBytes(value: unknown): Generator<unknown> {
  if (typeof value === "string") {
    const coder = /^[0-9a-f]{64}$/.test(value) ? hex : base64;
    const bytes = coder.decode(value);
    for (const [offset, byte] of bytes.entries()) yield coder.encode(bytes.with(offset, byte ^ 1));
  } else if (typeof value === "object" && value !== null) {
    for (const [name, item] of Object.entries(value)) {
      for (const altered of alterBytes(item)) {
        yield Array.isArray(value) ? value.with(Number(name), altered) : { ...value, [name]: altered };
      }
    }
  }
}

test("any altered byte makes a receipt invalid", () => {
  const valid = cases.find(({ name }) => name === "rejected withdrawal on the second page") as ReceiptCase;
  const paid = cases.find(({ name }) => name === "paid withdrawal") as ReceiptCase;
  let alterationCount = 0;
  for (const [receiptCase, parts] of [
    [valid, { transaction: valid.receipt.transaction, outcome: valid.receipt.outcome }],
    [paid, { payment: paid.receipt.payment }],
  ] as const) {
    for (const receipt of alterBytes(parts)) {
      expect(() => verifyCase({ ...receiptCase, receipt: receipt as wire.Receipt })).toThrow(InvalidProof);
      alterationCount++;
    }
  }
  expect(alterationCount).toBeGreaterThan(1500);
});

test("any JSON value in place of a part is invalid", () => {
  const name = fc.constantFrom("transaction", "conflict", "outcome", "payment");
  const property = fc.property(name, fc.jsonValue().filter(Boolean), (part, value) => {
    const receipt = { ...cases[1].receipt, [part]: value };
    expect(() => verifyCase({ ...cases[1], receipt })).toThrow(InvalidProof);
  });
  fc.assert(property, { seed: 1, numRuns: 300 });
});

test.each(Object.entries<string>(vectors.false_descriptors))("a descriptor with false %s is refused", (_name, text) => {
  expect(() => openNetwork(vectors.network_id, text)).toThrow(InvalidProof);
});

test("a header and a transaction of version 2 have Go's encoding", async () => {
  const { height, hash, timestampMs, intervalMs } = decodeSignedHeader(network, vectors.signed_head);
  expect({ height, hash: hex.encode(hash), timestamp_ms: timestampMs, interval_ms: intervalMs }).toEqual(vectors.head);
  const { seed, sequence, expiry_time_ms: expiryTimeMs, data, id, signed } = vectors.timed_transaction;
  const key = new PrivateKey(base64.decode(seed));
  const operations = [{ kind: "data" as const, payload: base64.decode(data) }];
  const fields = { sender: key.address, lane: 0, sequence, authorityVersion: 0, expiryHeight: 0, expiryTimeMs };
  const transaction = await signTransaction(network.chainId, { ...fields, operations }, key);
  expect(transaction).toEqual({ id, encoded: base64.decode(signed) });
});
