import { expect, onTestFinished, test, vi } from "vitest";
import { generateKey } from "../src/index.js";
import { FakeLedger } from "./fake-ledger.js";
import { Fixture } from "./submission-fixture.js";

vi.useFakeTimers();

test.each([
  ["repeated_request", "sendTransaction"],
  ["repeated_request", "sendPayment"],
  ["false_error", "sendPayment"],
] as const)("after a %s, a transaction of %s that has executed does not fail", async (fault, method) => {
  const fixture = new Fixture();
  fixture.gateways.faults[0] = fault;
  const submission = await fixture[method]();
  await fixture.advanceBlocks(25);
  expect([submission.state.status, submission.progress.stage]).toEqual(["pending", "unknown"]);
  expect(submission.unconfirmedCause).toContain("no node accepted");
  fixture.gateways.faults[0] = undefined;
  await fixture.advanceBlocks(3);
  expect([submission.state, submission.unconfirmedCause]).toEqual([{ status: "final", height: 1 }, undefined]);
  expect(fixture.ledger.listExecutedIds()).toEqual([submission.id]);
});

test.each(["overloaded", "insufficient_funds"])(
  "a copy of a payment that failed as %s cannot execute",
  async (code) => {
    const fixture = new Fixture();
    if (code === "overloaded") fixture.gateways.faults[0] = code;
    else fixture.ledger.findRefusal = () => code;
    const submission = await fixture.sendPayment();
    await fixture.advanceBlocks(15);
    expect(submission.state).toMatchObject({ status: "failed", error: { code } });

    fixture.ledger.findRefusal = undefined;
    const copy = new Fixture(fixture.ledger).tracker.trackRecord(submission.record);
    await fixture.advanceBlocks(6);
    expect(fixture.ledger.listExecutedIds()).not.toContain(submission.id);
    expect(copy.state.status).toBe("failed");
  },
);

test("a conflict with a pending transaction is no failure, because a fork may drop that one", async () => {
  const fixture = new Fixture();
  const submission = await fixture.signTransaction();
  fixture.ledger.addForeignTransaction(0);
  await fixture.advanceBlocks(1);
  fixture.ledger.forkChain(1);
  await fixture.advanceBlocks(5);
  expect(submission.state.status).toBe("final");
});

test.each([
  [2, [0, 3]],
  [2, [3, 0]],
  [3, [0, 20]],
  [3, [-3, 0]],
])("with %i gateways and height offsets %j, a payment outlasts a conflict that a fork ends", async (count, offsets) => {
  const fixture = new Fixture(new FakeLedger(), count);
  fixture.ledger.produceBlocks(10);
  fixture.gateways.heightOffsets.push(...offsets);
  const submission = await fixture.signPayment();
  fixture.ledger.addForeignTransaction(0);
  fixture.ledger.produceBlocks(1);
  await fixture.advanceBlocks(1);
  fixture.ledger.forkChain(2);
  await fixture.advanceBlocks(5);
  expect(submission.state.status).toBe("final");
});

test.each([
  [2, []],
  [25, []],
  [3, [1e9]],
])("with %i gateways and height offsets %j, a payment fails once its conflict is final", async (count, offsets) => {
  const fixture = new Fixture(new FakeLedger(), count);
  fixture.gateways.heightOffsets.push(...offsets);
  const submission = await fixture.signPayment();
  fixture.ledger.addForeignTransaction(0);
  await fixture.advanceBlocks(2);
  expect(submission.state.status).toBe("pending");
  await fixture.advanceBlocks(2);
  expect(submission.state).toMatchObject({ status: "failed", error: { code: "sequence_consumed" } });
});

