import type { wire } from "@kaldera/client";
import { useRef } from "preact/hooks";
import { decodeUnits } from "../format";
import { getCatalog } from "../state/node";
import { buildPreviewContext, useMarketData, useOverview } from "../trade/market-data";
import { previewOrder } from "../trade/order-preview";
import { INCOMPLETE_DATA_RISK, listRisks } from "../trade/order-risks";

const PRICE_MAX = 2n ** 60n;

/** Returns the risks of the market order that a leg of a swap becomes. */
export function useLegRisks(leg: wire.SwapLeg | undefined, address: string | undefined): string[] {
  // While the next quote loads, the previous market's subscriptions stay.
  const symbol = useRef(getCatalog().markets[0]?.symbol ?? "");
  symbol.current = leg?.market ?? symbol.current;
  const market = getCatalog().getMarket(symbol.current);
  const amounts = !leg ? [] : leg.side === "sell" ? [leg.spent] : [leg.received, leg.fee];
  const quantity = amounts.reduce((sum, amount) => sum + decodeUnits(amount), 0n);
  const context = buildPreviewContext(useMarketData(market, address, useOverview(market.symbol), quantity));
  if (!leg) return [];
  // Unlike a market order, a leg ignores the price band.
  const price = leg.side === "sell" ? 1n : PRICE_MAX;
  const preview = previewOrder({ side: leg.side, type: "limit", timeInForce: "IOC", price, quantity }, context);
  const risks = listRisks(
    { side: leg.side, type: "limit" },
    { ...preview, limitPrice: preview.lastFillPrice ?? price },
    context,
  );
  // A book that lacks the quote's fills is not the one that the node has quoted.
  return preview.lastFillPrice === undefined ? [INCOMPLETE_DATA_RISK] : risks;
}
