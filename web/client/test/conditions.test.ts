import { setImmediate } from "node:timers/promises";
import { hex } from "@scure/base";
import { expect, onTestFinished, test, vi } from "vitest";
import { ConditionPolicy, outrunsClock } from "../src/delivery/condition-policy.js";
import { decodeRecord } from "../src/delivery/record.js";
import { Submission } from "../src/delivery/submission.js";
import { buildOrder, encodeOperation, generateKey } from "../src/index.js";
import type { Operation, SubmissionRecord, wire } from "../src/index.js";
import type { Trust } from "../src/node/trust.js";
import { appendConditions, computeExchangeId, type Conditions } from "../src/protocol/conditions.js";
import { wrapOperation } from "../src/protocol/operation.js";
import { FakeLedger } from "./fake-ledger.js";
import { createClient, CUSTODY_ADDRESS, startFakeNode } from "./fake-node.js";

const NOW_MS = 1_800_000_000_000;
const exchangeId = computeExchangeId(CUSTODY_ADDRESS);
const CANCEL: Operation = { kind: "cancel_order", id: 1n };

function buildSwitch(durationMs: number): Operation {
  return { kind: "schedule_cancel_all", height: 0, deadline: { timeMs: Date.now() + durationMs, durationMs } };
}

function buildPlacement(needsSwitch = false): Conditions {
  return { exchangeId, placementDeadline: { timeMs: Date.now() + 24_000, durationMs: 24_000 }, needsSwitch };
}

/** Starts a client of a node that admits everything. Its other nodes report otherVersions. The clocks stand still until a test advances them. */
async function startClient(rulesVersion: number, ...otherVersions: number[]) {
  vi.useFakeTimers({ toFake: ["Date"], now: NOW_MS });
  onTestFinished(() => void (vi.useRealTimers(), vi.restoreAllMocks()));
  const [ledger, parameters] = [new FakeLedger(), { rules_version: String(rulesVersion) }];
  const node = await startFakeNode((_url, body) =>
    body ? ledger.submitAndWait((body as { transactions: string[] }).transactions) : ledger.getLedgerAccount(""),
  );
  Object.assign(node.network, { parameters, block_interval_ms: 3000 });
  const beforeSubmit = vi.fn<(record: SubmissionRecord) => void>();
  const otherNodes = await Promise.all(
    otherVersions.map(async (version) => {
      const other = await startFakeNode();
      Object.assign(other.network, { parameters: { rules_version: String(version) } });
      return other;
    }),
  );
  const client = createClient([node, ...otherNodes], { beforeSubmit });
  const market = (await client.loadNetwork()).catalog.getMarket("KAL/COIN");
  const order: Operation = {
    kind: "place_order",
    order: buildOrder(market, { side: "buy", type: "limit", amount: "1", price: "4" }),
  };
  const expectConditions = async (operation: Operation, conditions: Conditions): Promise<void> => {
    const [sent] = decodeRecord((await client.submitOperations(operation)).record, client.address).operations;
    const expected = appendConditions(encodeOperation(operation), conditions);
    expect(sent.kind === "data" && hex.encode(sent.payload)).toBe(hex.encode(expected));
  };
  return { client, parameters, beforeSubmit, order, expectConditions };
}

test("operations get their conditions once the client has noticed rules version 6", async () => {
  const { parameters, order, expectConditions } = await startClient(5);
  await expectConditions(order, {});
  parameters.rules_version = "6";
  const readClock = performance.now.bind(performance);
  vi.spyOn(performance, "now").mockImplementation(() => readClock() + 30_000);
  // The order waits only briefly for the read, so on a busy machine a later one is the first to have them.
  await vi.waitFor(() => expectConditions(order, buildPlacement()), { timeout: 20_000 });
  await expectConditions(CANCEL, { exchangeId });
});

// LAST-711
test.each([
  { versions: [6, 6], hasConditions: true },
  { versions: [6], hasConditions: true },
  { versions: [6, 5], hasConditions: false },
  { versions: [5], hasConditions: false },
])(
  "if its node reports rules version 5 and the others $versions, an order has conditions: $hasConditions",
  async ({ versions, hasConditions }) => {
    const { order, expectConditions } = await startClient(5, ...versions);
    // A socket can miss the poll's timeout on a busy machine.
    vi.spyOn(AbortSignal, "timeout").mockImplementation(() => new AbortController().signal);
    await expectConditions(order, hasConditions ? buildPlacement() : {});
    await expectConditions(CANCEL, {});
  },
);

// CALL-820
test("under older rules, only the first order waits for a poll, which repeats after 30 s", async () => {
  const { order } = await startClient(5);
  let nowMs = 0;
  vi.spyOn(performance, "now").mockImplementation(() => nowMs);
  const pollResolvers: ((isConfirmed: boolean) => void)[] = [];
  const pollRulesVersion = () => new Promise<boolean>((resolve) => pollResolvers.push(resolve));
  const trust = { reportedRules: { version: 5, timeMs: Infinity } } as unknown as Trust;
  const policy = new ConditionPolicy({ getNetwork: vi.fn(), pollRulesVersion }, trust, generateKey().address);
  const observeOrder = async (timeMs: number): Promise<{ waits: boolean; pollCount: number }> => {
    nowMs = timeMs;
    const refreshing = policy.refreshRules([{ kind: "data", payload: encodeOperation(order) }]);
    const waits = await Promise.race([refreshing.then(() => false), setImmediate(true)]);
    pollResolvers.at(-1)?.(false);
    await setImmediate();
    return { waits, pollCount: pollResolvers.length };
  };
  expect(await observeOrder(0)).toEqual({ waits: true, pollCount: 1 });
  expect(await observeOrder(10_000)).toEqual({ waits: false, pollCount: 1 });
  expect(await observeOrder(30_000)).toEqual({ waits: false, pollCount: 2 });
  expect(await observeOrder(600_000)).toEqual({ waits: false, pollCount: 3 });
});

