import fc from "fast-check";
import { expect, test, vi } from "vitest";
import { ClientClosed, PrivateKey, type Submission } from "../src/index.js";
import { TransactionSender } from "../src/node/sender.js";
import { SubmissionTracker } from "../src/node/tracker.js";
import { CHAIN_ID, FakeLedger } from "./fake-ledger.js";

// The tests call pollLedger themselves, so the tracker's timer never fires.
vi.useFakeTimers();

const key = new PrivateKey(new Uint8Array(32));

class Fixture {
  readonly closeController = new AbortController();
  readonly tracker: SubmissionTracker;
  readonly #sender: TransactionSender;

  constructor(readonly ledger = new FakeLedger()) {
    this.tracker = new SubmissionTracker(ledger, key.address, 1000, this.closeController.signal);
    this.#sender = new TransactionSender(ledger, key, this.tracker);
  }

  /** Every call sends the same operation. */
  sendTransaction(): Promise<Submission> {
    return this.#sender.sendTransaction(
      Promise.resolve({ chainId: CHAIN_ID, lane: 1, operations: [{ kind: "data", payload: Uint8Array.of(1) }] }),
    );
  }

  async advanceBlocks(count: number): Promise<void> {
    for (let index = 0; index < count; index++) {
      await this.tracker.pollLedger();
      this.ledger.produceBlocks(1);
    }
    await this.tracker.pollLedger();
  }
}

test("a transaction is final two blocks after its inclusion and is submitted once", async () => {
  const fixture = new Fixture();
  const submission = await fixture.sendTransaction();
  await fixture.advanceBlocks(2);
  expect(submission.state).toEqual({ status: "included", height: 1 });
  await fixture.advanceBlocks(1);
  expect(await submission.waitUntilFinal()).toBe(1);
  expect(fixture.ledger.submitted).toHaveLength(1);
  expect(fixture.tracker.listRecords()).toEqual([]);
});

test.each(["lost_request", "lost_reply"] as const)("after a %s the transaction executes once", async (fault) => {
  const fixture = new Fixture();
  fixture.ledger.fault = fault;
  const submission = await fixture.sendTransaction();
  fixture.ledger.produceBlocks(1);
  fixture.ledger.fault = undefined;
  await fixture.advanceBlocks(3);
  expect(submission.state.status).toBe("final");
  expect(fixture.ledger.listExecutedIds()).toEqual([submission.id]);
});

test("a submission that a proxy repeats after its inclusion is not reported as refused", async () => {
  const fixture = new Fixture();
  vi.spyOn(fixture.ledger, "submitTransactions").mockImplementationOnce(async (transactions) => {
    await fixture.ledger.submitTransactions(transactions);
    fixture.ledger.produceBlocks(1);
    return fixture.ledger.submitTransactions(transactions);
  });
  const submission = await fixture.sendTransaction();
  await fixture.advanceBlocks(2);
  expect(submission.state).toEqual({ status: "final", height: 1 });
});

test("the status of an included transaction is requested once a block", async () => {
  const fixture = new Fixture();
  const getStatus = vi.spyOn(fixture.ledger, "getLedgerTransaction");
  await fixture.sendTransaction();
  // Each call polls before and after its block.
  for (let index = 0; index < 3; index++) await fixture.advanceBlocks(1);
  expect(getStatus).toHaveBeenCalledTimes(3);
});

test("a transaction that a fork drops keeps its sequence number and is resubmitted unchanged", async () => {
  const fixture = new Fixture();
  const first = await fixture.sendTransaction();
  await fixture.advanceBlocks(2);
  fixture.ledger.forkChain(2);
  const second = await fixture.sendTransaction();
  await fixture.tracker.pollLedger();
  expect(first.state.status).toBe("pending");
  await fixture.advanceBlocks(3);
  expect(first.state).toEqual({ status: "final", height: 4 });
  expect(fixture.ledger.listExecutedIds()).toEqual([first.id, second.id]);
  expect(new Set(fixture.ledger.submitted)).toEqual(new Set([first.record.encoded, second.record.encoded]));
});

test("a refused transaction is never resubmitted and frees its sequence number", async () => {
  const fixture = new Fixture();
  fixture.ledger.fault = "insufficient_funds";
  await expect(fixture.sendTransaction()).rejects.toMatchObject({ code: "insufficient_funds" });
  fixture.ledger.fault = undefined;
  await fixture.advanceBlocks(1);
  expect(fixture.ledger.listExecutedIds()).toEqual([]);
  expect((await fixture.sendTransaction()).record.sequence).toBe(0);
});

