// One page of an account's list. The stream supplies the first page of each list without a filter.

import { type AccountLists, type AccountQuery, ExchangeError, type wire } from "@kaldera/client";
import { useMemo } from "preact/hooks";
import { client } from "../state/node";
import { FOREGROUND_SCHEDULE, type Query, useQuery } from "../state/query";
import { type TopicSource, useTopic } from "../state/topic";
import { usePortfolio } from "./portfolio";

/** That of the stream. */
const PAGE_SIZE = 25;

export type RecordFilter = Pick<AccountQuery, "status" | "market" | "role">;
export type RecordPage<Item> = Pick<wire.Page<Item>, "items" | "next_cursor" | "total_count" | "history">;

export function useRecords<List extends keyof AccountLists>(
  address: string,
  list: List,
  { status, market, role }: RecordFilter,
  cursor: string | undefined,
): Query<RecordPage<AccountLists[List]>> {
  const [needsRead, isOpen] = [Boolean(market ?? role ?? cursor), status === "open"];
  const read = useQuery(
    async () => (needsRead ? loadPage(address, list, { status, market, role, cursor }) : undefined),
    [needsRead, address, list, status, market, role, cursor],
    // The topic of an account lacks the payouts that it receives from others.
    needsRead ? { account: address, ...(role && FOREGROUND_SCHEDULE) } : {},
  );
  const history = useTopic(
    useMemo(
      () => (needsRead || isOpen ? undefined : createHistorySource(address, list)),
      [needsRead, isOpen, address, list],
    ),
  );
  const { data: portfolio, error } = usePortfolio(isOpen ? address : undefined);
  if (needsRead) return { data: read.data, error: read.error };
  if (!isOpen || !portfolio) return isOpen ? { error } : history;
  const items = portfolio.open_orders as AccountLists[List][];
  return { data: { items, next_cursor: portfolio.next_cursor, total_count: portfolio.open_order_count }, error };
}

/** The page of a cursor whose block a fork has replaced is empty, so that the table returns to the previous one. */
export async function loadPage<List extends keyof AccountLists>(
  address: string,
  list: List,
  query: AccountQuery,
): Promise<RecordPage<AccountLists[List]>> {
  const details = list === "orders" || undefined;
  try {
    return await client.api.listAccountRecords(address, list, { ...query, details, limit: PAGE_SIZE });
  } catch (error) {
    if (error instanceof ExchangeError && error.code === "cursor_expired") return { items: [] };
    throw error;
  }
}

function createHistorySource<List extends keyof AccountLists>(
  address: string,
  list: List,
): TopicSource<RecordPage<AccountLists[List]>> {
  const name: keyof AccountLists = list;
  const field = name === "transfers" ? "token_transfers" : name;
  return {
    topic: `history:${address}:${field}`,
    applyMessage: ({ history }) =>
      history && {
        items: (history[field] ?? []) as AccountLists[List][],
        next_cursor: history.next_cursor,
        history: history.coverage,
      },
    isAccountData: true,
    loadValue: () => loadPage(address, list, list === "orders" ? { status: "closed" } : {}),
  };
}
