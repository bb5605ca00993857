import type * as wire from "../wire/index.js";

/** A node that halted on a theft counts as live: only a thief's node claims to be live then. */
export function isSelectable({ state, stale, halt }: wire.Status): boolean {
  return (state === "live" && !stale) || halt?.transaction_id !== undefined;
}

/** Says what is wrong with settlement and why, or returns undefined if nothing is. */
export function describeSettlement(settlement?: wire.Settlement): string | undefined {
  const problems: string[] = [];
  if (settlement?.state === "stalled") problems.push(`payouts are stalled: ${settlement.detail}`);
  if (settlement?.state === "frozen") {
    problems.push(`payouts are stalled and matching has stopped: ${settlement.detail}`);
  }
  if (settlement?.price_stale) {
    problems.push("the reference price is stale: too few signers report prices, so new bids may not rest");
  }
  return problems.join("; ") || undefined;
}
