import { type AccountLists, formatPayoutMemo, type wire } from "@kaldera/client";
import type { VNode } from "preact";
import { OutcomeBadge } from "../components/Badge";
import { Panel } from "../components/Panel";
import { RadioGroup } from "../components/RadioGroup";
import type { Column } from "../components/Table";
import { Amount, LookupLink, UntrustedText } from "../components/Text";
import { formatCode, formatDateTime, formatInteger, formatSentence } from "../format";
import { useRetainedState } from "../state/retained";
import { type AccountProps, RecordTable } from "./RecordTable";
import { DepositStatus, PayoutStatus } from "./StatusBadges";

const TAB_LABELS = {
  deposits: "Deposits",
  payouts: "Withdrawals and refunds",
  received: "Payments received",
  transfers: "Token transfers",
  rejections: "Rejections",
};

const TIME_COLUMN: Column<wire.Inclusion> = {
  header: "Time",
  renderCell: (record) => (
    <span class="muted">
      {record.timestamp_ms > 0 ? formatDateTime(record.timestamp_ms) : `Block ${formatInteger(record.height)}`}
    </span>
  ),
};
const TRANSACTION_COLUMN: Column<wire.Inclusion> = {
  header: "Transaction",
  renderCell: (record) => <LookupLink id={record.transaction_id} />,
};
const FROM_COLUMN: Column<{ from: string }> = {
  header: "From",
  renderCell: (record) => <LookupLink id={record.from} />,
};
const TO_COLUMN: Column<{ to: string }> = { header: "To", renderCell: (record) => <LookupLink id={record.to} /> };
const AMOUNT_COLUMN: Column<{ amount: string; asset: string }> = {
  header: "Amount",
  isNumeric: true,
  isTitle: true,
  renderCell: (record) => <Amount value={record.amount} asset={record.asset} />,
};
const MEMO_COLUMN: Column<wire.Payout> = {
  header: "Memo",
  renderCell: (payout) => <UntrustedText text={payout.memo && formatPayoutMemo(payout)} />,
};

export const PAYOUT_COLUMNS: Column<wire.Payout>[] = [
  { header: "Requested", renderCell: (payout) => TIME_COLUMN.renderCell(payout.cause) },
  AMOUNT_COLUMN,
  { header: "Status", isTitle: true, renderCell: (payout) => <PayoutStatus payout={payout} /> },
  { header: "Kind", renderCell: (payout) => formatCode(payout.kind) },
  TO_COLUMN,
  { header: "Payout", renderCell: (payout) => <LookupLink id={payout.id} /> },
];

const RECEIVED_COLUMNS: Column<wire.Payout>[] = [
  ...PAYOUT_COLUMNS.filter(({ header }) => header !== "Kind" && header !== "To"),
  { header: "From", renderCell: (payout) => <LookupLink id={payout.owner} /> },
  MEMO_COLUMN,
];

type TransferList = Exclude<keyof typeof TAB_LABELS, "received">;

const COLUMNS: { [List in TransferList]: Column<AccountLists[List]>[] } = {
  deposits: [
    TIME_COLUMN,
    AMOUNT_COLUMN,
    { header: "Status", isTitle: true, renderCell: (deposit) => <DepositStatus deposit={deposit} /> },
    { header: "Reason", renderCell: (deposit) => deposit.reason && <ReasonText reason={deposit.reason} /> },
    FROM_COLUMN,
    {
      header: "Credited to",
      renderCell: (deposit) => <LookupLink id={deposit.status === "credited" ? deposit.beneficiary : undefined} />,
    },
    TRANSACTION_COLUMN,
  ],
  payouts: [...PAYOUT_COLUMNS, MEMO_COLUMN],
  transfers: [
    TIME_COLUMN,
    AMOUNT_COLUMN,
    {
      header: "Status",
      isTitle: true,
      renderCell: (transfer) => (
        <OutcomeBadge tone="positive" inclusion={transfer}>
          Transferred
        </OutcomeBadge>
      ),
    },
    FROM_COLUMN,
    TO_COLUMN,
    TRANSACTION_COLUMN,
  ],
  rejections: [
    TIME_COLUMN,
    { header: "Operation", isTitle: true, renderCell: (rejection) => formatCode(rejection.kind) },
    {
      header: "Reason",
      isTitle: true,
      renderCell: (rejection) => (
        <OutcomeBadge tone="negative" inclusion={rejection}>
          {formatCode(rejection.reason.code)}
        </OutcomeBadge>
      ),
    },
    TRANSACTION_COLUMN,
  ],
};

export function TransfersPanel({ address }: AccountProps): VNode {
  const [list, setList] = useRetainedState<keyof typeof TAB_LABELS>("transfer tab", "deposits");
  return (
    <Panel
      title="Transfer history"
      header={
        <RadioGroup label="Transfer list" appearance="tabs" options={TAB_LABELS} value={list} onChange={setList} />
      }
    >
      {list === "received" ? (
        <RecordTable
          label={TAB_LABELS.received}
          address={address}
          list="payouts"
          role="recipient"
          columns={RECEIVED_COLUMNS}
        />
      ) : (
        <TransferTable address={address} list={list} />
      )}
    </Panel>
  );
}

function ReasonText({ reason }: { reason: wire.Reason }): VNode {
  return <p class="reason">{formatSentence(reason.explanation)}</p>;
}

function TransferTable<List extends TransferList>({ address, list }: AccountProps & { list: List }): VNode {
  return <RecordTable<List> label={TAB_LABELS[list]} address={address} list={list} columns={COLUMNS[list]} />;
}
