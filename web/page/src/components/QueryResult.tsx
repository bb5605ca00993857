import type { wire } from "@kaldera/client";
import type { ComponentChildren, VNode } from "preact";
import { formatInteger } from "../format";
import { isLive } from "../state/node";
import type { Query } from "../state/query";
import { Notice } from "./Notice";

interface QueryResultProps<T> {
  query: Query<T>;
  children: (data: T) => ComponentChildren;
}

/** Renders a query's loading, error or stale state. While the node is not live, the banner gives the cause instead. */
export function QueryResult<T>({ query: { data, error }, children }: QueryResultProps<T>): VNode {
  if (data === undefined) {
    return (
      <p class="placeholder" aria-busy={!error && isLive.value}>
        {isLive.value ? (error ?? "Loading…") : "Unavailable until the node is live."}
      </p>
    );
  }
  return (
    <>
      {error && isLive.value && <Notice tone="warning">This data may be outdated. {error}</Notice>}
      {children(data)}
    </>
  );
}

export function CoverageNotice({ coverage }: { coverage?: wire.Coverage }): VNode | null {
  if (coverage?.complete === false) {
    return <Notice tone="warning">Records may be missing until this node has indexed all blocks.</Notice>;
  }
  if (coverage?.pruned) {
    return (
      <Notice tone="neutral">This node keeps no records before block {formatInteger(coverage.retained_from)}.</Notice>
    );
  }
  return null;
}
