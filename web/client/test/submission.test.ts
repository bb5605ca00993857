import fc from "fast-check";
import { expect, test, vi } from "vitest";
import { ClientClosed, type Submission } from "../src/index.js";
import { waitUntilSent } from "../src/delivery/sender.js";
import { PROTECTIVE_RESERVE_COUNT, TRACKED_TRANSACTIONS_MAX } from "../src/delivery/tracker.js";
import { FakeLedger } from "./fake-ledger.js";
import { Fixture, OPTIONS } from "./submission-fixture.js";

vi.useFakeTimers();

test("a transaction is final two blocks after its inclusion and is submitted once", async () => {
  const fixture = new Fixture();
  const submission = await fixture.sendTransaction();
  await fixture.advanceBlocks(2);
  expect(submission.state).toEqual({ status: "included", height: 1 });
  await fixture.advanceBlocks(1);
  expect(await submission.waitUntilFinal()).toBe(1);
  expect(fixture.ledger.submitted).toHaveLength(1);
  expect(fixture.tracker.listTracked()).toEqual([]);
});

test.each(["lost_request", "lost_reply"] as const)("after a %s the transaction executes once", async (fault) => {
  const fixture = new Fixture();
  fixture.gateways.faults[0] = fault;
  const submission = await fixture.sendTransaction();
  fixture.ledger.produceBlocks(1);
  fixture.gateways.faults[0] = undefined;
  await fixture.advanceBlocks(3);
  expect(submission.state.status).toBe("final");
  expect(fixture.ledger.listExecutedIds()).toEqual([submission.id]);
});

test.each(["lost_request", "lost_reply", "overloaded", "withholding", "false_refusal", "false_error"] as const)(
  "with the fault %s on the first gateway, the transaction executes once and never fails",
  async (fault) => {
    const fixture = new Fixture(new FakeLedger(), 2);
    fixture.gateways.faults[0] = fault;
    const submission = await fixture.sendTransaction();
    await fixture.advanceBlocks(6);
    expect(submission.state).toEqual({ status: "final", height: fault === "withholding" ? 4 : 1 });
    expect(fixture.ledger.listExecutedIds()).toEqual([submission.id]);
    expect(fixture.gateways.requests).toHaveLength(2);
  },
);

test("a refusal is not reported while the gateway that could confirm it is down", async () => {
  const fixture = new Fixture(new FakeLedger(), 2);
  fixture.gateways.faults.push("false_refusal", "lost_request");
  const submission = await fixture.sendTransaction();
  await fixture.advanceBlocks(20);
  expect(submission.state.status).toBe("pending");
  fixture.gateways.faults[1] = undefined;
  await fixture.advanceBlocks(1);
  expect(submission.state).toEqual({ status: "final", height: 1 });
});

test("a lagging gateway revokes no inclusion, and the client leaves it for its lack of blocks", async () => {
  const fixture = new Fixture(new FakeLedger(), 3);
  const submission = await fixture.sendTransaction();
  await fixture.advanceBlocks(1);
  fixture.gateways.faults.push("lost_reply", "lagging");
  await fixture.advanceBlocks(2);
  expect([fixture.gateways.currentIndex, submission.state.status]).toEqual([1, "included"]);
  await fixture.advanceBlocks(3);
  expect(submission.state).toEqual({ status: "final", height: 1 });
});

test("under overload an order keeps the gateway's delay, and fails safely at the timeout", async () => {
  const fixture = new Fixture();
  fixture.gateways.faults[0] = "overloaded";
  const submissions = [await fixture.sendTransaction()];
  await fixture.advanceBlocks(9);
  expect(submissions.map(({ progress }) => progress.stage)).toEqual(["busy"]);
  expect(fixture.gateways.requests.map(({ length }) => length)).toEqual([1, 1, 1, 1, 1, 1]);
  // Its no-op is final three blocks after the timeout.
  await fixture.advanceBlocks(3 + 3);
  for (const { state } of submissions) expect(state).toMatchObject({ error: { code: "overloaded" } });
  fixture.gateways.faults[0] = undefined;
  await fixture.advanceBlocks(3);
  for (const { id } of submissions) expect(fixture.ledger.listExecutedIds()).not.toContain(id);
});

test("a pause delays later orders but no cancel, and a gateway that only pauses is left", async () => {
  const fixture = new Fixture(new FakeLedger(), 2);
  fixture.gateways.faults[0] = "announcing_pause";
  await fixture.sendTransaction();
  const signing = fixture.signTransaction(false, false);
  expect((await fixture.sendTransaction(true)).record.sequence).toBe(1);
  await vi.advanceTimersByTimeAsync(4010);
  expect([(await signing).record.sequence, fixture.gateways.currentIndex]).toEqual([2, 1]);
});

