import type { ComponentChildren, VNode } from "preact";

interface PanelProps {
  title: string;
  /** Replaces the visible title, which remains the accessible name. */
  header?: ComponentChildren;
  /** Follows the title, at the end of the line. */
  aside?: ComponentChildren;
  class?: string;
  children: ComponentChildren;
}

export function Panel({ title, header, aside, class: className = "", children }: PanelProps): VNode {
  return (
    <section class={`panel ${className}`} aria-label={title}>
      <header class="panel-header">
        {header ?? <h2>{title}</h2>}
        {aside}
      </header>
      {children}
    </section>
  );
}
