import { afterEach, expect, test, vi } from "vitest";
import { reloadRevision } from "../src/state/node";
import { ACCOUNT_AGE_MS_MAX, LATE_ACCOUNT_ERROR, startQuery } from "../src/state/query";

vi.mock("../src/state/account-changes", () => ({ subscribeToAccount: vi.fn() }));
vi.mock("../src/state/node", async () => {
  const { signal } = await import("@preact/signals");
  const values = { blockRevision: 0, reloadRevision: 0, isPolling: false, isVisible: true, status: undefined };
  return Object.fromEntries(Object.entries(values).map(([name, value]) => [name, signal(value)]));
});

afterEach(() => {
  vi.useRealTimers();
  vi.unstubAllGlobals();
});

test.each([
  ["running", [undefined, LATE_ACCOUNT_ERROR]],
  ["stopped", [undefined]],
])("during a late read, a %s query reports the errors %j", async (state, expected) => {
  vi.useFakeTimers();
  vi.stubGlobal("window", globalThis);
  const errors: (string | undefined)[] = [];
  const loadData = vi.fn(() => new Promise(() => undefined)).mockResolvedValueOnce({});
  const stopQuery = startQuery(loadData, { account: "address" }, ({ error }) => errors.push(error));
  reloadRevision.value++;
  await vi.advanceTimersByTimeAsync(ACCOUNT_AGE_MS_MAX - 1);
  expect(errors).toEqual([undefined]);
  if (state === "stopped") stopQuery();
  await vi.advanceTimersByTimeAsync(1);
  expect(errors).toEqual(expected);
  stopQuery();
});
