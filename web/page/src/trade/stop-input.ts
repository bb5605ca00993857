// The prices of a stop order, and of a limit order that is linked to one.

import {
  computeScale,
  divideCeil,
  type MarketRules,
  type OrderFields,
  parsePrice,
  reachesTrigger,
  type Side,
  validateLinkedPrice,
} from "@kaldera/client";
import { computePercentage, decodeUnits, formatCount, formatDecimal, formatUnits } from "../format";
import { type Parsed, parseDecimalField } from "../validation";
import type { OrderInput } from "./order-input";
import { acceptsPrice, type PreviewContext } from "./order-preview";
import { INCOMPLETE_DATA_RISK, LOSS_PERCENT_MAX } from "./order-risks";

export type StopInput = Pick<OrderInput, "side" | "stopType" | "priceText" | "triggerText" | "stopLimitText">;
export type StopPrices = Pick<OrderFields, "price" | "stopLimitPrice"> & { triggerPrice: bigint };

export interface ParsedStop {
  trigger: Parsed<bigint>;
  stopLimit: Parsed<bigint>;
  /** The price at which an OCO order rests. */
  linked: Parsed<bigint>;
  /** It is set if all fields are valid. */
  prices?: StopPrices;
}

export function parseStopInput(input: StopInput, market: MarketRules): ParsedStop {
  const parse = (text: string, validate?: (price: bigint) => void): Parsed<bigint> =>
    parseDecimalField(text, market.coin.decimals, (decimal) => {
      const price = parsePrice(market, decimal);
      validate?.(price);
      return price;
    });
  const [trigger, stopLimit] = [parse(input.triggerText), parse(input.stopLimitText)];
  const triggerPrice = trigger.value;
  const isLinked = input.stopType === "oco";
  const linked = isLinked
    ? parse(input.priceText, (price) => triggerPrice && validateLinkedPrice(input.side, price, triggerPrice))
    : {};
  const price = isLinked ? linked.value : stopLimit.value;
  if (!triggerPrice || !stopLimit.value || !price) return { trigger, stopLimit, linked };
  const prices = { price, triggerPrice, ...(isLinked && { stopLimitPrice: stopLimit.value }) };
  return { trigger, stopLimit, linked, prices };
}

/** Returns the funds that the order holds, which a linked pair holds once. */
export function computeStopHold(
  side: Side,
  prices: Omit<StopPrices, "triggerPrice">,
  quantity: bigint,
  market: MarketRules,
): bigint {
  const { price, stopLimitPrice = price } = prices;
  const holdPrice = price > stopLimitPrice ? price : stopLimitPrice;
  return side === "sell" ? quantity : divideCeil(holdPrice * quantity, computeScale(market.token.decimals));
}

/** Returns one sentence for each reason for which the order needs a confirmation. */
export function listStopRisks(side: Side, prices: StopPrices, context: PreviewContext): string[] {
  const { market, book, ownOrders } = context;
  const { price, triggerPrice, stopLimitPrice } = prices;
  const limitPrice = stopLimitPrice ?? price;
  const [best, opposite] = (side === "sell" ? [book.asks, book.bids] : [book.bids, book.asks]).map(
    ([level]) => level && decodeUnits(level[0]),
  );
  const risks = [];
  if (best && reachesTrigger(side, best, triggerPrice)) {
    risks.push(`The market is already at ${formatUnits(best, market.coin)}, so this stop would trigger at once.`);
  }
  const percentage = Math.abs(computePercentage(limitPrice - triggerPrice, triggerPrice));
  if (!acceptsPrice(side, limitPrice, triggerPrice)) {
    risks.push(
      `The stop limit price is ${side === "sell" ? "above" : "below"} the trigger price, so the order may not fill after its trigger.`,
    );
  } else if (percentage > LOSS_PERCENT_MAX) {
    risks.push(
      `This order can ${side} at ${formatUnits(limitPrice, market.coin)}, which is ${formatDecimal(String(percentage))}% beyond its trigger price.`,
    );
  }
  if (stopLimitPrice && opposite && acceptsPrice(side, price, opposite)) {
    risks.push("The price crosses the book, so the order would be rejected.");
  }
  const { length } = ownOrders.filter(
    (own) => own.side !== side && acceptsPrice(side, limitPrice, decodeUnits(own.price)),
  );
  if (length > 0) {
    risks.push(
      `After its trigger, this order may cross ${formatCount(length, "order")} of your own. The exchange cancels each one that it reaches.`,
    );
  }
  if (!context.isComplete) risks.push(INCOMPLETE_DATA_RISK);
  return risks;
}
