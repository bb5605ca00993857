// Finds the orders that the exchange closed without a request from their owner.

import type { wire } from "@kaldera/client";
import { client } from "../state/node";
import { listOrderPages } from "../state/pages";

const CLOSURE_REASONS = ["evicted", "displaced", "scheduled_cancel", "book_full"];
const PAGE_SIZE = 200;
const PAGE_COUNT_MAX = 10;
const ORDER_COUNT_MAX = PAGE_SIZE * PAGE_COUNT_MAX;
const REFUND_COUNT_MAX = 4;

export type BlockPosition = Pick<wire.Inclusion, "height" | "timestamp_ms">;

export interface Closures {
  /** Newest first. */
  orders: wire.Order[];
  /** The newest refunds of the evicted orders. */
  refunds: wire.PayoutLookup[];
}

/** Returns a function that loads the closures after the block at start. It reads each final block only once. */
export function createClosureLoader(address: string, start: BlockPosition): () => Promise<Closures> {
  let scanned = start;
  let finalOrders: wire.Order[] = [];
  return async () => {
    const query = { status: "closed", from_ms: scanned.timestamp_ms, limit: PAGE_SIZE } as const;
    const { items, history } = await listOrderPages(address, query, PAGE_COUNT_MAX);
    const newOrders = items.filter(
      ({ closed, reason }) => closed && closed.height > scanned.height && CLOSURE_REASONS.includes(reason?.code ?? ""),
    );
    const orders = [...newOrders, ...finalOrders].slice(0, ORDER_COUNT_MAX);
    if (history?.complete) {
      finalOrders = orders.filter(({ closed }) => closed?.final);
      scanned = items.find(({ closed }) => closed?.final && closed.height > scanned.height)?.closed ?? scanned;
    }
    const refundIds = [...new Set(orders.flatMap((order) => order.refund_id ?? []))].slice(0, REFUND_COUNT_MAX);
    const refunds = await Promise.all(refundIds.map((id) => client.api.findPayout(id)));
    return { orders, refunds: refunds.filter((refund) => refund !== undefined) };
  };
}
