import { expect, test } from "vitest";
import { DeliveryMachine } from "../src/delivery/machine.js";

test("a payment that a final key rotation has overtaken asks for a no-op, because no receipt proves its failure", () => {
  const machine = new DeliveryMachine({
    nodeCount: 1,
    retryDelayMs: 100,
    inclusionBlocksMax: 3,
    refusalBlocksMax: 0,
    hasCredit: () => true,
    getResponseMs: () => 1000,
    addJitter: (delayMs) => delayMs,
  });
  const [id, slot] = ["payment", { lane: 1, sequence: 7 }];
  const flags = { isPayment: true, isResumed: false, isKeyless: false };
  machine.step(0, { type: "add", delivery: { id, ...slot, kind: "urgent", ...flags, deadlineMs: 1000 } });
  machine.step(0, { type: "tick" });
  const refusal = { code: "wrong_authority_version", message: "", final: true } as const;
  const statements = [{ id, stage: "refused", refusal } as const];

  const outputs = machine.step(1, { type: "update", node: 0, height: 5, isStale: false, statements });
  expect(outputs).toContainEqual({ type: "verify", id, node: 0, claim: "failed" });
  expect(machine.step(2, { type: "verdict", id, verdict: "unproven" })).toEqual([{ type: "sign_no_op", ...slot }]);
});
