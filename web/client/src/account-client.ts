import {
  convertBalances,
  convertDeposit,
  convertFill,
  convertMessages,
  convertOrder,
  convertPayout,
} from "./ccxt/convert.js";
import { sumFills } from "./ccxt/execution.js";
import { type HistorySource, iteratePages, type PageFetcher } from "./ccxt/paging.js";
import type { Balances, DepositAddress, MyTrade, Order, StreamEvent, Transaction } from "./ccxt/structures.js";
import { NetworkError, OrderNotFound } from "./errors.js";
import { parseAddress } from "./ledger/address.js";
import type { AccountLists, AccountQuery } from "./node/api.js";
import type { ResumeOptions, WatchOptions } from "./node/stream.js";
import { parseOrderId } from "./protocol/order.js";
import { requireCoin } from "./protocol/payment.js";
import { PublicClient, type PublicClientOptions } from "./public-client.js";
import type * as wire from "./wire/index.js";

const DEFAULT_POLL_INTERVAL_MS = 500;

export interface AccountClientOptions extends PublicClientOptions {
  address: string;
  /** The delay between checks of pending transactions, and between retries while no node answers. */
  pollIntervalMs?: number;
}

/** Adds the reads and streams of one account. They are public, so it needs no key. */
export class AccountClient extends PublicClient {
  readonly address: string;
  protected readonly pollIntervalMs: number;
  readonly #topic: string;

  constructor(options: AccountClientOptions) {
    super(options);
    parseAddress(options.address);
    this.address = options.address.toLowerCase();
    this.pollIntervalMs = options.pollIntervalMs ?? DEFAULT_POLL_INTERVAL_MS;
    this.#topic = `account:${this.address}`;
  }

  async fetchBalance(): Promise<Balances> {
    return convertBalances(await this.api.getBalances(this.address));
  }

