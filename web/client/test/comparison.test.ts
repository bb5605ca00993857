import { expect, test, vi } from "vitest";
import type { wire } from "../src/index.js";
import { NodePool } from "../src/node/pool.js";

const INTERVAL_MS = 250;
vi.useFakeTimers();

function createPool(): NodePool {
  return new NodePool({ urls: ["http://a", "http://b", "http://c"] });
}

/** Reports one inclusion a second, and returns the number of comparisons. */
function countComparisons({ comparer, currentIndex }: NodePool, seconds: number, latencyMs: number): number {
  let count = 0;
  for (let second = 0; second < seconds; second++) {
    count += Number(comparer.reserveOnInclusion(currentIndex, latencyMs, INTERVAL_MS));
    vi.advanceTimersByTime(1000);
  }
  return count;
}

test("only lasting lateness causes a comparison, and few follow", () => {
  const pool = createPool();
  for (let forkCount = 0; forkCount < 10; forkCount++) {
    expect(countComparisons(pool, 3, 2000) + countComparisons(pool, 1, 500)).toBe(0);
  }
  expect(countComparisons(pool, 30, 2000)).toBe(1);
  expect(countComparisons(pool, 600, 2000)).toBeLessThan(6);
});

test("a displaced client compares again until it has returned", () => {
  const pool = createPool();
  expect(pool.comparer.reserveOnRequest(0)).toBe(true);
  pool.comparer.selectFasterNode(0, 1);
  expect([countComparisons(pool, 29, 300), countComparisons(pool, 32, 300)]).toEqual([0, 1]);
  pool.comparer.selectFasterNode(1, 0);
  expect([pool.currentIndex, countComparisons(pool, 600, 300)]).toEqual([0, 0]);
});

test.each([
  [[98, 98, 100], 2],
  [[97, 97, 97], undefined],
  [[99, 1000, 100], undefined],
])("with a signed header 100, nodes at heights %j that claim no delay yield %j", async (heights, expected) => {
  const pool = createPool();
  vi.spyOn(pool.trust, "getHead").mockReturnValue({ height: 100 } as ReturnType<typeof pool.trust.getHead>);
  vi.spyOn(pool, "fetchStatus").mockImplementation((url) =>
    Promise.resolve({ state: "live", height: heights[pool.urls.indexOf(url)], block_delay_ms: 0 } as wire.Status),
  );
  expect(await pool.comparer.findFasterNode(0, INTERVAL_MS)).toBe(expected);
});
