import { BadRequest, type Decimal, InvalidOrder } from "@kaldera/client";
import { formatError, formatInteger } from "./format";

const USES_DECIMAL_COMMA = (0.5).toLocaleString().includes(",");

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

/** Like parseField, for a number that may have a decimal comma or thousands separators. */
export function parseDecimalField<T>(text: string, parseText: (text: string) => T): Parsed<T> {
  return parseField(text, (trimmed) => parseText(normalizeDecimal(trimmed, USES_DECIMAL_COMMA)));
}

/** Returns the text with which the page itself fills a field, which parseDecimalField never finds ambiguous. */
export function formatDecimalField(value: Decimal): string {
  return USES_DECIMAL_COMMA ? value.replace(".", ",") : value;
}

/** Removes or converts commas. "1,250" and "1.250" can each mean two numbers, so only the locale's own form passes. */
export function normalizeDecimal(text: string, usesDecimalComma: boolean): string {
  const decimalSeparator = usesDecimalComma ? "," : ".";
  const [, whole, separator, rest] = /^([1-9]\d{0,2})([,.])(\d{3})$/.exec(text) ?? [];
  if (separator && separator !== decimalSeparator) {
    throw new BadRequest(
      `${text} is ambiguous: enter ${whole}${rest}, or ${text}0 for ${whole}${decimalSeparator}${rest}`,
    );
  }
  if (/^\d*,\d*$/.test(text)) return text.replace(",", ".");
  return /^[1-9]\d{0,2}(,\d{3})+(\.\d*)?$/.test(text) ? text.replaceAll(",", "") : text;
}

export function parseCount(text: string, countMax: number, unit: string): number {
  if (!/^[1-9]\d*$/.test(text) || Number(text) > countMax) {
    throw new BadRequest(`expected 1 to ${formatInteger(countMax)} ${unit}`);
  }
  return Number(text);
}
