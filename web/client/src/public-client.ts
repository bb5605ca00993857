import { FINALITY_DEPTH } from "./proof/header.js";
import type { HistoryArguments, HistoryRange, NoParams, Optional } from "./ccxt/arguments.js";
import {
  isPresent,
  parseDuration,
  parseFlag,
  parseHistoryRange,
  parseInteger,
  parseParams,
  parseResumeOptions,
  parseTimeframe,
  parseWatchOptions,
  requireList,
} from "./ccxt/arguments.js";
import { applyBookUpdate } from "./ccxt/book.js";
import { listCapabilities } from "./ccxt/capabilities.js";
import {
  convertBook,
  convertCandle,
  convertList,
  convertMarket,
  convertMessages,
  convertStatus,
  convertTicker,
  convertTrade,
  convertTradingFee,
} from "./ccxt/convert.js";
import {
  type BlockFetcher,
  collectHistory,
  createChainFetcher,
  type HistorySource,
  type PageFetcher,
} from "./ccxt/paging.js";
import { roundToStep } from "./ccxt/precision.js";
import type {
  ExchangeStatus,
  MarkedList,
  Market,
  OHLCV,
  OrderBook,
  StreamEvent,
  Ticker,
  Trade,
  TradingFee,
} from "./ccxt/structures.js";
import {
  BadResponse,
  BadSymbol,
  ExchangeError,
  HistoryIncomplete,
  ignoreNetworkError,
  InvalidOrder,
  NetworkError,
} from "./errors.js";
import { NodeApi } from "./node/api.js";
import { NodePool, type PoolOptions } from "./node/pool.js";
import { computeRetryDelayMs, retryDeclinedRead, waitForDelay } from "./node/retry.js";
import { isSelectable } from "./node/status.js";
import { NodeStream, type ResumeOptions, type WatchOptions } from "./node/stream.js";
import type { TrackerOptions } from "./delivery/tracker.js";
import type { Decimal } from "./protocol/amount.js";
import { EvmVerifier } from "./proof/evm.js";
import { openListings, verifyListings } from "./proof/receipt.js";
import { type AssetRules, Catalog, type MarketRules } from "./protocol/catalog.js";
import type * as wire from "./wire/index.js";

const DEFAULT_RETRY_DELAY_MS = 500;
const RETRY_DELAY_MS_MAX = 86_400_000;
const DEFAULT_SUBMIT_TIMEOUT_MS = 30_000;
const DEFAULT_CREDIT_TIMEOUT_MS = 10_000;
const DEFAULT_OPEN_REQUESTS_MAX = 256;

export interface PublicClientOptions extends PoolOptions {
  /** A stream that is silent for this long reconnects to the next node. */
  streamIdleTimeoutMs?: number;
  /** The delay before a retry once every node has failed. It doubles, up to eight times this value. */
  pollIntervalMs?: number;
  /** For how long a transaction is offered to nodes that decline it as overloaded. */
  submitTimeoutMs?: number;
  /** For how long a call other than a cancel or a withdrawal waits, unsigned, until a node has capacity. */
  creditTimeoutMs?: number;
  /** Without a stream, transactions share a request beyond this number. A browser has six HTTP/1.1 connections. */
  openRequestsMax?: number;
}

/** The constants of a network that transactions are built from. */
export interface NetworkRules {
  chainId: string;
  custodyAddress: string;
  catalog: Catalog;
  /** Adds to catalog the tokens and markets that were listed since. */
  loadListings: () => Promise<void>;
}

/** Reads and streams market data. It needs no key. */
export class PublicClient {
  /** The node's own routes, for everything that CCXT has no method for. */
  readonly api: NodeApi;
  /** The node's own topics. */
  readonly stream: NodeStream;
  /** Whether this client has each of CCXT's unified methods. */
  readonly has = listCapabilities(this);
  /** The result of the last loadMarkets. */
  markets: Record<string, Market> | undefined;
  protected readonly pool: NodePool;
  protected readonly trackerOptions: TrackerOptions;
  #network: Promise<NetworkRules> | undefined;
  /** The catalog of #network, for the synchronous methods. */
  #catalog: Catalog | undefined;
  #marketsRequest: Promise<wire.Page<wire.Market>> | undefined;
  #listingsRequest: Promise<void> | undefined;

