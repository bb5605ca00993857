import { expect, test, vi } from "vitest";
import { createRecord } from "../src/delivery/record.js";
import { LANE_TRANSFER } from "../src/protocol/operation.js";
import { FakeLedger } from "./fake-ledger.js";
import { CATALOG, createClient, startFakeNode } from "./fake-node.js";

const LISTED_CATALOG = {
  ...CATALOG,
  assets: [...CATALOG.assets, { symbol: "GEM", decimals: 2, is_coin: false, withdrawal_min: "0" }],
  markets: [...CATALOG.markets, { ...CATALOG.markets[0], token: 2 }],
};

/** Returns a client whose deposit with an order is signed. Block 5 includes each other call, and depositHeight the deposit. */
async function startDeposit(depositHeight?: number, orderStatus = "open", token = "kal") {
  async function* generateUpdates(encoded: string[]): AsyncGenerator<object> {
    const transactions = encoded.map((text) => {
      const { id, lane } = createRecord(text);
      const [height, final] = lane === LANE_TRANSFER ? [depositHeight, false] : [5, true];
      const operations = [{ status: "applied", order: { id: "7", status: orderStatus } }];
      const outcome = height && { height: 7, inclusion: { height, final }, operations };
      return { id, stage: !height ? "mempool" : final ? "final" : "included", outcome };
    });
    yield { height: 7, final_height: 3, transactions, next_update_ms: 20_000 };
    await new Promise(() => undefined);
  }
  const node = await startFakeNode(({ pathname }, body) => {
    if (body) return generateUpdates((body as { transactions: string[] }).transactions);
    return pathname === "/v1/status" ? { state: "live" } : new FakeLedger().getLedgerAccount("");
  });
  Object.assign(node.network, { parameters: { rules_version: "5" } });
  const beforeSubmit = vi.fn();
  const client = createClient([node], { beforeSubmit });
  await client.loadNetwork();
  Object.assign(node.network, { catalog: LISTED_CATALOG });
  await client.submitDeposit("COIN", "5", `Buy 1${token}@4`);
  return { client, beforeSubmit };
}

test("a cancel or a ladder that has overtaken a memo's order is signed once, and names the deposit", async () => {
  const { client, beforeSubmit } = await startDeposit();
  const message = /has executed, but it may have overtaken deposit [0-9a-f]{64}/;
  await expect(client.cancelAllOrders()).rejects.toThrow(message);
  await expect(client.cancelAllOrders("KAL/COIN")).rejects.toThrow(message);
  await expect(client.replaceLadder("KAL/COIN", [["3", "1"]], [])).rejects.toThrow(message);
  await client.submitOperations({ kind: "cancel_all", market: 1 }).then((submission) => submission.waitUntilFinal());
  expect(beforeSubmit).toHaveBeenCalledTimes(5);
});

test.each([
  [4, "open", "fulfilled"],
  [5, "cancelled", "fulfilled"],
  [5, "open", "rejected"],
])("a cancel-all in block 5 beside a memo's order of block %i that is %s is %s", async (height, status, expected) => {
  const { client } = await startDeposit(height, status);
  expect((await Promise.allSettled([client.cancelAllOrders()]))[0].status).toBe(expected);
});

// CLIENT-804
test("a cancel-all names an overtaken deposit whose memo's token was listed after the client's start", async () => {
  const { client } = await startDeposit(undefined, "open", "gem");
  await expect(client.cancelAllOrders("GEM/COIN")).rejects.toThrow("may have overtaken deposit");
  await client.cancelAllOrders("KAL/COIN");
});

// CLIENT-805
test("a swap loads a market of its route that was listed after the client's start", async () => {
  const quote = { legs: [{ market: "GEM/COIN" }], received: "1" };
  const node = await startFakeNode(({ pathname }) => (pathname === "/v1/swap-quote" ? quote : {}));
  Object.assign(node.network, { parameters: { rules_version: "5" } });
  const client = createClient([node]);
  await client.loadNetwork();
  Object.assign(node.network, { catalog: LISTED_CATALOG });
  await expect(client.createSwap("COIN", "KAL", "5")).rejects.toThrow("does not lead from COIN to KAL");
});
