import type { ComponentChildren, VNode } from "preact";

export type Tone = "neutral" | "positive" | "warning" | "negative";

export interface ToneProps {
  tone: Tone;
  children: ComponentChildren;
}

interface NoticeProps extends ToneProps {
  onDismiss?: () => void;
  dismissLabel?: string;
}

export function Notice({ tone, onDismiss, dismissLabel = "Dismiss notice", children }: NoticeProps): VNode {
  return (
    <div class="notice" data-tone={tone} role={tone === "negative" ? "alert" : "status"}>
      {onDismiss && (
        <button class="icon-button" aria-label={dismissLabel} onClick={onDismiss}>
          ×
        </button>
      )}
      {children}
    </div>
  );
}

export function WarningList({ warnings }: { warnings: (string | undefined)[] }): VNode {
  return (
    <>
      {warnings.map(
        (warning) =>
          warning && (
            <Notice key={warning} tone="warning">
              {warning}
            </Notice>
          ),
      )}
    </>
  );
}
