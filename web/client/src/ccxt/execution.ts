import { computeScale, formatAmount, parseAmount } from "../protocol/amount.js";
import type { MarketRules } from "../protocol/catalog.js";
import type * as wire from "../wire/index.js";
import { iteratePages, type PageFetcher } from "./paging.js";
import type { Execution } from "./structures.js";

const FIRST_PAGE_SIZE = 100;
const SCANNED_FILLS_MAX = 5000;
/** An average lies between ticks, so it has this many more decimals than a price. */
const AVERAGE_EXTRA_DECIMALS = 3;

/**
 * Sums the fills of the account's latest order with an id. Earlier orders may have had the same id, so
 * its fills are the newest ones that add up to its filled quantity. The result is empty if they are not found.
 */
export async function sumFills(
  { order, height }: Pick<wire.OrderLookup, "order" | "height">,
  { token, coin }: MarketRules,
  fetchFills: PageFetcher<wire.Fill>,
): Promise<Execution> {
  const filled = parseAmount(order.filled, token.decimals);
  if (filled === 0n) return { cost: formatAmount(0n, coin.decimals) };
  const feeAsset = order.side === "buy" ? token : coin;
  let [quantity, cost, priceProduct, fee, scannedCount] = [0n, 0n, 0n, 0n, 0];
  for await (const page of iteratePages(fetchFills, FIRST_PAGE_SIZE)) {
    for (const fill of page.items.filter((item) => item.order_id === order.id && item.height <= height)) {
      if (page.history?.missing?.some((range) => range.to >= fill.height && range.from <= height)) return {};
      quantity += parseAmount(fill.quantity, token.decimals);
      cost += parseAmount(fill.value, coin.decimals);
      priceProduct += parseAmount(fill.price, coin.decimals) * parseAmount(fill.quantity, token.decimals);
      fee += parseAmount(fill.fee, feeAsset.decimals);
      if (quantity !== filled) continue;
      // Each fill's value is rounded, so cost over filled could exceed the order's limit.
      const average = (priceProduct * computeScale(AVERAGE_EXTRA_DECIMALS)) / filled;
      return {
        cost: formatAmount(cost, coin.decimals),
        average: formatAmount(average, coin.decimals + AVERAGE_EXTRA_DECIMALS),
        fee: { currency: feeAsset.symbol, cost: formatAmount(fee, feeAsset.decimals) },
      };
    }
    scannedCount += page.items.length;
    if (scannedCount >= SCANNED_FILLS_MAX) break;
  }
  return {};
}
