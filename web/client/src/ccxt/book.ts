import { parseAmount } from "../protocol/amount.js";
import type * as wire from "../wire/index.js";

/** Returns book with the changed levels of one stream update. A quantity of zero removes a level. */
export function applyBookUpdate(book: wire.Levels, update: wire.Levels, priceDecimals: number): wire.Levels {
  return {
    bids: mergeLevels(book.bids, update.bids, priceDecimals).reverse(),
    asks: mergeLevels(book.asks, update.asks, priceDecimals),
  };
}

/** Returns the levels in ascending order of price. A node formats equal prices as equal strings. */
function mergeLevels(levels: wire.Level[], changes: wire.Level[], priceDecimals: number): wire.Level[] {
  return [...new Map([...levels, ...changes])]
    .filter(([, quantity]) => /[1-9]/.test(quantity))
    .map((level) => ({ level, price: parseAmount(level[0], priceDecimals) }))
    .sort((left, right) => (left.price < right.price ? -1 : 1))
    .map(({ level }) => level);
}
