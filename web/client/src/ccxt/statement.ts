// A node refuses a statement with too many rows, and names a time at which to split its period.

import { BadResponse, ExchangeError } from "../errors.js";

/** An inclusive range of Unix milliseconds. */
export interface Period {
  from_ms?: number;
  to_ms?: number;
}

/** The header and the opening balances, which no memo can precede. */
const OPENING_PATTERN = /^.*\n(?:[^,\n]*,\d+,opening_balance,.*\n)+/;

/** Returns the CSV of period, from as many calls of fetchPart as it needs. */
export async function collectStatement(period: Period, fetchPart: (part: Period) => Promise<string>): Promise<string> {
  try {
    return await fetchPart(period);
  } catch (error) {
    const splitMs = (error instanceof ExchangeError && error.info?.split_ms) || 0;
    if (splitMs <= (period.from_ms ?? 0) || splitMs > (period.to_ms ?? Infinity)) throw error;
    const earlier = await collectStatement({ ...period, to_ms: splitMs - 1 }, fetchPart);
    return joinStatements(earlier, await collectStatement({ ...period, from_ms: splitMs }, fetchPart));
  }
}

/** Omits the balances between the two statements, which must agree. */
function joinStatements(earlier: string, later: string): string {
  const [opening = ""] = OPENING_PATTERN.exec(later) ?? [];
  const mismatch = new BadResponse(
    "a part of the statement does not open with the closing balances of the part before it",
  );
  if (!opening) throw mismatch;
  let end = earlier.length;
  for (const row of opening.split("\n").slice(1, -1).reverse()) {
    // The rows differ only in their time and type.
    if (!earlier.endsWith(`${row.slice(row.indexOf(",")).replace("opening_", "closing_")}\n`, end)) throw mismatch;
    end = earlier.lastIndexOf("\n", end - 2) + 1;
  }
  return earlier.slice(0, end) + later.slice(opening.length);
}
