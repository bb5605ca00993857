import type { wire } from "@kaldera/client";
import type { VNode } from "preact";
import { Metric, View } from "../components/Layout";
import { Panel } from "../components/Panel";
import { QueryResult } from "../components/QueryResult";
import { type Column, Table } from "../components/Table";
import { Amount } from "../components/Text";
import { computePercentage, decodeUnits, formatDecimal, formatPercentage } from "../format";
import { client } from "../state/node";
import { FOREGROUND_SCHEDULE, useQuery } from "../state/query";
import { LimitChart } from "./LimitChart";
import { QueuePanel } from "./QueuePanel";
import { ReservesPanel } from "./ReservesPanel";

const EXPOSURE_COLUMNS: Column<wire.AssetExposure>[] = [
  {
    header: "Asset",
    isTitle: true,
    renderCell: (row) => (
      <>
        <strong>{row.asset}</strong> <span class="unit">{row.is_coin ? "coin" : "token"}</span>
      </>
    ),
  },
  { header: "In open orders", isNumeric: true, renderCell: (row) => formatDecimal(row.held) },
  { header: "Idle balances", isNumeric: true, renderCell: (row) => formatDecimal(row.idle) },
  {
    header: "Unpaid payouts",
    isNumeric: true,
    renderCell: (row) => (row.is_coin ? formatDecimal(row.unpaid) : undefined),
  },
  { header: "Unclaimed fees", isNumeric: true, renderCell: (row) => formatDecimal(row.fees) },
];

export function CustodyView(): VNode {
  const query = useQuery(() => client.api.getLimit(), [], FOREGROUND_SCHEDULE);
  return (
    <View
      title="Custody"
      description="Every deposited coin is in one ledger account, which the operators control together."
    >
      <ReservesPanel />
      <header class="view-header">
        <h2>Limit on open bids</h2>
        <p>
          It does not count idle balances. If it falls below the coins in open bids, the bids furthest from the market
          are refunded on the ledger.
        </p>
      </header>
      <QueryResult query={query}>{(limit) => <LimitMetrics limit={limit} />}</QueryResult>
      <LimitChart />
      <QueuePanel />
      {query.data && (
        <Panel title="Funds on the exchange">
          <Table label="Funds on the exchange" columns={EXPOSURE_COLUMNS} rows={query.data.assets} />
          <p class="panel-note">
            The limit covers only coins in open orders. It does not cover idle balances or unpaid payouts. Tokens are
            not in custody.
          </p>
        </Panel>
      )}
    </View>
  );
}

function LimitMetrics({ limit }: { limit: wire.Limit }): VNode {
  const usage = computePercentage(decodeUnits(limit.held_value), decodeUnits(limit.limit));
  return (
    <dl class="metrics">
      <Metric label="Limit" value={<Amount value={limit.limit} asset={limit.bond_asset} />}>
        The smallest half of the signers’ bonds
      </Metric>
      <Metric label="In open bids" value={<Amount value={limit.held_value} asset={limit.bond_asset} />}>
        Their coins, at {limit.price_stale && "stale"} reference prices
      </Metric>
      <Metric label="Limit used" value={formatPercentage(usage)}>
        <progress aria-label="Limit used" max={100} value={usage} />
      </Metric>
      <Metric label="Limit per account" value={<Amount value={limit.account_limit} asset={limit.bond_asset} />}>
        The cap on one account’s bids
      </Metric>
      {limit.custody_cap && (
        <Metric label="Custody cap" value={<Amount value={limit.custody_cap} asset={limit.bond_asset} />}>
          Custody holds {formatDecimal(limit.custody_value)}. A deposit above the cap is refunded
        </Metric>
      )}
    </dl>
  );
}
