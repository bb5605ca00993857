// The stored form of a dismissed closure notice: the height of its newest final closure, and each closure that was not
// final. A fork may replace one of those by another at the same height, which the user has not seen.

import type { wire } from "@kaldera/client";

export function encodeDismissal(closures: wire.Closure[]): string {
  const finalHeight = Math.max(0, ...closures.filter(({ final }) => final).map(({ height }) => height));
  return [finalHeight, ...closures.filter(({ final }) => !final).map(encodeClosure)].join(" ");
}

export function isDismissed(dismissal: string, closure: wire.Closure): boolean {
  const [finalHeight, ...provisional] = dismissal.split(" ");
  return closure.height <= Number(finalHeight) || provisional.includes(encodeClosure(closure));
}

function encodeClosure({ height, reason, order_count: orderCount, markets }: wire.Closure): string {
  return [height, reason, orderCount, ...markets].join();
}
