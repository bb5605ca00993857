import type { MarketRules, wire } from "@kaldera/client";
import type { VNode } from "preact";
import { Panel } from "../components/Panel";
import { QueryResult } from "../components/QueryResult";
import { type Column, Table } from "../components/Table";
import { formatDateTime, formatDecimal, formatTime } from "../format";
import { client } from "../state/node";
import { useQuery } from "../state/query";

const TRADES_SHOWN_MAX = 40;

export function TradesPanel({ market: { symbol, coin, token } }: { market: MarketRules }): VNode {
  const query = useQuery(() => client.api.listTrades(symbol, { limit: TRADES_SHOWN_MAX }), [symbol]);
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
          {formatTime(trade.timestamp_ms)}
        </span>
      ),
    },
  ];
  return (
    <Panel
      title="Recent trades"
      class="trades-panel dense"
      aside={query.data?.items[0]?.final === false && <span class="hint not-final">Not yet final</span>}
    >
      <QueryResult query={query}>
        {({ items }) => <Table label="Recent trades" columns={columns} rows={items} emptyText="No trades yet." />}
      </QueryResult>
    </Panel>
  );
}
