import type { wire } from "@kaldera/client";
import type { VNode } from "preact";
import { Panel } from "../components/Panel";
import { QueryResult } from "../components/QueryResult";
import { type Column, Table } from "../components/Table";
import { formatDateTime, formatDecimal, formatRecentTime } from "../format";
import { getBlockTimeMs, type MarketData } from "./market-data";

export function TradesPanel({ data: { market, overview: query } }: { data: MarketData }): VNode {
  const { coin, token } = market;
  const columns: Column<wire.Trade>[] = [
    {
      header: `Price (${coin.symbol})`,
      renderCell: ({ price, taker_side: side }) => (
        <span class={side === "buy" ? "positive" : "negative"} title={`Taker ${side}`}>
          {formatDecimal(price)}
        </span>
      ),
    },
    { header: `Amount (${token.symbol})`, isNumeric: true, renderCell: (trade) => formatDecimal(trade.quantity) },
    {
      header: "Time",
      isNumeric: true,
      renderCell: (trade) => (
        <span class={trade.final ? "muted" : "muted not-final"} title={formatDateTime(trade.timestamp_ms)}>
          {formatRecentTime(trade.timestamp_ms, getBlockTimeMs(query.data))}
        </span>
      ),
    },
  ];
  return (
    <Panel
      title="Recent trades"
      class="trades-panel dense"
      aside={query.data?.trades[0]?.final === false && <span class="hint not-final">Not yet final</span>}
    >
      <QueryResult query={query}>
        {({ trades }) => <Table label="Recent trades" columns={columns} rows={trades} emptyText="No trades yet." />}
      </QueryResult>
    </Panel>
  );
}
