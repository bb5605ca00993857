import type { wire } from "@kaldera/client";
import { OutcomeBadge } from "../components/Badge";
import type { Column } from "../components/Table";
import { Amount, SideLabel, Timestamp } from "../components/Text";
import { capitalizeText, formatDecimal, formatInteger } from "../format";
import { formatLookupUrl } from "../state/route";
import { OrderStatus } from "./StatusBadges";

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
    buildTimeColumn(address, "placed"),
    ...buildTermColumns("remaining"),
    {
      header: "Expiry",
      renderCell: ({ expiry_height: height }) => (height ? `Block ${formatInteger(height)}` : undefined),
    },
  ];
}

export function buildClosedOrderColumns(address: string): Column<wire.Order>[] {
  return [
    buildTimeColumn(address, "closed"),
    ...buildTermColumns("filled"),
    { header: "Status", isPinned: true, renderCell: (order) => <OrderStatus order={order} /> },
  ];
}

function buildTimeColumn(address: string, field: "placed" | "closed"): Column<wire.Order> {
  return {
    header: capitalizeText(field),
    renderCell: ({ id, [field]: inclusion }) => (
      <a href={formatLookupUrl(`${address}/${id}`)}>{inclusion ? <Timestamp inclusion={inclusion} /> : "Details"}</a>
    ),
  };
}

function buildTermColumns(field: "remaining" | "filled"): Column<wire.Order>[] {
  return [
    ...MARKET_COLUMNS,
    {
      header: "Price",
      isNumeric: true,
      renderCell: (order) => (order.type === "market" ? "Market" : formatDecimal(order.price)),
    },
    AMOUNT_COLUMN,
    { header: capitalizeText(field), isNumeric: true, renderCell: (order) => formatDecimal(order[field]) },
    { header: "Avg. price", isNumeric: true, renderCell: ({ average_price: price }) => price && formatDecimal(price) },
    FEE_COLUMN,
  ];
}
