import type { OrderFields, TradingClient } from "@kaldera/client";
import { fetchTimeEnd } from "../controls/DurationFields";
import { fetchCurrentHeight } from "../state/node";
import type { Lifetime } from "./order-input";

/** Returns order with the expiry of a lifetime that starts now. */
export async function addExpiry(
  trader: TradingClient,
  order: OrderFields,
  lifetime: Lifetime | undefined,
): Promise<OrderFields> {
  if (!lifetime) return order;
  const end =
    "durationMs" in lifetime
      ? await fetchTimeEnd(trader, lifetime.durationMs)
      : (await fetchCurrentHeight()) + lifetime.blockCount;
  return typeof end === "number" ? { ...order, expiryHeight: end } : { ...order, deadline: end };
}
