import { applyBookUpdate, ExchangeError, type MarketRules, type wire } from "@kaldera/client";
import { useMemo } from "preact/hooks";
import { usePortfolio } from "../account/portfolio";
import { decodeUnits } from "../format";
import { listPendingOrders, type PendingOrder } from "../state/activity";
import { client, getCatalog, getNetwork, isCurrent, markets } from "../state/node";
import { type Query, useQuery } from "../state/query";
import { type TopicSource, useTopic } from "../state/topic";
import type { PreviewContext } from "./order-preview";
import { listBenchmarks } from "./order-risks";

/** The levels of a side that the stream maintains, and the most that a node returns. */
const STREAM_DEPTH = 50;
const BOOK_DEPTH = 1000;
const TRADE_COUNT = 20;
const ORDER_PAGE_SIZE = 500;
const ORDER_PAGE_COUNT_MAX = 6;
const ORDER_PASS_COUNT_MAX = 3;

type OrderPage = Pick<wire.Page<wire.Order>, "items" | "next_cursor"> & { isInterrupted?: boolean };

/** What the page knows of one market. */
export interface MarketData {
  market: MarketRules;
  /** A side with depthMax levels may have more. */
  book: Query<wire.Levels & { depthMax: number }>;
  /** The orders of the account that the book has. They are incomplete if the page has a next_cursor. */
  pendingOrders: PendingOrder[];
  ownOrders: Query<OrderPage>;
  overview: Query<wire.Overview>;
}

export function useOverview(symbol: string): Query<wire.Overview> {
  return useTopic(useMemo(() => createOverviewSource(symbol), [symbol]));
}

/** The book goes beyond the stream's levels, at the cost of a read in each block, while those hold less than quantity. */
export function useMarketData(
  market: MarketRules,
  address: string | undefined,
  overview: Query<wire.Overview>,
  quantity: bigint | "all",
): MarketData {
  const { symbol } = market;
  const bestLevels = useTopic(useMemo(() => createBookSource(symbol), [symbol]));
  const needsDepth = [bestLevels.data?.bids, bestLevels.data?.asks].some(
    (levels) => levels?.length === STREAM_DEPTH && (quantity === "all" || sumQuantities(levels) < quantity),
  );
  const allLevels = useQuery(
    async () => (needsDepth ? client.api.getBook(symbol, BOOK_DEPTH) : undefined),
    [symbol, needsDepth],
    { intervalMs: needsDepth ? 0 : undefined },
  );
  const { data: orders, error } = useOwnOrders(address, symbol);
  const ownOrders = { data: orders && { ...orders, items: orders.items.filter(({ type }) => type !== "stop") }, error };
  const [levels, depthMax] = allLevels.data ? [allLevels.data, BOOK_DEPTH] : [bestLevels.data, STREAM_DEPTH];
  const book = { data: levels && { ...levels, depthMax }, error: allLevels.error ?? bestLevels.error };
  return { market, book, ownOrders, overview, pendingOrders: listPendingOrders(address, market.id) };
}

export function buildPreviewContext(
  { market, book, ownOrders, overview, pendingOrders }: MarketData,
  available?: string,
): PreviewContext {
  const getParameter = (name: string): bigint => BigInt(getNetwork().parameters[name] ?? 0);
  const referencePrice = markets.value.find(({ symbol }) => symbol === market.symbol)?.reference_price;
  const isLoaded = [book, ownOrders, overview].every(({ data, error }) => data && !error);
  return {
    market,
    book: book.data ?? { bids: [], asks: [] },
    ownOrders: ownOrders.data?.items ?? [],
    pendingOrders,
    benchmarks: listBenchmarks(overview.data?.trades ?? [], getBlockTimeMs(overview.data), referencePrice),
    isComplete:
      isLoaded && isCurrent.value && !ownOrders.data?.next_cursor && overview.data?.history?.complete !== false,
    available: available === undefined ? undefined : decodeUnits(available),
    makerFeeBasisPoints: getParameter("maker_fee_basis_points"),
    takerFeeBasisPoints: getParameter("taker_fee_basis_points"),
    priceBandBasisPoints: getParameter("price_band_basis_points"),
  };
}

export function getBlockTimeMs(overview: wire.Overview | undefined): number {
  return overview?.tickers[0]?.timestamp_ms ?? 0;
}

/** An account with more orders than its portfolio lists costs a read after each change. */
function useOwnOrders(address: string | undefined, symbol: string): Query<OrderPage> {
  const { data: portfolio, error } = usePortfolio(address);
  const account = portfolio?.next_cursor ? address : undefined;
  const read = useQuery(async () => (account ? listOrders(account, symbol) : undefined), [account, symbol], {
    account,
    needsRetry: isListInterrupted,
  });
  if (!address) return { data: { items: [] } };
  const items = portfolio?.open_orders.filter(({ market }) => market === symbol);
  return { data: read.data ?? (items && { items, next_cursor: portfolio?.next_cursor }), error: error ?? read.error };
}

function isListInterrupted(orders: OrderPage | undefined): boolean {
  return orders?.isInterrupted === true;
}

/** Joins up to ORDER_PAGE_COUNT_MAX pages of one block's open orders. The result has the cursor of the last page. */
export async function listOrders(address: string, market: string, passCount = 1): Promise<OrderPage> {
  const joined: OrderPage = { items: [] };
  let blockHash: string | undefined;
  for (let pageCount = 0; pageCount < ORDER_PAGE_COUNT_MAX; pageCount++) {
    const query = { market, limit: ORDER_PAGE_SIZE, cursor: joined.next_cursor };
    const page = await client.api.listAccountRecords(address, "orders", query).catch((error: unknown) => {
      if (error instanceof ExchangeError && error.code === "cursor_expired") return undefined;
      throw error;
    });
    blockHash ??= page?.block_hash;
    // A replacement moves an order to the first page, so the pages of two blocks may omit it.
    if (!page || page.block_hash !== blockHash) {
      if (passCount < ORDER_PASS_COUNT_MAX) return listOrders(address, market, passCount + 1);
      return { ...joined, isInterrupted: true };
    }
    joined.items.push(...page.items);
    joined.next_cursor = page.next_cursor;
    if (!page.next_cursor) break;
  }
  return joined;
}

function createBookSource(symbol: string): TopicSource<wire.Levels> {
  return {
    topic: `book:${symbol}`,
    applyMessage: ({ type, book }, previous) =>
      type === "snapshot"
        ? book
        : previous && book && applyBookUpdate(previous, book, getCatalog().getMarket(symbol).coin.decimals),
    loadValue: () => client.api.getBook(symbol, STREAM_DEPTH),
  };
}

function createOverviewSource(symbol: string): TopicSource<wire.Overview> {
  return {
    topic: `overview:${symbol}`,
    applyMessage: ({ overview }) => overview,
    async loadValue() {
      const [trades, tickers] = await Promise.all([
        client.api.listTrades(symbol, { limit: TRADE_COUNT }),
        client.api.listTickers(),
      ]);
      const history = [trades.history, tickers.history].find((coverage) => coverage?.complete === false);
      return { trades: trades.items, tickers: tickers.items, candles: {}, history };
    },
  };
}

function sumQuantities(levels: wire.Level[]): bigint {
  return levels.reduce((sum, [, quantity]) => sum + decodeUnits(quantity), 0n);
}
