import fc from "fast-check";
import { expect, test } from "vitest";
import { readLines } from "../src/node/lines.js";
import { FakeLedger } from "./fake-ledger.js";
import { createClient, createErrorBody, startFakeNode } from "./fake-node.js";

async function collectLines(chunks: Uint8Array[], lengthMax?: number): Promise<string[]> {
  const body = new ReadableStream<Uint8Array>({
    start(controller) {
      for (const chunk of chunks) controller.enqueue(chunk);
      controller.close();
    },
  });
  const lines: string[] = [];
  for await (const line of readLines(body, lengthMax)) lines.push(line);
  return lines;
}

test("any bytes give the same complete lines however the network splits them", async () => {
  const chunk = fc.array(fc.oneof(fc.nat(255), fc.constantFrom(0x0a, 0xe2, 0x82, 0xac)));
  const property = fc.asyncProperty(fc.array(chunk), async (chunks) => {
    const expected = new TextDecoder().decode(Uint8Array.from(chunks.flat())).split("\n").slice(0, -1);
    expect(await collectLines(chunks.map((bytes) => Uint8Array.from(bytes)))).toEqual(expected);
  });
  await fc.assert(property, { seed: 1, numRuns: 1000 });
});

test("a line without an end is refused at the limit", async () => {
  await expect(collectLines([new Uint8Array(6), new Uint8Array(6)], 10)).rejects.toThrow("exceeds 10 characters");
});

const HEARTBEAT = { height: 0, next_update_ms: 1 };

test.each<[string, () => object]>([
  ["is overloaded", () => createErrorBody(503, "overloaded")],
  ["answers with another document", () => ({ results: [] })],
  [
    "ends the response early",
    async function* () {
      yield HEARTBEAT;
    },
  ],
  [
    "sends a line that is no update",
    async function* () {
      yield null;
    },
  ],
  [
    "misses the update that it promised",
    async function* () {
      yield HEARTBEAT;
      await new Promise(() => undefined);
    },
  ],
  [
    "is stale",
    async function* () {
      yield { height: 0, stale: true, next_update_ms: 3_600_000 };
      await new Promise(() => undefined);
    },
  ],
])("a submission executes through the second node if the first %s", async (_description, answerSubmission) => {
  const ledger = new FakeLedger();
  const first = await startFakeNode((_url, body) => (body ? answerSubmission() : ledger.getLedgerAccount("")));
  const second = await startFakeNode(async function* (_url, body) {
    if (!body) return;
    for await (const update of ledger.submitAndWait((body as { transactions: string[] }).transactions)) {
      yield update;
      ledger.produceBlocks(1);
    }
  });
  const submission = await createClient([first, second]).submitOperations({ kind: "cancel_order", id: 1n });
  expect(await submission.waitUntilFinal()).toBe(1);
  expect(ledger.listExecutedIds()).toEqual([submission.id]);
  expect(second.requests.filter(({ pathname }) => pathname !== "/v1/status")).toHaveLength(1);
});