test("an order needs the dead-man switch while the last one that was sent should be running", async () => {
  const { client, beforeSubmit, order, expectConditions } = await startClient(6);
  const removal: Operation = { kind: "schedule_cancel_all", height: 0 };
  await expectConditions(order, buildPlacement(false));
  await client.submitOperations(buildSwitch(60_000));
  await expectConditions(order, buildPlacement(true));

  beforeSubmit.mockRejectedValueOnce(new Error("disk is full"));
  await expect(client.submitOperations(removal)).rejects.toThrow("disk is full");
  await expectConditions(order, buildPlacement(true));
  vi.setSystemTime(NOW_MS + 60_000);
  await expectConditions(order, buildPlacement(false));

  await client.submitOperations({ kind: "schedule_cancel_all", height: 1000 });
  await expectConditions(order, buildPlacement(true));
  await client.submitOperations(removal);
  await expectConditions(order, buildPlacement(false));
});

test("only an EVM devnet with blocks under a second outruns the clock", () => {
  const check = (chainNumber: number, intervalMs: number): boolean =>
    outrunsClock(`eip155-${chainNumber}-${"c".repeat(40)}`, intervalMs);
  expect([0, 250, 999, 1000].map((intervalMs) => check(1337, intervalMs))).toEqual([false, true, true, false]);
  expect([check(80002, 250), check(13370, 250), outrunsClock()]).toEqual([false, false, false]);
});

test("on an EVM chain, a payment to another account names a wallet from rules version 6", async () => {
  const [account, other, custodyAddress] = ["1", "2", "3"].map((digit) => `0x${digit.repeat(40)}`) as [
    string,
    string,
    string,
  ];
  const readSuffix = async (version: number, to: string): Promise<number[]> => {
    const trust = { reportedRules: { version }, getHead: () => undefined, getTimeMs: () => NOW_MS } as unknown as Trust;
    const payload = encodeOperation({ kind: "withdraw", asset: 0, amount: 1n, to, memo: "" });
    const policy = new ConditionPolicy({ getNetwork: vi.fn(), pollRulesVersion: vi.fn() }, trust, account);
    let suffix: number[] = [];
    await policy.sendOperations(
      [{ kind: "data", payload }],
      { custodyAddress, callTimeMs: 0, callHeight: 0 },
      ([sent]) => {
        if (sent?.kind === "data") suffix = [...sent.payload.subarray(payload.length)];
        return Promise.resolve(new Submission({} as SubmissionRecord));
      },
    );
    return suffix;
  };
  expect([await readSuffix(6, other), await readSuffix(6, account), await readSuffix(5, other)]).toEqual([[8], [], []]);
});

test("an order needs a rejected switch unless that rejection was final before the order's call", async () => {
  const { order } = await startClient(6);
  const trust = { reportedRules: { version: 6 }, getHead: () => undefined, getTimeMs: Date.now } as unknown as Trust;
  const policy = new ConditionPolicy({ getNetwork: vi.fn(), pollRulesVersion: vi.fn() }, trust, generateKey().address);
  const sendOperation = async (operation: Operation, callTimeMs = Date.now()) => {
    const [submission, send] = [new Submission({} as SubmissionRecord), vi.fn()];
    const context = { custodyAddress: CUSTODY_ADDRESS, callTimeMs, callHeight: 0 };
    await policy.sendOperations([wrapOperation(operation)], context, send.mockResolvedValue(submission));
    const reportStatus = (status: string, final: boolean): void => {
      const outcome = { inclusion: { height: 1, final }, operations: [{ status }] } as wire.TransactionLookup;
      submission.setProgress({ stage: final ? "final" : "included", outcome });
    };
    return { reportStatus, send };
  };
  const expectNeedsSwitch = async (needsSwitch: boolean, callTimeMs?: number): Promise<void> => {
    const payload = appendConditions(encodeOperation(order), buildPlacement(needsSwitch));
    expect((await sendOperation(order, callTimeMs)).send).toHaveBeenCalledWith([{ kind: "data", payload }]);
  };

  const rejected = await sendOperation(buildSwitch(60_000));
  rejected.reportStatus("rejected", false);
  await expectNeedsSwitch(true);
  vi.setSystemTime(NOW_MS + 1);
  rejected.reportStatus("rejected", true);
  await expectNeedsSwitch(true, NOW_MS);
  await expectNeedsSwitch(false);

  (await sendOperation(buildSwitch(60_000))).reportStatus("applied", true);
  const removal = await sendOperation({ kind: "schedule_cancel_all", height: 0 });
  removal.reportStatus("rejected", false);
  await expectNeedsSwitch(true);
  removal.reportStatus("applied", true);
  await expectNeedsSwitch(false);
});
