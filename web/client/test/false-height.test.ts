import { afterEach, expect, test, vi } from "vitest";
import { NetworkError } from "../src/errors.js";
import { NodeApi } from "../src/node/api.js";
import { NodePool } from "../src/node/pool.js";

afterEach(() => vi.unstubAllGlobals());

/** Node a is down, and node b is live at block 100. */
function createApi(heightMin: number, stale: boolean): NodeApi {
  vi.stubGlobal("fetch", (target: string): Promise<Response> => {
    const url = new URL(target);
    if (url.host === "a") return Promise.reject(new Error("connection refused"));
    return Promise.resolve(
      Number(url.searchParams.get("min_height")) > 100
        ? Response.json({ code: "behind", detail: "this node has block 100" }, { status: 503 })
        : Response.json({ state: "live", height: 100, stale }),
    );
  });
  const api = new NodeApi(new NodePool({ urls: ["http://a", "http://b"] }));
  api.heightMin = heightMin;
  return api;
}

test("a height that a current node contradicts does not disable reads", async () => {
  const api = createApi(1e9, false);
  await expect(api.getBalances("address")).resolves.toMatchObject({ height: 100 });
  expect(api.heightMin).toBe(100);
});

test.each([
  [120, false],
  [1e9, true],
])("height %i is kept if the node at block 100 is stale: %s", async (heightMin, stale) => {
  const api = createApi(heightMin, stale);
  await expect(api.getBalances("address")).rejects.toThrow(NetworkError);
  expect(api.heightMin).toBe(heightMin);
});

test.each([
  [[999_900, 100, 101], 101],
  [[1, 100, 101], 101],
  [[1, 100], 100],
])("with the heads %j, an overstated height is revised to %i", async (heads, expected) => {
  vi.stubGlobal("fetch", async (target: string) =>
    Response.json({ state: "live", height: heads[Number(new URL(target).host.slice(1))] }),
  );
  expect(await new NodePool({ urls: heads.map((_, index) => `http://n${index}`) }).confirmHeight(1e6)).toBe(expected);
});

test("a read is repeated once, at the confirmed height, while a stream raises heightMin", async () => {
  const api = createApi(1e9, false);
  const fetchFromNode = fetch;
  const readHeights: number[] = [];
  vi.stubGlobal("fetch", (target: string): Promise<Response> => {
    const { host, searchParams } = new URL(target);
    if (host === "b" && searchParams.has("min_height")) {
      // The bound of 10 ends a read that repeats without a limit.
      if (readHeights.push(Number(searchParams.get("min_height"))) < 10) api.heightMin++;
    }
    return fetchFromNode(target);
  });
  await expect(api.getBalances("address")).resolves.toMatchObject({ height: 100 });
  expect(readHeights).toEqual([1e9, 100]);
});
