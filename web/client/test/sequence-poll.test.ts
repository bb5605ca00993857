import { expect, onTestFinished, test, vi } from "vitest";
import { decodeRecord } from "../src/delivery/record.js";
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
