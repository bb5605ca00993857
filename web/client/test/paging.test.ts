import fc from "fast-check";
import { expect, test } from "vitest";
import { collectHistory, collectOpenOrderPages, type HistorySource, type PageFetcher } from "../src/ccxt/paging.js";
import { HistoryIncomplete, NetworkError, type wire } from "../src/index.js";

/** Serves each of heights as an item whose timestamp equals its height, newest first. */
function createSource(heights: number[], pageSize: number, missing: wire.HeightRange[] = []): HistorySource<number> {
  return {
    locateItem: (height) => ({ height, timestamp_ms: height }),
    fetchPage: async ({ cursor = "0" }) => {
      const end = Number(cursor) + pageSize;
      const items = heights.toReversed().slice(Number(cursor), end);
      return {
        items,
        next_cursor: end < heights.length ? String(end) : undefined,
        history: { missing },
      } as wire.Page<number>;
    },
  };
}

const heightLists = fc
  .array(fc.nat(30), { maxLength: 60, size: "max" })
  .map((list) => list.sort((left, right) => left - right));
const count = fc.integer({ min: 1, max: 10 });
const matchesItem = (height: number): boolean => height % 3 !== 0;

test("a limit alone selects exactly the newest items, at any page size", async () => {
  const property = fc.asyncProperty(heightLists, count, count, async (heights, pageSize, limit) => {
    const source = { ...createSource(heights, pageSize), matchesItem };
    const [items, matches] = [await collectHistory(source, { limit }), heights.filter(matchesItem)];
    expect([...items]).toEqual(matches.slice(-limit));
    if (matches.length > limit) expect(items.truncated).toBe(true);
  });
  await fc.assert(property, { seed: 1, numRuns: 500 });
});

test.each(["since", "until"])("paging by %s, as CCXT does, returns each item once", async (direction) => {
  const property = fc.asyncProperty(heightLists, count, count, async (heights, pageSize, limit) => {
    const source = { ...createSource(heights, pageSize), matchesItem };
    const isForward = direction === "since";
    let collected: number[] = [];
    for (let isFull = true; isFull;) {
      const range = isForward ? { since: (collected.at(-1) ?? 0) + 1 } : { until: (collected[0] ?? 31) - 1 };
      const items = await collectHistory(source, { ...range, limit });
      const boundary = items.at(isForward ? -1 : 0);
      expect(items.filter((height) => height !== boundary).length).toBeLessThan(limit);
      collected = isForward ? collected.concat(items) : items.concat(collected);
      isFull = items.length >= limit;
    }
    expect(collected).toEqual(heights.filter(matchesItem));
  });
  await fc.assert(property, { seed: 1, numRuns: 500 });
});

test.each([{}, { since: 7 }, { until: 7 }])("the default limit does not split a block for %j", async (range) => {
  expect(await collectHistory(createSource([6, ...Array<number>(101).fill(7)], 50), range)).toHaveLength(101);
});

test("a gap in history fails only the queries that reach it", async () => {
  const source = createSource([1, 2, 20, 21, 22], 2, [{ from: 3, to: 19 }]);
  expect([...(await collectHistory(source, { limit: 3 }))]).toEqual([20, 21, 22]);
  expect(await collectHistory(source, { since: 21 })).toEqual([21, 22]);
  await expect(collectHistory(source, { limit: 4 })).rejects.toThrow(HistoryIncomplete);
  await expect(collectHistory(source, { since: 10 })).rejects.toThrow(HistoryIncomplete);
});

/** Serves orderCount open orders. Before each later page, a block replaces the oldest replacedCount. */
function createRequotedSource(orderCount: number, replacedCount: number): PageFetcher<wire.Order> {
  let orders = Array.from({ length: orderCount }, (_, index) => ({ id: String(index), sequence: orderCount - index }));
  let [height, lastSequence] = [0, orderCount];
  return async ({ cursor, limit = 0 }) => {
    if (cursor && ++height) {
      const replaced = orders.splice(orderCount - replacedCount).map(({ id }) => ({ id, sequence: ++lastSequence }));
      orders = [...replaced.reverse(), ...orders];
    }
    const remaining = orders.filter(({ sequence }) => sequence < Number(cursor ?? Infinity));
    const nextCursor = remaining.length > limit ? String(remaining[limit - 1].sequence) : undefined;
    return { items: remaining.slice(0, limit), next_cursor: nextCursor, height, block_hash: String(height) } as never;
  };
}

/** Serves the chain of createRequotedSource. */
async function fetchBlocks(headHeight: number): Promise<wire.Page<wire.Block>> {
  return { items: Array.from({ length: headHeight + 1 }, (_, height) => ({ block_hash: String(height) })) } as never;
}

test.each([0, 1, 300])("open orders are whole and marked if each block replaces %d of them", async (replacedCount) => {
  const pages = await collectOpenOrderPages(createRequotedSource(2200, replacedCount), fetchBlocks, Infinity);
  expect(new Set(pages.flatMap(({ items }) => items.map(({ id }) => id))).size).toBe(2200);
  expect(pages[0].stale).toBe(true);
});

test("open orders are refused if more have moved than one page holds", async () => {
  await expect(collectOpenOrderPages(createRequotedSource(1200, 1200), fetchBlocks, Infinity)).rejects.toThrow(
    NetworkError,
  );
});
