import type { wire } from "@kaldera/client";
import { client } from "../state/node";
import { listOrderPages } from "../state/pages";

const PAGE_SIZE = 500;
const PAGE_COUNT_MAX = 6;

/**
 * Returns a function that loads the open orders of address in market. They can take 500 kB, so it reloads them only
 * after a change: a placement changes the newest order, a closure the count, and a fill the balances.
 */
export function createOwnOrdersLoader(address: string, market: string): () => Promise<wire.Page<wire.Order>> {
  let cached: { version: string; orders: wire.Page<wire.Order> } | undefined;
  return async () => {
    const [newest, account] = await Promise.all([
      client.api.listAccountRecords(address, "orders", { market, limit: 1 }),
      client.api.getBalances(address),
    ]);
    const version = JSON.stringify([newest.items, newest.total_count, account.balances]);
    if (cached?.version === version) return cached.orders;
    const orders = await listOrderPages(address, { market, limit: PAGE_SIZE }, PAGE_COUNT_MAX);
    const isOneBlock = newest.block_hash === orders.block_hash && account.block_hash === orders.block_hash;
    cached = isOneBlock ? { version, orders } : undefined;
    return orders;
  };
}