test.each([2, 3, 4])("%i conflicts whose retries alternate on as many gateways all fail", async (count) => {
  // Without jitter the retries keep their order, so the pool completes a rotation between two of one payment.
  const randomSpy = vi.spyOn(Math, "random").mockReturnValue(0.5);
  onTestFinished(() => randomSpy.mockRestore());
  const fixture = new Fixture(new FakeLedger(), count);
  const signer = new Fixture();
  for (let sequence = 0; sequence < count; sequence++) {
    await signer.signPayment();
    fixture.ledger.addForeignTransaction(sequence);
  }
  const submissions = [];
  for (const record of signer.records) {
    submissions.push(fixture.tracker.trackRecord(record));
    await vi.advanceTimersByTimeAsync(20);
  }
  await fixture.advanceBlocks(4);
  const expected = Array(count).fill({ status: "failed", error: { code: "sequence_consumed" } });
  expect(submissions.map(({ state }) => state)).toMatchObject(expected);
});

test.each([1, 3])("with %i gateways, a payment outlasts a conflict that forks move and then drop", async (count) => {
  const fixture = new Fixture(new FakeLedger(), count);
  const submission = await fixture.signPayment();
  for (let index = 0; index < 3; index++) {
    fixture.ledger.addForeignTransaction(0);
    fixture.ledger.produceBlocks(1);
    await fixture.advanceBlocks(1);
    expect(submission.state.status).toBe("pending");
    fixture.ledger.forkChain(2);
  }
  await fixture.advanceBlocks(5);
  expect(submission.state.status).toBe("final");
});

test("stale gateways neither hasten nor prevent the failure of a payment that has lost its sequence number", async () => {
  const fixture = new Fixture(new FakeLedger(), 4);
  fixture.ledger.produceBlocks(10);
  fixture.gateways.faults.push("stale", "stale");
  const submission = await fixture.signPayment();
  fixture.ledger.addForeignTransaction(0);
  await fixture.advanceBlocks(2);
  expect(submission.state.status).toBe("pending");
  await fixture.advanceBlocks(2);
  expect(submission.state).toMatchObject({ status: "failed", error: { code: "sequence_consumed" } });
});

test("one gateway's false height does not make a refused payment expire", async () => {
  const fixture = new Fixture(new FakeLedger(), 3);
  fixture.gateways.heightOffsets.push(0, 1000);
  fixture.ledger.findRefusal = () => "insufficient_funds";
  const submission = await fixture.sendPayment();
  expect(submission.state.status).toBe("pending");
  await fixture.advanceBlocks(5);
  expect(submission.state).toMatchObject({ status: "failed", error: { code: "insufficient_funds" } });
});

test("a payment's success that one of three gateways invents is not reported", async () => {
  const fixture = new Fixture(new FakeLedger(), 3);
  fixture.gateways.faults[0] = "false_success";
  fixture.ledger.findRefusal = () => "insufficient_funds";
  const submission = await fixture.sendPayment();
  expect(submission.state.status).toBe("pending");
  await fixture.advanceBlocks(5);
  expect(submission.state).toMatchObject({ error: { code: "insufficient_funds" } });
});

test.each([2, 3])("with one of %i gateways down, a refused payment does not block the next", async (nodeCount) => {
  const fixture = new Fixture(new FakeLedger(), nodeCount);
  fixture.gateways.faults[1] = "lost_request";
  fixture.ledger.findRefusal = (sequence) => (sequence === 0 ? "insufficient_funds" : undefined);
  const [refused, successor] = [await fixture.sendPayment(), await fixture.sendPayment()];
  await fixture.advanceBlocks(4);
  expect(fixture.ledger.listExecutedIds()).toContain(successor.id);
  expect(refused.state.status).toBe("failed");
});

test.each([
  { id: "00".repeat(32) },
  { lane: 0 },
  { sequence: 1 },
  { sequence: "0" },
  { expiryHeight: 0 },
  { isNoOp: true },
])("a record whose %j contradicts its signed bytes is not resumed", async (change) => {
  const { record } = await new Fixture().signPayment();
  const fixture = new Fixture();
  expect(() => fixture.resumeRecord({ ...record, ...(change as object) })).toThrow(
    `record.${Object.keys(change)[0]} is`,
  );
  await fixture.advanceBlocks(1);
  expect(fixture.ledger.submitted).toEqual([]);
});

