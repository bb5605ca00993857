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

test("since and limit select what CCXT specifies, at any page size", async () => {
  const heightLists = fc
    .array(fc.nat(30), { maxLength: 40, size: "max" })
    .map((list) => list.sort((left, right) => left - right));
  const count = fc.integer({ min: 1, max: 10 });
  const optionalSince = fc.option(fc.nat(30), { nil: undefined });
  const property = fc.asyncProperty(
    heightLists,
    count,
    optionalSince,
    count,
    async (heights, pageSize, since, limit) => {
      const matchesItem = (height: number): boolean => height % 3 !== 0;
      const matching = heights.filter((height) => matchesItem(height) && height >= (since ?? 0));
      const expected = since === undefined ? matching.slice(-limit) : matching.slice(0, limit);
      expect(await collectHistory({ ...createSource(heights, pageSize), matchesItem }, since, limit)).toEqual(expected);
    },
  );
  await fc.assert(property, { seed: 1, numRuns: 1000 });
});

test("a gap in history fails only the queries that reach it", async () => {
  const source = createSource([1, 2, 20, 21, 22], 2, [{ from: 3, to: 19 }]);
  expect(await collectHistory(source, undefined, 3)).toEqual([20, 21, 22]);
  expect(await collectHistory(source, 21)).toEqual([21, 22]);
  await expect(collectHistory(source, undefined, 4)).rejects.toThrow(HistoryIncomplete);
  await expect(collectHistory(source, 10)).rejects.toThrow(HistoryIncomplete);
});
