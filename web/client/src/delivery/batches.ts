// Divides the transactions that are due into requests.

import type { Delivery } from "./messages.js";

export const REQUEST_TRANSACTIONS_MAX = 100;
/** A node reads 512 KiB of a submission. The rest is for the JSON around the transactions. */
const REQUEST_CHARACTERS_MAX = 511 * 1024;

export interface BatchMember extends Delivery {
  /** Whether a node has admitted it, or has left a request for it unanswered. */
  mayBeHeld: boolean;
  /** Whether its last request got status 429 or 503. */
  wasDeclined: boolean;
}

export function isUrgent({ kind }: Delivery): boolean {
  return kind === "urgent" || kind === "no_op";
}

export function buildBatches<T extends BatchMember>(members: T[]): T[][] {
  const batches: T[][] = [];
  let characterCount = Infinity;
  for (const member of members.toSorted((left, right) => left.lane - right.lane || left.sequence - right.sequence)) {
    characterCount += member.size;
    if (characterCount > REQUEST_CHARACTERS_MAX || batches.at(-1)?.length === REQUEST_TRANSACTIONS_MAX) {
      batches.push([]);
      characterCount = member.size;
    }
    batches.at(-1)?.push(member);
  }
  return batches.flatMap(splitDeclinedBatch);
}

/**
 * An overloaded node declines a whole request that ends with a new order. So the retry sends separately what ends
 * with an urgent transaction, and what the node may already hold.
 */
export function splitDeclinedBatch<T extends BatchMember>(batch: T[]): T[][] {
  if (!batch.some(({ wasDeclined }) => wasDeclined)) return [batch];
  const urgentEnd = 1 + batch.findLastIndex(isUrgent);
  const heldEnd = Math.max(urgentEnd, 1 + batch.findLastIndex(({ mayBeHeld }) => mayBeHeld));
  const parts = [batch.slice(0, urgentEnd), batch.slice(urgentEnd, heldEnd), batch.slice(heldEnd)];
  return parts.filter(({ length }) => length > 0);
}
