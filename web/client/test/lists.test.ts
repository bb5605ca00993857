import { expect, test } from "vitest";
import { generateKey, type TradingClient } from "../src/index.js";
import { createClient, startFakeNode } from "./fake-node.js";

/** Returns a client whose node serves the result of listRecords, which is oldest first, as every list. */
async function createListClient(listRecords: (address: string) => object[]): Promise<TradingClient> {
  const node = await startFakeNode(({ searchParams }) => {
    const records = listRecords(client.address).toReversed();
    const start = Number(searchParams.get("cursor"));
    const end = start + Number(searchParams.get("limit"));
    const nextCursor = end < records.length ? String(end) : undefined;
    return { items: records.slice(start, end), next_cursor: nextCursor, height: 2000, final_height: 2000 };
  });
  const client = createClient([node]);
  return client;
}

const fills = Array.from({ length: 1480 }, (_, index) => ({
  id: String(index),
  height: index + 1,
  timestamp_ms: index + 1,
}));

test.each([
  [0, undefined, 1480, undefined],
  [0, 1480, 1480, undefined],
  [0, 100, 100, true],
  [undefined, undefined, 100, true],
  [undefined, 1480, 1480, undefined],
  [undefined, 1479, 1479, true],
])("since %s and limit %s select %d of 1,480 fills, with truncated %s", async (since, limit, length, truncated) => {
  const trades = await (await createListClient(() => fills)).fetchMyTrades(undefined, since, limit);
  expect([trades.length, trades.truncated]).toEqual([length, truncated]);
});

test("open orders that a limit cuts off are marked", async () => {
  const client = await createListClient(() => fills.slice(0, 3));
  const lists = await Promise.all([2, 3, undefined].map((limit) => client.fetchOpenOrders(null, null, limit)));
  expect(lists.map(({ truncated }) => truncated)).toEqual([true, undefined, undefined]);
});

test("fetchDeposits omits what the account deposited for another, unless custody refunded it", async () => {
  const other = generateKey().address;
  const client = await createListClient((own) =>
    [
      { amount: "1", from: own, beneficiary: other, status: "credited" },
      { amount: "2", from: other, beneficiary: own, status: "credited" },
      { amount: "3", from: own, beneficiary: other, status: "refunded" },
      { amount: "4", from: other, beneficiary: own, status: "refunded" },
    ].map((deposit) => ({ ...deposit, height: 1, timestamp_ms: 1 })),
  );
  const deposits = await client.fetchDeposits();
  expect(deposits.map(({ amount, beneficiary }) => [amount, beneficiary])).toEqual([
    ["2", client.address],
    ["3", undefined],
  ]);
});

test("a withdrawal's tag is the memo that its recipient gets", async () => {
  const payout = { id: "aa", kind: "withdrawal", memo: "104729", cause: { height: 1, timestamp_ms: 1 }, payment: {} };
  const [withdrawal] = await (await createListClient(() => [payout])).fetchWithdrawals();
  expect(withdrawal.tag).toBe("kaldera:withdrawal:aa 104729");
});
