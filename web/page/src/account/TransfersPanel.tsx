import type { AccountLists, wire } from "@kaldera/client";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { OutcomeBadge } from "../components/Badge";
import { Panel } from "../components/Panel";
import { RadioGroup } from "../components/RadioGroup";
import type { Column } from "../components/Table";
import { Amount, LookupLink, UntrustedText } from "../components/Text";
import { formatCode, formatDateTime } from "../format";
import { type AccountProps, RecordTable } from "./RecordTable";
import { DepositStatus, PayoutStatus } from "./StatusBadges";

const TAB_LABELS = {
  deposits: "Deposits",
  payouts: "Withdrawals and refunds",
  transfers: "Token transfers",
  rejections: "Rejections",
};

const TIME_COLUMN: Column<wire.Inclusion> = {
  header: "Time",
  renderCell: (record) => <span class="muted">{formatDateTime(record.timestamp_ms)}</span>,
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
  renderCell: (record) => <Amount value={record.amount} asset={record.asset} />,
};

export const PAYOUT_COLUMNS: Column<wire.Payout>[] = [
  { header: "Requested", renderCell: (payout) => TIME_COLUMN.renderCell(payout.cause) },
  AMOUNT_COLUMN,
  { header: "Status", renderCell: (payout) => <PayoutStatus payout={payout} /> },
  { header: "Kind", renderCell: (payout) => formatCode(payout.kind) },
  TO_COLUMN,
  { header: "Payout", renderCell: (payout) => <LookupLink id={payout.id} /> },
];

const COLUMNS: { [List in keyof typeof TAB_LABELS]: Column<AccountLists[List]>[] } = {
  deposits: [
    TIME_COLUMN,
    AMOUNT_COLUMN,
    { header: "Status", renderCell: (deposit) => <DepositStatus deposit={deposit} /> },
    FROM_COLUMN,
    TRANSACTION_COLUMN,
  ],
  payouts: [...PAYOUT_COLUMNS, { header: "Memo", renderCell: (payout) => <UntrustedText text={payout.memo} /> }],
  transfers: [
    TIME_COLUMN,
    AMOUNT_COLUMN,
    {
      header: "Status",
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
    { header: "Operation", renderCell: (rejection) => formatCode(rejection.kind) },
    {
      header: "Reason",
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
  const [list, setList] = useState<keyof typeof TAB_LABELS>("deposits");
  return (
    <Panel
      title="Transfer history"
      header={
        <RadioGroup label="Transfer list" appearance="tabs" options={TAB_LABELS} value={list} onChange={setList} />
      }
    >
      <TransferTable key={`${address}/${list}`} address={address} list={list} />
    </Panel>
  );
}

function TransferTable<List extends keyof typeof TAB_LABELS>({ address, list }: AccountProps & { list: List }): VNode {
  return <RecordTable<List> label={TAB_LABELS[list]} address={address} list={list} columns={COLUMNS[list]} />;
}