test("an expired record that is resumed does not block a cancel", async () => {
  const stopped = new Fixture();
  const { record } = await stopped.signTransaction();
  stopped.closeClient();
  stopped.ledger.produceBlocks(record.expiryHeight + 5);
  const fixture = new Fixture(stopped.ledger);
  const resumed = fixture.resumeRecord(record);
  const cancel = await fixture.sendTransaction(true);
  await fixture.advanceBlocks(1);
  expect(cancel.state.status).toBe("included");
  await fixture.advanceBlocks(2);
  expect(resumed.state.status).toBe("failed");
});

async function sendWithOverstatedSequence(fixture: Fixture, sequence: number): ReturnType<Fixture["sendTransaction"]> {
  const account = { ...(await fixture.ledger.getLedgerAccount("")), pending_sequences: [sequence, sequence] };
  vi.spyOn(fixture.ledger, "getLedgerAccount").mockResolvedValueOnce(account);
  return fixture.sendTransaction(true);
}

test("no-ops fill the gap below an overstated sequence number, and later calls keep their order", async () => {
  const fixture = new Fixture(new FakeLedger(), 2);
  const ids = [(await sendWithOverstatedSequence(fixture, 20)).id, (await fixture.sendTransaction()).id];
  await fixture.advanceBlocks(4);
  expect(fixture.ledger.listExecutedIds().slice(20)).toEqual(ids);
});

test("a call behind a gap that is too long to fill ends as unconfirmed, and does not block the next", async () => {
  const fixture = new Fixture(new FakeLedger(), 2);
  const blocked = await sendWithOverstatedSequence(fixture, 50_000);
  await vi.advanceTimersByTimeAsync(1000);
  const next = await fixture.sendTransaction(true);
  await fixture.advanceBlocks(3);
  expect([blocked.unconfirmedCause, next.state.status]).toEqual([expect.stringContaining("far above"), "final"]);
});

test("under overload a cancel executes at once behind more declined transactions than one request holds", async () => {
  const fixture = new Fixture();
  fixture.gateways.faults[0] = "overloaded";
  for (let index = 0; index < 130; index++) await fixture.signTransaction(false, false);
  const cancel = await fixture.signTransaction(true);
  fixture.gateways.exemptTransactions.add(cancel.record.encoded);
  await fixture.advanceBlocks(1);
  expect(cancel.state.status).toBe("included");
});

test("a transaction outlasts a fork that drops its funding for some blocks", async () => {
  const fixture = new Fixture();
  const submission = await fixture.sendPayment();
  fixture.ledger.produceBlocks(1);
  fixture.ledger.findRefusal = () => "insufficient_funds";
  fixture.ledger.forkChain(1);
  await fixture.advanceBlocks(3);
  fixture.ledger.findRefusal = undefined;
  await fixture.advanceBlocks(5);
  expect(submission.state.status).toBe("final");
});

test("a refused transaction fails although one gateway keeps calling it admitted", async () => {
  const fixture = new Fixture(new FakeLedger(), 3);
  fixture.gateways.faults[0] = "withholding";
  fixture.ledger.findRefusal = () => "insufficient_funds";
  const submission = await fixture.sendPayment();
  await fixture.advanceBlocks(40);
  expect(submission.state).toMatchObject({ error: { code: "insufficient_funds" } });
});

test("a halt leaves a transfer between wallets confirmable, unlike an operation", async () => {
  const fixture = new Fixture();
  fixture.exchange.isHalted = async () => true;
  fixture.gateways.faults[0] = "stale";
  const transfer = { kind: "transfer", to: generateKey().address, coin: "COIN", amount: 1n, memo: "" } as const;
  const submissions = [await fixture.signLedgerOperation(transfer), await fixture.signPayment()];
  await fixture.advanceBlocks(1);
  expect(submissions.map(({ unconfirmedCause }) => unconfirmedCause)).toEqual([
    undefined,
    expect.stringContaining("theft"),
  ]);
});
