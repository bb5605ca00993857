import { BadRequest, ExchangeError, HistoryIncomplete, NetworkError } from "../errors.js";
import type { PageQuery } from "../node/api.js";
import type * as wire from "../wire/index.js";
import type { HistoryRange } from "./arguments.js";
import { markList } from "./convert.js";
import type { ListMarks, MarkedList } from "./structures.js";

const DEFAULT_LIMIT = 100;
const PAGE_ITEMS_MAX = 1000;
const PAGES_MAX = 1000;
const PASSES_MAX = 3;
/** The list of blocks that checks a pass also covers this many blocks after it. */
const LATER_BLOCKS_MAX = 100;

export type PageFetcher<T> = (query: PageQuery) => Promise<wire.Page<T>>;

/** Returns the newest count blocks of a node whose head is at least heightMin. */
export type BlockFetcher = (heightMin: number, count: number) => Promise<wire.Page<wire.Block>>;

/** A list of the history store, which a node returns newest first. */
export interface HistorySource<T> {
  fetchPage: PageFetcher<T>;
  locateItem: (item: T) => Pick<wire.Inclusion, "height" | "timestamp_ms">;
  /** Selects items by a field for which the node has no query parameter. */
  matchesItem?: (item: T) => boolean;
}

function isExpiredCursor(error: unknown): boolean {
  return error instanceof ExchangeError && error.code === "cursor_expired";
}

function throwPageError(error: unknown): never {
  if (!isExpiredCursor(error)) throw error;
  throw new NetworkError("a fork changed the list between two of its pages; retry", { cause: error });
}

export async function* iteratePages<T>(
  fetchPage: PageFetcher<T>,
  firstPageSize = PAGE_ITEMS_MAX,
): AsyncGenerator<wire.Page<T>> {
  let query: PageQuery = { limit: Math.min(firstPageSize, PAGE_ITEMS_MAX) };
  for (let pageCount = 0; pageCount < PAGES_MAX; pageCount++) {
    const page = await fetchPage(query).catch(throwPageError);
    yield page;
    if (!page.next_cursor) return;
    query = { limit: PAGE_ITEMS_MAX, cursor: page.next_cursor };
  }
  throw new BadRequest(`the list has more than ${PAGES_MAX} pages; pass a later since, or page through client.api`);
}

/**
 * Returns the pages that hold the first countMax open orders. A replacement moves an order to the first page, so pages
 * of different blocks may omit it. If no pass reflects one block, the result is that of collectMovingPages.
 */
export async function collectOpenOrderPages(
  fetchPage: PageFetcher<wire.Order>,
  fetchBlocks: BlockFetcher,
  countMax: number,
): Promise<wire.Page<wire.Order>[]> {
  for (let passCount = 0; passCount < PASSES_MAX; passCount++) {
    const pages = await collectPages(fetchPage, countMax, countMax).catch((error: unknown) => {
      if (error instanceof NetworkError && isExpiredCursor(error.cause)) return undefined;
      throw error;
    });
    if (pages?.every((page) => page.block_hash === pages[0]?.block_hash)) return pages;
  }
  return collectMovingPages(fetchPage, fetchBlocks, countMax);
}

/**
 * Reads the list across blocks, and then its first page again, which must hold every order that has moved meanwhile.
 * That page comes first in the result. It is marked stale, because an order of another page may have closed since.
 */
async function collectMovingPages(
  fetchPage: PageFetcher<wire.Order>,
  fetchBlocks: BlockFetcher,
  countMax: number,
): Promise<wire.Page<wire.Order>[]> {
  const pages = await collectPages(fetchPage, countMax, 1);
  const newest = await fetchPage({ limit: PAGE_ITEMS_MAX });
  if (!newest.next_cursor) return [newest];
  // An order after the first cursor has not moved since that cursor was issued.
  const cursor = pages[0]?.next_cursor;
  const unmoved = cursor ? await fetchPage({ limit: 1, cursor }).catch(throwPageError) : undefined;
  if (!unmoved || !newest.items.some(({ id }) => id === unmoved.items[0]?.id)) {
    throw new NetworkError("the open orders change faster than their pages can be read; retry, or pass a symbol");
  }
  await requireOneChain([...pages, newest, unmoved], fetchBlocks);
  return [{ ...newest, stale: true }, ...pages];
}

/** Throws unless each page reflects the previous page's block or a descendant. Only then does no order move backwards. */
async function requireOneChain(pages: wire.AsOf[], fetchBlocks: BlockFetcher): Promise<void> {
  const heights = pages.map(({ height }) => height);
  const heightMax = Math.max(...heights);
  const count = Math.min(heightMax - Math.min(...heights) + LATER_BLOCKS_MAX, PAGE_ITEMS_MAX);
  const hashes = new Set((await fetchBlocks(heightMax, count)).items.map((block) => block.block_hash));
  if (pages.some((page, index) => !hashes.has(page.block_hash) || page.height < (heights[index - 1] ?? 0))) {
    throw new NetworkError("a fork or a lagging node may have hidden records between two pages; retry");
  }
}

/**
 * Returns source's fetcher for one pass. A cursor is an index in a block, so after a fork the next page would repeat
 * some records and omit others. While the cursor is not final, a page must therefore continue the first page's chain.
 */
