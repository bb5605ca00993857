// The rule that selects the height and the block interval behind a signed deadline. Go has it in client/chain_clock.go.

/** An honest node that lags by more marks its answers as stale. */
export const HEIGHT_TOLERANCE_BLOCKS = 3;
/** An unconfirmed interval adds at most this to a height for the time since its receipt. */
const UNCONFIRMED_AGE_BLOCKS_MAX = 20;

/** One node's head and block interval. */
export interface ClockReading {
  height: number;
  /** 0 if it is unknown. */
  intervalMs: number;
  /** The value of performance.now() at the receipt. */
  receiptMs: number;
}

/** A height or a block interval. */
export interface ClockValue {
  value: number;
  /** Whether no single node can have falsified value. */
  isConfirmed: boolean;
  /** While value is unconfirmed, the number of votes that contradict it. */
  dissentCount: number;
}

export interface ClockDecision {
  height: ClockValue;
  intervalMs: ClockValue;
}

/** Adds the blocks since the receipt of reading, so that a wait for other nodes shortens no period. */
export function extrapolateHeight({ height, receiptMs }: ClockReading, nowMs: number, intervalMs: number): number {
  return height + (intervalMs > 0 ? Math.floor((nowMs - receiptMs) / intervalMs) : 0);
}

/**
 * Returns the height at nowMs and the block interval. claim is the selected node's reading, and votes holds at most
 * one reading of each node, including the selected one.
 *
 * If at most one node lies, a confirmed interval is an honest node's. A confirmed height is at least one honest
 * node's, and at most HEIGHT_TOLERANCE_BLOCKS above one's. Any other value is the claim.
 */
export function decideClock(claim: ClockReading, votes: ClockReading[], nowMs: number): ClockDecision {
  const intervals = votes.map((vote) => vote.intervalMs).filter((value) => value > 0);
  const longestMs = Math.max(claim.intervalMs, ...intervals);
  const intervalMs = decideValue(claim.intervalMs || longestMs, intervals, 0);
  // A false interval must not advance an honest vote, also on a ledger that is stepped manually.
  const commonMs = intervalMs.isConfirmed ? intervalMs.value : intervals.length < votes.length ? 0 : longestMs;
  const heights = votes.map((vote) => extrapolateHeight(vote, nowMs, commonMs));
  const height = decideValue(extrapolateHeight(claim, nowMs, commonMs), heights, HEIGHT_TOLERANCE_BLOCKS);
  if (!height.isConfirmed) {
    height.value = Math.min(
      extrapolateHeight(claim, nowMs, intervalMs.value),
      claim.height + UNCONFIRMED_AGE_BLOCKS_MAX,
    );
  }
  return { height, intervalMs };
}

/**
 * Names an unconfirmed value of decision that a vote contradicts and fewer than two support. claim.receiptMs is the
 * time of the claim's request, so that a slow answer is no dispute.
 */
export function findDispute(
  decision: ClockDecision,
  claim: ClockReading,
  votes: ClockReading[],
): keyof ClockDecision | undefined {
  const isDisputed = (value: ClockValue, agreements: boolean[]): boolean =>
    !value.isConfirmed && agreements.includes(false) && agreements.filter(Boolean).length < 2;
  const heightAgreements = votes.map(({ height, intervalMs, receiptMs }) => {
    // The extrapolation rounds down.
    const heightMax = intervalMs > 0 ? extrapolateHeight(claim, receiptMs, intervalMs) + 1 : Infinity;
    return height >= claim.height - HEIGHT_TOLERANCE_BLOCKS && height <= heightMax + HEIGHT_TOLERANCE_BLOCKS;
  });
  if (isDisputed(decision.height, heightAgreements)) return "height";
  const intervalAgreements = votes
    .filter(({ intervalMs }) => intervalMs > 0)
    .map(({ intervalMs }) => intervalMs === decision.intervalMs.value);
  return isDisputed(decision.intervalMs, intervalAgreements) ? "intervalMs" : undefined;
}

/** Confirms the higher of two votes that differ by at most tolerance, or else the median of at least three. */
function decideValue(claim: number, votes: number[], tolerance: number): ClockValue {
  const descending = [...votes].sort((left, right) => right - left);
  for (const [index, high] of descending.entries()) {
    const valueMax = (descending[index + 1] ?? -Infinity) + tolerance;
    if (high > valueMax) continue;
    return { value: claim > high && claim <= valueMax ? claim : high, isConfirmed: true, dissentCount: 0 };
  }
  const median = votes.length > 2 ? descending[Math.floor(votes.length / 2)] : undefined;
  if (median !== undefined) return { value: median, isConfirmed: true, dissentCount: 0 };
  const dissentCount = votes.filter((vote) => Math.abs(vote - claim) > tolerance).length;
  return { value: claim, isConfirmed: false, dissentCount };
}
