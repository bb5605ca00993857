import { BadRequest } from "../errors.js";

/** The bound on every amount and price of an operation, in base units. */
export const AMOUNT_MAX = 2n ** 60n;
/** The denominator of every fraction in the parameters. */
export const BASIS_POINTS_PER_UNIT = 10_000n;

const TEXT_LENGTH_MAX = 64;
const DECIMAL_PATTERN = /^(?=\.?\d)(\d*)(?:\.(\d*?)0*)?$/;

/** An exact decimal number as text, such as "12.500". */
export type Decimal = string;

/** Returns the number of base units in one whole unit. */
export function computeScale(decimals: number): bigint {
  return 10n ** BigInt(decimals);
}

/** Converts decimal text such as "12.5" to base units. It never rounds. Errors name field. */
export function parseAmount(text: Decimal, decimals: number, field = "amount"): bigint {
  if (typeof text !== "string") {
    throw new BadRequest(`${field} has type ${typeof text}, expected a decimal string such as "12.5"`);
  }
  const match = text.length <= TEXT_LENGTH_MAX ? DECIMAL_PATTERN.exec(text) : null;
  if (!match) {
    throw new BadRequest(`${field} ${JSON.stringify(text.slice(0, 40))} is not a decimal number such as 12.5`);
  }
  const [, whole = "", fraction = ""] = match;
  if (fraction.length > decimals) {
    throw new BadRequest(`${field} ${text} has more than ${decimals} decimals`);
  }
  const amount = BigInt(whole + fraction.padEnd(decimals, "0"));
  if (amount > AMOUNT_MAX) {
    throw new BadRequest(`${field} ${text} exceeds the maximum ${formatAmount(AMOUNT_MAX, decimals)}`);
  }
  return amount;
}

/** Converts base units to decimal text with exactly decimals fractional digits. */
export function formatAmount(amount: bigint, decimals: number): Decimal {
  if (amount < 0n) {
    return "-" + formatAmount(-amount, decimals);
  }
  const digits = amount.toString().padStart(decimals + 1, "0");
  return decimals === 0 ? digits : `${digits.slice(0, -decimals)}.${digits.slice(-decimals)}`;
}

/** Returns dividend / divisor rounded up, for a dividend that is not negative. */
export function divideCeil(dividend: bigint, divisor: bigint): bigint {
  return (dividend + divisor - 1n) / divisor;
}
