import { BadRequest, type Decimal, InvalidOrder } from "@kaldera/client";
import { DECIMAL_SEPARATOR, formatError, formatInteger, GROUP_SEPARATOR } from "./format";

const PLAIN_NUMBER = /^(?=[.,]?\d)(\d*)(?:[.,](\d*))?$/;
/** All groups have the same separator, and the fraction has another. */
const GROUPED_NUMBER = /^([1-9]\d{0,2}([.,'’\s])\d{3}(?:\2\d{3})*)(?:(?!\2)[.,](\d*))?$/;

/** The result of parsing a form field. An empty field has neither a value nor an error. */
export interface Parsed<T> {
  value?: T;
  error?: string;
}

/** Runs one of the client's validators on a field, so that forms and the client apply the same rules. */
export function parseField<T>(text: string, parseText: (text: string) => T): Parsed<T> {
  if (text.trim() === "") return {};
  try {
    return { value: parseText(text.trim()) };
  } catch (error) {
    if (!(error instanceof BadRequest || error instanceof InvalidOrder)) throw error;
    return { error: formatError(error) };
  }
}

/** Like parseField, for a number with up to decimals fractional digits. parseText gets it in the client's notation. */
export function parseDecimalField<T>(text: string, decimals: number, parseText: (text: Decimal) => T): Parsed<T> {
  return parseField(text, (trimmed) => parseText(normalizeDecimal(trimmed, decimals)));
}

/** Returns the text with which the page itself fills a field. */
export function formatDecimalField(value: Decimal): string {
  return value.replace(".", DECIMAL_SEPARATOR);
}

export function parseCount(text: string, countMax: number, unit: string): number {
  const digits = normalizeDecimal(text, 0);
  if (!/^[1-9]\d*$/.test(digits) || Number(digits) > countMax) {
    throw new BadRequest(`expected 1 to ${formatInteger(countMax)} ${unit}`);
  }
  return Number(digits);
}

/**
 * Accepts a number in any notation in which it has one meaning. "1,250" and "1.250" have two, so each is accepted only
 * where the page prints it for a value with this many decimals, and with the value that it has there.
 */
function normalizeDecimal(text: string, decimals: number): Decimal {
  const [, groups, separator = "", groupedFraction] = GROUPED_NUMBER.exec(text) ?? [];
  const [, whole, fraction] = PLAIN_NUMBER.exec(text) ?? [];
  if (whole !== undefined && (groups === undefined || separator === DECIMAL_SEPARATOR)) {
    return fraction ? `${whole}.${fraction}` : whole;
  }
  if (groups === undefined) return text; // The caller's parser refuses it.
  const digits = groups.replaceAll(separator, "");
  if (whole !== undefined && (decimals > 0 || separator !== GROUP_SEPARATOR)) {
    throw new BadRequest(`“${text}” is ambiguous: enter ${digits} or ${whole}.${fraction}`);
  }
  return groupedFraction ? `${digits}.${groupedFraction}` : digits;
}
