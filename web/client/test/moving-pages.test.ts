import { expect, test } from "vitest";
import { collectOpenOrderPages, type PageFetcher } from "../src/ccxt/paging.js";
import type * as wire from "../src/wire/index.js";
import { convertRefusal, NetworkError, type TradingClient } from "../src/index.js";
import { createClient, createErrorBody, startFakeNode } from "./fake-node.js";

const ORDER_COUNT = 1200;
/** Three passes read one later page each. */
const LAST_PASS_PAGE_NUMBER = 4;

interface Block {
  block_hash: string;
  height: number;
  orders: { id: string; sequence: number }[];
}

/**
 * Serves a chain that grows before each later page. During the last pass, one block replaces order 1. Before the client
 * reads the first page again, changeChain runs, and a block cancels the cancelCount newest original orders.
 */
async function createChainClient(changeChain: (chain: Block[]) => void, cancelCount: number): Promise<TradingClient> {
  const sequences = Array.from({ length: ORDER_COUNT }, (_, index) => ORDER_COUNT - index);
  const orders = sequences.map((sequence) => ({ id: String(sequence), sequence }));
  const chain: Block[] = [{ block_hash: "0", height: 0, orders }];
  let [blockCount, laterPageCount] = [0, 0];
  const getHead = (): Block => chain[chain.length - 1];
  const addBlock = (openOrders: Block["orders"]): number =>
    chain.push({ block_hash: String(++blockCount), height: chain.length, orders: openOrders });
  const node = await startFakeNode(({ pathname, searchParams }) => {
    if (pathname === "/v1/blocks") return { items: chain.map(({ block_hash }) => ({ block_hash })).reverse() };
    const [cursor, limit] = [searchParams.get("cursor"), Number(searchParams.get("limit"))];
    if (cursor) {
      const replacesOrder = ++laterPageCount === LAST_PASS_PAGE_NUMBER;
      addBlock(replacesOrder ? [{ id: "1", sequence: ORDER_COUNT + 1 }, ...orders.slice(0, -1)] : getHead().orders);
    } else if (laterPageCount >= LAST_PASS_PAGE_NUMBER) {
      changeChain(chain);
      addBlock(getHead().orders.filter(({ id }) => Number(id) <= ORDER_COUNT - cancelCount));
    }
    const { orders: openOrders, ...asOf } = getHead();
    const remaining = openOrders.filter(({ sequence }) => sequence < Number(cursor ?? Infinity));
    const nextCursor = remaining.length > limit ? String(remaining[limit - 1].sequence) : undefined;
    return { ...asOf, items: remaining.slice(0, limit), next_cursor: nextCursor, total_count: openOrders.length };
  });
  return createClient([node]);
}

function forkChain(chain: Block[]): void {
  const { orders } = chain[0];
  const heights = [0, 1, 2].map((index) => LAST_PASS_PAGE_NUMBER + index);
  chain.splice(heights[0], Infinity, ...heights.map((height) => ({ block_hash: `fork ${height}`, height, orders })));
}

test.each([0, 1])("a list is an error if a fork has hidden an order while %i others closed", async (cancelCount) => {
  const client = await createChainClient(forkChain, cancelCount);
  await expect(client.fetchOpenOrders()).rejects.toThrow(NetworkError);
});

test("a list is an error if a later page comes from an earlier block of the same chain", async () => {
  const node = await startFakeNode(({ pathname, searchParams }) => {
    if (pathname === "/v1/blocks") return { items: [{ block_hash: "8" }, { block_hash: "9" }] };
    if (searchParams.has("cursor")) return { height: 9, block_hash: "9", items: [{ id: "2" }] };
    return { height: 8, block_hash: "8", items: [{ id: "3" }, { id: "2" }], next_cursor: "next" };
  });
  await expect(createClient([node]).fetchOpenOrders()).rejects.toThrow("lagging node");
});

test("without a fork, a list across blocks has every open order and is marked as stale", async () => {
  const orders = await (await createChainClient(() => undefined, 1)).fetchOpenOrders();
  expect([orders.length, orders.stale]).toEqual([ORDER_COUNT, true]);
});

test.each([
  { lastHeight: 9, chain: ["11", "10"], isAvailable: true },
  { lastHeight: 9, chain: ["11", "fork 10"], isAvailable: false },
  { lastHeight: 8, chain: ["11", "fork 10"], isAvailable: true },
])("a history list continues a record that is not final only on its chain: %j", async (testCase) => {
  const node = await startFakeNode(({ pathname, searchParams }) => {
    if (pathname === "/v1/blocks") return { items: testCase.chain.map((block_hash) => ({ block_hash })) };
    const items = [{ height: testCase.lastHeight, timestamp_ms: 1, market: "KAL/COIN" }];
    if (searchParams.has("cursor")) return { height: 11, final_height: 9, block_hash: "11", items };
    return { height: 10, final_height: 8, block_hash: "10", items, next_cursor: "next" };
  });
  const trades = createClient([node]).fetchTrades("KAL/COIN");
  if (testCase.isAvailable) expect(await trades).toHaveLength(2);
  else await expect(trades).rejects.toThrow("a fork");
});

test("a history cursor whose block a fork has replaced is a NetworkError", async () => {
  const node = await startFakeNode(({ searchParams }) => {
    if (searchParams.has("cursor")) return { status: 410, code: "cursor_expired", detail: "another branch" };
    return { height: 10, items: [{ height: 9, timestamp_ms: 1, market: "KAL/COIN" }], next_cursor: "next" };
  });
  await expect(createClient([node]).fetchTrades("KAL/COIN")).rejects.toThrow(NetworkError);
});

test.each([
  { chain: ["11", "10"], expected: { cost: "2.000" } },
  { chain: ["11", "fork 10"], expected: { name: "NetworkError" } },
])("fetchOrder sums fills that are not final only on one chain: $chain", async ({ chain, expected }) => {
  const order = { id: "7", market: "KAL/COIN", side: "buy", status: "open", quantity: "3.00", filled: "2.00" };
  const items = [{ height: 9, order_id: "7", price: "1.000", quantity: "1.00", value: "1.000", fee: "0.00" }];
  const node = await startFakeNode(({ pathname, searchParams }) => {
    if (pathname === "/v1/blocks") return { items: chain.map((block_hash) => ({ block_hash })) };
    if (!pathname.endsWith("/fills")) return { height: 10, order: { ...order, remaining: "1.00" } };
    if (searchParams.has("cursor")) return { height: 11, final_height: 9, block_hash: "11", items };
    return { height: 10, final_height: 8, block_hash: "10", items, next_cursor: "next" };
  });
  const client = createClient([node]);
  expect(await client.fetchOrder("7").catch((error: unknown) => error)).toMatchObject(expected);
});

test("the list of open orders starts again if a fork has expired its cursor", async () => {
  let requestCount = 0;
  const fetchPage: PageFetcher<wire.Order> = async ({ cursor }) => {
    if (cursor) throw convertRefusal(createErrorBody(410, "cursor_expired"));
    const asOf = { height: 1, block_hash: String(++requestCount), final_height: 0, final: false };
    return { ...asOf, items: [], ...(requestCount === 1 && { next_cursor: "1" }) };
  };
  const pages = await collectOpenOrderPages(fetchPage, () => Promise.reject(new Error("unexpected")), 10);
  expect(pages.map((page) => page.block_hash)).toEqual(["2"]);
});
