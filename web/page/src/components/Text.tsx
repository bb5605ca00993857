import type { Decimal, Side, wire } from "@kaldera/client";
import type { VNode } from "preact";
import {
  abbreviateId,
  capitalizeText,
  escapeControlCharacters,
  formatDateTime,
  formatDecimal,
  formatDuration,
  formatInteger,
  formatShortDateTime,
  MISSING_VALUE,
} from "../format";
import { getNetwork } from "../state/node";
import { formatLookupUrl } from "../state/route";

const ADDRESSES_SHOWN_MAX = 4;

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
  if (!text) return <span class="missing">{MISSING_VALUE}</span>;
  const escaped = escapeControlCharacters(text);
  return (
    <bdi class="untrusted" title={escaped}>
      {escaped}
    </bdi>
  );
}

/** Links to the lookup of an id. For a transaction, payoutId selects one of its payouts. */
export function LookupLink({ id, payoutId }: { id: string | undefined; payoutId?: string }): VNode {
  if (!id) return <span class="missing">{MISSING_VALUE}</span>;
  return (
    <a class="identifier" href={formatLookupUrl(payoutId ? `${id}/${payoutId}` : id)} title={id}>
      {abbreviateId(id)}
    </a>
  );
}

/** A sentence that names operators. The Operators view has the full list. */
export function AddressList({ label, addresses }: { label: string; addresses: string[] }): VNode | null {
  if (addresses.length === 0) return null;
  const hiddenCount = addresses.length - ADDRESSES_SHOWN_MAX;
  return (
    <>
      {` ${label}: `}
      {addresses
        .slice(0, ADDRESSES_SHOWN_MAX)
        .map((address, index) => [index > 0 && ", ", <LookupLink key={address} id={address} />])}
      {hiddenCount > 0 && (
        <>
          {" "}
          and <a href="#/operators">{hiddenCount} more</a>
        </>
      )}
      .
    </>
  );
}

export function Timestamp({ inclusion: { timestamp_ms: timestampMs, final } }: { inclusion: wire.Inclusion }): VNode {
  return (
    <span class={final ? undefined : "not-final"} title={formatDateTime(timestampMs)}>
      {formatShortDateTime(timestampMs, Date.now())}
    </span>
  );
}

/** A block and its date. The timestamp is 0 if the node's history lacks the block. */
export function PastBlock({ inclusion }: { inclusion: wire.Inclusion }): VNode {
  return (
    <>
      {inclusion.timestamp_ms > 0 && `${formatDateTime(inclusion.timestamp_ms)} · `}Block{" "}
      {formatInteger(inclusion.height)}
    </>
  );
}

/** A deadline in time also has a height, which ends it only if ledger time stands still. */
export function FutureBlock({ height, timeMs }: { height: number; timeMs?: number }): VNode {
  if (timeMs) return <>{formatDateTime(timeMs)}</>;
  const network = getNetwork();
  const remainingMs = (height - network.height) * network.block_interval_ms;
  return (
    <>
      block {formatInteger(height)}
      {remainingMs > 0 && `, in about ${formatDuration(remainingMs)}`}
    </>
  );
}