export function createChainFetcher<T>(source: HistorySource<T>, fetchBlocks: BlockFetcher): PageFetcher<T> {
  let first: wire.AsOf | undefined;
  let cursorHeight = 0;
  return async (query) => {
    const page = await source.fetchPage(query);
    first ??= page;
    if (cursorHeight > first.final_height && page.block_hash !== first.block_hash) {
      await requireOneChain([first, page], fetchBlocks);
    }
    const lastItem = page.items.at(-1);
    if (lastItem !== undefined) cursorHeight = source.locateItem(lastItem).height;
    return page;
  };
}

async function collectPages<T>(
  fetchPage: PageFetcher<T>,
  countMax: number,
  firstPageSize: number,
): Promise<wire.Page<T>[]> {
  const pages: wire.Page<T>[] = [];
  let itemCount = 0;
  for await (const page of iteratePages(fetchPage, firstPageSize)) {
    pages.push(page);
    if ((itemCount += page.items.length) >= countMax) break;
  }
  return pages;
}

/** since bounds a list by itself, so only a list without it has a default limit. */
function resolveLimit({ since, limit }: HistoryRange): number {
  return limit ?? (since === undefined ? DEFAULT_LIMIT : Infinity);
}

/**
 * Applies CCXT's limit to items that are oldest first: it keeps the first ones with since, and otherwise the last.
 * The items of a block share a timestamp, so a caller that pages by time could never reach the rest of a split
 * block. Such a result therefore exceeds limit by that rest. Only a call for the newest limit items is exact.
 */
export function applyLimit<T>(items: T[], getTimestamp: (item: T) => number, range: HistoryRange): T[] {
  const [{ since, until }, limit] = [range, resolveLimit(range)];
  if (since === undefined && until === undefined && range.limit !== undefined) return items.slice(-limit);
  const boundaryItem = items.at(since === undefined ? -limit : limit - 1);
  if (boundaryItem === undefined) return items;
  const boundary = getTimestamp(boundaryItem);
  return items.filter((item) =>
    since === undefined ? getTimestamp(item) >= boundary : getTimestamp(item) <= boundary,
  );
}

/** Returns the items that range selects, oldest first. It throws if the node lacks a block in that range. */
export async function collectHistory<T>(source: HistorySource<T>, range: HistoryRange): Promise<MarkedList<T>> {
  const [{ since, until = Infinity }, limit] = [range, resolveLimit(range)];
  const getTimestamp = (item: T): number => source.locateItem(item).timestamp_ms;
  const isSelected = (item: T): boolean =>
    getTimestamp(item) >= (since ?? 0) && getTimestamp(item) <= until && (source.matchesItem?.(item) ?? true);
  const missing: wire.HeightRange[] = [];
  let items: T[] = [];
  let [firstHeight, stale, truncated] = [0, false, false];
  let prunedUntilMs: number | undefined;
  // The extra item shows whether the last block continues.
  for await (const page of iteratePages(source.fetchPage, limit + 1)) {
    missing.push(...(page.history?.missing ?? []));
    stale ||= page.stale === true;
    prunedUntilMs = page.history?.pruned_until_ms;
    const matches = page.items.filter(isSelected).reverse().concat(items);
    items = applyLimit(matches, getTimestamp, range);
    truncated ||= items.length < matches.length;
    const oldestItem = since === undefined && items.length >= limit ? items[0] : undefined;
    const timestampMin = oldestItem === undefined ? (since ?? 0) : getTimestamp(oldestItem);
    const olderItem = page.items.find((item) => getTimestamp(item) < timestampMin);
    if (olderItem !== undefined) {
      truncated ||= oldestItem !== undefined && Boolean(page.next_cursor);
      firstHeight = source.locateItem(oldestItem ?? olderItem).height;
      break;
    }
  }
  const gap = missing.find(({ to }) => to >= firstHeight);
  if (gap) throw new HistoryIncomplete(`the node is still indexing blocks ${gap.from} to ${gap.to}; retry later`);
  // A caller that pages backwards with until would take an empty result for the start of the history.
  const isPastLastPage = range.until !== undefined && items.length === 0;
  if (prunedUntilMs && (since === undefined ? isPastLastPage : since <= prunedUntilMs)) {
    throw new HistoryIncomplete(`the node has pruned the records up to timestamp ${prunedUntilMs}; pass a later since`);
  }
  // markHistory gives such a list no prunedUntil, although older records may have existed.
  truncated ||= since === undefined && items.length >= limit && Boolean(prunedUntilMs);
  return markHistory(items, getTimestamp, range, markList([], { stale, truncated, prunedUntil: prunedUntilMs }));
}

/** Gives items, which range has selected, the marks of their source. A selection that ends above the pruned time is whole. */
export function markHistory<T>(
  items: T[],
  getTimestamp: (item: T) => number,
  range: HistoryRange,
  { stale, truncated, prunedUntil = 0 }: ListMarks,
): MarkedList<T> {
  const startMs = range.since ?? (items.length >= resolveLimit(range) ? getTimestamp(items[0] as T) : 0);
  return markList(items, { stale, truncated, prunedUntil: startMs <= prunedUntil ? prunedUntil : 0 });
}
