import type { ComponentChildren, VNode } from "preact";
import { useEffect, useState } from "preact/hooks";
import { useSigningRefusal } from "../keys/signing";
import { Dialog } from "./Dialog";

/** Longer than the interval of a double tap. */
const INPUT_DELAY_MS = 600;

interface ConfirmDialogProps {
  title: string;
  confirmLabel: string;
  isDestructive?: boolean;
  isEnabled?: boolean;
  onConfirm: () => void;
  onClose: () => void;
  children: ComponentChildren;
}

/** Asks before signing. It ignores input at first, so that a double tap on its opener neither confirms nor closes it. */
export function ConfirmDialog({
  title,
  confirmLabel,
  isDestructive,
  isEnabled = true,
  onConfirm,
  onClose,
  children,
}: ConfirmDialogProps): VNode {
  const refusal = useSigningRefusal();
  const [ignoresInput, setIgnoresInput] = useState(true);
  useEffect(() => {
    const timer = setTimeout(() => setIgnoresInput(false), INPUT_DELAY_MS);
    return () => clearTimeout(timer);
  }, []);

  function submitForm(event: SubmitEvent): void {
    event.preventDefault();
    onClose();
    onConfirm();
  }

  return (
    <Dialog title={title} onClose={onClose} ignoresPointer={ignoresInput}>
      <form class="form" onSubmit={submitForm}>
        {children}
        <button
          class={`button large ${isDestructive ? "sell" : "primary"}`}
          disabled={ignoresInput || !isEnabled || refusal !== undefined}
        >
          {refusal ?? confirmLabel}
        </button>
      </form>
    </Dialog>
  );
}
