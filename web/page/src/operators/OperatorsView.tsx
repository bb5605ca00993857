import type { wire } from "@kaldera/client";
import type { VNode } from "preact";
import { Badge } from "../components/Badge";
import { Metric, View } from "../components/Layout";
import { Notice } from "../components/Notice";
import { Panel } from "../components/Panel";
import { QueryResult } from "../components/QueryResult";
import { type Column, Table } from "../components/Table";
import { Amount, LookupLink, UntrustedText } from "../components/Text";
import { computePercentage, decodeUnits, formatCode, formatCount, formatInteger, MISSING_VALUE } from "../format";
import { client, getCatalog, status } from "../state/node";
import { useQuery } from "../state/query";

const AGREEMENT_TONES = { agrees: "positive", differs: "negative", unknown: "neutral" } as const;

export function OperatorsView(): VNode {
  const query = useQuery(() => client.api.getSigners(), []);
  return (
    <View
      title="Operators"
      description="Each operator replays every block and signs payouts with its own key. Coins leave custody only with signatures of the threshold weight."
    >
      <QueryResult query={query}>
        {(signers) => (
          <>
            <SignerNotices signers={signers} />
            <SignerMetrics signers={signers} />
            <Panel title="Bonded operators" aside={<span class="hint">As seen by this node</span>}>
              <Table
                label="Bonded operators"
                columns={buildColumns(signers)}
                getRowKey={(operator) => operator.owner}
                rows={signers.operators.toSorted((left, right) =>
                  Number(decodeUnits(right.weight) - decodeUnits(left.weight)),
                )}
              />
            </Panel>
          </>
        )}
      </QueryResult>
    </View>
  );
}

function SignerNotices({ signers }: { signers: wire.Signers }): VNode {
  return (
    <>
      {decodeUnits(signers.healthy_weight) < decodeUnits(signers.active.threshold) && (
        <Notice tone="warning">
          The healthy weight is below the signing threshold. Payouts may be delayed, but they stay queued and are not
          lost.
        </Notice>
      )}
      {signers.pending && (
        <Notice tone="neutral">
          A rotation to {formatCount(signers.pending.signer_count, "signer")} is in progress.
        </Notice>
      )}
      {signers.scheduled_changes.map(({ parameter, value, activation_height: height }) => (
        <Notice key={`${parameter}/${height}`} tone="neutral">
          A vote sets <code>{parameter}</code> to {value} at block {formatInteger(height)}.
        </Notice>
      ))}
    </>
  );
}

function SignerMetrics({ signers }: { signers: wire.Signers }): VNode {
  const { active } = signers;
  const countSigners = (agreement: wire.Operator["hash_agreement"]): number =>
    signers.operators.filter((operator) => operator.is_signer && operator.hash_agreement === agreement).length;
  return (
    <dl class="metrics">
      <Metric label="Signers" value={active.signer_count}>
        Elected at block {formatInteger(active.elected_height)}
      </Metric>
      <Metric label="Healthy weight" value={formatShare(signers.healthy_weight, active)}>
        The signing threshold is {formatShare(active.threshold, active)}
      </Metric>
      <Metric label="Same state hash" value={`${countSigners("agrees")} of ${active.signer_count}`}>
        {countSigners("differs")} different, {countSigners("unknown")} unknown
      </Metric>
      <Metric label="Fresh price feeds" value={`${signers.fresh_feed_count} of ${active.signer_count}`}>
        Prices update above two thirds
      </Metric>
    </dl>
  );
}

function buildColumns({ active, height }: wire.Signers): Column<wire.Operator>[] {
  return [
    {
      header: "Operator",
      renderCell: (operator) => (
        <>
          <LookupLink id={operator.owner} />{" "}
          {operator.signing_key && operator.signing_key === status.value?.signing_key && (
            <Badge tone="neutral">This node</Badge>
          )}
        </>
      ),
    },
    {
      header: "Weight",
      isNumeric: true,
      renderCell: (operator) => (operator.is_signer ? formatShare(operator.weight, active) : MISSING_VALUE),
    },
    {
      header: "Bond",
      isNumeric: true,
      renderCell: (operator) => <Amount value={operator.bond} asset={getCatalog().bondAsset.symbol} />,
    },
    {
      header: "Health",
      renderCell: ({ health }) => (
        <Badge tone={health === "healthy" ? "positive" : health === "lagging" ? "warning" : "negative"}>
          {formatCode(health)}
        </Badge>
      ),
    },
    { header: "Lag", isNumeric: true, renderCell: (operator) => formatCount(operator.lag_blocks, "block") },
    {
      header: "Last heartbeat",
      isNumeric: true,
      renderCell: (operator) =>
        operator.heartbeat_height > 0
          ? `${formatCount(height - operator.heartbeat_height, "block")} ago`
          : MISSING_VALUE,
    },
    {
      header: "State hash",
      renderCell: ({ hash_agreement: agreement, attested_height: attestedHeight }) => (
        <Badge tone={AGREEMENT_TONES[agreement]}>
          {formatCode(agreement)}
          {agreement !== "unknown" && ` at ${formatInteger(attestedHeight)}`}
        </Badge>
      ),
    },
    {
      header: "Standing",
      renderCell: ({ standing }) => <span title={standing.explanation}>{formatCode(standing.code)}</span>,
    },
    {
      header: "Endpoint",
      renderCell: ({ endpoint, connected }) => (
        <>
          <UntrustedText text={endpoint} /> {!connected && <Badge tone="warning">Not connected</Badge>}
        </>
      ),
    },
  ];
}

function formatShare(weight: string, set: wire.SignerSet): string {
  return `${computePercentage(decodeUnits(weight), decodeUnits(set.total_weight)).toFixed(2)}%`;
}
