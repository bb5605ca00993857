import type { AccountQuery, wire } from "@kaldera/client";
import { client } from "./node";

/** Joins up to pageCountMax pages of orders. The result has the block and the cursor of the last page. */
export async function listOrderPages(
  address: string,
  query: AccountQuery,
  pageCountMax: number,
): Promise<wire.Page<wire.Order>> {
  const page = await client.api.listAccountRecords(address, "orders", query);
  if (!page.next_cursor || pageCountMax === 1) return page;
  const rest = await listOrderPages(address, { ...query, cursor: page.next_cursor }, pageCountMax - 1);
  return { ...rest, items: [...page.items, ...rest.items] };
}
