import type { wire } from "@kaldera/client";
import type { VNode } from "preact";
import type { ToneProps } from "./Notice";

export function Badge({ tone, title, children }: ToneProps & { title?: string }): VNode {
  return (
    <span class="badge" data-tone={tone} title={title}>
      {children}
    </span>
  );
}

/** Shows an outcome, marked as provisional until the block that holds it is final. */
export function OutcomeBadge({ tone, inclusion, children }: ToneProps & { inclusion?: wire.Inclusion }): VNode {
  if (!inclusion || inclusion.final) return <Badge tone={tone}>{children}</Badge>;
  return (
    <Badge tone="warning" title={`A fork can still replace block ${inclusion.height}.`}>
      {children}, not yet final
    </Badge>
  );
}
