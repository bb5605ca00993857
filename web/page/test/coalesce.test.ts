import { expect, test, vi } from "vitest";
import { createCoalescedTask } from "../src/state/coalesce";

test("all requests during a run cause exactly one more run", async () => {
  vi.useFakeTimers();
  const task = vi.fn(async () => undefined);
  const requestRun = createCoalescedTask(task, 100);
  for (let index = 0; index < 5; index++) requestRun();
  expect(task).toHaveBeenCalledTimes(1);
  await vi.runAllTimersAsync();
  expect(task).toHaveBeenCalledTimes(2);
  requestRun();
  expect(task).toHaveBeenCalledTimes(3);
});
