// A node refuses a statement with too many rows, and names a time at which to split its period.

import { BadResponse, ExchangeError } from "../errors.js";

/** An inclusive range of Unix milliseconds. */
export interface Period {
  from_ms?: number;
  to_ms?: number;
}

/** The header and the opening balances, which no memo can precede. */
const OPENING_PATTERN = /^.*\n((?:[^,\n]*,\d+,opening_balance,.*\n)+)/;
/** It does not match the last line of a memo, which has a quotation mark. */
const CLOSING_ROW_PATTERN = /^[^,"]*,\d+,closing_balance,[^"]*$/;
const [HEIGHT_COLUMN, ASSET_COLUMN, BALANCE_COLUMN] = [1, 3, 5];
const MISMATCH_MESSAGE = "a part of the statement does not open with the closing balances of the part before it";

/** A statement with the cells of its balance rows. head is the header and the opening rows. */
interface StatementPart {
  head: string;
  movements: string;
  opening: string[][];
  closing: string[][];
}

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

function parseStatement(text: string): StatementPart {
  const [head = "", opening = ""] = OPENING_PATTERN.exec(text) ?? [];
  let end = text.length;
  while (end > head.length) {
    const start = text.lastIndexOf("\n", end - 2) + 1;
    if (!CLOSING_ROW_PATTERN.test(text.slice(start, end))) break;
    end = start;
  }
  if (!head || end === text.length) throw new BadResponse(MISMATCH_MESSAGE);
  const splitRows = (rows: string): string[][] =>
    rows
      .trimEnd()
      .split("\n")
      .map((row) => row.split(","));
  return {
    head,
    movements: text.slice(head.length, end),
    opening: splitRows(opening),
    closing: splitRows(text.slice(end)),
  };
}

/**
 * Returns, with the time, height and type of template, those of rows whose asset others lack. It throws unless each has a
 * balance of zero, and every other one the height and balance that it has in others.
 */
function buildAbsentRows(rows: string[][], others: string[][], template: string[] = []): string {
  let absent = "";
  for (const row of rows) {
    const other = others.find((cells) => cells[ASSET_COLUMN] === row[ASSET_COLUMN]);
    const isConsistent = other
      ? [HEIGHT_COLUMN, BALANCE_COLUMN].every((column) => other[column] === row[column])
      : Number(row[BALANCE_COLUMN]) === 0;
    if (!isConsistent) throw new BadResponse(MISMATCH_MESSAGE);
    if (!other) absent += `${[...template.slice(0, ASSET_COLUMN), ...row.slice(ASSET_COLUMN)].join(",")}\n`;
  }
  return absent;
}

/**
 * Omits the balances between the two statements, which must agree. A part omits the listed tokens that it does not use,
 * so an absent balance is zero.
 */
function joinStatements(earlier: string, later: string): string {
  const [first, second] = [parseStatement(earlier), parseStatement(later)];
  const addedOpening = buildAbsentRows(second.opening, first.closing, first.opening[0]);
  const addedClosing = buildAbsentRows(first.closing, second.opening, second.closing[0]);
  return first.head + addedOpening + first.movements + later.slice(second.head.length) + addedClosing;
}