test("an order without credit fails unsigned: at its timeout, or at once if a cancel covers it", async () => {
  const fixture = new Fixture();
  fixture.gateways.faults[0] = "overloaded";
  await fixture.sendTransaction();
  const terms = {
    market: 0,
    side: "buy",
    type: "limit",
    timeInForce: "GTC",
    price: 1n,
    quantity: 1n,
    expiryHeight: 0,
  } as const;
  const failures: string[] = [];
  for (const id of [1n, 2n]) {
    const signing = fixture.signOperation({ kind: "place_order", order: { id, ...terms } });
    signing.catch(({ code }: { code: string }) => failures.push(`${id} ${code}`));
  }
  await fixture.signOperation({ kind: "cancel_order", id: 2n });
  await vi.advanceTimersByTimeAsync(OPTIONS.creditTimeoutMs - 100);
  expect(failures).toEqual(["2 overloaded"]);
  await vi.advanceTimersByTimeAsync(200);
  expect([failures, fixture.records.length]).toEqual([["2 overloaded", "1 overloaded"], 2]);
});

test("an order behind a refused no-op names the relay fee, and later ones execute once it is paid", async () => {
  const fixture = new Fixture();
  fixture.ledger.findRefusal = () => "insufficient_funds";
  fixture.ledger.refusesNoOps = true;
  await fixture.sendTransaction();
  await fixture.advanceBlocks(3);
  const failure = expect(fixture.signTransaction()).rejects.toThrow("operation_fee");
  await vi.advanceTimersByTimeAsync(OPTIONS.creditTimeoutMs + 100);
  await failure;
  fixture.ledger.findRefusal = undefined;
  await fixture.advanceBlocks(10);
  const next = await fixture.sendTransaction();
  await fixture.advanceBlocks(3);
  expect(next.state.status).toBe("final");
});

test("calls that wait only for a slow signer do not time out, and keep their order with a cancel", async () => {
  const fixture = new Fixture();
  fixture.signatureDelayMs = OPTIONS.creditTimeoutMs;
  const signings = [false, false, false, true, false].map((isUrgent) => fixture.signTransaction(isUrgent));
  await vi.advanceTimersByTimeAsync(6 * OPTIONS.creditTimeoutMs);
  expect((await Promise.all(signings)).map(({ record }) => record.sequence)).toEqual([0, 1, 2, 3, 4]);
});

test("a transaction other than an order waits out a pause on the same gateway", async () => {
  const fixture = new Fixture(new FakeLedger(), 2);
  fixture.gateways.faults[0] = "pausing";
  const submission = await fixture.signTransaction(false, false);
  await fixture.advanceBlocks(1);
  fixture.gateways.faults[0] = undefined;
  await fixture.advanceBlocks(1);
  expect([submission.progress.stage, fixture.gateways.currentIndex]).toEqual(["mempool", 0]);
  expect(fixture.gateways.requests).toHaveLength(2);
});

test("a call is unconfirmed if its node lacks the history with its outcome, and is still followed", async () => {
  const fixture = new Fixture();
  fixture.gateways.faults[0] = "no_history";
  const submission = await fixture.signTransaction(false, false);
  await vi.advanceTimersByTimeAsync(31_000);
  expect(submission.unconfirmedCause).toContain("history");
  fixture.gateways.faults[0] = undefined;
  await fixture.advanceBlocks(6);
  expect(submission.state.status).toBe("final");
});

test("a cancel is signed although the limit of transactions in flight refuses an order", async () => {
  const fixture = new Fixture();
  const signTransactions = (count: number, isUrgent: boolean): Promise<Submission[]> =>
    Promise.all(Array.from({ length: count }, () => fixture.signTransaction(isUrgent)));
  await signTransactions(TRACKED_TRANSACTIONS_MAX, true);
  const order = expect(fixture.signTransaction()).rejects.toThrow("1000 transactions are not final");
  await vi.advanceTimersByTimeAsync(0);
  await order;
  await signTransactions(PROTECTIVE_RESERVE_COUNT, true);
  await expect(fixture.signTransaction(true)).rejects.toThrow("1500 transactions are not final");
}, 120_000);

test("a cancel waits only once for a gateway that pauses every request", async () => {
  const fixture = new Fixture(new FakeLedger(), 2);
  fixture.gateways.faults[0] = "pausing";
  const submission = await fixture.signTransaction(true);
  await fixture.advanceBlocks(2);
  expect([submission.progress.stage, fixture.gateways.currentIndex]).toEqual(["mempool", 1]);
});

test("a cancel skips the retry delay, in one request with its declined predecessor", async () => {
  const fixture = new Fixture();
  fixture.gateways.faults[0] = "overloaded";
  const submissions = [await fixture.sendTransaction(), await fixture.sendTransaction(true)];
  expect(fixture.gateways.requests[1]).toEqual(submissions.map(({ record }) => record.encoded));
});