  constructor(options: PublicClientOptions) {
    parseParams(options, [
      "urls",
      "timeoutMs",
      "networkId",
      "trustNodes",
      "custodyAddress",
      "evmProvider",
      "handoverStorage",
      "streamIdleTimeoutMs",
      "pollIntervalMs",
      "submitTimeoutMs",
      "creditTimeoutMs",
      "openRequestsMax",
    ]);
    this.trackerOptions = {
      firstDelayMs:
        parseDuration("pollIntervalMs", options.pollIntervalMs, RETRY_DELAY_MS_MAX) ?? DEFAULT_RETRY_DELAY_MS,
      submitTimeoutMs: parseInteger("submitTimeoutMs", options.submitTimeoutMs, 0) ?? DEFAULT_SUBMIT_TIMEOUT_MS,
      creditTimeoutMs: parseDuration("creditTimeoutMs", options.creditTimeoutMs) ?? DEFAULT_CREDIT_TIMEOUT_MS,
      openRequestsMax: parseInteger("openRequestsMax", options.openRequestsMax, 1) ?? DEFAULT_OPEN_REQUESTS_MAX,
    };
    parseFlag("trustNodes", options.trustNodes);
    this.pool = new NodePool({ ...options, timeoutMs: parseDuration("timeoutMs", options.timeoutMs) });
    this.api = new NodeApi(this.pool);
    this.stream = new NodeStream(this.pool, parseDuration("streamIdleTimeoutMs", options.streamIdleTimeoutMs));
  }

