import { applyBookUpdate, type MarketRules, type wire } from "@kaldera/client";
import { useMemo } from "preact/hooks";
import { decodeUnits } from "../format";
import { client, getCatalog, getNetwork, isCurrent, markets } from "../state/node";
import { listOrderPages } from "../state/pages";
import { type Query, type TopicSource, useQuery, useTopic } from "../state/query";
import type { PreviewContext } from "./order-preview";
import { listBenchmarks } from "./order-risks";

/** The levels of a side that the stream maintains, and the most that a node returns. */
const STREAM_DEPTH = 50;
const BOOK_DEPTH = 1000;
const TRADE_COUNT = 20;
const ORDER_PAGE_SIZE = 500;
const ORDER_PAGE_COUNT_MAX = 6;

export type Overview = wire.Overview & { height: number };

/** What the page knows of one market. */
export interface MarketData {
  market: MarketRules;
  /** A side with depthMax levels may have more. */
  book: Query<wire.Levels & { depthMax: number }>;
  /** The open orders of the account. They are incomplete if the page has a next_cursor. */
  ownOrders: Query<Pick<wire.Page<wire.Order>, "items" | "next_cursor">>;
  overview: Query<Overview>;
}

export function useOverview(symbol: string): Query<Overview> {
  return useTopic(useMemo(() => createOverviewSource(symbol), [symbol]));
}

/** The book goes beyond the stream's levels, at the cost of a read in each block, while those hold less than quantity. */
export function useMarketData(
  market: MarketRules,
  address: string | undefined,
  overview: Query<Overview>,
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
    { intervalBlocks: needsDepth ? 0 : undefined },
  );
  const ownOrders = useQuery(
    async () =>
      address
        ? listOrderPages(address, { market: symbol, limit: ORDER_PAGE_SIZE }, ORDER_PAGE_COUNT_MAX)
        : { items: [] },
    [address, symbol],
    { account: address },
  );
  const [levels, depthMax] = allLevels.data ? [allLevels.data, BOOK_DEPTH] : [bestLevels.data, STREAM_DEPTH];
  const book = { data: levels && { ...levels, depthMax }, error: allLevels.error ?? bestLevels.error };
  return { market, book, ownOrders, overview };
}

export function buildPreviewContext(
  { market, book, ownOrders, overview }: MarketData,
  available?: string,
): PreviewContext {
  const getParameter = (name: string): bigint => BigInt(getNetwork().parameters[name] ?? 0);
  const referencePrice = markets.value.find(({ symbol }) => symbol === market.symbol)?.reference_price;
  const isLoaded = [book, ownOrders, overview].every(({ data, error }) => data && !error);
  return {
    market,
    book: book.data ?? { bids: [], asks: [] },
    ownOrders: ownOrders.data?.items ?? [],
    benchmarks: listBenchmarks(overview.data?.trades ?? [], getBlockTimeMs(overview.data), referencePrice),
    isComplete: isLoaded && isCurrent.value && !ownOrders.data?.next_cursor,
    available: available === undefined ? undefined : decodeUnits(available),
    makerFeeBasisPoints: getParameter("maker_fee_basis_points"),
    takerFeeBasisPoints: getParameter("taker_fee_basis_points"),
    priceBandBasisPoints: getParameter("price_band_basis_points"),
  };
}

export function getBlockTimeMs(overview: Overview | undefined): number {
  return overview?.tickers[0]?.timestamp_ms ?? 0;
}

function createBookSource(symbol: string): TopicSource<wire.Levels> {
  return {
    async *watchValues(signal) {
      const priceDecimals = getCatalog().getMarket(symbol).coin.decimals;
      let levels: wire.Levels = { bids: [], asks: [] };
      for await (const { type, book } of client.stream.followTopic(`book:${symbol}`, { signal })) {
        if (book) yield (levels = type === "snapshot" ? book : applyBookUpdate(levels, book, priceDecimals));
      }
    },
    loadValue: () => client.api.getBook(symbol, STREAM_DEPTH),
  };
}

function createOverviewSource(symbol: string): TopicSource<Overview> {
  return {
    async *watchValues(signal) {
      for await (const { overview, height } of client.stream.followTopic(`overview:${symbol}`, { signal })) {
        if (overview) yield { ...overview, height };
      }
    },
    async loadValue() {
      const [trades, tickers] = await Promise.all([
        client.api.listTrades(symbol, { limit: TRADE_COUNT }),
        client.api.listTickers(),
      ]);
      return { trades: trades.items, tickers: tickers.items, candles: {}, height: trades.height };
    },
  };
}

function sumQuantities(levels: wire.Level[]): bigint {
  return levels.reduce((sum, [, quantity]) => sum + decodeUnits(quantity), 0n);
}
