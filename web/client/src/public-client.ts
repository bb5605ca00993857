import { applyBookUpdate } from "./ccxt/book.js";
import {
  convertBook,
  convertCandle,
  convertMarket,
  convertMessages,
  convertTicker,
  convertTrade,
} from "./ccxt/convert.js";
import { collectHistory, type HistorySource } from "./ccxt/paging.js";
import type { Market, OHLCV, OrderBook, StreamEvent, Ticker, Trade } from "./ccxt/structures.js";
import { BadRequest, HistoryIncomplete, KalderaError } from "./errors.js";
import { NodeApi } from "./node/api.js";
import { NodePool, type PoolOptions } from "./node/pool.js";
import { NodeStream, type ResumeOptions, type WatchOptions } from "./node/stream.js";
import { Catalog, type MarketRules } from "./protocol/catalog.js";
import type * as wire from "./wire/index.js";

export interface PublicClientOptions extends PoolOptions {
  /** If set, a node that reports another custody address is refused, so it cannot redirect deposits. */
  custodyAddress?: string;
  /** A stream that is silent for this long reconnects to the next node. */
  streamIdleTimeoutMs?: number;
}

/** The constants of a network that transactions are built from. */
export interface NetworkRules {
  chainId: string;
  custodyAddress: string;
  catalog: Catalog;
}

/** Reads and streams market data. It needs no key. */
export class PublicClient {
  /** The node's own routes, for everything that CCXT has no method for. */
  readonly api: NodeApi;
  /** The node's own topics. */
  readonly stream: NodeStream;
  protected readonly pool: NodePool;
  readonly #expectedCustodyAddress: string | undefined;
  #network: Promise<NetworkRules> | undefined;

  constructor(options: PublicClientOptions) {
    this.pool = new NodePool(options);
    this.api = new NodeApi(this.pool);
    this.stream = new NodeStream(this.pool, options.streamIdleTimeoutMs);
    this.#expectedCustodyAddress = options.custodyAddress?.toLowerCase();
  }

  /** Fetches the network's constants on the first call, and again only after a failure. */
  loadNetwork(): Promise<NetworkRules> {
    return (this.#network ??= this.#fetchNetwork().catch((error: unknown) => {
      this.#network = undefined;
      throw error;
    }));
  }

  async fetchMarkets(): Promise<Market[]> {
    return (await this.api.listMarkets()).items.map(convertMarket);
  }

  /** Returns the markets by symbol. No other method needs this call first. */
  async loadMarkets(): Promise<Record<string, Market>> {
    return Object.fromEntries((await this.fetchMarkets()).map((market) => [market.symbol, market]));
  }

  async fetchTickers(symbols?: string[]): Promise<Record<string, Ticker>> {
    const { catalog } = await this.loadNetwork();
    const markets = symbols?.map((symbol) => catalog.getMarket(symbol)) ?? catalog.markets;
    const tickers: Record<string, Ticker> = {};
    for (const ticker of (await this.api.listTickers()).items) {
      const market = markets.find(({ symbol }) => symbol === ticker.market);
      if (market) tickers[market.symbol] = convertTicker(ticker, market.coin.decimals);
    }
    return tickers;
  }

  async fetchTicker(symbol: string): Promise<Ticker> {
    const [ticker] = Object.values(await this.fetchTickers([symbol]));
    if (!ticker) throw new KalderaError(`the node returned no ticker for market ${symbol}`);
    return ticker;
  }

  async fetchOrderBook(symbol: string, limit?: number): Promise<OrderBook> {
    const book = await this.api.getBook((await this.loadMarketRules(symbol)).symbol, limit);
    return convertBook(book.market, book, book);
  }

  async fetchTrades(symbol: string, since?: number, limit?: number): Promise<Trade[]> {
    const market = await this.loadMarketRules(symbol);
    const source: HistorySource<wire.Trade> = {
      fetchPage: (query) => this.api.listTrades(market.symbol, query),
      locateItem: (trade) => trade,
    };
    return (await this.fetchHistory(source, since, limit)).map(convertTrade);
  }

  /** An interval without trades has no candle. */
  async fetchOHLCV(
    symbol: string,
    timeframe: wire.CandleInterval = "1m",
    since?: number,
    limit?: number,
  ): Promise<OHLCV[]> {
    const market = await this.loadMarketRules(symbol);
    const source: HistorySource<wire.Candle> = {
      fetchPage: (query) => this.api.listCandles(market.symbol, { ...query, interval: timeframe, from_ms: since }),
      // A candle names no block, so it may depend on any missing one.
      locateItem: (candle) => ({ height: 0, timestamp_ms: candle.open_time_ms }),
    };
    return (await this.fetchHistory(source, since, limit)).map(convertCandle);
  }

  /** Yields the best 50 levels of each side after every change, fork and reconnection. */
  async *watchOrderBook(symbol: string, options?: WatchOptions): AsyncGenerator<OrderBook, void> {
    const market = await this.loadMarketRules(symbol);
    let levels: wire.Levels = { bids: [], asks: [] };
    for await (const message of this.stream.followTopic(`book:${market.symbol}`, options)) {
      if (!message.book) continue;
      levels = message.type === "snapshot" ? message.book : applyBookUpdate(levels, message.book, market.coin.decimals);
      yield convertBook(market.symbol, levels, message);
    }
  }

  async *watchTrades(symbol: string, options?: ResumeOptions): AsyncGenerator<StreamEvent<Trade>, void> {
    const market = await this.loadMarketRules(symbol);
    const messages = this.stream.resumeTopic(`trades:${market.symbol}`, options);
    yield* convertMessages(messages, (message) => message.trades?.map(convertTrade));
  }

  watchBlocks(options?: ResumeOptions): AsyncGenerator<StreamEvent<wire.Block>, void> {
    return convertMessages(this.stream.resumeTopic("blocks", options), ({ block }) => block && [block]);
  }

  /** Ends every stream and stops tracking transactions. Those already submitted may still execute. */
  close(): void {
    this.pool.close();
  }

  protected async loadMarketRules(symbol: string): Promise<MarketRules> {
    return (await this.loadNetwork()).catalog.getMarket(symbol);
  }

  protected async fetchHistory<T>(source: HistorySource<T>, since?: number, limit?: number): Promise<T[]> {
    try {
      return await collectHistory(source, since, limit);
    } catch (error) {
      if (error instanceof HistoryIncomplete) this.pool.reportFailure(this.pool.currentUrl);
      throw error;
    }
  }

  async #fetchNetwork(): Promise<NetworkRules> {
    const { chain_id: chainId, custody_address: custodyAddress, catalog } = await this.api.getNetwork();
    const expected = this.#expectedCustodyAddress ?? custodyAddress;
    if (custodyAddress !== expected) {
      throw new BadRequest(
        `node ${this.pool.currentUrl} reports custody address ${custodyAddress}, expected ${expected}`,
      );
    }
    return { chainId, custodyAddress, catalog: new Catalog(catalog) };
  }
}
