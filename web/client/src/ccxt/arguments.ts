// An argument is honoured or refused: ignoring one would answer another question, or send another operation.
// As in CCXT, null means that an argument is absent.

import { BadRequest, InvalidOrder, NotSupported } from "../errors.js";
import type { ResumeOptions, WatchOptions } from "../node/stream.js";
import type { OrderRequest } from "../protocol/order.js";
import type { CandleInterval } from "../wire/index.js";
import type { Order } from "./structures.js";

const TIMEFRAMES: CandleInterval[] = ["1m", "5m", "15m", "1h", "4h", "1d"];

export type Optional<T> = T | null | undefined;

/** The params of a method that has none. */
export type NoParams = Optional<Record<string, never>>;

export interface HistoryParams {
  /** The latest timestamp to return, in Unix milliseconds. */
  until?: Optional<number>;
}

/** The arguments that follow the symbol or code of a method that reads history. */
export type HistoryArguments = [since?: Optional<number>, limit?: Optional<number>, params?: Optional<HistoryParams>];

export interface HistoryRange {
  since?: number;
  until?: number;
  limit?: number;
}

export interface OrderParams {
  /** A decimal integer below 2^64, which becomes the order's id. The default is random. */
  clientOrderId?: Optional<string>;
  timeInForce?: Optional<Order["timeInForce"]>;
  postOnly?: Optional<boolean>;
  /** The last block in which the order can trade. */
  expiryHeight?: Optional<number>;
  /** No block with this time, in Unix milliseconds, or a later one trades the order. */
  expiryTimeMs?: Optional<number>;
  /** Makes a limit order a stop order: a sell waits for asks at or below this price for 3 s, a buy for bids at or above it. */
  triggerPrice?: Optional<string>;
  /** With triggerPrice, the order rests at its price, and the trigger moves its remainder to this one. */
  stopLimitPrice?: Optional<string>;
}

export interface WithdrawParams {
  tag?: Optional<string>;
}

/** Returns the fields of params that are present. It throws unless they are among names. */
export function parseParams<T extends object, Name extends keyof T & string = never>(
  params: Optional<T>,
  names: readonly Name[] = [],
  ErrorClass: new (message: string) => Error = NotSupported,
): { [Key in Name]?: NonNullable<T[Key]> } {
  if (isPresent(params) && typeof params !== "object") {
    throw new BadRequest(`params or options has type ${typeof params}, expected an object`);
  }
  const entries = Object.entries(params ?? {}).filter(([, value]) => isPresent(value));
  for (const [name, value] of entries) {
    if (name === "signal" && !(value instanceof AbortSignal)) throw new BadRequest("signal is not an AbortSignal");
    if (!names.includes(name as Name)) {
      throw new ErrorClass(`parameter ${name} is not supported; this call takes ${names.join(", ") || "none"}`);
    }
  }
  return Object.fromEntries(entries) as { [Key in Name]?: NonNullable<T[Key]> };
}

export function requireObject<T>(name: string, value: T): T {
  if (typeof value === "object" && value !== null) return value;
  throw new BadRequest(`${name} is ${value === null ? "null" : `of type ${typeof value}`}, expected an object`);
}

export function requireList<T>(name: string, list: T[]): T[] {
  if (!Array.isArray(list)) throw new BadRequest(`${name} has type ${typeof list}, expected an array`);
  return list;
}

export function parseInteger(name: string, value: Optional<number>, minimum: number): number | undefined {
  return isPresent(value) ? requireInteger(name, value, minimum) : undefined;
}

export function requireInteger(name: string, value: number, minimum: number): number {
  if (!Number.isSafeInteger(value) || value < minimum) {
    throw new BadRequest(`${name} is the ${typeof value} ${value}, expected an integer of at least ${minimum}`);
  }
  return value;
}

