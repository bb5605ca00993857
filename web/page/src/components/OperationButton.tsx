import { isDelegable, type Operation } from "@kaldera/client";
import type { VNode } from "preact";
import { isTradeOnly } from "../keys/session";
import { useSigningRefusal } from "../keys/signing";
import { isAwaitingBlock, submitActivity, submitOwnerActivity } from "../state/activity";

interface OperationButtonProps {
  label: string;
  /** The accessible name, and the title of the transaction. */
  title: string;
  operation: Operation;
}

/** Submits an operation that needs no review. */
export function OperationButton({ label, title, operation }: OperationButtonProps): VNode {
  const submit = isDelegable(operation) ? submitActivity : submitOwnerActivity;
  const refusal = useSigningRefusal();
  return (
    <button
      class="button small"
      aria-label={title}
      disabled={isAwaitingBlock(title) || refusal !== undefined || (isTradeOnly.value && !isDelegable(operation))}
      onClick={() => void submit(title, (trader) => trader.submitOperations(operation))}
    >
      {label}
    </button>
  );
}
