import { KalderaError, type Submission, TransactionFailed, type wire } from "@kaldera/client";
import { expect, test } from "vitest";
import { encodeDismissal, isDismissed } from "../src/account/dismissal";
import { convertSubmission } from "../src/state/progress";
import { findProvisionalParts } from "../src/state/provisional";

function summarizeFinalPlacement(order: object, averagePrice?: string): string | undefined {
  const outcome = { inclusion: { height: 7, final: true }, operations: [{ status: "applied", order }] };
  const submission = { state: { status: "final" }, progress: { stage: "final", outcome } };
  return convertSubmission(submission as Submission, averagePrice).summary;
}

test.each(["last_fill", "closed"])("a final placement does not vouch for a later %s that is not final", (field) => {
  const summarize = (final: boolean) => summarizeFinalPlacement({ filled: "2.000", [field]: { height: 9, final } });
  expect(summarize(false)).toBe("The order was placed in block 7. What has happened to it since is not yet final.");
  expect(summarize(true)).toContain("with 2.000 filled");
});

test("the summary of an order names the price paid and not the limit", () => {
  const order = { status: "filled", price: "4.400", filled: "2.000", closed: { height: 7, final: true } };
  expect(summarizeFinalPlacement(order, "4.000")).toBe(
    "The order was filled in block 7, with 2.000 filled at an average price of 4.000.",
  );
});

test("only a proved failure is shown as not executed", () => {
  const getStage = (error: Error) =>
    convertSubmission({ state: { status: "failed", error }, progress: { stage: "sending" } }).stage;
  expect([new TransactionFailed("", "expired"), new KalderaError("")].map(getStage)).toEqual(["failed", "unknown"]);
});

test("a dismissed closure that a fork replaces does not hide the other branch's closure", () => {
  const closure = {
    height: 9,
    final: false,
    reason: "displaced",
    order_count: 1,
    markets: ["KAL/COIN"],
  } as wire.Closure;
  const older = { ...closure, height: 5, final: true };
  const dismissal = encodeDismissal([closure, older]);
  const candidates = [older, { ...closure, final: true }, { ...closure, reason: "evicted" }] as wire.Closure[];
  expect(candidates.map((candidate) => isDismissed(dismissal, candidate))).toEqual([true, true, false]);
  // Earlier releases stored only a height.
  expect(["9", "8", ""].map((stored) => isDismissed(stored, closure))).toEqual([true, false, false]);
});

test("only records make a response provisional, and the block that it reflects does not", () => {
  const page = { height: 9, final: false, items: [{ cause: { height: 5, timestamp_ms: 1, final: true } }] as object[] };
  expect(findProvisionalParts(page)).toEqual({ heightMin: Infinity, hasQueuePosition: false });
  page.items.push({ queue_position: 3, cause: { height: 8, timestamp_ms: 1, final: false } });
  expect(findProvisionalParts(page)).toEqual({ heightMin: 8, hasQueuePosition: true });
});
