import type { wire } from "@kaldera/client";
import type { VNode } from "preact";
import { Detail } from "../components/Layout";
import { Panel } from "../components/Panel";
import { FutureBlock, LookupLink } from "../components/Text";
import { capitalizeText, computePercentage, decodeUnits, formatDecimal, formatPercentage } from "../format";
import { getCatalog } from "../state/node";
import { describeChange } from "./decisions";

/** Lists each proposal that has not passed, with its deadline and the owners who have yet to vote. */
export function ProposalsPanel({ signers }: { signers: wire.Signers }): VNode | null {
  if (signers.open_proposals.length === 0) return null;
  return (
    <Panel title="Open proposals">
      {signers.open_proposals.map((proposal, index) => (
        <ProposalDetails key={index} proposal={proposal} signers={signers} />
      ))}
    </Panel>
  );
}

function ProposalDetails({
  proposal,
  signers: { elected, operators },
}: {
  proposal: wire.Proposal;
  signers: wire.Signers;
}): VNode {
  const missingVoters = operators
    .filter(({ owner, elected_weight: weight }) => decodeUnits(weight) > 0n && !proposal.voters.includes(owner))
    .map(({ owner }) => owner);
  return (
    <dl class="details">
      <Detail label="Proposal">
        <strong>
          <ProposalSubject {...proposal} />
        </strong>
      </Detail>
      <Detail label="Support">
        {formatShare(decodeUnits(proposal.weight), elected)} of the weight. It passes at{" "}
        {formatShare(decodeUnits(elected.threshold), elected)}.
      </Detail>
      {proposal.deadline_height && (
        <Detail label="Deadline">
          <FutureBlock height={proposal.deadline_height} />
        </Detail>
      )}
      <OwnersDetail label="Yet to vote" owners={missingVoters} />
      <OwnersDetail label="Must vote again" owners={proposal.voided_voters} />
    </dl>
  );
}

function ProposalSubject({
  kind,
  owner,
  bond,
  parameter_change,
  market_change,
  listing,
  delisting,
}: wire.Proposal): VNode {
  const change = parameter_change ?? market_change ?? listing ?? delisting;
  if (change) {
    return (
      <>
        {capitalizeText(describeChange(change))} at <FutureBlock height={change.activation_height} />
      </>
    );
  }
  if (kind === "expulsion") {
    return (
      <>
        Expel <LookupLink id={owner} />
      </>
    );
  }
  return (
    <>
      Approve <LookupLink id={owner} /> with a bond of {formatDecimal(bond)} {getCatalog().bondAsset.symbol}
    </>
  );
}

function OwnersDetail({ label, owners = [] }: { label: string; owners?: string[] }): VNode | null {
  if (owners.length === 0) return null;
  return (
    <Detail label={label}>
      {owners.map((owner, index) => [index > 0 && ", ", <LookupLink key={owner} id={owner} />])}
    </Detail>
  );
}

export function formatShare(weight: bigint, set: wire.SignerSet): string {
  return formatPercentage(computePercentage(weight, decodeUnits(set.total_weight)));
}
