import { expect, test } from "vitest";
import { collectOpenOrderPages } from "../src/ccxt/paging.js";
import type * as wire from "../src/wire/index.js";

test("a list from which a fork has hidden an order is an error", async () => {
  let height = 0;
  // Order 1 is on the first page whenever the last page is read, and a fork undoes that before the next request.
  const fetchPage = ({ cursor, limit }: { cursor?: string; limit?: number }): Promise<wire.Page<wire.Order>> => {
    const ids = cursor === "2" ? [] : cursor === "3" ? ["2"] : limit === 1 ? ["3"] : ["3", "2"];
    const page = {
      block_hash: String(++height),
      total_count: 3,
      items: ids.map((id) => ({ id })),
      next_cursor: ids.at(-1),
    };
    return Promise.resolve(page as wire.Page<wire.Order>);
  };
  await expect(collectOpenOrderPages(fetchPage, 10)).rejects.toThrow("change faster");
});
