import type { wire } from "@kaldera/client";
import type { VNode } from "preact";
import { Badge, OutcomeBadge } from "../components/Badge";
import { capitalizeText, formatInteger } from "../format";

const ORDER_TONES = { open: "neutral", filled: "positive", cancelled: "neutral", rejected: "negative" } as const;

export function OrderStatus({ order: { status, reason, closed } }: { order: wire.Order }): VNode {
  return (
    <OutcomeBadge tone={ORDER_TONES[status]} inclusion={closed}>
      {capitalizeText(status)}
      {reason && reason.code !== status && `: ${reason.code.replaceAll("_", " ")}`}
    </OutcomeBadge>
  );
}

export function DepositStatus({ deposit }: { deposit: wire.Deposit }): VNode {
  return (
    <OutcomeBadge tone={deposit.status === "credited" ? "positive" : "negative"} inclusion={deposit}>
      {capitalizeText(deposit.status)}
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
  const position = payout.queue_position && `, position ${formatInteger(payout.queue_position)}`;
  return (
    <Badge tone="neutral">
      {payout.status === "sealed" ? "In a batch" : "Queued"}
      {position}
    </Badge>
  );
}
