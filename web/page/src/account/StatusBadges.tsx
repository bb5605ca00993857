import type { wire } from "@kaldera/client";
import type { VNode } from "preact";
import { Badge, OutcomeBadge } from "../components/Badge";
import { capitalizeText, decodeUnits, formatInteger } from "../format";
import { stallReason } from "../state/settlement";
import { ClaimButton } from "../wallet/Claims";

const ORDER_TONES = { open: "neutral", filled: "positive", cancelled: "neutral", rejected: "negative" } as const;

/** These reasons are a status by themselves. */
const STATUS_REASONS = ["cancelled", "replaced", "expired", "evicted", "displaced", "triggered"];
const REASON_LABELS: Record<string, string> = {
  not_filled: "too little liquidity",
  self_trade: "crossed your own order",
  would_trade: "post-only would trade",
  scheduled_cancel: "dead-man switch",
  book_full: "book was full",
  work_limit: "block was full",
  state_full: "exchange is full",
};

export function OrderStatus({ order }: { order: wire.Order }): VNode {
  return (
    <OutcomeBadge tone={ORDER_TONES[order.status]} inclusion={order.closed ?? order.last_fill ?? order.placed}>
      {capitalizeText(describeOrderStatus(order))}
    </OutcomeBadge>
  );
}

/** Marks the fills of an open order while a fork can still remove one. */
export function FillFinality({ order: { closed, last_fill: lastFill } }: { order: wire.Order }): VNode | null {
  if (closed || lastFill?.final !== false) return null;
  return (
    <OutcomeBadge tone="warning" inclusion={lastFill}>
      Fill
    </OutcomeBadge>
  );
}

function describeOrderStatus({ status, reason, filled }: wire.Order): string {
  if (status === "filled") return status;
  const prefix = decodeUnits(filled) > 0n ? "partly filled, rest " : "";
  if (!reason || (prefix && reason.code === "not_filled")) return prefix + status;
  if (STATUS_REASONS.includes(reason.code)) return prefix + reason.code;
  return `${prefix}${status}: ${REASON_LABELS[reason.code] ?? reason.code.replaceAll("_", " ")}`;
}

export function DepositStatus({ deposit }: { deposit: wire.Deposit }): VNode {
  return (
    <OutcomeBadge tone={deposit.status === "credited" ? "positive" : "negative"} inclusion={deposit}>
      {deposit.status === "credited" ? "Credited" : "Not credited"}
    </OutcomeBadge>
  );
}

export function PayoutStatus({ payout }: { payout: wire.Payout }): VNode {
  if (payout.status === "paid") {
    return (
      <OutcomeBadge tone="positive" inclusion={payout.payment}>
        Paid
      </OutcomeBadge>
    );
  }
  if (payout.status === "refused") {
    return (
      <span class="inline">
        <Badge tone="warning" title="The token refused the payment. Custody keeps it for the recipient.">
          Claimable
        </Badge>
        <ClaimButton asset={payout.asset} recipient={payout.to} />
      </span>
    );
  }
  const position = payout.queue_position && `, position ${formatInteger(payout.queue_position)}`;
  return (
    <Badge tone={stallReason.value ? "negative" : "neutral"} title={stallReason.value}>
      {stallReason.value ? "Stalled" : payout.status === "queued" ? "Queued" : "In a batch"}
      {position}
    </Badge>
  );
}
