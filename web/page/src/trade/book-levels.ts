import { divideCeil, type Side, type wire } from "@kaldera/client";
import { decodeUnits } from "../format";

export interface BookRow {
  price: bigint;
  quantity: bigint;
  /** The quantity at this price or better. */
  depth: bigint;
  /** The part of quantity that is in the user's orders. */
  ownQuantity: bigint;
}

/** Groups one side's levels, best first, by multiples of step. A row's price is never better than that of its levels. */
export function groupLevels(levels: wire.Level[], side: Side, step: bigint, ownOrders: wire.Order[]): BookRow[] {
  const roundPrice = (text: string): bigint =>
    (side === "buy" ? decodeUnits(text) / step : divideCeil(decodeUnits(text), step)) * step;
  const rows = new Map<bigint, BookRow>();
  let depth = 0n;
  for (const [priceText, quantityText] of levels) {
    const price = roundPrice(priceText);
    const quantity = decodeUnits(quantityText);
    depth += quantity;
    rows.set(price, { price, quantity: quantity + (rows.get(price)?.quantity ?? 0n), depth, ownQuantity: 0n });
  }
  for (const order of ownOrders) {
    const row = rows.get(roundPrice(order.price));
    if (row && order.side === side) row.ownQuantity += decodeUnits(order.remaining);
  }
  return [...rows.values()];
}
