import { BadRequest, HistoryIncomplete } from "../errors.js";
import type { PageQuery } from "../node/api.js";
import type * as wire from "../wire/index.js";

const DEFAULT_LIMIT = 100;
const PAGE_ITEMS_MAX = 1000;
const PAGES_MAX = 1000;

export type PageFetcher<T> = (query: PageQuery) => Promise<wire.Page<T>>;

/** A list of the history store, which a node returns newest first. */
export interface HistorySource<T> {
  fetchPage: PageFetcher<T>;
  locateItem: (item: T) => Pick<wire.Inclusion, "height" | "timestamp_ms">;
  /** Selects items by a field for which the node has no query parameter. */
  matchesItem?: (item: T) => boolean;
}

export async function* iteratePages<T>(
  fetchPage: PageFetcher<T>,
  firstPageSize = PAGE_ITEMS_MAX,
): AsyncGenerator<wire.Page<T>> {
  let query: PageQuery = { limit: Math.min(firstPageSize, PAGE_ITEMS_MAX) };
  for (let pageCount = 0; pageCount < PAGES_MAX; pageCount++) {
    const page = await fetchPage(query);
    yield page;
    if (!page.next_cursor) return;
    query = { limit: PAGE_ITEMS_MAX, cursor: page.next_cursor };
  }
  throw new BadRequest(`the list has more than ${PAGES_MAX} pages; pass a later since, or page through client.api`);
}

/**
 * Applies CCXT's paging rules: the result is oldest first, and holds the first limit items from
 * since, or the newest limit items without since. It throws if the node lacks a block in that range.
 */
export async function collectHistory<T>(source: HistorySource<T>, since?: number, limit = DEFAULT_LIMIT): Promise<T[]> {
  if (!Number.isInteger(limit) || limit < 1) throw new BadRequest(`limit is ${limit}, expected a positive integer`);
  const newestFirst: T[] = [];
  const missing: wire.HeightRange[] = [];
  const buildResult = (firstHeight: number): T[] => {
    const gap = missing.find((range) => range.to >= firstHeight);
    if (gap) throw new HistoryIncomplete(`the node is still indexing blocks ${gap.from} to ${gap.to}; retry later`);
    return newestFirst.reverse().slice(0, limit);
  };
  for await (const page of iteratePages(source.fetchPage, limit)) {
    missing.push(...(page.history?.missing ?? []));
    for (const item of page.items) {
      const { height, timestamp_ms } = source.locateItem(item);
      if (since !== undefined && timestamp_ms < since) return buildResult(height);
      if (source.matchesItem?.(item) ?? true) newestFirst.push(item);
      if (since === undefined && newestFirst.length === limit) return buildResult(height);
    }
    // Only the oldest limit items can be in the result.
    newestFirst.splice(0, newestFirst.length - limit);
  }
  return buildResult(0);
}
