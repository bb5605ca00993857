import {
  type AssetRules,
  type Decimal,
  formatAmount,
  getErrorMessage,
  NetworkError,
  TransactionFailed,
  type wire,
} from "@kaldera/client";

export const MISSING_VALUE = "—";
/** Every number that the page prints or reads has the decimal separator of the browser's locale. */
export const DECIMAL_SEPARATOR = (0.5).toLocaleString().includes(",") ? "," : ".";
/** With a decimal comma it is a narrow no-break space, so that no printed number has a point. */
export const GROUP_SEPARATOR = DECIMAL_SEPARATOR === "," ? "\u202f" : ",";
export const UNIT_DURATIONS_MS = { minute: 60_000, hour: 3_600_000, day: 86_400_000 };

const KEY_COLLISION = "Another tab or program sent a transaction with this key at the same time. You can try again.";
const FAILURE_EXPLANATIONS = new Map([
  ["sequence_consumed", KEY_COLLISION],
  ["sequence_conflict", KEY_COLLISION],
  ["sequence_too_high", "Too many transactions of this key are waiting. Try again later."],
  ["wrong_authority_version", "The keys of this ledger account have changed."],
  ["insufficient_funds", "Your ledger wallet does not hold this amount, after the transfers that are still waiting."],
  ["expired", "No block included it in time, and none can any more. You can try again."],
  ["ledger_full", "The ledger is short of space. You can still cancel orders and withdraw."],
  ["mempool_full", "The ledger has no room for it now. You can try again."],
  ["overloaded", "The node was too busy to accept it. You can try again."],
  ["settlement_stalled", "Payouts have just stalled or the price is stale, so the deposit was not sent."],
]);

const MONTH_DAY_FORMAT = new Intl.DateTimeFormat("en-US", { month: "short", day: "numeric", timeZone: "UTC" });

/** Gives a decimal string the locale's separators without converting it to a float. */
export function formatDecimal(text: Decimal | undefined): string {
  if (text === undefined) return MISSING_VALUE;
  const groupDigits = (whole: string): string => whole.replace(/\B(?=(\d{3})+$)/g, GROUP_SEPARATOR);
  return text.replace(".", DECIMAL_SEPARATOR).replace(/\d+/, groupDigits);
}

/** Gives the numbers in a sentence of the node or the client the locale's decimal separator. Quoted text stays as it is. */
export function localizeDecimals(sentence: string): string {
  return sentence.replace(
    /"(?:[^"\\]|\\.)*"|“[^”]*”|(?<![\w.])(\d+)\.(\d+)(?!\.?\d)/g,
    (match, whole?: string, fraction?: string) => (whole ? whole + DECIMAL_SEPARATOR + fraction : match),
  );
}

export function formatInteger(value: number): string {
  return formatDecimal(String(value));
}

export function formatUnits(units: bigint, asset: AssetRules): string {
  return `${formatDecimal(formatAmount(units, asset.decimals))} ${asset.symbol}`;
}

/** Converts an amount from the node, which has all of its asset's decimals, to base units. */
export function decodeUnits(text: Decimal): bigint {
  return BigInt(text.replace(".", ""));
}

/** Returns part as a percentage of whole, truncated to two decimals. It is for display only. */
export function computePercentage(part: bigint, whole: bigint): number {
  return whole === 0n ? 0 : Number((part * 10_000n) / whole) / 100;
}

/** The page sends a market order as an immediate order, whose limit is only the worst price that it accepted. */
export function formatLimitPrice({ type, price, time_in_force: timeInForce }: wire.Order): string {
  if (type === "market") return "Market";
  return formatDecimal(price) + (timeInForce === "IOC" || timeInForce === "FOK" ? " or better" : "");
}

export function formatCount(count: number, singular: string, plural = `${singular}s`): string {
  return `${formatInteger(count)} ${count === 1 ? singular : plural}`;
}

/** Returns the UTC date and time, to the second. */
export function formatDateTime(timestampMs: number): string {
  return new Date(timestampMs).toISOString().slice(0, 19).replace("T", " ");
}

export function formatDate(timestampMs: number): string {
  return formatDateTime(timestampMs).slice(0, 10);
}

/** Returns a form such as "Jan 8 23:59", or the date if its year is not that of nowMs. */
export function formatShortDateTime(timestampMs: number, nowMs: number): string {
  if (new Date(timestampMs).getUTCFullYear() !== new Date(nowMs).getUTCFullYear()) return formatDate(timestampMs);
  return `${MONTH_DAY_FORMAT.format(timestampMs)} ${formatDateTime(timestampMs).slice(11, 16)}`;
}

/** Returns the time alone only on the UTC day of nowMs. */
export function formatRecentTime(timestampMs: number, nowMs: number): string {
  return formatDate(timestampMs) === formatDate(nowMs)
    ? formatDateTime(timestampMs).slice(11)
    : formatShortDateTime(timestampMs, nowMs);
}

export function abbreviateId(id: string): string {
  return id.length > 20 ? `${id.slice(0, 8)}…${id.slice(-6)}` : id;
}

/** An address keeps its case, which is part of it. */
export function capitalizeText(text: string): string {
  return text.startsWith("kal1") ? text : text.charAt(0).toUpperCase() + text.slice(1);
}

/** Converts a code such as "limit_refund" to "Limit refund". */
export function formatCode(code: string): string {
  return capitalizeText(code.replaceAll("_", " "));
}

export function formatSentence(text: string): string {
  return localizeDecimals(capitalizeText(text)).replace(/\.?$/, ".");
}

/** The client's messages are for programmers. Those that quote sequence numbers, timeouts or options are replaced. */
export function formatError(error: unknown): string {
  if (error instanceof NetworkError) {
    return error.retryAfterMs === undefined ? "The node did not answer." : "The node is busy or catching up.";
  }
  // On an EVM chain, a gateway's refusal has the ledger's code, and names the parameter.
  if (error instanceof TransactionFailed && /operation_fee/.test(error.message)) {
    if (error.code === "overloaded") {
      return "An earlier request waits for its relay fee. Deposit coins, or grant this trade-only key again.";
    }
    if (/fee allowance/.test(error.message)) {
      return "This trade-only key has used its allowance of relay fees, so it can only cancel. Grant it again.";
    }
    return "Your available balance does not cover the relay fee. Deposit coins, or cancel an order.";
  }
  const explanation = error instanceof TransactionFailed && FAILURE_EXPLANATIONS.get(error.code);
  if (explanation) return explanation;
  return formatSentence(getErrorMessage(error));
}

/** Makes control and bidirectional characters visible, so that user text cannot disguise itself or its neighbours. */
export function escapeControlCharacters(text: string): string {
  return text.replace(
    /[\p{Cc}\p{Bidi_Control}\p{Zl}\p{Zp}]/gu,
    (character) => `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`,
  );
}

export function formatBasisPoints(basisPoints: bigint | number): string {
  return `${formatDecimal(formatAmount(BigInt(basisPoints), 2))}%`;
}

export function formatPercentage(percentage: number): string {
  return `${formatDecimal(percentage.toFixed(2))}%`;
}

/** Returns a duration in its largest unit that it holds at least twice, such as "36 hours". */
export function formatDuration(durationMs: number): string {
  const [unit, unitMs] = Object.entries(UNIT_DURATIONS_MS).findLast(([, ms]) => durationMs >= 2 * ms) ?? [
    "second",
    1000,
  ];
  return formatCount(Math.round(durationMs / unitMs), unit);
}
