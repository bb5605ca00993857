import { BadRequest } from "../errors.js";
import { computeScale, type Decimal, formatAmount } from "../protocol/amount.js";

/** What String(number) returns for a finite number that is not negative, and any plain decimal. */
const NUMBER_PATTERN = /^(?=\.?\d)(\d{0,64})(?:\.(\d{0,64}))?(?:e([+-]?\d{1,3}))?$/i;

/**
 * Returns value as a multiple of step, which is in base units of an asset with the given decimals. As in CCXT,
 * "round" takes a half up, and the result has no trailing zeros.
 */
export function roundToStep(
  value: Decimal | number,
  step: bigint,
  decimals: number,
  mode: "round" | "truncate",
): Decimal {
  const match = NUMBER_PATTERN.exec(String(value));
  if (!match) throw new BadRequest(`value ${String(value).slice(0, 40)} is not a number of at least 0`);
  const [, whole = "", fraction = "", exponent = "0"] = match;
  const shift = decimals + Number(exponent) - fraction.length;
  const dividend = BigInt(whole + fraction) * computeScale(Math.max(shift, 0));
  const divisor = step * computeScale(Math.max(-shift, 0));
  const stepCount = (mode === "round" ? dividend + divisor / 2n : dividend) / divisor;
  const text = formatAmount(stepCount * step, decimals);
  return decimals === 0 ? text : text.replace(/\.?0*$/, "");
}
