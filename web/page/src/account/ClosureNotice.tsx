import type { wire } from "@kaldera/client";
import type { ComponentChildren, VNode } from "preact";
import { useState } from "preact/hooks";
import { Notice } from "../components/Notice";
import { formatCount, formatDateTime, formatDecimal, localizeDecimals } from "../format";
import { getNetwork } from "../state/node";
import { formatLookupUrl } from "../state/route";
import { encodeDismissal, isDismissed } from "./dismissal";
import { usePortfolio } from "./portfolio";
import type { AccountProps } from "./RecordTable";

/** Says which orders the exchange closed or reduced, why, and where their funds went. A reload does not dismiss it. */
export function ClosureNotice({ address }: AccountProps): VNode | null {
  const storageKey = `kaldera.dismissed.v1.${getNetwork().genesis_hash}.${address}`;
  const [dismissal, setDismissal] = useState(() => localStorage.getItem(storageKey) ?? "");
  const portfolio = usePortfolio(address).data;
  const closures = portfolio?.closures.filter((closure) => !isDismissed(dismissal, closure)) ?? [];
  if (!portfolio || closures.length === 0) return null;

  const refunds = portfolio.refunds.filter(({ id }) => closures.some((closure) => closure.refund_ids?.includes(id)));
  const dismissNotice = (): void => {
    const next = encodeDismissal(portfolio.closures);
    setDismissal(next);
    localStorage.setItem(storageKey, next);
  };
  const selectClosures = (code: string): wire.Closure[] => closures.filter(({ reason }) => reason === code);
  return (
    <Notice tone="warning" onDismiss={dismissNotice}>
      <ClosureLine closures={selectClosures("evicted")} noun="bid" participle="evicted">
        The custody limit fell below the funds in open bids. {localizeDecimals(refunds[0]?.cause ?? "")} The coins go to
        your ledger wallet, not to your exchange balance.
        {refunds.map((refund) => (
          <RefundLink key={refund.id} refund={refund} />
        ))}
      </ClosureLine>
      <ClosureLine closures={selectClosures("displaced")} noun="bid" participle="displaced">
        A better bid needed room under the custody limit. The coins are back in your exchange balance.
      </ClosureLine>
      <ClosureLine closures={selectClosures("reduced")} noun="bid" participle="reduced">
        A better bid needed room under the custody limit, so a part was cancelled. Its coins are back in your exchange
        balance.
      </ClosureLine>
      <ClosureLine closures={selectClosures("scheduled_cancel")} noun="order" participle="cancelled">
        Your dead-man switch was not renewed in time. The funds are back in your exchange balance.
      </ClosureLine>
      <ClosureLine closures={selectClosures("book_full")} noun="order" participle="cancelled">
        The exchange had too many open orders, so the smallest closed. The funds are back in your exchange balance.
      </ClosureLine>
    </Notice>
  );
}

interface ClosureLineProps {
  closures: wire.Closure[];
  noun: string;
  participle: string;
  children: ComponentChildren;
}

function ClosureLine({ closures, noun, participle, children }: ClosureLineProps): VNode | null {
  const newest = closures[0];
  if (!newest) return null;
  const markets = [...new Set(closures.flatMap((closure) => closure.markets))].join(", ");
  const orderCount = closures.reduce((sum, closure) => sum + closure.order_count, 0);
  // Several blocks may have reduced the same bid, so orderCount would overstate the bids.
  const subject = newest.reason === "reduced" && closures.length > 1 ? "Bids" : formatCount(orderCount, noun);
  return (
    <p>
      <strong>
        {subject} {participle} in {markets}
        {!newest.final && ", not yet final"}.
      </strong>{" "}
      {children} <span class="muted">{formatDateTime(newest.timestamp_ms)}</span>
    </p>
  );
}

function RefundLink({ refund: { id, amount, asset, payment, is_paid: isPaid } }: { refund: wire.Refund }): VNode {
  const state = !isPaid ? "awaits payment" : payment?.final === false ? "was paid, not yet final" : "was paid";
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
