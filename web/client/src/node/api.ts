import { FINALITY_DEPTH } from "../proof/header.js";
import { ExchangeError, NetworkError } from "../errors.js";
import { isEvmChainId } from "../ledger/address.js";
import type * as wire from "../wire/index.js";
import { isBehind, type NodePool } from "./pool.js";

const STATEMENT_TIMEOUT_MS = 300_000;
/** A live node that is not stale lags by no more than this. */
const CURRENT_LAG_BLOCKS_MAX = 20;
/** The number of equal answers that one dishonest node cannot supply. */
const AGREEING_NODE_COUNT = 2;

export interface PageQuery {
  limit?: number;
  cursor?: string;
  /** Lists from history take an inclusive range of Unix milliseconds, and an order. */
  from_ms?: number;
  to_ms?: number;
  sort?: "newest" | "oldest";
}

export interface CandleQuery extends PageQuery {
  interval: wire.CandleInterval;
}

export interface AccountQuery extends PageQuery {
  /** Applies to orders and fills. */
  market?: string;
  /** Applies to orders. */
  status?: "open" | "closed";
  /** Adds the placement, average price and fee of each order. */
  details?: boolean;
  /** Selects the payouts to the account in place of those that it owns. */
  role?: "recipient";
}

interface LedgerAccountQuery {
  fresh?: boolean;
  /**
   * A sequence number that is over lengthMax above getKnownSequence yields to that of two nodes which show such a gap.
   * A transaction behind the gap could not be signed again, because it stays valid.
   */
  gapCheck?: GapCheck;
}

export interface GapCheck {
  getKnownSequence: (lane: number) => number;
  lengthMax: number;
  loadTarget: () => Promise<{ chainId: string }>;
}

/** The item type of each list of an account. */
export interface AccountLists {
  orders: wire.Order;
  fills: wire.Fill;
  deposits: wire.Deposit;
  payouts: wire.Payout;
  transfers: wire.TokenTransfer;
  rejections: wire.Rejection;
}

/** The routes of a node's HTTP API. A find method returns undefined if the record does not exist. */
export class NodeApi {
  /** Reads of the exchange's state and history reflect at least this block, whichever node answers, once a signed header proves it. */
  heightMin = 0;
  /** The highest block in which a call of this client has become final. */
  finalCallHeight = 0;
  readonly #pool: NodePool;

  constructor(pool: NodePool) {
    this.#pool = pool;
  }

  getStatus(): Promise<wire.Status> {
    return this.#pool.get("/v1/status");
  }

  getNetwork(): Promise<wire.Network> {
    return this.#pool.get("/v1/network");
  }

