import type { TradingClient } from "@kaldera/client";
import { expect, test, vi } from "vitest";
import { fetchTimeEnd } from "../src/controls/DurationFields";

vi.mock("../src/state/node", () => ({
  getNetwork: () => ({ parameters: { rules_version: "4" }, block_interval_ms: 1_000 }),
  fetchCurrentHeight: () => Promise.resolve(100),
}));
vi.mock("../src/components/Field", () => ({}));
vi.mock("../src/components/Text", () => ({}));
vi.mock("../src/state/retained", () => ({}));

function createTrader(intervalMs: number): TradingClient {
  const getNetwork = (): Promise<unknown> => Promise.resolve({ block_interval_ms: intervalMs });
  return { api: { getNetwork } } as unknown as TradingClient;
}

test("rules version 4 converts a time to blocks of the present interval", async () => {
  expect(await fetchTimeEnd(createTrader(3_000), 3_600_000)).toBe(1_300);
  await expect(fetchTimeEnd(createTrader(0), 60_000)).rejects.toThrow("enter the period in blocks");
});
