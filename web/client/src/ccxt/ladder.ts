// The arguments and the result of replaceLadder.

import type { Decimal } from "../protocol/amount.js";
import type { MarketRules } from "../protocol/catalog.js";
import type { LadderFields, QuoteFields } from "../protocol/ladder.js";
import { parsePrice, parseQuantity, validateOrderValue } from "../protocol/order.js";
import { BadRequest } from "../errors.js";
import type * as wire from "../wire/index.js";
import { type Optional, parseFlag, parseParams, requireList } from "./arguments.js";
import type { Finality } from "./structures.js";

/** A price and the amount that must be open there, like a level of an order book. */
export type LadderLevel = readonly [price: Decimal, amount: Decimal];

export interface LadderParams {
  /** Rejects each quote that would trade at once. */
  postOnly?: Optional<boolean>;
}

export interface LadderResult extends Finality {
  /** The bids and then the asks, each from the best price on. */
  quotes: wire.QuoteOutcome[];
  /** The number of earlier orders that the ladder cancelled. */
  cancelledCount: number;
}

export function parseLadder(
  market: MarketRules,
  bids: LadderLevel[],
  asks: LadderLevel[],
  params?: Optional<LadderParams>,
): Omit<LadderFields, "firstId"> {
  const { postOnly } = parseParams(params, ["postOnly"]);
  const parseLevels = (name: string, levels: LadderLevel[]): QuoteFields[] =>
    requireList(name, levels)
      .map((level) => parseLevel(market, level))
      .sort((left, right) => Number(left.price - right.price));
  return {
    market: market.id,
    timeInForce: parseFlag("postOnly", postOnly) ? "POST_ONLY" : "GTC",
    bids: parseLevels("bids", bids).reverse(),
    asks: parseLevels("asks", asks),
  };
}

function parseLevel(market: MarketRules, level: LadderLevel): QuoteFields {
  if (!Array.isArray(level) || level.length !== 2) throw new BadRequest("a level is not a pair [price, amount]");
  const quote = { price: parsePrice(market, level[0]), quantity: parseQuantity(market, level[1]) };
  validateOrderValue(market, quote.price, quote.quantity);
  return quote;
}
