import type { wire } from "@kaldera/client";
import { useRef } from "preact/hooks";
import { decodeUnits } from "../format";
import { getCatalog } from "../state/node";
import { buildPreviewContext, useMarketData, useOverview } from "../trade/market-data";
import { previewOrder } from "../trade/order-preview";
import { listRisks } from "../trade/order-risks";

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
  const order = { side: leg.side, type: "market", timeInForce: "IOC", price: 0n, quantity } as const;
  return listRisks(order, previewOrder(order, context), context);
}