test("a request that every gateway calls invalid fails once its no-op is final", async () => {
  const fixture = new Fixture(new FakeLedger(), 2);
  fixture.ledger.findRefusal = () => "malformed";
  fixture.gateways.faults.push("false_error", "false_error");
  const submission = await fixture.sendTransaction();
  expect(submission.state.status).toBe("pending");
  fixture.gateways.faults.length = 0;
  await fixture.advanceBlocks(3);
  expect(submission.state).toMatchObject({ error: { code: "invalid_request" } });
});

test("under overload a cancel does not wait for an order that was signed just after it", async () => {
  const fixture = new Fixture();
  fixture.gateways.faults[0] = "overloaded";
  const [cancel, order] = await Promise.all([fixture.signTransaction(true), fixture.signTransaction()]);
  fixture.gateways.exemptTransactions.add(cancel.record.encoded);
  await vi.advanceTimersByTimeAsync(10);
  expect([cancel.progress.stage, order.progress.stage]).toEqual(["mempool", "busy"]);
  expect(fixture.gateways.requests).toHaveLength(2);
});

test("under overload an admitted order is reported although a new one took over its request", async () => {
  const fixture = new Fixture();
  const admitted: Submission[] = [];
  for (let index = 0; index < OPTIONS.openRequestsMax; index++) admitted.push(await fixture.sendTransaction());
  for (const { record } of admitted) fixture.gateways.exemptTransactions.add(record.encoded);
  fixture.gateways.faults[0] = "overloaded";
  await fixture.sendTransaction();
  await fixture.advanceBlocks(3);
  expect(admitted.filter(({ state }) => state.status !== "final")).toEqual([]);
});

test("a transaction that a lost gateway may hold does not fail for overload", async () => {
  const fixture = new Fixture();
  fixture.gateways.faults[0] = "lost_reply";
  const submission = await fixture.sendTransaction();
  fixture.gateways.faults[0] = "overloaded";
  await fixture.advanceBlocks(20);
  expect([submission.state.status, submission.progress.stage]).toEqual(["pending", "unknown"]);
});

test("a no-op takes the number of a refused transaction, so that its successor executes", async () => {
  const fixture = new Fixture();
  fixture.ledger.findRefusal = vi.fn().mockReturnValueOnce("insufficient_funds");
  const [refused, successor] = await Promise.all([fixture.signTransaction(), fixture.signTransaction()]);
  await fixture.advanceBlocks(3);
  expect([refused.state.status, successor.state]).toEqual(["failed", { status: "final", height: 1 }]);
  expect(fixture.ledger.listExecutedIds()).toEqual([expect.not.stringMatching(refused.id), successor.id]);
});

test("a listener that throws does not interrupt the delivery of its request", async () => {
  const logError = vi.spyOn(console, "error").mockReturnValue();
  const fixture = new Fixture();
  const submissions = await Promise.all([fixture.signPayment(), fixture.signPayment()]);
  submissions[0].subscribe(() => expect.unreachable());
  await fixture.advanceBlocks(3);
  expect(submissions.map(({ state }) => state.status)).toEqual(["final", "final"]);
  expect(logError).toHaveBeenCalled();
  logError.mockRestore();
});

test("many transactions share a bounded number of open requests", async () => {
  const fixture = new Fixture();
  const submissions: Submission[] = [];
  for (let index = 0; index < 120; index++) {
    submissions.push(await fixture.sendTransaction());
    expect(fixture.gateways.countOpenRequests()).toBeLessThanOrEqual(OPTIONS.openRequestsMax);
  }
  await fixture.advanceBlocks(3);
  expect(submissions.filter(({ state }) => state.status !== "final")).toEqual([]);
  expect(fixture.gateways.countOpenRequests()).toBe(0);
});

test("a transaction that a fork drops keeps its sequence number and is resubmitted unchanged", async () => {
  const fixture = new Fixture();
  const first = await fixture.sendTransaction();
  await fixture.advanceBlocks(2);
  fixture.ledger.forkChain(2);
  const second = await fixture.sendTransaction();
  expect(first.state.status).toBe("pending");
  await fixture.advanceBlocks(3);
  expect(first.state).toEqual({ status: "final", height: 4 });
  expect(fixture.ledger.listExecutedIds()).toEqual([first.id, second.id]);
  expect(new Set(fixture.ledger.submitted)).toEqual(new Set([first.record.encoded, second.record.encoded]));
});

