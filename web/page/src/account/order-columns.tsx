import type { wire } from "@kaldera/client";
import type { ComponentChildren } from "preact";
import { OutcomeBadge } from "../components/Badge";
import type { Column } from "../components/Table";
import { Amount, SideLabel, Timestamp } from "../components/Text";
import { capitalizeText, formatDateTime, formatDecimal, formatInteger, formatLimitPrice } from "../format";
import { formatLookupUrl } from "../state/route";
import { FillFinality, OrderStatus } from "./StatusBadges";

const MARKET_COLUMNS: Column<wire.Order | wire.Fill>[] = [
  { header: "Market", isTitle: true, renderCell: (record) => record.market },
  { header: "Side", isTitle: true, renderCell: (record) => <SideLabel side={record.side} /> },
];
const AMOUNT_COLUMN: Column<wire.Order | wire.Fill> = {
  header: "Amount",
  isNumeric: true,
  renderCell: (record) => formatDecimal(record.quantity),
};
const FEE_COLUMN: Column<wire.Order | wire.Fill> = {
  header: "Fee",
  isNumeric: true,
  renderCell: ({ fee, fee_asset: asset }) => asset && <Amount value={fee} asset={asset} />,
};

export const FILL_COLUMNS: Column<wire.Fill>[] = [
  { header: "Time", renderCell: (fill) => <Timestamp inclusion={fill} /> },
  ...MARKET_COLUMNS,
  { header: "Price", isNumeric: true, renderCell: (fill) => formatDecimal(fill.price) },
  AMOUNT_COLUMN,
  { header: "Value", isNumeric: true, renderCell: (fill) => formatDecimal(fill.value) },
  FEE_COLUMN,
  { header: "Role", renderCell: (fill) => capitalizeText(fill.role) },
  {
    header: "Status",
    isPinned: true,
    renderCell: (fill) => (
      <OutcomeBadge tone="positive" inclusion={fill}>
        Filled
      </OutcomeBadge>
    ),
  },
];

export function buildOpenOrderColumns(address: string): Column<wire.Order>[] {
  return [
    {
      header: "Placed",
      renderCell: ({ id, placed }) => <a href={formatLookupUrl(`${address}/${id}`)}>{renderTime(placed)}</a>,
    },
    ...buildTermColumns("remaining"),
    {
      header: "Expiry",
      renderCell: ({ expiry_height: height, expiry_time_ms: timeMs }) =>
        timeMs ? formatDateTime(timeMs) : height ? `Block ${formatInteger(height)}` : undefined,
    },
  ];
}

/** A lookup by id would find the newest order with that id, such as a replacement, so a row opens its own record. */
export function buildClosedOrderColumns(onOpen: (order: wire.Order) => void): Column<wire.Order>[] {
  return [
    {
      header: "Closed",
      renderCell: (order) => (
        <button class="link-button" aria-haspopup="dialog" onClick={() => onOpen(order)}>
          {renderTime(order.closed)}
        </button>
      ),
    },
    ...buildTermColumns("filled"),
    { header: "Status", isPinned: true, renderCell: (order) => <OrderStatus order={order} /> },
  ];
}

function renderTime(inclusion: wire.Inclusion | undefined): ComponentChildren {
  return inclusion ? <Timestamp inclusion={inclusion} /> : "Details";
}

/** Says what the trigger of an order with a trigger price does, or has done. */
export function describeStop({ type, side, trigger_price: trigger = "", stop_limit_price: limit }: wire.Order): string {
  if (type === "limit") return `Triggered at ${formatDecimal(trigger)}`;
  const condition = `${side === "sell" ? "≤" : "≥"} ${formatDecimal(trigger)}`;
  return limit ? `or ${formatDecimal(limit)} on stop ${condition}` : `on stop ${condition}`;
}

function buildTermColumns(field: "remaining" | "filled"): Column<wire.Order>[] {
  return [
    ...MARKET_COLUMNS,
    {
      header: "Limit",
      isNumeric: true,
      renderCell: (order) => (
        <>
          {formatLimitPrice(order)}
          {order.trigger_price && <div class="muted">{describeStop(order)}</div>}
        </>
      ),
    },
    AMOUNT_COLUMN,
    {
      header: capitalizeText(field),
      isNumeric: true,
      renderCell: (order) => (
        <>
          {formatDecimal(order[field])}
          <div>
            <FillFinality order={order} />
          </div>
        </>
      ),
    },
    { header: "Avg. price", isNumeric: true, renderCell: ({ average_price: price }) => price && formatDecimal(price) },
    FEE_COLUMN,
  ];
}
