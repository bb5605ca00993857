import type { Decimal, Side } from "@kaldera/client";
import type { VNode } from "preact";
import { abbreviateId, capitalizeText, escapeControlCharacters, formatDecimal, MISSING_VALUE } from "../format";
import { formatLookupUrl } from "../state/route";

export function Amount({ value, asset }: { value: Decimal | undefined; asset: string }): VNode {
  return (
    <>
      {formatDecimal(value)} <span class="unit">{asset}</span>
    </>
  );
}

export function SideLabel({ side }: { side: Side }): VNode {
  return <span class={side === "buy" ? "positive" : "negative"}>{capitalizeText(side)}</span>;
}

/** Text that anyone can put on the ledger, such as a memo or an endpoint. */
export function UntrustedText({ text }: { text: string | undefined }): VNode {
  if (!text) return <span class="muted">{MISSING_VALUE}</span>;
  const escaped = escapeControlCharacters(text);
  return (
    <bdi class="untrusted" title={escaped}>
      {escaped}
    </bdi>
  );
}

/** Links to the lookup of an id. An order id needs its owner. */
export function LookupLink({ id, owner }: { id: string | undefined; owner?: string }): VNode {
  if (!id) return <span class="muted">{MISSING_VALUE}</span>;
  return (
    <a class="identifier" href={formatLookupUrl(owner ? `${owner}/${id}` : id)} title={id}>
      {abbreviateId(id)}
    </a>
  );
}
