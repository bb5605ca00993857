import { expect, onTestFinished, test, vi } from "vitest";
import { decodeRecord } from "../src/delivery/record.js";
import { generateKey } from "../src/ledger/key.js";
import { FakeLedger } from "./fake-ledger.js";
import { createClient, startFakeNode } from "./fake-node.js";

// LAST-722
test.each([
  { sequences: [5000, 0, 0], expected: 0 },
  { sequences: [5000, 0, 5000], expected: 5000 },
  { sequences: [5000, 0], expected: 5000 },
  { sequences: [1000, 0, 0], expected: 1000 },
])("if the nodes report the sequence numbers $sequences, a cancel gets $expected", async ({ sequences, expected }) => {
  // A socket can miss the poll's timeout on a busy machine.
  vi.spyOn(AbortSignal, "timeout").mockImplementation(() => new AbortController().signal);
  onTestFinished(() => void vi.restoreAllMocks());
  const ledger = new FakeLedger();
  const nodes = await Promise.all(
    sequences.map((sequence) =>
      startFakeNode(async (_url, body) =>
        body
          ? ledger.submitAndWait((body as { transactions: string[] }).transactions)
          : { ...(await ledger.getLedgerAccount("")), pending_sequences: [sequence, sequence] },
      ),
    ),
  );
  const client = createClient(nodes);
  const { record } = await client.submitOperations({ kind: "cancel_order", id: 1n });
  expect(decodeRecord(record, client.address).sequence).toBe(expected);
});

// CALL-823 and CALL-824
test.each([
  { reason: "with two nodes", sequences: [5000, 0], chainId: "kaldera-test" },
  { reason: "on an EVM chain", sequences: [5000, 0, 0], chainId: `eip155-1337-${"11".repeat(20)}` },
])("$reason, no other node is asked for a sequence number", async ({ sequences, chainId }) => {
  const nodes = await Promise.all(
    sequences.map((sequence) => startFakeNode(() => ({ exists: true, pending_sequences: [sequence, sequence] }))),
  );
  const gapCheck = { getKnownSequence: () => 0, lengthMax: 1000, loadTarget: async () => ({ chainId }) };
  const account = await createClient(nodes).api.getLedgerAccount(generateKey().address, { gapCheck });
  expect(account.pending_sequences).toEqual([5000, 5000]);
  expect(nodes[1].requests.filter(({ search }) => search.includes("fresh"))).toEqual([]);
});
