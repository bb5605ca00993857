import { isDelegable, type Operation } from "@kaldera/client";
import type { VNode } from "preact";
import { isTradeOnly } from "../keys/session";
import { isAwaitingBlock, submitActivity } from "../state/activity";
import { isLive } from "../state/node";

interface OperationButtonProps {
  label: string;
  /** The accessible name, and the title of the transaction. */
  title: string;
  operation: Operation;
}

/** Submits an operation that needs no review. */
export function OperationButton({ label, title, operation }: OperationButtonProps): VNode {
  return (
    <button
      class="button small"
      aria-label={title}
      disabled={isAwaitingBlock(title) || !isLive.value || (isTradeOnly.value && !isDelegable(operation))}
      onClick={() => void submitActivity(title, (trader) => trader.submitOperations(operation))}
    >
      {label}
    </button>
  );
}
