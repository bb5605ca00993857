import {
  BadRequest,
  type OrderFields,
  type OrderType,
  parsePrice,
  parseQuantity,
  type Side,
  type TimeInForce,
  validateOrderValue,
} from "@kaldera/client";
import { formatUnits, UNIT_DURATIONS_MS } from "../format";
import { parseCount, type Parsed, parseDecimalField, parseField } from "../validation";
import { canRest, type OrderPreview, type PreviewContext, previewOrder } from "./order-preview";
import { listRisks } from "./order-risks";

const LIFETIME_COUNT_MAX = 99_999_999;
const LIFETIME_UNITS = { m: "minute", h: "hour", d: "day" } as const;
const IMMEDIATE_LABELS = { IOC: "Immediate or cancel", FOK: "Fill or kill" };

export const TIME_IN_FORCE_LABELS = {
  limit: { GTC: "Good till cancelled", POST_ONLY: "Post only", ...IMMEDIATE_LABELS },
  market: IMMEDIATE_LABELS,
};

/** The contents of the order form. */
export interface OrderInput {
  side: Side;
  type: OrderType;
  timeInForce: TimeInForce;
  /** The selection of the other order type, which returns with that type. */
  otherTimeInForce: TimeInForce;
  priceText: string;
  amountText: string;
  lifetimeText: string;
  /** If it is set, the form places such an order, and type and timeInForce wait for its return. */
  stopType?: "stop" | "oco";
  triggerText: string;
  stopLimitText: string;
}

export type Lifetime = { durationMs: number } | { blockCount: number };

/** An order as it was when the form was submitted, so that a block cannot change it during its review. */
export interface OrderDraft {
  order: OrderFields;
  /** It starts when the order is signed. */
  lifetime: Lifetime | undefined;
  title: string;
  risks: string[];
}

export interface ParsedOrder {
  price: Parsed<bigint>;
  quantity: Parsed<bigint>;
  lifetime: Parsed<Lifetime>;
  preview?: OrderPreview;
  /** The order needs a confirmation unless this is empty. */
  risks: string[];
  isValid: boolean;
}

export const EMPTY_ORDER_INPUT: OrderInput = {
  side: "buy",
  type: "limit",
  timeInForce: "GTC",
  otherTimeInForce: "IOC",
  priceText: "",
  amountText: "",
  lifetimeText: "",
  triggerText: "",
  stopLimitText: "",
};

export function parseOrderInput(input: OrderInput, context: PreviewContext): ParsedOrder {
  const { market, available } = context;
  const price: Parsed<bigint> =
    input.type === "market"
      ? { value: 0n }
      : parseDecimalField(input.priceText, market.coin.decimals, (text) => parsePrice(market, text));
  const lifetime = canRest(input.timeInForce) ? parseField(input.lifetimeText, parseLifetime) : {};
  let preview: OrderPreview | undefined;
  const quantity = parseDecimalField(input.amountText, market.token.decimals, (text) => {
    const units = parseQuantity(market, text);
    if (price.value === undefined) return units;
    preview = previewOrder({ ...input, price: price.value, quantity: units }, context);
    if (input.type === "market" && preview.lastFillPrice === undefined) {
      throw new BadRequest(context.isComplete ? "the book has no order to trade against" : "the book has not loaded");
    }
    validateOrderValue(market, preview.limitPrice, units);
    if (available !== undefined && preview.required > available) {
      const paidAsset = input.side === "buy" ? market.coin : market.token;
      throw new BadRequest(`this order needs ${formatUnits(preview.required, paidAsset)}, more than is available`);
    }
    return units;
  });
  const isValid = price.value !== undefined && quantity.value !== undefined && !lifetime.error;
  const risks = preview && isValid ? listRisks(input, preview, context) : [];
  return { price, quantity, lifetime, preview, risks, isValid };
}

/** Accepts a time such as "15m", "12h" or "30d", or a count such as "40 blocks". A number alone is ambiguous. */
export function parseLifetime(text: string): Lifetime {
  const [, countText, symbol] = /^(.*\d) ?([mhd]|blocks?)$/.exec(text) ?? [];
  if (countText === undefined) {
    throw new BadRequest("expected a number with a unit, such as 15m, 12h, 30d or 40 blocks");
  }
  if (symbol?.startsWith("block")) return { blockCount: parseCount(countText, LIFETIME_COUNT_MAX, "blocks") };
  const unit = LIFETIME_UNITS[symbol as keyof typeof LIFETIME_UNITS];
  return { durationMs: parseCount(countText, LIFETIME_COUNT_MAX, `${unit}s`) * UNIT_DURATIONS_MS[unit] };
}
