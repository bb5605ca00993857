// Checks the client against the vectors of the Go package proof.

import { base64, hex } from "@scure/base";
import { computeDigest } from "../src/ledger/codec.js";
import { readFileSync } from "node:fs";
import fc from "fast-check";
import { expect, onTestFinished, test, vi } from "vitest";
import {
  BadResponse,
  countBlocks,
  decodeGenesis,
  openNetwork,
  InvalidProof,
  StaleProof,
  type VerifiedBalances,
  verifyBalances,
  type wire,
} from "../src/index.js";
import { createClient, startFakeNode } from "./fake-node.js";

interface ProofCase {
  name: string;
  address: string;
  proof: wire.BalanceProof;
  certificate: wire.Certificate;
  now_ms: number;
  error?: "invalid" | "stale";
  expected?: VerifiedBalances;
}

const vectors: {
  genesis: object;
  genesis_hash: string;
  fast_genesis_hash: string;
  fast_descriptor: string;
  cases: ProofCase[];
} = JSON.parse(readFileSync(new URL("../../../proof/testdata/vectors.json", import.meta.url), "utf8"));
const genesisText = JSON.stringify(vectors.genesis);
const genesis = decodeGenesis(genesisText);
const [validCase] = vectors.cases;

function verifyCase({ address, proof, certificate, now_ms }: ProofCase): VerifiedBalances {
  return verifyBalances(genesis, address, proof, certificate, now_ms);
}

test("a genesis has the hash that Go computes, also after a byte order mark", () => {
  expect(decodeGenesis(`\ufeff${genesisText}`).hash).toBe(vectors.genesis_hash);
});

test("a fast genesis and its descriptor name their interval", () => {
  const decodeWith = (intervalMs: number) =>
    decodeGenesis(JSON.stringify({ ...JSON.parse(genesisText), block_interval_ms: intervalMs }));
  expect(decodeWith(3000)).toEqual(genesis);
  expect(decodeWith(250)).toMatchObject({ hash: vectors.fast_genesis_hash, blockIntervalMs: 250 });
  const networkId = hex.encode(computeDigest("kaldera/network", "", base64.decode(vectors.fast_descriptor)));
  expect(countBlocks(openNetwork(networkId, vectors.fast_descriptor), 126_000)).toBe(504);
});

test("a genesis keeps integers above 2^53 exact, and names a missing field", () => {
  const computeHash = (cap: bigint): string =>
    decodeGenesis(genesisText.replace('"custody_cap":0', `"custody_cap":${cap}`)).hash;
  expect(computeHash(2n ** 53n + 1n)).not.toBe(computeHash(2n ** 53n));
  expect(() => decodeGenesis(genesisText.replace('"lot_size"', '"lot"'))).toThrow("/markets/0/lot_size is missing");
});

test.each(vectors.cases)("proof: $name", (proofCase) => {
  if (proofCase.error) {
    expect(() => verifyCase(proofCase)).toThrow(proofCase.error === "stale" ? StaleProof : InvalidProof);
  } else {
    expect(verifyCase(proofCase)).toEqual(proofCase.expected);
  }
});

test("no changed character of a proof yields other balances", () => {
  const text = JSON.stringify({ proof: validCase.proof, certificate: validCase.certificate });
  const indexes = [...text.matchAll(/\w/g)].map(({ index }) => index);
  const property = fc.property(fc.constantFrom(...indexes), fc.integer({ min: 1, max: 9 }), (index, digit) => {
    let verified = validCase.expected;
    try {
      verified = verifyCase({ ...validCase, ...JSON.parse(text.slice(0, index) + digit + text.slice(index + 1)) });
    } catch (error) {
      if (!(error instanceof BadResponse || error instanceof SyntaxError)) throw error;
    }
    expect(verified).toEqual(validCase.expected);
  });
  fc.assert(property, { seed: 1, numRuns: 200 });
});

test("a verified balance skips a node that lies, and fails if every node does", async () => {
  const clock = vi.spyOn(Date, "now").mockReturnValue(validCase.now_ms);
  onTestFinished(() => clock.mockRestore());
  const startNode = (proof: wire.BalanceProof) =>
    startFakeNode(({ pathname }) => (pathname.endsWith("/proof") ? proof : validCase.certificate));
  const lyingNode = await startNode({ ...validCase.proof, leaves: validCase.proof.leaves.toReversed() });
  const options = { account: validCase.address };
  await expect(createClient([lyingNode], options).fetchVerifiedBalance(genesis)).rejects.toThrow(InvalidProof);
  const client = createClient([lyingNode, await startNode(validCase.proof)], options);
  expect((await client.fetchVerifiedBalance(genesis)).info.balances).toEqual(validCase.expected?.balances);
});

test("a stored handover refuses a certificate of the retired key", async () => {
  const { network_id, next_key_network_id, descriptor, pending_head, final_head, forged } = JSON.parse(
    readFileSync(new URL("../../../proof/testdata/handovers.json", import.meta.url), "utf8"),
  );
  const [block, ...descendants] = forged.transaction.headers;
  const node = await startFakeNode(({ pathname }) =>
    pathname.endsWith("/proof") ? validCase.proof : { block, descendants },
  );
  Object.assign(node.network, { network_id, descriptor });
  const handoverStorage = { getItem: () => final_head, setItem: () => undefined };
  const client = createClient([node], { account: validCase.address, networkId: network_id, handoverStorage });
  const { chainId, producerKey = "" } = openNetwork(network_id, descriptor);
  await expect(client.fetchVerifiedBalance({ ...genesis, chainId, producerKey })).rejects.toThrow("retired");

  // HANDOVER-1: the id of the next key excludes the retired one, although no handover is stored or final.
  Object.assign(node.network, { signed_head: pending_head });
  const newClient = createClient([node], { account: validCase.address, networkId: next_key_network_id });
  await expect(newClient.fetchVerifiedBalance({ ...genesis, chainId, producerKey })).rejects.toThrow("not signed by");
});
