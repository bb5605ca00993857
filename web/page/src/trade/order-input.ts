import {
  BadRequest,
  type OrderType,
  parsePrice,
  parseQuantity,
  type Side,
  type TimeInForce,
  validateOrderValue,
} from "@kaldera/client";
import { formatInteger, formatUnits } from "../format";
import { type Parsed, parseField } from "../validation";
import { canRest, type OrderPreview, type PreviewContext, previewOrder } from "./order-preview";

const LIFETIME_BLOCKS_MAX = 99_999_999;

/** The contents of the order form. */
export interface OrderInput {
  side: Side;
  type: OrderType;
  timeInForce: TimeInForce;
  priceText: string;
  amountText: string;
  lifetimeText: string;
}

export interface ParsedOrder {
  price: Parsed<bigint>;
  quantity: Parsed<bigint>;
  lifetimeBlocks: Parsed<number>;
  preview?: OrderPreview;
  isValid: boolean;
}

export const EMPTY_ORDER_INPUT: OrderInput = {
  side: "buy",
  type: "limit",
  timeInForce: "GTC",
  priceText: "",
  amountText: "",
  lifetimeText: "",
};

export function parseOrderInput(input: OrderInput, context: PreviewContext): ParsedOrder {
  const { market, available } = context;
  const price: Parsed<bigint> =
    input.type === "market" ? { value: 0n } : parseField(input.priceText, (text) => parsePrice(market, text));
  const lifetimeBlocks = canRest(input.timeInForce) ? parseField(input.lifetimeText, parseLifetime) : {};
  let preview: OrderPreview | undefined;
  const quantity = parseField(input.amountText, (text) => {
    const units = parseQuantity(market, text);
    if (price.value === undefined) return units;
    preview = previewOrder({ ...input, price: price.value, quantity: units }, context);
    const expectedPrice = input.type === "market" ? preview.averagePrice : price.value;
    if (expectedPrice === undefined) throw new BadRequest("the book has no order to trade against");
    validateOrderValue(market, expectedPrice, units);
    if (available !== undefined && preview.required > available) {
      const paidAsset = input.side === "buy" ? market.coin : market.token;
      throw new BadRequest(`this order needs ${formatUnits(preview.required, paidAsset)}, more than is available`);
    }
    return units;
  });
  const isValid = price.value !== undefined && quantity.value !== undefined && !lifetimeBlocks.error;
  return { price, quantity, lifetimeBlocks, preview, isValid };
}

function parseLifetime(text: string): number {
  if (!/^[1-9]\d*$/.test(text) || Number(text) > LIFETIME_BLOCKS_MAX) {
    throw new BadRequest(`expected 1 to ${formatInteger(LIFETIME_BLOCKS_MAX)} blocks`);
  }
  return Number(text);
}
