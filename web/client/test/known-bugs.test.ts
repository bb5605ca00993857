import { expect, test, vi } from "vitest";
import { decodeRecord } from "../src/delivery/record.js";
import type { TradingClient } from "../src/index.js";
import { LANE_DATA, LANE_TRANSFER } from "../src/protocol/operation.js";
import { FakeLedger } from "./fake-ledger.js";
import { createClient, startFakeNode } from "./fake-node.js";

/** The timeout only guards against a hang. */
const WAIT_OPTIONS = { timeout: 20_000, interval: 5 };

// The ledger orders transactions only within a lane. Once the bug is fixed, delete its row in docs/known-issues.md.
test("expected failure of CLIENT-401: a cancel-all follows a signed deposit whose memo places an order", async () => {
  const node = await startFakeNode(({ pathname }, body) => {
    if (body) return new Promise(() => undefined);
    return pathname === "/v1/status" ? { state: "live" } : new FakeLedger().getLedgerAccount("");
  });
  const lanes: number[] = [];
  const client: TradingClient = createClient([node], {
    beforeSubmit: (record) => void lanes.push(decodeRecord(record, client.address).lane),
  });
  // Both calls end with ClientClosed after the test.
  client.submitDeposit("COIN", "5", "buy 1 KAL @ 4").catch(() => undefined);
  await vi.waitFor(() => expect(lanes).toEqual([LANE_TRANSFER]), WAIT_OPTIONS);
  client.cancelAllOrders().catch(() => undefined);
  await vi.waitFor(() => expect(lanes).toEqual([LANE_TRANSFER, LANE_DATA]), WAIT_OPTIONS);
});
