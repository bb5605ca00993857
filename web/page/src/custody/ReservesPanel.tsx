import type { wire } from "@kaldera/client";
import type { VNode } from "preact";
import { Badge } from "../components/Badge";
import { Detail } from "../components/Layout";
import { Panel } from "../components/Panel";
import { QueryResult } from "../components/QueryResult";
import { type Column, Table } from "../components/Table";
import { Amount } from "../components/Text";
import { decodeUnits, formatDecimal, formatInteger } from "../format";
import { client } from "../state/node";
import { FOREGROUND_SCHEDULE, useQuery } from "../state/query";
import { CoverNotice } from "./CoverNotice";

const COLUMNS: Column<wire.CoinReserve>[] = [
  { header: "Coin", renderCell: (coin) => <strong>{coin.asset}</strong> },
  { header: "In custody", isNumeric: true, renderCell: (coin) => formatDecimal(coin.in_custody) },
  { header: "Owed", isNumeric: true, renderCell: (coin) => formatDecimal(coin.owed) },
  {
    header: "Shortfall",
    isNumeric: true,
    isPinned: true,
    renderCell: ({ shortfall }) =>
      decodeUnits(shortfall) > 0n ? <Badge tone="negative">{formatDecimal(shortfall)}</Badge> : "None",
  },
];

export function ReservesPanel(): VNode {
  const query = useQuery(() => client.api.getReserves(), [], FOREGROUND_SCHEDULE);
  return (
    <>
      <CoverNotice query={query} />
      <Panel
        title="Reserves"
        aside={
          query.data && <span class="hint">As this node reports them at block {formatInteger(query.data.height)}</span>
        }
      >
        <QueryResult query={query}>
          {(reserves) => (
            <>
              <dl class="statistics">
                <Detail label="Value of the coins owed">
                  <Amount value={reserves.owed_value} asset={reserves.bond_asset} />
                </Detail>
                <Detail label="Bonds that a theft forfeits, at least">
                  <Amount value={reserves.forfeit_min} asset={reserves.bond_asset} />
                </Detail>
              </dl>
              <Table label="Reserves" columns={COLUMNS} rows={reserves.coins} />
            </>
          )}
        </QueryResult>
      </Panel>
    </>
  );
}
