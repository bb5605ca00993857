import type { wire } from "@kaldera/client";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { Dialog } from "../components/Dialog";
import { CompactSelect } from "../components/Field";
import { Notice } from "../components/Notice";
import { OperationButton } from "../components/OperationButton";
import { Panel } from "../components/Panel";
import { RadioGroup } from "../components/RadioGroup";
import type { Column } from "../components/Table";
import { FutureBlock } from "../components/Text";
import { formatInteger } from "../format";
import { accountAddress } from "../keys/session";
import { OrderDetails } from "../lookup/RecordDetails";
import { getCatalog, isLive } from "../state/node";
import { useRetainedState } from "../state/retained";
import { ChangePriceDialog } from "../trade/ChangePriceDialog";
import { ChangeStopDialog } from "../trade/ChangeStopDialog";
import { connectLabel } from "../wallet/connection";
import { CancelAllDialog } from "./CancelAllDialog";
import { buildClosedOrderColumns, buildOpenOrderColumns, FILL_COLUMNS } from "./order-columns";
import { usePortfolio } from "./portfolio";
import { type AccountProps, RecordTable } from "./RecordTable";

const TAB_CONTENTS = { open: OpenOrders, fills: Fills, closed: ClosedOrders };

interface ListProps extends AccountProps {
  /** Undefined selects every market. */
  market?: string;
}

/** viewedMarket is the market beside which the panel is shown. */
export function OrdersPanel({ address, viewedMarket }: { address?: string; viewedMarket?: string }): VNode {
  if (address) return <AccountOrders key={address} address={address} viewedMarket={viewedMarket} />;
  return (
    <Panel title="Orders" class="orders-panel">
      <p class="placeholder">{connectLabel.value} to see your orders.</p>
    </Panel>
  );
}

function AccountOrders({ address, viewedMarket }: AccountProps & { viewedMarket?: string }): VNode {
  const [tab, setTab] = useRetainedState<keyof typeof TAB_CONTENTS>("order tab", "open");
  const [filter, setFilter] = useRetainedState<string>(`order filter ${address}`, "");
  const [isCancelling, setIsCancelling] = useState(false);
  const portfolio = usePortfolio(address).data;
  const { open_order_count: openCount, cancel_all_height: cancelHeight } = portfolio ?? {};
  const tabLabels = {
    open: `Open orders${openCount ? ` (${formatInteger(openCount)})` : ""}`,
    fills: "Fills",
    closed: "Closed orders",
  };
  const filterLabels: Record<string, string> = { "": "All markets" };
  for (const { symbol } of getCatalog().markets) filterLabels[symbol] = symbol;
  const Content = TAB_CONTENTS[tab];
  return (
    <Panel
      title="Orders"
      class="orders-panel"
      header={<RadioGroup label="Order list" appearance="tabs" options={tabLabels} value={tab} onChange={setTab} />}
      aside={
        <div class="inline toolbar">
          <CompactSelect label="Market filter" options={filterLabels} value={filter} onChange={setFilter} />
          {address === accountAddress.value && tab === "open" && (
            <button
              class="button small negative"
              disabled={!openCount || !isLive.value}
              onClick={() => setIsCancelling(true)}
            >
              Cancel all…
            </button>
          )}
        </div>
      }
    >
      {cancelHeight && (
        <Notice tone="warning">
          The dead-man switch cancels all orders at{" "}
          <FutureBlock height={cancelHeight} timeMs={portfolio?.cancel_all_time_ms} />.
        </Notice>
      )}
      <Content address={address} market={filter || undefined} />
      {isCancelling && (
        <CancelAllDialog
          address={address}
          initialMarket={filter || viewedMarket}
          onClose={() => setIsCancelling(false)}
        />
      )}
    </Panel>
  );
}

function OpenOrders(props: ListProps): VNode {
  const [changedOrder, setChangedOrder] = useState<wire.Order>();
  const ChangeDialog = changedOrder?.type === "limit" ? ChangePriceDialog : ChangeStopDialog;
  const actionColumn: Column<wire.Order> = {
    header: "Action",
    isNumeric: true,
    isPinned: true,
    renderCell: (order) => (
      <div class="row-actions">
        <button
          class="button small"
          aria-label={`Change order ${order.id}`}
          disabled={!isLive.value}
          onClick={() => setChangedOrder(order)}
        >
          Change
        </button>
        <OperationButton
          label="Cancel"
          title={`Cancel order ${order.id}`}
          operation={{ kind: "cancel_order", id: BigInt(order.id) }}
        />
      </div>
    ),
  };
  const columns = buildOpenOrderColumns(props.address).concat(
    props.address === accountAddress.value ? actionColumn : [],
  );
  return (
    <>
      <RecordTable
        {...props}
        label="Open orders"
        list="orders"
        status="open"
        getRowKey={(order) => order.id}
        columns={columns}
      />
      {changedOrder && (
        <ChangeDialog address={props.address} order={changedOrder} onClose={() => setChangedOrder(undefined)} />
      )}
    </>
  );
}

function Fills(props: ListProps): VNode {
  return <RecordTable {...props} label="Fills" list="fills" columns={FILL_COLUMNS} />;
}

function ClosedOrders(props: ListProps): VNode {
  const [openedOrder, setOpenedOrder] = useState<wire.Order>();
  const columns = buildClosedOrderColumns(setOpenedOrder);
  return (
    <>
      <RecordTable {...props} label="Closed orders" list="orders" status="closed" columns={columns} />
      {openedOrder && (
        <Dialog title="Closed order" onClose={() => setOpenedOrder(undefined)}>
          <div class="form">
            <OrderDetails order={openedOrder} />
          </div>
        </Dialog>
      )}
    </>
  );
}