  async fetchOrder(id: string): Promise<Order> {
    const lookup = await this.api.findOrder(this.address, parseOrderId(id).toString());
    if (!lookup) throw new OrderNotFound(`account ${this.address} has no order with id ${id}`);
    const market = await this.loadMarketRules(lookup.order.market);
    return { ...convertOrder(lookup.order, lookup), ...(await sumFills(lookup, market, this.#createFetcher("fills"))) };
  }

  /** Returns open orders by ascending id, all of them by default. They have no timestamp, so since does not apply. */
  async fetchOpenOrders(symbol?: string, _since?: undefined, limit = Infinity): Promise<Order[]> {
    const fetchPage = this.#createFetcher("orders", { status: "open", market: await this.#resolveSymbol(symbol) });
    const orders: Order[] = [];
    for await (const page of iteratePages(fetchPage, limit)) {
      orders.push(...page.items.map((order) => convertOrder(order, page)));
      if (orders.length >= limit) break;
    }
    return orders.slice(0, limit);
  }

  /** Returns filled, canceled, expired and rejected orders by closing time. */
  async fetchClosedOrders(symbol?: string, since?: number, limit?: number): Promise<Order[]> {
    const fetchPage = this.#createFetcher("orders", { status: "closed", market: await this.#resolveSymbol(symbol) });
    const source: HistorySource<Order> = {
      fetchPage: async (query) => {
        const page = await fetchPage(query);
        return { ...page, items: page.items.map((order) => convertOrder(order, page)) };
      },
      locateItem: (order) => ({ height: order.height, timestamp_ms: order.lastUpdateTimestamp ?? 0 }),
    };
    return this.fetchHistory(source, since, limit);
  }

  async fetchMyTrades(symbol?: string, since?: number, limit?: number): Promise<MyTrade[]> {
    const fetchPage = this.#createFetcher("fills", { market: await this.#resolveSymbol(symbol) });
    return (await this.fetchHistory({ fetchPage, locateItem: (fill) => fill }, since, limit)).map(convertFill);
  }

  async fetchDepositAddress(code: string): Promise<DepositAddress> {
    const { catalog, chainId, custodyAddress } = await this.loadNetwork();
    const asset = catalog.getAsset(code);
    requireCoin(asset);
    return { currency: asset.symbol, network: chainId, address: custodyAddress, tag: `deposit ${this.address}` };
  }

  async fetchDeposits(code?: string, since?: number, limit?: number): Promise<Transaction[]> {
    const { custodyAddress } = await this.loadNetwork();
    const source: HistorySource<wire.Deposit> = {
      fetchPage: this.#createFetcher("deposits"),
      locateItem: (deposit) => deposit,
      matchesItem: await this.#createAssetFilter(code),
    };
    return (await this.fetchHistory(source, since, limit)).map((deposit) => convertDeposit(deposit, custodyAddress));
  }

  /** Returns every payout that debited the balance: withdrawals and refunds of evicted bids. See info.kind. */
  async fetchWithdrawals(code?: string, since?: number, limit?: number): Promise<Transaction[]> {
    const { custodyAddress } = await this.loadNetwork();
    const matchesAsset = await this.#createAssetFilter(code);
    const source: HistorySource<wire.Payout> = {
      fetchPage: this.#createFetcher("payouts"),
      locateItem: (payout) => payout.cause,
      matchesItem: (payout) => payout.kind !== "deposit_refund" && matchesAsset(payout),
    };
    return (await this.fetchHistory(source, since, limit)).map((payout) => convertPayout(payout, custodyAddress));
  }

  /** Yields the balances at first, and after every block, fork and reconnection that may have changed them. */
  async *watchBalance(options?: WatchOptions): AsyncGenerator<Balances, void> {
    for await (const message of this.stream.followTopic(this.#topic, options)) {
      if (message.type === "progress") continue;
      this.raiseHeightMin(message.height);
      const balances = await this.pollUntilDefined(async () => (options?.signal?.aborted ? null : this.fetchBalance()));
      if (balances) yield balances;
    }
  }

  async *watchOrders(symbol?: string, options?: ResumeOptions): AsyncGenerator<StreamEvent<Order>, void> {
    const matchesMarket = await this.#createMarketFilter(symbol);
    yield* convertMessages(this.stream.resumeTopic(this.#topic, options), (message) =>
      message.account?.orders?.filter(matchesMarket).map((order) => convertOrder(order, message)),
    );
  }

  async *watchMyTrades(symbol?: string, options?: ResumeOptions): AsyncGenerator<StreamEvent<MyTrade>, void> {
    const matchesMarket = await this.#createMarketFilter(symbol);
    yield* convertMessages(this.stream.resumeTopic(this.#topic, options), (message) =>
      message.account?.fills?.filter(matchesMarket).map(convertFill),
    );
  }

  /** Makes later reads reflect block height, even if they fail over to a node that lags. */
  protected raiseHeightMin(height: number): void {
    this.api.heightMin = Math.max(this.api.heightMin, height);
  }

  /** Repeats read, through network failures, until it returns a value or the client is closed. */
  protected async pollUntilDefined<T>(read: () => Promise<T | undefined>): Promise<T> {
    for (;;) {
      this.pool.closeSignal.throwIfAborted();
      try {
        const value = await read();
        if (value !== undefined) return value;
      } catch (error) {
        if (!(error instanceof NetworkError)) throw error;
      }
      await new Promise((resolve) => setTimeout(resolve, this.pollIntervalMs));
    }
  }

  #createFetcher<List extends keyof AccountLists>(list: List, filter?: AccountQuery): PageFetcher<AccountLists[List]> {
    return (query) => this.api.listAccountRecords(this.address, list, { ...filter, ...query });
  }

  async #resolveSymbol(symbol?: string): Promise<string | undefined> {
    return symbol === undefined ? undefined : (await this.loadMarketRules(symbol)).symbol;
  }

  async #createMarketFilter(symbol?: string): Promise<(record: { market: string }) => boolean> {
    const market = await this.#resolveSymbol(symbol);
    return (record) => market === undefined || record.market === market;
  }

  async #createAssetFilter(code?: string): Promise<(record: { asset: string }) => boolean> {
    const asset = code === undefined ? undefined : (await this.loadNetwork()).catalog.getAsset(code);
    return (record) => asset === undefined || record.asset === asset.symbol;
  }
}
