// Checks the handovers of the producer key against the vectors that the Go package proof pins.

import { readFileSync } from "node:fs";
import { hex } from "@scure/base";
import { expect, test } from "vitest";
import { InvalidProof, verifyReceipt, type wire } from "../src/index.js";
import { computeDigest } from "../src/ledger/codec.js";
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

function signHandover(signerIndex: number, nextIndex: number, height: number): Handover {
  const key = getPublicKey(nextIndex);
  const signedFields = height.toString(16).padStart(16, "0") + "00".repeat(12) + key;
  const digest = computeDigest("ledger/handover", CHAIN_ID, hex.decode(signedFields));
  const signature = hex.encode(createKey(signerIndex).signDigest(digest));
  return { height, epoch: 0, timestampMs: 0, key, signedFields, signature };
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
