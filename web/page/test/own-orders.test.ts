import { ExchangeError } from "@kaldera/client";
import { expect, test, vi } from "vitest";
import { listOrders } from "../src/trade/market-data";

const listAccountRecords = vi.hoisted(() => vi.fn());
vi.mock("../src/state/node", () => ({ client: { api: { listAccountRecords } } }));
vi.mock("../src/state/query", () => ({}));
vi.mock("../src/state/topic", () => ({}));
vi.mock("../src/state/activity", () => ({}));
vi.mock("../src/account/portfolio", () => ({}));

test("the list of own orders starts again if a fork has expired its cursor", async () => {
  listAccountRecords
    .mockResolvedValueOnce({ block_hash: "replaced", items: [{ id: "1" }], next_cursor: "next" })
    .mockRejectedValueOnce(new ExchangeError("another branch", 410, "cursor_expired"))
    .mockResolvedValueOnce({ block_hash: "current", items: [{ id: "2" }] });
  expect(await listOrders("address", "KAL/COIN")).toEqual({ items: [{ id: "2" }] });
});
