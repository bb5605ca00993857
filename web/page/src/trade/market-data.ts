import type { MarketRules, wire } from "@kaldera/client";
import { useMemo } from "preact/hooks";
import { decodeUnits } from "../format";
import { client, getNetwork, isCurrent, markets } from "../state/node";
import { type Query, useQuery } from "../state/query";
import type { PreviewContext } from "./order-preview";
import { listBenchmarks } from "./order-risks";
import { createOwnOrdersLoader } from "./own-orders";

/** The most levels of a side that a node returns. */
export const BOOK_DEPTH = 1000;
const TRADE_COUNT = 40;

/** What the page knows of one market. It comes over HTTP, so that it needs no WebSocket. */
export interface MarketData {
  market: MarketRules;
  book: Query<wire.Book>;
  /** The open orders of the account. They are incomplete if the page has a next_cursor. */
  ownOrders: Query<Pick<wire.Page<wire.Order>, "items" | "next_cursor">>;
  /** nowMs is the time of the newest block. */
  trades: Query<{ items: wire.Trade[]; nowMs: number }>;
}

export function useMarketData(market: MarketRules, address: string | undefined): MarketData {
  const { symbol } = market;
  const loadOwnOrders = useMemo(() => address && createOwnOrdersLoader(address, symbol), [address, symbol]);
  const book = useQuery(() => client.api.getBook(symbol, BOOK_DEPTH), [symbol]);
  const ownOrders = useQuery(async () => (loadOwnOrders ? loadOwnOrders() : { items: [] }), [loadOwnOrders]);
  const trades = useQuery(async () => {
    const [{ items }, tickers] = await Promise.all([
      client.api.listTrades(symbol, { limit: TRADE_COUNT }),
      client.api.listTickers(),
    ]);
    return { items, nowMs: tickers.items[0]?.timestamp_ms ?? 0 };
  }, [symbol]);
  return { market, book, ownOrders, trades };
}

export function buildPreviewContext(
  { market, book, ownOrders, trades }: MarketData,
  available?: string,
): PreviewContext {
  const getParameter = (name: string): bigint => BigInt(getNetwork().parameters[name] ?? 0);
  const referencePrice = markets.value.find(({ symbol }) => symbol === market.symbol)?.reference_price;
  const isLoaded = [book, ownOrders, trades].every(({ data, error }) => data && !error);
  return {
    market,
    book: book.data ?? { bids: [], asks: [] },
    ownOrders: ownOrders.data?.items ?? [],
    benchmarks: listBenchmarks(trades.data?.items ?? [], trades.data?.nowMs ?? 0, referencePrice),
    isComplete: isLoaded && isCurrent.value && !ownOrders.data?.next_cursor,
    available: available === undefined ? undefined : decodeUnits(available),
    makerFeeBasisPoints: getParameter("maker_fee_basis_points"),
    takerFeeBasisPoints: getParameter("taker_fee_basis_points"),
    priceBandBasisPoints: getParameter("price_band_basis_points"),
  };
}
