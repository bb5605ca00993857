import type { wire } from "@kaldera/client";
import type { VNode } from "preact";
import { Badge } from "../components/Badge";
import { Metric, View } from "../components/Layout";
import { Notice, type Tone } from "../components/Notice";
import { Panel } from "../components/Panel";
import { QueryResult } from "../components/QueryResult";
import { type Column, Table } from "../components/Table";
import { Amount, FutureBlock, LookupLink, UntrustedText } from "../components/Text";
import { decodeUnits, formatCode, formatCount, formatInteger, MISSING_VALUE } from "../format";
import { client, formatBlockDuration, getCatalog, getNetwork, status } from "../state/node";
import { FOREGROUND_SCHEDULE, useQuery } from "../state/query";
import { isPriceStale } from "../state/settlement";
import { describeChange } from "./decisions";
import { FeeAmounts } from "./FeeAmounts";
import { formatShare, ProposalsPanel } from "./ProposalsPanel";
import { TheftNotice } from "./TheftNotice";

const AGREEMENT_TONES = { agrees: "positive", differs: "negative", unknown: "neutral" } as const;

export function OperatorsView(): VNode {
  const query = useQuery(() => client.api.getSigners(), [], FOREGROUND_SCHEDULE);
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
            <ProposalsPanel signers={signers} />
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
      {signers.theft && <TheftNotice theft={signers.theft} />}
      {!signers.theft && sumHealthyWeight(signers) < decodeUnits(signers.active.threshold) && (
        <Notice tone="warning">
          The healthy weight is below the signing threshold. Payouts may be delayed, but they stay queued and are not
          lost.
        </Notice>
      )}
      {status.value?.settlement?.concentrations?.map(({ kind, name, basis_points: basisPoints }) => (
        <Notice key={`${kind} ${name}`} tone="warning">
          Signers with {basisPoints / 100}% of the weight have declared the {kind} <UntrustedText text={name} />. Losing
          it would stop payouts.
        </Notice>
      ))}
      {signers.pending && (
        <Notice tone="neutral">
          A rotation to {formatCount(signers.pending.signer_count, "signer")} is in progress.
        </Notice>
      )}
      {[
        ...signers.scheduled_changes,
        ...signers.scheduled_market_changes,
        ...signers.scheduled_listings,
        ...signers.scheduled_delistings,
      ].map((change, index) => (
        <Notice key={index} tone="neutral">
          The operators have voted to {describeChange(change)} at <FutureBlock height={change.activation_height} />.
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
        {signers.elected.signer_count} elected, {signers.operators.filter(isSuspended).length} suspended
      </Metric>
      <Metric label="Healthy weight" value={formatShare(sumHealthyWeight(signers), active)}>
        The signing threshold is {formatShare(decodeUnits(active.threshold), active)}
      </Metric>
      <Metric label="Same state hash" value={`${countSigners("agrees")} of ${active.signer_count}`}>
        {countSigners("differs")} different, {countSigners("unknown")} unknown
      </Metric>
      <Metric label="Fresh price feeds" value={`${signers.fresh_feed_count} of ${signers.elected.signer_count}`}>
        {isPriceStale.value ? "Too little weight to update prices" : "Their weighted median values the bonds"}
      </Metric>
    </dl>
  );
}

function buildColumns({ active, height }: wire.Signers): Column<wire.Operator>[] {
  return [
    {
      header: "Operator",
      isTitle: true,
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
      renderCell: (operator) =>
        operator.is_signer ? formatShare(decodeUnits(operator.weight), active) : MISSING_VALUE,
    },
    {
      header: "Bond",
      isNumeric: true,
      renderCell: (operator) => <Amount value={operator.bond} asset={getCatalog().bondAsset.symbol} />,
    },
    {
      header: "Health",
      isTitle: true,
      renderCell: (operator) => {
        const [label, tone] = describeHealth(operator);
        const lacksPrices = height - operator.feed_height > Number(getNetwork().parameters.feed_fresh_blocks);
        return (
          <>
            <Badge tone={tone}>{label}</Badge>{" "}
            {operator.is_signer && lacksPrices && <Badge tone="warning">No prices</Badge>}
          </>
        );
      },
    },
    {
      header: "Lag",
      isNumeric: true,
      renderCell: (operator) =>
        isRecent(operator.heartbeat_height, height) ? formatCount(operator.lag_blocks, "block") : undefined,
    },
    {
      header: "Last heartbeat",
      isNumeric: true,
      renderCell: (operator) =>
        operator.heartbeat_height > 0
          ? `${formatBlockDuration(height - operator.heartbeat_height)} ago`
          : MISSING_VALUE,
    },
    {
      header: "State hash",
      renderCell: (operator) => (
        <>
          <Badge tone={AGREEMENT_TONES[operator.hash_agreement]}>
            {formatCode(operator.hash_agreement)}
            {operator.hash_agreement !== "unknown" && ` at ${formatInteger(operator.attested_height)}`}
          </Badge>{" "}
          {operator.false_heartbeat_height !== undefined && operator.hash_agreement !== "differs" && (
            <Badge tone="warning">Differed at {formatInteger(operator.false_heartbeat_height)}</Badge>
          )}
        </>
      ),
    },
    {
      header: "Standing",
      renderCell: ({ standing, return_height: returnHeight = 0 }) => (
        <span title={standing.explanation}>
          {formatCode(standing.code)}
          {returnHeight > height && <p class="hint">until {formatInteger(returnHeight)} or later</p>}
        </span>
      ),
    },
    {
      header: "Fees earned",
      isNumeric: true,
      renderCell: (operator) => <FeeAmounts amounts={operator.earned_fees} />,
    },
    {
      header: "Fees missed",
      isNumeric: true,
      renderCell: (operator) => <FeeAmounts amounts={operator.missed_fees} />,
    },
    {
      header: "Location",
      renderCell: ({ region, provider }) => <UntrustedText text={[region, provider].filter(Boolean).join(", ")} />,
    },
    {
      header: "Endpoint",
      renderCell: ({ endpoint }) => <UntrustedText text={endpoint} />,
    },
  ];
}

/** Heartbeats take many blocks to show a failure, so evidence of misconduct and missing signatures come first. */
function describeHealth(operator: wire.Operator): [label: string, tone: Tone] {
  const settlement = status.value?.settlement;
  if (operator.signed_theft) return ["Signed a theft", "negative"];
  if (operator.hash_agreement === "differs") return ["False hash", "negative"];
  if (settlement?.withholding_signers?.includes(operator.owner)) return ["Withholding", "negative"];
  if (settlement?.missing_signers?.includes(operator.owner)) return ["Not signing", "negative"];
  if (isSuspended(operator)) return ["Suspended", "warning"];
  if (operator.health !== "healthy") {
    return [formatCode(operator.health), operator.health === "lagging" ? "warning" : "negative"];
  }
  // Only an operator's node has peers.
  return status.value?.signing_key && !operator.connected ? ["Not connected", "warning"] : ["Healthy", "positive"];
}

function isRecent(reportHeight: number, height: number): boolean {
  return height - reportHeight <= 2 * Number(getNetwork().parameters.heartbeat_interval_blocks);
}

function isSuspended(operator: wire.Operator): boolean {
  return operator.standing.code === "suspended";
}

function sumHealthyWeight({ operators }: wire.Signers): bigint {
  return operators
    .filter((operator) => describeHealth(operator)[1] === "positive")
    .reduce((sum, operator) => sum + decodeUnits(operator.weight), 0n);
}
