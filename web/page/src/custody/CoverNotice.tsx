import { BASIS_POINTS_PER_UNIT, type wire } from "@kaldera/client";
import type { VNode } from "preact";
import { Notice } from "../components/Notice";
import { formatBasisPoints, formatDecimal } from "../format";
import { getCatalog, getNetwork } from "../state/node";
import type { Query } from "../state/query";
import { isPriceStale } from "../state/settlement";
import { computeCoveredBasisPoints, type PlannedDeposit } from "./cover";

interface CoverNoticeProps {
  query: Query<wire.Reserves>;
  deposit?: PlannedDeposit;
}

/** Says how much of the deposited coins the bonds cover, and who can take or freeze them. */
export function CoverNotice({ query: { data: reserves, error }, deposit }: CoverNoticeProps): VNode {
  const { bondAsset } = getCatalog();
  const covered = reserves && computeCoveredBasisPoints(reserves, bondAsset, deposit);
  const threshold = BigInt(getNetwork().parameters.threshold_basis_points ?? 0);
  const formatShare = (basisPoints: bigint): string => `${formatDecimal(String(Number(basisPoints) / 100))}%`;
  const lacksCoins = reserves?.is_backed === false;
  return (
    <Notice tone={lacksCoins ? "negative" : covered === BASIS_POINTS_PER_UNIT ? "neutral" : "warning"}>
      <p>
        <strong>
          {lacksCoins && "Custody holds fewer coins than it owes. "}
          {covered === undefined
            ? "The share that bonds cover is not known yet."
            : `${deposit ? "After this deposit, bonds" : "Bonds"} cover ${formatBasisPoints(covered)} of all deposited coins.`}
        </strong>
        {reserves && (error || isPriceStale.value) && " That figure may be outdated."}
      </p>
      <p>
        The operators hold your coins. A group with over {formatShare(threshold)} of their signing weight can take them
        all, and one with {formatShare(BASIS_POINTS_PER_UNIT - threshold)} can freeze withdrawals. Only the thieves’
        bonds repay stolen coins: in {bondAsset.symbol}, whose price may fall, and only if the exchange is relaunched.
      </p>
    </Notice>
  );
}
