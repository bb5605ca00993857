// Checks the handovers of the producer key against the vectors that the Go package proof pins.

import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import { InvalidProof, verifyReceipt, type wire } from "../src/index.js";
import { type HandoverStorage, Trust } from "../src/node/trust.js";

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
