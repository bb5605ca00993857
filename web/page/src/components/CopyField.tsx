import type { VNode } from "preact";
import { useState } from "preact/hooks";

export function CopyField({ label, value }: { label: string; value: string }): VNode {
  const [buttonText, setButtonText] = useState("Copy");
  const copyValue = (): void =>
    void navigator.clipboard.writeText(value).then(
      () => setButtonText("Copied"),
      () => setButtonText("Copy failed"),
    );
  return (
    <div class="field" role="group" aria-label={label}>
      <div class="field-label">
        {label}
        <button
          type="button"
          class="link-button"
          aria-live="polite"
          onClick={copyValue}
          onBlur={() => setButtonText("Copy")}
        >
          {buttonText}
        </button>
      </div>
      <code class="copy-value">{value}</code>
    </div>
  );
}
