import { ALL_MARKETS, type Operation, type wire } from "@kaldera/client";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { OutcomeBadge } from "../components/Badge";
import { Panel } from "../components/Panel";
import { RadioGroup } from "../components/RadioGroup";
import type { Column } from "../components/Table";
import { Amount, LookupLink, SideLabel } from "../components/Text";
import { capitalizeText, formatDateTime, formatDecimal } from "../format";
import { selectedAddress } from "../keys/session";
import { activities, submitActivity } from "../state/activity";
import { isLive } from "../state/node";
import { type AccountProps, RecordTable } from "./RecordTable";
import { OrderStatus } from "./StatusBadges";

const TAB_LABELS = { open: "Open orders", fills: "Fills", closed: "Closed orders" };
const TAB_CONTENTS = { open: OpenOrders, fills: Fills, closed: ClosedOrders };

const FILL_COLUMNS: Column<wire.Fill>[] = [
  { header: "Time", renderCell: (fill) => <span class="muted">{formatDateTime(fill.timestamp_ms)}</span> },
  { header: "Market", renderCell: (fill) => fill.market },
  { header: "Side", renderCell: (fill) => <SideLabel side={fill.side} /> },
  { header: "Price", isNumeric: true, renderCell: (fill) => formatDecimal(fill.price) },
  { header: "Amount", isNumeric: true, renderCell: (fill) => formatDecimal(fill.quantity) },
  { header: "Value", isNumeric: true, renderCell: (fill) => formatDecimal(fill.value) },
  { header: "Fee", isNumeric: true, renderCell: (fill) => <Amount value={fill.fee} asset={fill.fee_asset} /> },
  { header: "Role", renderCell: (fill) => capitalizeText(fill.role) },
  {
    header: "Status",
    renderCell: (fill) => (
      <OutcomeBadge tone="positive" inclusion={fill}>
        Filled
      </OutcomeBadge>
    ),
  },
];

export function OrdersPanel({ address }: Partial<AccountProps>): VNode {
  const [tab, setTab] = useState<keyof typeof TAB_LABELS>("open");
  const Content = TAB_CONTENTS[tab];
  return (
    <Panel
      title="Orders"
      class="orders-panel"
      header={<RadioGroup label="Order list" appearance="tabs" options={TAB_LABELS} value={tab} onChange={setTab} />}
    >
      {address ? <Content key={address} address={address} /> : <p class="placeholder">Add a key to see your orders.</p>}
    </Panel>
  );
}

function OpenOrders({ address }: AccountProps): VNode {
  const isOwner = address === selectedAddress.value;
  const cancelColumn: Column<wire.Order> = {
    header: "Action",
    isNumeric: true,
    renderCell: ({ id }) => (
      <CancelButton label="Cancel" title={`Cancel order ${id}`} operation={{ kind: "cancel_order", id: BigInt(id) }} />
    ),
  };
  return (
    <RecordTable
      label="Open orders"
      address={address}
      list="orders"
      status="open"
      getRowKey={(order) => order.id}
      columns={buildOrderColumns(address).concat(isOwner ? cancelColumn : [])}
      action={
        isOwner && (
          <CancelButton
            label="Cancel all"
            title="Cancel all orders in every market"
            operation={{ kind: "cancel_all", market: ALL_MARKETS }}
          />
        )
      }
    />
  );
}

function Fills({ address }: AccountProps): VNode {
  return <RecordTable label="Fills" address={address} list="fills" columns={FILL_COLUMNS} />;
}

function ClosedOrders({ address }: AccountProps): VNode {
  const columns = buildOrderColumns(address).concat({
    header: "Status",
    renderCell: (order) => <OrderStatus order={order} />,
  });
  return <RecordTable label="Closed orders" address={address} list="orders" status="closed" columns={columns} />;
}

function CancelButton({ label, title, operation }: { label: string; title: string; operation: Operation }): VNode {
  const isPending = activities.value.some((activity) => activity.title === title && activity.stage === "pending");
  return (
    <button
      class="button small"
      aria-label={title}
      disabled={isPending || !isLive.value}
      onClick={() => void submitActivity(title, (trader) => trader.submitOperations(operation))}
    >
      {label}
    </button>
  );
}

function buildOrderColumns(address: string): Column<wire.Order>[] {
  return [
    { header: "Market", renderCell: (order) => order.market },
    { header: "Side", renderCell: (order) => <SideLabel side={order.side} /> },
    {
      header: "Price",
      isNumeric: true,
      renderCell: (order) => (order.type === "market" ? "Market" : formatDecimal(order.price)),
    },
    { header: "Amount", isNumeric: true, renderCell: (order) => formatDecimal(order.quantity) },
    { header: "Filled", isNumeric: true, renderCell: (order) => formatDecimal(order.filled) },
    { header: "Time in force", renderCell: (order) => order.time_in_force.replace("POST_ONLY", "Post only") },
    { header: "Order", renderCell: (order) => <LookupLink id={order.id} owner={address} /> },
  ];
}
