import { ExchangeError } from "@kaldera/client";
import { expect, test, vi } from "vitest";
import { loadPage } from "../src/account/records";

const listAccountRecords = vi.hoisted(() => vi.fn());
vi.mock("../src/state/node", () => ({ client: { api: { listAccountRecords } } }));
vi.mock("../src/state/query", () => ({}));
vi.mock("../src/state/topic", () => ({}));
vi.mock("../src/account/portfolio", () => ({}));

test("only a cursor whose block a fork has replaced gives an empty page", async () => {
  listAccountRecords.mockRejectedValueOnce(new ExchangeError("another branch", 410, "cursor_expired"));
  expect(await loadPage("address", "fills", { cursor: "next" })).toEqual({ items: [] });
  listAccountRecords.mockRejectedValueOnce(new ExchangeError("invalid cursor", 400, "invalid_request"));
  await expect(loadPage("address", "fills", { cursor: "next" })).rejects.toThrow("invalid cursor");
});
