import { expect, test, vi } from "vitest";
import { waitForDelay } from "../src/node/retry.js";
import { Fixture } from "./submission-fixture.js";

vi.useFakeTimers();

test("a cancel is signed after one account read while superseded records keep failing", async () => {
  const [earlier, fixture] = [new Fixture(), new Fixture()];
  for (let sequence = 0; sequence < 10; sequence++) {
    await earlier.signTransaction();
    fixture.ledger.addForeignTransaction(sequence);
  }
  await fixture.advanceBlocks(4);
  const account = await fixture.ledger.getLedgerAccount("");
  const statuses: string[] = [];
  vi.spyOn(fixture.ledger, "getLedgerAccount").mockImplementation(async () => {
    const record = earlier.records.shift();
    const resumed = record && fixture.resumeRecord(record);
    await waitForDelay(250);
    if (resumed) statuses.push(resumed.state.status);
    return account;
  });
  const cancel = fixture.signTransaction(true);
  await vi.advanceTimersByTimeAsync(5000);
  expect([(await cancel).record.sequence, statuses]).toEqual([10, ["failed"]]);
});

test.each([
  ["a cancel", "order"],
  ["a cancel", "cancel"],
  ["an order", "order"],
  ["an order", "cancel"],
])("%s does not share the status 502 of a superseded %s", async (newKind, supersededKind) => {
  const { record } = await new Fixture().signTransaction(supersededKind === "cancel");
  const fixture = new Fixture();
  fixture.ledger.addForeignTransaction(0);
  fixture.gateways.unansweredTransactions.add(record.encoded);
  const resumed = fixture.resumeRecord(record);
  await fixture.advanceBlocks(4);
  const sent = await fixture.sendTransaction(newKind === "a cancel");
  await fixture.advanceBlocks(3);
  expect([sent.state.status, resumed.state.status]).toEqual(["final", "pending"]);
  fixture.gateways.unansweredTransactions.clear();
  await fixture.advanceBlocks(1);
  expect(resumed.state.status).toBe("failed");
});
