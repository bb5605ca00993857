import type { ComponentChildren, VNode } from "preact";

interface LabelledProps {
  label: string;
  children: ComponentChildren;
}

export function View({
  title,
  description,
  children,
}: {
  title: string;
  description: string;
  children: ComponentChildren;
}): VNode {
  return (
    <div class="view">
      <header class="view-header">
        <h1>{title}</h1>
        <p>{description}</p>
      </header>
      {children}
    </div>
  );
}

/** One entry of a description list. */
export function Detail({ label, children }: LabelledProps): VNode {
  return (
    <div>
      <dt>{label}</dt>
      <dd>{children}</dd>
    </div>
  );
}

/** A headline figure in a description list, with children as its explanation. */
export function Metric({ label, value, children }: LabelledProps & { value: ComponentChildren }): VNode {
  return (
    <div class="panel metric">
      <dt>{label}</dt>
      <dd class="metric-value">{value}</dd>
      <dd class="hint">{children}</dd>
    </div>
  );
}
