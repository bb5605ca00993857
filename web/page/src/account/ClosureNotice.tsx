import type { wire } from "@kaldera/client";
import type { ComponentChildren, VNode } from "preact";
import { useMemo, useState } from "preact/hooks";
import { Notice } from "../components/Notice";
import { formatCount, formatDateTime, formatDecimal } from "../format";
import { getNetwork } from "../state/node";
import { useQuery } from "../state/query";
import { formatLookupUrl } from "../state/route";
import { type BlockPosition, createClosureLoader } from "./closures";
import type { AccountProps } from "./RecordTable";

/** Says which orders the exchange closed, why, and where their funds went. It returns after a reload until dismissed. */
export function ClosureNotice({ address }: AccountProps): VNode | null {
  const storageKey = `kaldera.dismissed.v1.${getNetwork().genesis_hash}.${address}`;
  const [dismissed, setDismissed] = useState(() => loadPosition(storageKey));
  const loadClosures = useMemo(() => createClosureLoader(address, dismissed), [address, dismissed]);
  const { orders = [], refunds = [] } = useQuery(() => loadClosures(), [loadClosures], { account: address }).data ?? {};
  const newest = orders[0]?.closed;
  if (!newest) return null;

  const dismissNotice = (): void => {
    setDismissed(newest);
    localStorage.setItem(storageKey, `${newest.height}/${newest.timestamp_ms}`);
  };
  const selectOrders = (code: string): wire.Order[] => orders.filter(({ reason }) => reason?.code === code);
  return (
    <Notice tone="warning" onDismiss={dismissNotice}>
      <ClosureLine orders={selectOrders("evicted")} noun="bid" participle="evicted">
        The custody limit fell below the funds in open bids. {refunds[0]?.eviction?.cause} The coins go to your ledger
        wallet, not to your exchange balance.
        {refunds.map(({ payout }) => (
          <RefundLink key={payout.id} payout={payout} />
        ))}
      </ClosureLine>
      <ClosureLine orders={selectOrders("displaced")} noun="bid" participle="displaced">
        A better bid needed room under the custody limit. The coins are back in your exchange balance.
      </ClosureLine>
      <ClosureLine orders={selectOrders("scheduled_cancel")} noun="order" participle="cancelled">
        Your dead-man switch was not renewed in time. The funds are back in your exchange balance.
      </ClosureLine>
      <ClosureLine orders={selectOrders("book_full")} noun="order" participle="cancelled">
        The exchange had too many open orders, so the smallest closed. The funds are back in your exchange balance.
      </ClosureLine>
    </Notice>
  );
}

interface ClosureLineProps {
  orders: wire.Order[];
  noun: string;
  participle: string;
  children: ComponentChildren;
}

function ClosureLine({ orders, noun, participle, children }: ClosureLineProps): VNode | null {
  const newest = orders[0]?.closed;
  if (!newest) return null;
  const markets = [...new Set(orders.map((order) => order.market))].join(", ");
  return (
    <p>
      <strong>
        {formatCount(orders.length, noun)} {participle} in {markets}
        {!newest.final && ", not yet final"}.
      </strong>{" "}
      {children} <span class="muted">{formatDateTime(newest.timestamp_ms)}</span>
    </p>
  );
}

function RefundLink({ payout: { id, amount, asset, payment } }: { payout: wire.Payout }): VNode {
  const state = !payment ? "awaits payment" : payment.final ? "was paid" : "was paid, not yet final";
  return (
    <>
      {" "}
      <a href={formatLookupUrl(id)}>
        {formatDecimal(amount)} {asset} {state}
      </a>
      .
    </>
  );
}

function loadPosition(storageKey: string): BlockPosition {
  const [, height = 0, timestampMs = 0] = /^(\d+)\/(\d+)$/.exec(localStorage.getItem(storageKey) ?? "") ?? [];
  return { height: Number(height), timestamp_ms: Number(timestampMs) };
}
