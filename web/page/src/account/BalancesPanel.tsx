import type { wire } from "@kaldera/client";
import type { ComponentChildren, VNode } from "preact";
import { Panel } from "../components/Panel";
import { QueryResult } from "../components/QueryResult";
import { type Column, Table } from "../components/Table";
import { formatDecimal } from "../format";
import type { Query } from "../state/query";
import { connectLabel } from "../wallet/connection";
import type { Holdings } from "./portfolio";

const COLUMNS: Column<wire.Balance>[] = [
  { header: "Asset", renderCell: (balance) => <strong>{balance.asset}</strong> },
  { header: "Available", isNumeric: true, renderCell: (balance) => formatDecimal(balance.available) },
  { header: "In orders", isNumeric: true, renderCell: (balance) => formatDecimal(balance.held) },
  { header: "Total", isNumeric: true, renderCell: (balance) => formatDecimal(balance.total) },
];

interface BalancesPanelProps {
  query: Query<Holdings>;
  /** Omits the total. */
  isCompact?: boolean;
  aside?: ComponentChildren;
}

export function BalancesPanel({ query, isCompact, aside }: BalancesPanelProps): VNode {
  return (
    <Panel title="Exchange balances" class="balances-panel" aside={aside}>
      <QueryResult query={query}>
        {({ balances }) => (
          <Table
            label="Exchange balances"
            columns={isCompact ? COLUMNS.slice(0, -1) : COLUMNS}
            rows={balances}
            emptyText={`${connectLabel.value} to see your balances.`}
          />
        )}
      </QueryResult>
    </Panel>
  );
}
