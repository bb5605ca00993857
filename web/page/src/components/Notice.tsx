import type { ComponentChildren, VNode } from "preact";

export type Tone = "neutral" | "positive" | "warning" | "negative";

export interface ToneProps {
  tone: Tone;
  children: ComponentChildren;
}

export function Notice({ tone, children }: ToneProps): VNode {
  return (
    <div class="notice" data-tone={tone} role={tone === "negative" ? "alert" : "status"}>
      {children}
    </div>
  );
}
