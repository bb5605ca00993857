import type { ComponentChildren, VNode } from "preact";
import { useLayoutEffect, useRef } from "preact/hooks";

interface DialogProps {
  title: string;
  ignoresPointer?: boolean;
  onClose: () => void;
  children: ComponentChildren;
}

/** A modal dialog. The native element traps and restores the focus and handles Escape. */
export function Dialog({ title, ignoresPointer, onClose, children }: DialogProps): VNode {
  const dialogRef = useRef<HTMLDialogElement>(null);
  useLayoutEffect(() => {
    const dialog = dialogRef.current;
    dialog?.showModal();
    return () => dialog?.close();
  }, []);
  useLayoutEffect(() => dialogRef.current?.querySelector<HTMLElement>("[autofocus]")?.focus(), [title]);
  return (
    <dialog
      ref={dialogRef}
      class={ignoresPointer ? "dialog ignores-pointer" : "dialog"}
      aria-label={title}
      onCancel={(event) => event.target === dialogRef.current && onClose()}
    >
      <header class="panel-header">
        <h2>{title}</h2>
        <button class="icon-button" aria-label="Close" onClick={onClose}>
          ×
        </button>
      </header>
      {children}
    </dialog>
  );
}