  /** Fetches the network's constants on the first call, and again only after a failure. */
  loadNetwork(): Promise<NetworkRules> {
    return (this.#network ??= this.#fetchNetwork().catch((error: unknown) => {
      this.#network = undefined;
      throw error;
    }));
  }

  /** Says whether the exchange pays, and if not, why. */
  async fetchStatus(params?: NoParams): Promise<ExchangeStatus> {
    parseParams(params);
    return convertStatus(await this.api.getStatus());
  }

  /** Compares custody's coins with what it owes, and with the least bond that a theft would forfeit. */
  fetchReserves(): Promise<wire.Reserves> {
    return this.api.getReserves();
  }

  /** Also updates the rules in the catalog of loadNetwork, which votes can change. */
  async fetchMarkets(params?: NoParams): Promise<Market[]> {
    parseParams(params);
    return (await this.#fetchMarketRules((await this.loadNetwork()).catalog)).map(convertMarket);
  }

  /** Returns the markets by symbol, and always reloads them. Only the precision helpers need this call first. */
  async loadMarkets(_reload?: Optional<boolean>, params?: NoParams): Promise<Record<string, Market>> {
    this.markets = Object.fromEntries((await this.fetchMarkets(params)).map((market) => [market.symbol, market]));
    return this.markets;
  }

  async fetchTradingFees(params?: NoParams): Promise<Record<string, TradingFee>> {
    const markets = await this.fetchMarkets(params);
    return Object.fromEntries(markets.map((market) => [market.symbol, convertTradingFee(market)]));
  }

  async fetchTradingFee(symbol: string, params?: NoParams): Promise<TradingFee> {
    const fee = (await this.fetchTradingFees(params))[(await this.loadMarketRules(symbol)).symbol];
    if (!fee) throw new BadResponse(`the node returned no market ${symbol}`);
    return fee;
  }

  /** Truncates amount to the lot size. */
  amountToPrecision(symbol: string, amount: Decimal | number): Decimal {
    const { lotSize, token } = this.#getLoadedCatalog().getMarket(symbol);
    const result = roundToStep(amount, lotSize, token.decimals, "truncate");
    if (result === "0") throw new InvalidOrder(`amount ${amount} is below the lot size of ${symbol}`);
    return result;
  }

  /** Rounds price to the nearest tick. */
  priceToPrecision(symbol: string, price: Decimal | number): Decimal {
    const result = this.#roundToTick(symbol, price, "round");
    if (result === "0") throw new InvalidOrder(`price ${price} is below half the tick size of ${symbol}`);
    return result;
  }

  costToPrecision(symbol: string, cost: Decimal | number): Decimal {
    return this.#roundToTick(symbol, cost, "truncate");
  }

  feeToPrecision(symbol: string, fee: Decimal | number): Decimal {
    return this.#roundToTick(symbol, fee, "round");
  }

  /** Rounds amount to the nearest base unit. */
  currencyToPrecision(code: string, amount: Decimal | number): Decimal {
    return roundToStep(amount, 1n, this.#getLoadedCatalog().getAsset(code).decimals, "round");
  }

  async fetchTickers(symbols?: Optional<string[]>, params?: NoParams): Promise<Record<string, Ticker>> {
    parseParams(params);
    const { catalog } = await this.loadNetwork();
    const markets = isPresent(symbols)
      ? await Promise.all(requireList("symbols", symbols).map((symbol) => this.loadMarketRules(symbol)))
      : catalog.markets;
    const tickers: Record<string, Ticker> = {};
    const page = await this.api.listTickers();
    if (!isPresent(symbols) && page.items.length > catalog.markets.length) await this.#loadListings(catalog);
    for (const ticker of page.items) {
      const market = markets.find(({ symbol }) => symbol === ticker.market);
      if (market) tickers[market.symbol] = convertTicker(ticker, market.coin.decimals, page);
    }
    return tickers;
  }

  async fetchTicker(symbol: string, params?: NoParams): Promise<Ticker> {
    const [ticker] = Object.values(await this.fetchTickers([symbol], params));
    if (!ticker) throw new BadResponse(`the node returned no ticker for market ${symbol}`);
    return ticker;
  }

  async fetchOrderBook(symbol: string, limit?: Optional<number>, params?: NoParams): Promise<OrderBook> {
    parseParams(params);
    const book = await this.api.getBook((await this.loadMarketRules(symbol)).symbol, parseInteger("limit", limit, 1));
    return convertBook(book.market, book, book);
  }

  async fetchTrades(symbol: string, ...selection: HistoryArguments): Promise<MarkedList<Trade>> {
    const market = await this.loadMarketRules(symbol);
    const source: HistorySource<wire.Trade> = {
      fetchPage: (query) => this.api.listTrades(market.symbol, query),
      locateItem: (trade) => trade,
    };
    return convertList(await this.fetchHistory(source, parseHistoryRange(selection)), convertTrade);
  }

  /** An interval without trades has no candle. */
  async fetchOHLCV(
    symbol: string,
    timeframe?: Optional<wire.CandleInterval>,
    ...selection: HistoryArguments
  ): Promise<MarkedList<OHLCV>> {
    const [interval, range] = [parseTimeframe(timeframe), parseHistoryRange(selection)];
    const market = await this.loadMarketRules(symbol);
    const source: HistorySource<wire.Candle> = {
      fetchPage: (query) => this.api.listCandles(market.symbol, { ...query, interval, from_ms: range.since }),
      // A candle names no block, so it may depend on any missing one.
      locateItem: (candle) => ({ height: 0, timestamp_ms: candle.open_time_ms }),
    };
    return convertList(await this.fetchHistory(source, range), convertCandle);
  }

  /** Yields the ticker at first, and after every block that changes it. */
  async *watchTicker(
    symbol: string,
    options?: Optional<WatchOptions>,
    ...extra: never[]
  ): AsyncGenerator<Ticker, void> {
    await this.loadMarketRules(symbol);
    let previous: string | undefined;
    const encodeTicker = ({ info, stale, incomplete }: Ticker): string =>
      JSON.stringify({ ...info, timestamp_ms: undefined, stale, incomplete });
    const readTicker = (): Promise<Ticker> => this.fetchTicker(symbol);
    for await (const ticker of this.watchValue("blocks", parseWatchOptions(options, extra), readTicker, encodeTicker)) {
      const current = encodeTicker(ticker);
      if (current !== previous) yield ticker;
      previous = current;
    }
  }

  /** Yields the best 50 levels of each side after every change, fork and reconnection. */
  async *watchOrderBook(
    symbol: string,
    options?: Optional<WatchOptions>,
    ...extra: never[]
  ): AsyncGenerator<OrderBook, void> {
    const market = await this.loadMarketRules(symbol);
    let levels: wire.Levels | undefined;
    let wasStale: boolean | undefined;
    for await (const message of this.stream.followTopic(`book:${market.symbol}`, parseWatchOptions(options, extra))) {
      const { type, book, stale } = message;
      // A snapshot follows both.
      if (type === "subscribed" || type === "rollback") levels = undefined;
      if (book) levels = type === "snapshot" ? book : levels && applyBookUpdate(levels, book, market.coin.decimals);
      if (!levels || (!book && stale === wasStale)) continue;
      wasStale = stale;
      yield convertBook(market.symbol, levels, message);
    }
  }

  async *watchTrades(
    symbol: string,
    options?: Optional<ResumeOptions>,
    ...extra: never[]
  ): AsyncGenerator<StreamEvent<Trade>, void> {
    const market = await this.loadMarketRules(symbol);
    const messages = this.stream.resumeTopic(`trades:${market.symbol}`, parseResumeOptions(options, extra));
    yield* convertMessages(messages, (message) => message.trades?.map(convertTrade));
  }

  watchBlocks(options?: ResumeOptions): AsyncGenerator<StreamEvent<wire.Block>, void> {
    return convertMessages(
      this.stream.resumeTopic("blocks", parseResumeOptions(options, [])),
      ({ block }) => block && [block],
    );
  }

  /** Ends every stream and stops tracking transactions. Those already submitted may still execute. */
  close(): void {
    this.pool.close();
  }

  protected async loadMarketRules(symbol: string): Promise<MarketRules> {
    return this.#findInCatalog((catalog) => catalog.getMarket(symbol));
  }

  protected async loadAssetRules(code: string): Promise<AssetRules> {
    return this.#findInCatalog((catalog) => catalog.getAsset(code));
  }

  /** Returns the catalog with the rules that are in force now. */
  protected async refreshCatalog(): Promise<Catalog> {
    const { catalog } = await this.loadNetwork();
    await this.#fetchMarketRules(catalog);
    return catalog;
  }

  /** Makes later reads reflect block height, even if they fail over to a node that lags. */
  protected raiseHeightMin(height: number): void {
    this.api.heightMin = Math.max(this.api.heightMin, height);
  }

  /** Makes later reads reflect the block at height. If it is final, no read comes from a branch that it has replaced. */
  protected observeInclusion({ height, final }: Pick<wire.Inclusion, "height" | "final">): void {
    if (final) this.api.finalCallHeight = Math.max(this.api.finalCallHeight, height);
    this.raiseHeightMin(final ? height + FINALITY_DEPTH : height);
  }

  /** Repeats a read on which a transaction depends while nodes decline it, for up to submitTimeoutMs. */
  protected retryDeclinedRead<T>(read: () => Promise<T>): Promise<T> {
    return retryDeclinedRead(this.trackerOptions, read);
  }

  /**
   * Returns the status and the network of one node that is live and not stale. If there is none, or if a node has
   * halted on a theft, it returns only the status of a node that has answered.
   */
  protected async fetchLiveState(): Promise<{ status: wire.Status; network?: wire.Network }> {
    let outdatedStatus: wire.Status | undefined;
    try {
      return await this.pool.readFromOneNode(async (get, url) => {
        const status = await get<wire.Status>("/v1/status");
        if (isSelectable(status)) {
          if (status.state !== "live") return { status };
          // min_height excludes the genesis values of a node that has restarted between the two reads.
          const network = await get<wire.Network>(`/v1/network?min_height=${status.height}`);
          if (!network.stale) return { status, network };
          status.stale = true;
        }
        outdatedStatus ??= status;
        this.pool.reportFailure(url);
        throw new NetworkError("the node is not live");
      });
    } catch (error) {
      if (outdatedStatus) return { status: outdatedStatus };
      throw error;
    }
  }

  /** Yields the result of read at first, and after every update, fork and reconnection of topic, and if it differs at a progress message. */
  protected async *watchValue<T>(
    topic: string,
    options: WatchOptions,
    read: () => Promise<T>,
    encodeContent: (value: T) => string,
  ): AsyncGenerator<T, void> {
    const isStopped = (): boolean => options.signal?.aborted === true || this.pool.closeSignal.aborted;
    // A read may reach a node on an orphaned branch, and some changes, such as a claim of fees, have no update.
    let [headHeight, previousContent] = [0, ""];
    try {
      for await (const message of this.stream.followTopic(topic, options)) {
        // A fork ends above the branch that it replaces.
        this.raiseHeightMin(message.type === "rollback" ? headHeight + 1 : message.height);
        if (message.type !== "rollback") headHeight = Math.max(headHeight, message.height);
        let value: T | undefined;
        for (let roundCount = 1; value === undefined; roundCount++) {
          if (isStopped()) return;
          // The network has the key that verifies heights.
          value = await this.loadNetwork()
            .then(read)
            .catch(async (error: unknown) => {
              ignoreNetworkError(error);
              return void (await waitForDelay(computeRetryDelayMs(this.trackerOptions, roundCount, error)));
            });
        }
        const content = encodeContent(value);
        const hasChanged = content !== previousContent;
        previousContent = content;
        if (message.type !== "progress" || hasChanged) yield value;
      }
    } catch (error) {
      if (!isStopped()) throw error;
    }
  }

  protected readonly fetchBlocks: BlockFetcher = (heightMin, count) =>
    this.pool.get(`/v1/blocks?limit=${count}&min_height=${heightMin}`);

  /** A long list exceeds a node's rate limit. Starting it again would too, so a declined page is repeated by itself. */
  protected retryLaterPages<T>(fetchPage: PageFetcher<T>): PageFetcher<T> {
    return (query) => (query.cursor ? this.retryDeclinedRead(() => fetchPage(query)) : fetchPage(query));
  }

  protected async fetchHistory<T>(source: HistorySource<T>, range: HistoryRange): Promise<MarkedList<T>> {
    if ((range.until ?? Infinity) < (range.since ?? 0)) return [];
    // to_ms only saves pages: collectHistory applies until itself.
    const to_ms = range.until === undefined ? undefined : range.until + 1;
    for (let attemptCount = 1; ; attemptCount++) {
      const url = this.pool.currentUrl;
      const fetchPage = this.retryLaterPages(createChainFetcher(source, this.fetchBlocks));
      try {
        return await collectHistory({ ...source, fetchPage: (query) => fetchPage({ ...query, to_ms }) }, range);
      } catch (error) {
        if (!(error instanceof HistoryIncomplete)) throw error;
        this.pool.reportFailure(url);
        if (attemptCount >= this.pool.nodeCount) throw error;
      }
    }
  }

  /** Asks the nodes for new listings before it reports an unknown symbol. */
  async #findInCatalog<T>(find: (catalog: Catalog) => T): Promise<T> {
    const { catalog } = await this.loadNetwork();
    try {
      return find(catalog);
    } catch (error) {
      if (!(error instanceof BadSymbol)) throw error;
    }
    await this.#loadListings(catalog);
    return this.findInRefreshedCatalog(catalog, find);
  }

  /** Calls find, and adds to a BadSymbol why catalog cannot have any listing. */
  protected findInRefreshedCatalog<T>(catalog: Catalog, find: (catalog: Catalog) => T): T {
    try {
      return find(catalog);
    } catch (error) {
      const { network, needsListingReceipts, evmEndpoint } = this.pool.trust;
      if (!(error instanceof BadSymbol && network?.evm && needsListingReceipts && !evmEndpoint)) throw error;
      throw new BadSymbol(`${error.message}; a listing counts only with the option evmProvider, which proves it`);
    }
  }

  /** Concurrent calls share their requests. */
  #loadListings(catalog: Catalog): Promise<void> {
    return (this.#listingsRequest ??= this.api
      .getNetwork()
      .then((reported) => this.#adoptListings(catalog, reported))
      .finally(() => (this.#listingsRequest = undefined)));
  }

  /** With a network id, a listing that no node proves stays unknown. The newest have a receipt after the next checkpoint. */
  async #adoptListings(catalog: Catalog, reported: wire.Network): Promise<void> {
    const { network, needsListingReceipts } = this.pool.trust;
    if (
      !catalog.isExtendedBy(reported.catalog) ||
      reported.genesis_hash !== (network?.genesisHash ?? reported.genesis_hash)
    ) {
      return;
    }
    const listed =
      network && needsListingReceipts
        ? await this.pool
            .readFromOneNode(async (get) => {
              const receipt = await get<wire.ListingReceipt>("/v1/listings/receipt");
              if (!network.evm) return verifyListings(network, receipt);
              const evm = this.pool.trust.requireEvm();
              await new EvmVerifier(evm.network, evm.endpoint).verifyCheckpoint(receipt.checkpoint, receipt);
              return openListings(network, receipt);
            })
            .catch(() => undefined)
        : reported.catalog;
    if (!listed || !catalog.isExtendedBy(listed)) return;
    catalog.extend(listed);
    network?.catalog.assets.push(...listed.assets.slice(network.catalog.assets.length));
    network?.catalog.markets.push(...listed.markets.slice(network.catalog.markets.length));
  }

  #getLoadedCatalog(): Catalog {
    if (!this.#catalog) throw new ExchangeError("markets are not loaded; await loadMarkets() first");
    return this.#catalog;
  }

  #roundToTick(symbol: string, value: Decimal | number, mode: "round" | "truncate"): Decimal {
    const { tickSize, coin } = this.#getLoadedCatalog().getMarket(symbol);
    return roundToStep(value, tickSize, coin.decimals, mode);
  }

  /** Concurrent calls share one request. */
  async #fetchMarketRules(catalog: Catalog): Promise<wire.Market[]> {
    this.#marketsRequest ??= this.api.listMarkets().finally(() => (this.#marketsRequest = undefined));
    const { items } = await this.#marketsRequest;
    if (items.length > catalog.markets.length) await this.#loadListings(catalog);
    catalog.updateRules(items);
    return items;
  }

  /** Throws if the client's options do not suit the network's ledger. */
  protected checkChain?(chainId: string): void;

  async #fetchNetwork(): Promise<NetworkRules> {
    const reported = await this.api.getNetwork();
    const verified = this.pool.trust.loadNetwork(reported);
    const claimed = { chainId: reported.chain_id, custodyAddress: reported.custody_address, catalog: reported.catalog };
    const { chainId, custodyAddress, catalog } = verified ?? claimed;
    this.checkChain?.(chainId);
    const loaded = (this.#catalog = new Catalog(catalog));
    await this.#adoptListings(loaded, reported);
    // A syncing node serves no markets, and must still forward a cancel. An order fetches the rules again.
    await this.#fetchMarketRules(loaded).catch(ignoreNetworkError);
    return { chainId, custodyAddress, catalog: loaded, loadListings: () => this.#loadListings(loaded) };
  }
}
