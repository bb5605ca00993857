import type { ComponentChildren, VNode } from "preact";
import { useState } from "preact/hooks";
import { Notice } from "../components/Notice";
import { formatError } from "../format";
import { closeKeyDialog } from "./session";

interface KeyFormProps {
  submitLabel: string;
  isDestructive?: boolean;
  /** Whether the dialog stays open after a success. */
  staysOpen?: boolean;
  onSubmit: (fields: FormData) => Promise<void> | void;
  children: ComponentChildren;
}

/** A form that closes the key dialog on success and otherwise shows the error. */
export function KeyForm({ submitLabel, isDestructive, staysOpen, onSubmit, children }: KeyFormProps): VNode {
  const [isBusy, setIsBusy] = useState(false);
  const [error, setError] = useState<string>();

  async function submitForm(event: SubmitEvent): Promise<void> {
    event.preventDefault();
    setIsBusy(true);
    setError(undefined);
    try {
      await onSubmit(new FormData(event.target as HTMLFormElement));
      if (!staysOpen) closeKeyDialog();
    } catch (failure) {
      setError(formatError(failure));
      setIsBusy(false);
    }
  }

  return (
    <form class="form" onSubmit={(event) => void submitForm(event)}>
      {children}
      {error && <Notice tone="negative">{error}</Notice>}
      <button class={`button large ${isDestructive ? "sell" : "primary"}`} disabled={isBusy}>
        {isBusy ? "Working…" : submitLabel}
      </button>
    </form>
  );
}