  /**
   * Reports whether the rules have at least versionMin, according to the first two nodes that agree. A tie counts for versionMin.
   * The result is false with one node, which has nobody to contradict it.
   */
  async pollRulesVersion(versionMin: number): Promise<boolean> {
    if (this.#pool.nodeCount === 1) return false;
    const genesisHash = this.#pool.trust.reportedNetwork?.genesis_hash;
    let [acceptingCount, denyingCount] = [0, 0];
    await this.#pool.pollNodes<wire.Network>("/v1/network", ({ genesis_hash, parameters, stale }) => {
      if (genesis_hash !== genesisHash) return false;
      if (Number(parameters.rules_version) >= versionMin) acceptingCount++;
      else if (!stale) denyingCount++;
      return Math.max(acceptingCount, denyingCount) >= AGREEING_NODE_COUNT;
    });
    return acceptingCount > 0 && acceptingCount >= denyingCount;
  }

  listMarkets(): Promise<wire.Page<wire.Market>> {
    return this.#read("/v1/markets");
  }

  listTickers(): Promise<wire.Page<wire.Ticker>> {
    return this.#read("/v1/tickers");
  }

  getBook(market: string, depth?: number): Promise<wire.Book> {
    return this.#read(`${formatMarketPath(market)}/book`, { depth });
  }

  /** via is the middle asset, and address the account whose own orders do not count. */
  getSwapQuote(query: {
    from: string;
    to: string;
    amount: string;
    via?: string;
    address?: string;
  }): Promise<wire.SwapQuote> {
    return this.#read("/v1/swap-quote", query);
  }

  listTrades(market: string, query?: PageQuery): Promise<wire.Page<wire.Trade>> {
    return this.#read(`${formatMarketPath(market)}/trades`, query);
  }

  listCandles(market: string, query: CandleQuery): Promise<wire.Page<wire.Candle>> {
    return this.#read(`${formatMarketPath(market)}/candles`, query);
  }

  getBalances(address: string): Promise<wire.Balances> {
    return this.#read(formatPath("accounts", address, "balances"));
  }

  getPortfolio(address: string): Promise<wire.PortfolioResponse> {
    return this.#read(formatPath("accounts", address, "portfolio"));
  }

  getControls(address: string, query?: { usage?: boolean }): Promise<wire.Controls> {
    return this.#read(formatPath("accounts", address, "controls"), query);
  }

  /** Returns CSV, or the progress of a replay, after which the caller repeats the request at once. */
  getStatement(
    address: string,
    period: Pick<PageQuery, "from_ms" | "to_ms">,
  ): Promise<string | wire.StatementProgress> {
    return this.#read(formatPath("accounts", address, "statement"), period, STATEMENT_TIMEOUT_MS);
  }

  listAccountRecords<List extends keyof AccountLists>(
    address: string,
    list: List,
    query?: AccountQuery,
  ): Promise<wire.Page<AccountLists[List]>> {
    return this.#read(formatPath("accounts", address, list), query);
  }

  findOrder(address: string, id: string, query?: Pick<AccountQuery, "details">): Promise<wire.OrderLookup | undefined> {
    return this.#find(formatPath("accounts", address, "orders", id), query);
  }

  /**
   * For an order that findOrder has not found. If the selected node has pruned its history, this asks every other one.
   * retainedFrom is then the first block that the absence covers.
   */
  async findPrunedOrder(address: string, id: string): Promise<{ lookup?: wire.OrderLookup; retainedFrom?: number }> {
    const status = await this.getStatus().catch(() => undefined);
    if (status && !status.history?.pruned) return {};
    const path = `${formatPath("accounts", address, "orders", id)}?min_height=${this.#limitHeight(this.heightMin)}`;
    const otherUrls = this.#pool.urls.filter((url) => url !== this.#pool.currentUrl);
    const lookups = otherUrls.map(async (url) => {
      const lookup = await this.#pool.getFromNode<wire.OrderLookup>(url, path);
      // A stale node may show a closed order as open.
      if (lookup.stale) throw new NetworkError("the node is stale");
      const isPruned = (lookup.order.closed?.height ?? Infinity) < (status?.history.retained_from ?? Infinity);
      if (!isPruned) throw new NetworkError("the selected node would have this order");
      return lookup;
    });
    return { lookup: await Promise.any(lookups).catch(() => undefined), retainedFrom: status?.history.retained_from };
  }

  /**
   * With payoutId, it lists only the operation that queued or paid that payout. With the height of its block, which a
   * statement lists, it also finds a transaction whose records are pruned.
   */
  findTransaction(id: string, payoutId?: string, height?: number): Promise<wire.TransactionLookup | undefined> {
    return this.#find(formatPath("transactions", id), { payout_id: payoutId, height });
  }

  findPayout(id: string): Promise<wire.PayoutLookup | undefined> {
    return this.#find(formatPath("payouts", id));
  }

  getLimit(): Promise<wire.Limit> {
    return this.#read("/v1/limit");
  }

  listLimitSamples(query?: PageQuery & { step?: number }): Promise<wire.Page<wire.LimitSample>> {
    return this.#read("/v1/limit/history", query);
  }

  getQueue(limit?: number): Promise<wire.Queue> {
    return this.#read("/v1/queue", { limit });
  }

  getReserves(): Promise<wire.Reserves> {
    return this.#read("/v1/reserves");
  }

  getSigners(): Promise<wire.Signers> {
    return this.#read("/v1/signers");
  }

  /** With fresh, the node asks the ledger, which also knows the transactions that other nodes have forwarded. */
  async getLedgerAccount(address: string, { fresh, gapCheck }: LedgerAccountQuery = {}): Promise<wire.LedgerAccount> {
    const path = formatPath("ledger", "accounts", address);
    const account = await this.#pool.get<wire.LedgerAccount>(path + (fresh ? "?fresh=true" : ""));
    if (!gapCheck || !account.exists || this.#pool.nodeCount <= AGREEING_NODE_COUNT) return account;
    const leavesLongGap = (actual: number[]): boolean =>
      account.pending_sequences.some((sequence, lane) => sequence - (actual[lane] ?? 0) > gapCheck.lengthMax);
    if (!leavesLongGap(account.pending_sequences.map((_, lane) => gapCheck.getKnownSequence(lane)))) return account;
    // On an EVM chain only a gateway knows its own pending transactions, so honest nodes can contradict a true number.
    if (isEvmChainId((await gapCheck.loadTarget()).chainId)) return account;
    const denials: number[][] = [];
    let acceptingCount = 0;
    // A node's own view can lack what another node has forwarded.
    await this.#pool.pollNodes<wire.LedgerAccount>(`${path}?fresh=true`, ({ exists, pending_sequences }) => {
      if (!leavesLongGap(pending_sequences)) acceptingCount++;
      else if (exists) denials.push(pending_sequences);
      return Math.max(acceptingCount, denials.length) >= AGREEING_NODE_COUNT;
    });
    if (denials.length < AGREEING_NODE_COUNT) return account;
    const lower = account.pending_sequences.map((_, lane) => Math.max(...denials.map((denial) => denial[lane] ?? 0)));
    return { ...account, pending_sequences: lower as typeof account.pending_sequences };
  }

  getLedgerTransaction(id: string): Promise<wire.LedgerTransaction> {
    return this.#pool.get(formatPath("ledger", "transactions", id));
  }

  /** Offers signed transactions, in Base64, to the ledger. Submitting the same bytes again is harmless. */
  submitTransactions(transactions: string[]): Promise<wire.SubmitResponse> {
    return this.#pool.post("/v1/transactions", { transactions });
  }

  /** Asks the faucet of a development ledger for coins. */
  requestFunds(address: string): Promise<wire.SubmitResult> {
    return this.#pool.post("/v1/ledger/faucet", { address });
  }

  /**
   * One node's false height would fail the reads of every node, so min_height exceeds a verified header only by the depth
   * of a final call, for which a stream sends no header. No replaced branch reaches that depth.
   */
  #limitHeight(height: number): number {
    const { trust } = this.#pool;
    const isProven = this.finalCallHeight > 0 && trust.limitHeight(this.finalCallHeight) === this.finalCallHeight;
    const finalDepthHeight = isProven ? this.finalCallHeight + FINALITY_DEPTH : 0;
    return Math.max(trust.limitHeight(height), Math.min(height, finalDepthHeight));
  }

  /** On an EVM chain, heightMin is a node's word. Lowers it if refusedHeight is far above the height of a current node. */
  async #lowerFalseHeight(refusedHeight: number): Promise<boolean> {
    if (this.#pool.trust.network?.producerKey || refusedHeight <= CURRENT_LAG_BLOCKS_MAX) return false;
    const status = await this.getStatus().catch(() => undefined);
    if (status?.state !== "live" || status.stale || status.height + CURRENT_LAG_BLOCKS_MAX >= refusedHeight) {
      return false;
    }
    this.heightMin = Math.min(this.heightMin, status.height);
    this.finalCallHeight = Math.min(this.finalCallHeight, status.final_height);
    return true;
  }

  async #read<T>(path: string, query: object = {}, timeoutMs?: number): Promise<T> {
    const readAtHeight = (height: number): Promise<T & { height?: number }> => {
      const entries = Object.entries({ ...query, min_height: height }).filter(([, value]) => value !== undefined);
      const search = new URLSearchParams(entries.map(([name, value]) => [name, String(value)]));
      return this.#pool.get(`${path}?${search.toString()}`, timeoutMs);
    };
    const { heightMin } = this;
    const provenHeight = this.#limitHeight(heightMin);
    const reading = readAtHeight(provenHeight);
    const { height = 0, error } = await reading.then(
      (response) => ({ height: response.height, error: undefined }),
      (failure: unknown) => ({ height: 0, error: failure }),
    );
    if (isBehind(error) && (await this.#lowerFalseHeight(provenHeight))) {
      return readAtHeight(this.#limitHeight(this.heightMin));
    }
    // The response, or the refusal, may have brought the header that was missing.
    const isOutdated = height < heightMin && this.#limitHeight(heightMin) > Math.max(height, provenHeight);
    return isOutdated ? readAtHeight(this.#limitHeight(heightMin)) : reading;
  }

  async #find<T>(path: string, query?: object): Promise<T | undefined> {
    try {
      return await this.#read<T>(path, query);
    } catch (error) {
      if (error instanceof ExchangeError && error.code === "not_found") return undefined;
      throw error;
    }
  }
}

function formatPath(...segments: string[]): string {
  return `/v1/${segments.map(encodeURIComponent).join("/")}`;
}

/** Some proxies decode an escaped slash, so the path spells KAL/COIN as KAL-COIN. */
function formatMarketPath(market: string): string {
  return formatPath("markets", market.replace("/", "-"));
}
