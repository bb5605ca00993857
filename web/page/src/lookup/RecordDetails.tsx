import { formatPayoutMemo, type wire } from "@kaldera/client";
import type { VNode } from "preact";
import { describeStop } from "../account/order-columns";
import { DepositStatus, FillFinality, OrderStatus, PayoutStatus } from "../account/StatusBadges";
import { OutcomeBadge } from "../components/Badge";
import { Detail } from "../components/Layout";
import { Panel } from "../components/Panel";
import { type Column, Table } from "../components/Table";
import { Amount, FutureBlock, LookupLink, PastBlock, SideLabel, UntrustedText } from "../components/Text";
import {
  capitalizeText,
  formatCode,
  formatDecimal,
  formatInteger,
  formatLimitPrice,
  formatSentence,
  localizeDecimals,
} from "../format";
import { stallReason } from "../state/settlement";
import { TIME_IN_FORCE_LABELS } from "../trade/order-input";

const WALLET_TRANSFER_COLUMNS: Column<wire.WalletTransfer>[] = [
  { header: "Recipient", renderCell: ({ to }) => <code>{to}</code> },
  {
    header: "Amount",
    isNumeric: true,
    isPinned: true,
    renderCell: ({ amount, asset }) => <Amount value={amount} asset={asset} />,
  },
];

export function WalletTransfers({
  transfers,
  isForGrant,
}: {
  transfers: wire.WalletTransfer[];
  isForGrant: boolean;
}): VNode {
  const [title, note] = isForGrant
    ? ["Transfers with the grant", "A new trade-only key needs one transfer, which creates its ledger account."]
    : [
        "Transfers that missed custody",
        "These coins went to another wallet. The exchange can neither credit nor refund them.",
      ];
  return (
    <Panel title={title}>
      <Table label={title} columns={WALLET_TRANSFER_COLUMNS} rows={transfers} />
      <p class="panel-note">{note}</p>
    </Panel>
  );
}

export function TransactionDetails({
  lookup: { id, status, sender, inclusion, theft },
}: {
  lookup: wire.TransactionLookup;
}): VNode {
  return (
    <Panel
      title="Ledger transaction"
      aside={
        <OutcomeBadge tone={theft ? "negative" : inclusion ? "positive" : "neutral"} inclusion={inclusion}>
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
        <BlockDetail label="Included" inclusion={inclusion} />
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
        <p class="form">{localizeDecimals(summary)}</p>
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
        <Detail label="Limit price">{formatLimitPrice(order)}</Detail>
        {order.trigger_price && <Detail label="Stop">{capitalizeText(describeStop(order))}</Detail>}
        <Detail label="Filled">
          {formatDecimal(order.filled)} of {formatDecimal(order.quantity)} <FillFinality order={order} />
        </Detail>
        {order.status === "open" && <Detail label="Remaining">{formatDecimal(order.remaining)}</Detail>}
        {order.average_price && <Detail label="Average price">{formatDecimal(order.average_price)}</Detail>}
        {order.fee_asset && (
          <Detail label="Fee">
            <Amount value={order.fee} asset={order.fee_asset} />
          </Detail>
        )}
        <Detail label="Time in force">{TIME_IN_FORCE_LABELS.limit[order.time_in_force]}</Detail>
        {order.expiry_height && (
          <Detail label="Expiry">
            After <FutureBlock height={order.expiry_height} timeMs={order.expiry_time_ms} />
          </Detail>
        )}
        <BlockDetail label="Placed" inclusion={order.placed} />
        <BlockDetail label="Last fill" inclusion={order.last_fill} />
        <BlockDetail label="Closed" inclusion={order.closed} />
        <ReasonDetail reason={order.reason} />
        {order.refund_id && (
          <Detail label="Refund">
            <LookupLink id={order.refund_id} />
          </Detail>
        )}
      </dl>
    </Panel>
  );
}

export function PayoutDetails({ payout, eviction }: { payout: wire.Payout; eviction?: wire.Eviction }): VNode {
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
            <UntrustedText text={formatPayoutMemo(payout)} />
          </Detail>
        )}
        {eviction && <Detail label="Cause">{localizeDecimals(eviction.cause)}</Detail>}
        <BlockDetail label="Requested" inclusion={cause} />
        <BlockDetail label="Payment" inclusion={payment} />
        {payout.status !== "paid" && stallReason.value && (
          <Detail label="Waiting">{formatSentence(stallReason.value)}</Detail>
        )}
        <Detail label="Payout id">
          <code>{payout.id}</code>
        </Detail>
        {cause.transaction_id && (
          <Detail label="Caused by">
            <LookupLink id={cause.transaction_id} payoutId={payout.id} />
          </Detail>
        )}
        {payment && (
          <Detail label="Paid by">
            <LookupLink id={payment.transaction_id} payoutId={payout.id} />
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
        <Detail label={deposit.status === "credited" ? "Credited to" : "Refund goes to"}>
          <code>{deposit.beneficiary}</code>
        </Detail>
        <BlockDetail label="Received" inclusion={deposit} />
        <ReasonDetail reason={deposit.reason} />
      </dl>
    </Panel>
  );
}

function ReasonDetail({ reason }: { reason?: wire.Reason }): VNode | null {
  return reason ? <Detail label="Reason">{formatSentence(reason.explanation)}</Detail> : null;
}

function BlockDetail({ label, inclusion }: { label: string; inclusion?: wire.Inclusion }): VNode | null {
  return inclusion ? (
    <Detail label={label}>
      <PastBlock inclusion={inclusion} />
    </Detail>
  ) : null;
}
