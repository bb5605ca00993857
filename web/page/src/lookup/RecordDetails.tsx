import type { wire } from "@kaldera/client";
import type { VNode } from "preact";
import { DepositStatus, OrderStatus, PayoutStatus } from "../account/StatusBadges";
import { OutcomeBadge } from "../components/Badge";
import { Detail } from "../components/Layout";
import { Panel } from "../components/Panel";
import { Amount, LookupLink, SideLabel, UntrustedText } from "../components/Text";
import { formatCode, formatDateTime, formatDecimal, formatInteger, formatSentence } from "../format";

export function TransactionDetails({
  lookup: { id, status, sender, inclusion },
}: {
  lookup: wire.TransactionLookup;
}): VNode {
  return (
    <Panel
      title="Ledger transaction"
      aside={
        <OutcomeBadge tone={inclusion ? "positive" : "neutral"} inclusion={inclusion}>
          {formatCode(status)}
        </OutcomeBadge>
      }
    >
      <dl class="details">
        <Detail label="Id">
          <code>{id}</code>
        </Detail>
        {sender && (
          <Detail label="Sender">
            <LookupLink id={sender} />
          </Detail>
        )}
        {inclusion && (
          <Detail label="Block">
            {formatInteger(inclusion.height)}
            {inclusion.timestamp_ms > 0 && ` at ${formatDateTime(inclusion.timestamp_ms)}`}
          </Detail>
        )}
      </dl>
    </Panel>
  );
}

export function OutcomeDetails({
  outcome: { kind, summary, deposit, order, payout },
}: {
  outcome: wire.OperationOutcome;
}): VNode {
  if (!deposit && !order && !payout) {
    return (
      <Panel title={formatCode(kind)}>
        <p class="form">{summary}</p>
      </Panel>
    );
  }
  return (
    <>
      {deposit && <DepositDetails deposit={deposit} />}
      {order && <OrderDetails order={order} />}
      {payout && <PayoutDetails payout={payout} />}
    </>
  );
}

export function OrderDetails({ order }: { order: wire.Order }): VNode {
  return (
    <Panel title={`Order ${order.id}`} aside={<OrderStatus order={order} />}>
      <dl class="details">
        <Detail label="Market">{order.market}</Detail>
        <Detail label="Side">
          <SideLabel side={order.side} />
        </Detail>
        <Detail label="Price">{order.type === "market" ? "Market" : formatDecimal(order.price)}</Detail>
        <Detail label="Filled">
          {formatDecimal(order.filled)} of {formatDecimal(order.quantity)}
        </Detail>
        {order.expiry_height && <Detail label="Expiry">After block {formatInteger(order.expiry_height)}</Detail>}
        <ReasonDetail reason={order.reason} />
      </dl>
    </Panel>
  );
}

export function PayoutDetails({ payout }: { payout: wire.Payout }): VNode {
  const { cause, payment, queue_position: position } = payout;
  const steps = [
    { label: "Queued", isDone: true, note: `Block ${formatInteger(cause.height)}` },
    {
      label: "In a batch",
      isDone: payout.status !== "queued",
      note: position && `Position ${formatInteger(position)}`,
    },
    { label: "Paid", isDone: payout.status === "paid", note: payment && `Block ${formatInteger(payment.height)}` },
    { label: "Final", isDone: payment?.final === true, note: payment?.final && "Irreversible" },
  ];
  return (
    <Panel title={formatCode(payout.kind)} aside={<PayoutStatus payout={payout} />}>
      <ol class="steps" aria-label="Progress">
        {steps.map(({ label, isDone, note }) => (
          <li key={label} data-done={isDone}>
            <strong>{label}</strong>
            <span class="hint">{note}</span>
          </li>
        ))}
      </ol>
      <dl class="details">
        <Detail label="Amount">
          <Amount value={payout.amount} asset={payout.asset} />
        </Detail>
        <Detail label="Recipient">
          <code>{payout.to}</code>
        </Detail>
        {payout.memo && (
          <Detail label="Memo">
            <UntrustedText text={payout.memo} />
          </Detail>
        )}
        <Detail label="Payout id">
          <code>{payout.id}</code>
        </Detail>
        {cause.transaction_id && (
          <Detail label="Caused by">
            <LookupLink id={cause.transaction_id} />
          </Detail>
        )}
        {payment && (
          <Detail label="Paid by">
            <LookupLink id={payment.transaction_id} />
          </Detail>
        )}
      </dl>
    </Panel>
  );
}

function DepositDetails({ deposit }: { deposit: wire.Deposit }): VNode {
  return (
    <Panel title="Deposit" aside={<DepositStatus deposit={deposit} />}>
      <dl class="details">
        <Detail label="Amount">
          <Amount value={deposit.amount} asset={deposit.asset} />
        </Detail>
        <Detail label={deposit.status === "credited" ? "Credited to" : "Refunded to"}>
          <code>{deposit.beneficiary}</code>
        </Detail>
        <ReasonDetail reason={deposit.reason} />
      </dl>
    </Panel>
  );
}

function ReasonDetail({ reason }: { reason?: wire.Reason }): VNode | null {
  return reason ? <Detail label="Reason">{formatSentence(reason.explanation)}</Detail> : null;
}
