import { expect, test } from "vitest";
import { ResultReverted, type wire } from "../src/index.js";
import { ReportedResults } from "../src/node/reported-results.js";
import { Submission, type SubmissionRecord } from "../src/node/submission.js";

test("a result is reverted if its transaction becomes final without an outcome, as in the block of a theft", () => {
  const [results, submission] = [new ReportedResults(), new Submission({ id: "aa" } as SubmissionRecord)];
  results.addResult(submission, [{ status: "applied", payout: { id: "bb" } } as wire.OperationOutcome]);
  const outcome = { inclusion: { height: 5, final: true }, operations: [], summary: "It had no effect." };
  submission.setProgress({ stage: "final", outcome: outcome as unknown as wire.TransactionLookup });
  expect(() => results.checkResults()).toThrow("It had no effect.");
  expect(() => results.checkPayout("bb")).toThrow(ResultReverted);
});

test("a result whose outcome the node has pruned is not reverted", () => {
  const [results, submission] = [new ReportedResults(), new Submission({ id: "aa" } as SubmissionRecord)];
  results.addResult(submission, [{ status: "applied" } as wire.OperationOutcome]);
  const outcome = { inclusion: { height: 5, final: true }, operations: [], history: { retained_from: 6 } };
  submission.setProgress({ stage: "final", outcome: outcome as unknown as wire.TransactionLookup });
  expect(() => results.checkResults()).not.toThrow();
});