/** A timer fires at once, or throws, if its duration exceeds 2^31 - 1 ms. */
export function parseDuration(name: string, value: Optional<number>, maximum = 2 ** 31 - 1): number | undefined {
  if (isPresent(value) && !(typeof value === "number" && value >= 0 && value <= maximum)) {
    throw new BadRequest(`${name} is the ${typeof value} ${value}, expected 0 to ${maximum} milliseconds`);
  }
  return value ?? undefined;
}

export function parseFlag(name: string, value: Optional<boolean>): boolean {
  if (isPresent(value) && typeof value !== "boolean") {
    throw new BadRequest(`${name} has type ${typeof value}, expected a boolean`);
  }
  return value ?? false;
}

export function parseTimeframe(timeframe: Optional<CandleInterval>): CandleInterval {
  if (!isPresent(timeframe)) return "1m";
  if (TIMEFRAMES.includes(timeframe)) return timeframe;
  throw new BadRequest(`timeframe is ${String(timeframe)}, expected one of ${TIMEFRAMES.join(", ")}`);
}

export function parseHistoryRange([since, limit, params]: HistoryArguments): HistoryRange {
  return {
    since: parseInteger("since", since, 0),
    until: parseInteger("until", parseParams(params, ["until"]).until, 0),
    limit: parseInteger("limit", limit, 1),
  };
}

export function parseOrderParams(
  params: Optional<OrderParams>,
): Pick<OrderRequest, "id" | "timeInForce" | "expiryHeight" | "deadline" | "triggerPrice" | "stopLimitPrice"> {
  const names = [
    "clientOrderId",
    "timeInForce",
    "postOnly",
    "expiryHeight",
    "expiryTimeMs",
    "triggerPrice",
    "stopLimitPrice",
  ] as const;
  const {
    clientOrderId: id,
    timeInForce,
    postOnly,
    expiryHeight,
    expiryTimeMs,
    ...stop
  } = parseParams(params, names, InvalidOrder);
  if (parseFlag("postOnly", postOnly) && timeInForce !== undefined && timeInForce !== "GTC" && timeInForce !== "PO") {
    throw new InvalidOrder(`postOnly conflicts with timeInForce ${timeInForce}`);
  }
  const [timeMs, nowMs] = [parseInteger("expiryTimeMs", expiryTimeMs, 1), Date.now()];
  if (timeMs && timeMs <= nowMs) throw new InvalidOrder(`expiryTimeMs is ${timeMs}, but this clock shows ${nowMs}`);
  const deadline = timeMs ? { timeMs, durationMs: timeMs - nowMs } : undefined;
  return {
    ...stop,
    id,
    expiryHeight,
    deadline,
    timeInForce: postOnly || timeInForce === "PO" ? "POST_ONLY" : timeInForce,
  };
}

/** Releases of CCXT 4.5 pass the tag before params or in params. */
export function parseWithdrawalTag(
  tagOrParams: Optional<string | WithdrawParams>,
  params: Optional<WithdrawParams>,
): string | undefined {
  const firstTag = typeof tagOrParams === "string" ? tagOrParams : parseParams(tagOrParams, ["tag"]).tag;
  const tags = [firstTag, parseParams(params, ["tag"]).tag].filter(isPresent);
  if (tags.some((tag) => typeof tag !== "string" || tag !== tags[0])) {
    throw new BadRequest(`tag is ${tags.join(" and ")}, expected one string`);
  }
  return tags[0];
}

/** CCXT's watch methods take since, limit and params where these take one object of options. */
export function parseWatchOptions(options: Optional<WatchOptions>, extraArguments: never[]): WatchOptions {
  rejectExtraArguments(extraArguments);
  return parseParams(options, ["signal"]);
}

export function parseResumeOptions(options: Optional<ResumeOptions>, extraArguments: never[]): ResumeOptions {
  rejectExtraArguments(extraArguments);
  return parseParams(options, ["signal", "cursor"]);
}

function rejectExtraArguments(extraArguments: never[]): void {
  if (extraArguments.some(isPresent)) {
    throw new NotSupported("a watch method takes no since, limit or params; its last argument is an object of options");
  }
}

export function isPresent<T>(value: Optional<T>): value is T {
  return value !== undefined && value !== null;
}
