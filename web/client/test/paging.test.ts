import fc from "fast-check";
import { expect, test } from "vitest";
import { collectHistory, type HistorySource } from "../src/ccxt/paging.js";
import { HistoryIncomplete, type wire } from "../src/index.js";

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
    expect(await collectHistory(source, { limit })).toEqual(heights.filter(matchesItem).slice(-limit));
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
  expect(await collectHistory(source, { limit: 3 })).toEqual([20, 21, 22]);
  expect(await collectHistory(source, { since: 21 })).toEqual([21, 22]);
  await expect(collectHistory(source, { limit: 4 })).rejects.toThrow(HistoryIncomplete);
  await expect(collectHistory(source, { since: 10 })).rejects.toThrow(HistoryIncomplete);
});
