import { type AssetRules, BASIS_POINTS_PER_UNIT, computeScale, divideCeil, type wire } from "@kaldera/client";
import { decodeUnits } from "../format";

/** An amount in base units that is not yet in custody. */
export interface PlannedDeposit {
  symbol: string;
  amount: bigint;
}

/** Returns the share of custody's debts, with deposit among them, that the least forfeited bond covers, rounded down. */
export function computeCoveredBasisPoints(
  reserves: wire.Reserves,
  bondAsset: AssetRules,
  deposit?: PlannedDeposit,
): bigint {
  const price = decodeUnits(reserves.coins.find(({ asset }) => asset === deposit?.symbol)?.bond_price ?? "0");
  const depositValue =
    deposit && price > 0n ? divideCeil(deposit.amount * computeScale(bondAsset.decimals), price) : 0n;
  const [owed, forfeit] = [decodeUnits(reserves.owed_value) + depositValue, decodeUnits(reserves.forfeit_min)];
  return forfeit < owed ? (forfeit * BASIS_POINTS_PER_UNIT) / owed : BASIS_POINTS_PER_UNIT;
}