test("a refused transaction is never resubmitted, and a no-op consumes its sequence number", async () => {
  const fixture = new Fixture();
  fixture.ledger.findRefusal = () => "insufficient_funds";
  const refused = await fixture.sendTransaction();
  const sending = waitUntilSent(refused).catch((error: unknown) => error);
  fixture.ledger.findRefusal = undefined;
  await fixture.advanceBlocks(3);
  expect(await sending).toMatchObject({ code: "insufficient_funds" });
  expect(fixture.records).toMatchObject([{ id: refused.id }, { sequence: 0, isNoOp: true }]);
  expect(fixture.ledger.submitted).toEqual(fixture.records.map(({ encoded }) => encoded));
  expect((await fixture.sendTransaction()).record.sequence).toBe(1);
});

test.each([true, false])("an expired transaction fails only through its no-op (has a key: %s)", async (hasKey) => {
  const { record } = await new Fixture().signPayment();
  const fixture = new Fixture();
  if (!hasKey) fixture.tracker.laneFiller = undefined;
  fixture.ledger.produceBlocks(record.expiryHeight + 5);
  const submission = fixture.resumeRecord(record);
  await fixture.advanceBlocks(2);
  expect(submission.state.status).toBe("pending");
  await fixture.advanceBlocks(10);
  expect(submission.state).toMatchObject(hasKey ? { error: { code: "expired" } } : { status: "pending" });
  expect(submission.unconfirmedCause).toBe(hasKey ? undefined : "the ledger refused the transaction: expired");
});

test.each([
  { isForked: false, expected: { status: "failed", error: { code: "sequence_consumed" } } },
  { isForked: true, expected: { status: "final" } },
])("a transaction whose sequence number another one took is $expected.status if isForked is $isForked", async (row) => {
  const fixture = new Fixture();
  fixture.gateways.faults[0] = "lost_request";
  const submission = await fixture.sendTransaction();
  fixture.gateways.faults[0] = undefined;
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

test("two clients that alternate on one key within a second use each sequence number once", async () => {
  const ledger = new FakeLedger();
  const fixtures = [new Fixture(ledger), new Fixture(ledger)];
  const sequences: number[] = [];
  for (const fixture of [...fixtures, ...fixtures]) sequences.push((await fixture.sendTransaction()).record.sequence);
  expect(sequences).toEqual([0, 1, 2, 3]);
});

test("a call that overlaps another does not read the account", async () => {
  const fixture = new Fixture();
  const getLedgerAccount = vi.spyOn(fixture.ledger, "getLedgerAccount");
  fixture.gateways.faults[0] = "overloaded";
  await fixture.sendTransaction();
  expect((await fixture.sendTransaction(true)).record.sequence).toBe(1);
  expect(getLedgerAccount).toHaveBeenCalledTimes(1);
});

test("another process resumes a stored record after the first one closed", async () => {
  const fixture = new Fixture();
  const submission = await fixture.sendTransaction();
  await fixture.advanceBlocks(1);
  fixture.closeClient();
  await expect(submission.waitUntilFinal()).rejects.toThrow(ClientClosed);
  fixture.ledger.forkChain(1);

  const restarted = new Fixture(fixture.ledger);
  const resumed = restarted.tracker.trackRecord(JSON.parse(JSON.stringify(submission.record)));
  await restarted.advanceBlocks(3);
  expect(resumed.state.status).toBe("final");
  expect(fixture.ledger.listExecutedIds()).toEqual([submission.id]);
});

test("under any order of forks and lost messages, each transaction executes once and in call order", async () => {
  const step = fc.constantFrom("send", "block", "wait", "fork_1", "fork_2", "lost_request", "lost_reply", "recover");
  const property = fc.asyncProperty(fc.array(step, { minLength: 20, maxLength: 50 }), async (steps) => {
    const fixture = new Fixture();
    const signings: Promise<Submission>[] = [];
    for (const name of [...steps, "recover" as const]) {
      if (name === "send") signings.push(fixture.signTransaction(true), fixture.signTransaction(true));
      else if (name === "block") fixture.ledger.produceBlocks(1);
      else if (name === "wait") await vi.advanceTimersByTimeAsync(1000);
      else if (name === "fork_1" || name === "fork_2") fixture.ledger.forkChain(name === "fork_1" ? 1 : 2);
      else fixture.gateways.faults[0] = name === "recover" ? undefined : name;
      await Promise.all(signings);
    }
    const submissions = await Promise.all(signings);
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
    for (const { gateways } of fixtures) gateways.faults[0] = fault;
    const submissions = await Promise.all(fixtures.map((fixture) => fixture.signTransaction()));
    for (const fixture of fixtures) {
      await vi.advanceTimersByTimeAsync(10);
      fixture.gateways.faults[0] = undefined;
      await fixture.advanceBlocks(4);
    }
    const outcomes = submissions.map(({ state }) => state.status);
    expect(outcomes).toEqual(["final", "failed"]);
    expect(ledger.listExecutedIds()).toHaveLength(1);
  },
);
