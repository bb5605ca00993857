// Checks the handovers of the producer key against the vectors that the Go package proof pins.

import { readFileSync } from "node:fs";
import { concatBytes } from "@noble/hashes/utils.js";
import { base64, hex } from "@scure/base";
import { expect, test } from "vitest";
import { InvalidProof, verifyReceipt, type wire } from "../src/index.js";
import { computeDigest, encodeUint } from "../src/ledger/codec.js";
import { PrivateKey } from "../src/ledger/key.js";
import { type HandoverStorage, Trust } from "../src/node/trust.js";
import { type Handover, selectProducerKey } from "../src/proof/handovers.js";

const vectors = JSON.parse(readFileSync(new URL("../../../proof/testdata/handovers.json", import.meta.url), "utf8"));

function openTrust(networkId: string, signedHead?: string, handoverStorage?: HandoverStorage): Trust {
  const trust = new Trust(["https://node.invalid"], { networkId, ...(handoverStorage && { handoverStorage }) });
  const reported = { network_id: vectors.network_id, descriptor: vectors.descriptor, signed_head: signedHead };
  trust.loadNetwork(reported as wire.Network);
  return trust;
}

/** Each receipt gets a new Trust, so that none learns from another. */
function listValid(open: () => Trust, handoverCount = 0): boolean[] {
  return ["before", "forged", "across", "after"].map((name) => {
    const { network } = open();
    try {
      return !!network && !!verifyReceipt(network, { id: vectors.transaction_id, handoverCount }, vectors[name]);
    } catch (error) {
      expect(error).toBeInstanceOf(InvalidProof);
      return false;
    }
  });
}

test("a retired key forges no receipt once its handover is final", () => {
  expect(listValid(() => openTrust(vectors.network_id, vectors.pending_head))).toEqual([true, true, true, true]);
  expect(listValid(() => openTrust(vectors.network_id, vectors.final_head))).toEqual([true, false, true, true]);
  expect(listValid(() => openTrust(vectors.network_id, vectors.final_head), 1)).toEqual([false, false, false, true]);
});

test("a stored handover survives a restart beside a node that hides it", () => {
  const items = new Map<string, string>();
  const storage: HandoverStorage = {
    getItem: (name) => items.get(name),
    setItem: (name, value) => items.set(name, value),
  };
  const trust = openTrust(vectors.network_id, undefined, storage);
  expect(trust.countHandovers()).toBe(0);
  trust.recordHead("https://node.invalid", vectors.final_head);
  expect(trust.countHandovers()).toBe(1);
  expect(listValid(() => openTrust(vectors.network_id, undefined, storage))).toEqual([true, false, true, true]);
});

test("the network id of the next key trusts no earlier one", () => {
  const open = (): Trust => openTrust(vectors.next_key_network_id, vectors.pending_head);
  expect(listValid(open)).toEqual([false, false, false, true]);
  expect(open().acceptsNetworkId(vectors.network_id)).toBe(true);
  expect(() => openTrust(vectors.next_key_network_id, vectors.forged.transaction.headers[0])).toThrow(InvalidProof);
});

const CHAIN_ID = "handover";
const createKey = (keyIndex: number): PrivateKey => new PrivateKey(new Uint8Array(32).fill(keyIndex + 1));
const getPublicKey = (keyIndex: number): string => hex.encode(createKey(keyIndex).publicKey);

function signHandover(signerIndex: number, nextIndex: number, height: number, timestampMs = 0): Handover {
  const key = getPublicKey(nextIndex);
  const [heightField, timeField] = [height, timestampMs].map((value) => value.toString(16).padStart(16, "0"));
  const signedFields = heightField + "00".repeat(4) + timeField + key;
  const digest = computeDigest("ledger/handover", CHAIN_ID, hex.decode(signedFields));
  const signature = hex.encode(createKey(signerIndex).signDigest(digest));
  return { height, epoch: 0, timestampMs, key, signedFields, signature };
}

function selectKey(trustedIndex: number, final: Handover[], height: number, handovers: Handover[]): string {
  const header = { height, epoch: 0, timestampMs: 0, handovers };
  return selectProducerKey(CHAIN_ID, getPublicKey(trustedIndex), final, header);
}

test.each([0, 1])("retired key %i cannot append a handover to itself", (retiredIndex) => {
  const final = [signHandover(0, 1, 10), signHandover(1, 2, 20)];
  const forged = [...final, signHandover(retiredIndex, retiredIndex, 30)];
  expect(() => selectKey(retiredIndex, final, 40, forged)).toThrow("is not signed by producer");
  expect(selectKey(retiredIndex, final, 40, [...final, signHandover(2, 3, 30)])).toBe(getPublicKey(3));
  expect(selectKey(retiredIndex, final, 15, final.slice(0, 1))).toBe(getPublicKey(1));
});

test("the network id of the third key does not trust the second", () => {
  const handovers = [signHandover(0, 1, 10), signHandover(1, 2, 20)];
  for (const finalCount of [0, 1, 2]) {
    const final = handovers.slice(0, finalCount);
    expect(() => selectKey(2, final, 15, handovers.slice(0, 1))).toThrow("is not signed by producer");
    expect(selectKey(2, final, 40, handovers)).toBe(getPublicKey(2));
  }
});

test("only the present key can repeat an abandoned handover to it", () => {
  const final = [signHandover(0, 1, 10)];
  const repeated = [signHandover(0, 1, 8)];
  expect(selectKey(0, final, 40, repeated)).toBe(getPublicKey(1));
  expect(selectKey(1, final, 40, [...repeated, signHandover(1, 2, 20)])).toBe(getPublicKey(2));
  expect(() => selectKey(0, final, 40, [signHandover(0, 2, 8)])).toThrow("retired or unknown");
  expect(() => selectKey(0, final, 40, [signHandover(2, 1, 8)])).toThrow("is not signed by producer");
  expect(() => selectKey(0, final, 40, [...repeated, signHandover(0, 0, 20)])).toThrow("is not signed by producer");
});

/** Returns a header in Base64 that key 1 has signed after handover. */
function signHeader(height: number, { signedFields, signature }: Handover): string {
  const [hash, numbers] = [new Uint8Array(32), [height, 0, 0, 0].map((value) => encodeUint(value))];
  const parts = [hex.decode(`4201${signedFields}${signature}`), numbers[0], hash, ...numbers.slice(1), hash];
  const fields = concatBytes(...parts);
  return base64.encode(concatBytes(fields, createKey(1).signDigest(computeDigest("ledger/block", CHAIN_ID, fields))));
}

test("a client replaces a stored handover by its repetition, and never returns to the abandoned one", () => {
  const [abandoned, repeated] = [signHandover(0, 1, 10, 1000), signHandover(0, 1, 8, 2000)];
  const trust = openTrust(vectors.network_id);
  const handoverMemory = { final: [abandoned] };
  Object.assign(trust.network ?? {}, { chainId: CHAIN_ID, producerKey: getPublicKey(0), handoverMemory });
  for (const handover of [repeated, abandoned]) {
    trust.recordHead("https://node.invalid", signHeader(40, handover));
    expect([trust.countHandovers(), handoverMemory.final]).toEqual([1, [repeated]]);
  }
});