test("a transaction fails by expiry only when the block at its expiry height is final", async () => {
  const fixture = new Fixture();
  fixture.ledger.fault = "lost_request";
  const submission = await fixture.sendTransaction();
  fixture.ledger.fault = "insufficient_funds";
  await fixture.advanceBlocks(submission.record.expiryHeight + 1);
  expect(submission.state.status).toBe("pending");
  await fixture.advanceBlocks(1);
  await expect(submission.waitUntilIncluded()).rejects.toMatchObject({ code: "expired" });
});

test.each([
  { isForked: false, expected: { status: "failed", error: { code: "sequence_consumed" } } },
  { isForked: true, expected: { status: "final" } },
])("a transaction whose sequence number another one took is $expected.status if isForked is $isForked", async (row) => {
  const fixture = new Fixture();
  fixture.ledger.fault = "lost_request";
  const submission = await fixture.sendTransaction();
  fixture.ledger.fault = undefined;
  fixture.ledger.addForeignTransaction(0);
  await fixture.advanceBlocks(2);
  expect(submission.state.status).toBe("pending");
  if (row.isForked) fixture.ledger.forkChain(2);
  await fixture.advanceBlocks(3);
  expect(submission.state).toMatchObject(row.expected);
});

test("a sequence number that another program's pending transaction uses is skipped", async () => {
  const fixture = new Fixture();
  fixture.ledger.addForeignTransaction(0);
  expect((await fixture.sendTransaction()).record.sequence).toBe(1);
});

test("another process resumes a stored record after the first one closed", async () => {
  const fixture = new Fixture();
  const submission = await fixture.sendTransaction();
  await fixture.advanceBlocks(1);
  fixture.closeController.abort(new ClientClosed("closed"));
  await expect(submission.waitUntilFinal()).rejects.toThrow(ClientClosed);
  fixture.ledger.forkChain(1);

  const restarted = new Fixture(fixture.ledger);
  const resumed = restarted.tracker.trackRecord(JSON.parse(JSON.stringify(submission.record)));
  await restarted.advanceBlocks(3);
  expect(resumed.state.status).toBe("final");
  expect(fixture.ledger.listExecutedIds()).toEqual([submission.id]);
});

test("under any order of forks and lost messages, each transaction executes once and in call order", async () => {
  const step = fc.constantFrom("send", "block", "poll", "fork_1", "fork_2", "lost_request", "lost_reply", "recover");
  const property = fc.asyncProperty(fc.array(step, { minLength: 20, maxLength: 50 }), async (steps) => {
    const fixture = new Fixture();
    const submissions: Submission[] = [];
    for (const name of [...steps, "recover" as const]) {
      if (name === "send")
        submissions.push(...(await Promise.all([fixture.sendTransaction(), fixture.sendTransaction()])));
      else if (name === "block") fixture.ledger.produceBlocks(1);
      else if (name === "poll") await Promise.allSettled([fixture.tracker.pollLedger()]);
      else if (name === "fork_1" || name === "fork_2") fixture.ledger.forkChain(name === "fork_1" ? 1 : 2);
      else fixture.ledger.fault = name === "recover" ? undefined : name;
    }
    await fixture.advanceBlocks(3);
    expect(fixture.ledger.listExecutedIds()).toEqual(submissions.map(({ id }) => id));
    expect(submissions.filter(({ state }) => state.status !== "final")).toEqual([]);
  });
  await fc.assert(property, { seed: 1, numRuns: 200 });
});

test.each([undefined, "lost_request", "lost_reply"] as const)(
  "of equal concurrent calls by two clients with one key, only the executed one succeeds (fault: %s)",
  async (fault) => {
    const ledger = new FakeLedger();
    const fixtures = [new Fixture(ledger), new Fixture(ledger)];
    ledger.fault = fault;
    const results = await Promise.allSettled(fixtures.map((fixture) => fixture.sendTransaction()));
    ledger.fault = undefined;
    for (const fixture of fixtures) await fixture.advanceBlocks(4);
    const outcomes = results.map((result) => (result.status === "fulfilled" ? result.value.state.status : "failed"));
    expect(outcomes).toEqual(["final", "failed"]);
    expect(ledger.listExecutedIds()).toHaveLength(1);
  },
);
