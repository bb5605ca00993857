import type { wire } from "@kaldera/client";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { Notice } from "../components/Notice";
import { formatCount, formatDateTime, formatDecimal, localizeDecimals } from "../format";
import { getNetwork } from "../state/node";
import { formatLookupUrl } from "../state/route";
import { encodeDismissal, isDismissed } from "./dismissal";
import { usePortfolio } from "./portfolio";
import type { AccountProps } from "./RecordTable";

const CLOSURE_TEXTS: Record<wire.Closure["reason"], [noun: string, participle: string, explanation: string]> = {
  evicted: [
    "bid",
    "evicted",
    "The custody limit fell below the funds in open bids. The coins go to your ledger wallet, not to your exchange balance.",
  ],
  displaced: [
    "bid",
    "displaced",
    "A better bid needed room under the custody limit. The coins are back in your exchange balance.",
  ],
  reduced: [
    "bid",
    "reduced",
    "A better bid needed room under the custody limit, so a part was cancelled. Its coins are back in your exchange balance.",
  ],
  scheduled_cancel: [
    "order",
    "cancelled",
    "Your dead-man switch was not renewed in time. The funds are back in your exchange balance.",
  ],
  triggered: [
    "stop",
    "triggered",
    "Each became a limit order with the same id. Your orders and fills show what it did.",
  ],
  self_trade: [
    "order",
    "cancelled",
    "An order, a swap or a stop of yours reached it, and an account never trades with itself. The funds are back in your exchange balance.",
  ],
  delisted: ["order", "closed", "The operators delisted the market. The funds are back in your exchange balance."],
  venue_closed: ["order", "closed", "The operators closed the exchange. Your coins go to your ledger wallet."],
  market_limit: [
    "bid",
    "closed",
    "The market's part of the custody limit fell below its open bids. The coins are back in your exchange balance.",
  ],
  book_full: [
    "order",
    "cancelled",
    "The exchange had too many open orders, so the smallest closed. The funds are back in your exchange balance.",
  ],
};

/** Says which orders the exchange closed or reduced, why, and where their funds went. A reload does not dismiss it. */
export function ClosureNotice({ address }: AccountProps): VNode | null {
  const storageKey = `kaldera.dismissed.v1.${getNetwork().genesis_hash}.${address}`;
  const [dismissal, setDismissal] = useState(() => localStorage.getItem(storageKey) ?? "");
  const portfolio = usePortfolio(address).data;
  const allClosures = [...(portfolio?.closures ?? []), ...(portfolio?.self_trades ?? [])];
  const closures = allClosures
    .filter((closure) => !isDismissed(dismissal, closure))
    .sort((a, b) => b.height - a.height);
  if (!portfolio || closures.length === 0) return null;

  const dismissNotice = (): void => {
    const next = encodeDismissal(allClosures);
    setDismissal(next);
    localStorage.setItem(storageKey, next);
  };
  return (
    <Notice tone="warning" onDismiss={dismissNotice}>
      {closures.map((closure, index) => (
        <ClosureLine
          key={`${closure.height} ${closure.reason}`}
          closure={closure}
          refunds={portfolio.refunds.filter(({ id }) => closure.refund_ids?.includes(id))}
          isExplained={closures[index - 1]?.reason !== closure.reason}
        />
      ))}
    </Notice>
  );
}

interface ClosureLineProps {
  closure: wire.Closure;
  refunds: wire.Refund[];
  /** False if the previous line has the same reason. */
  isExplained: boolean;
}

function ClosureLine({ closure, refunds, isExplained }: ClosureLineProps): VNode {
  const [noun, participle, explanation] = CLOSURE_TEXTS[closure.reason];
  return (
    <p>
      <strong>
        {formatCount(closure.order_count, noun)} {participle} in {closure.markets.join(", ")}
        {!closure.final && ", not yet final"}.
      </strong>{" "}
      {localizeDecimals(refunds[0]?.cause ?? "")} {isExplained && explanation}
      {refunds.map((refund) => (
        <RefundLink key={refund.id} refund={refund} />
      ))}{" "}
      <span class="muted">{formatDateTime(closure.timestamp_ms)}</span>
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
