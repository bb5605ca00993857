import type { HistoryArguments, NoParams, Optional } from "./ccxt/arguments.js";
import {
  isPresent,
  parseFlag,
  parseHistoryRange,
  parseInteger,
  parseParams,
  parseResumeOptions,
  parseWatchOptions,
} from "./ccxt/arguments.js";
import {
  convertBalances,
  convertDeposit,
  convertFill,
  convertList,
  convertMessages,
  convertOrder,
  convertPayout,
  markList,
} from "./ccxt/convert.js";
import { sumFills } from "./ccxt/execution.js";
import { listDepositEntries, listFillEntries, listPayoutEntries, listTransferEntries } from "./ccxt/ledger-entries.js";
import {
  applyLimit,
  collectOpenOrderPages,
  createChainFetcher,
  type HistorySource,
  markHistory,
  type PageFetcher,
} from "./ccxt/paging.js";
import { convertRejection } from "./ccxt/rejection.js";
import { collectStatement } from "./ccxt/statement.js";
import type {
  Balances,
  DepositAddress,
  LedgerEntry,
  MarkedList,
  MyTrade,
  Order,
  StreamEvent,
  Transaction,
} from "./ccxt/structures.js";
import { ClaimChecker, findPayoutCause, RECEIPT_WAIT_MS, ReceiptUnavailable } from "./delivery/claims.js";
import { NodeTransport } from "./delivery/node-transport.js";
import type { RecordContent } from "./delivery/record.js";
import type { Submission, SubmissionRecord } from "./delivery/submission.js";
import { SubmissionTracker } from "./delivery/tracker.js";
import {
  BadRequest,
  ignoreNetworkError,
  InvalidProof,
  KalderaError,
  NotSupported,
  OrderNotFound,
  PaymentRefused,
  TransactionFailed,
} from "./errors.js";
import { fetchClaimableAmount } from "./evm/contract.js";
import { isEvmChainId, normalizeAddress, parseAddress, validateAccountForm } from "./ledger/address.js";
import type { AccountLists, AccountQuery } from "./node/api.js";
import { ignoreHistoryUnavailable } from "./node/pool.js";
import { computeRetryDelayMs, waitForDelay } from "./node/retry.js";
import { describeSettlement } from "./node/status.js";
import type { ResumeOptions, WatchOptions } from "./node/stream.js";
import { type VerifiedBalances, verifyBalances, verifyCertifiedBalances } from "./proof/balance.js";
import { EvmVerifier } from "./proof/evm.js";
import { countBlocks, type Genesis } from "./proof/genesis.js";
import { type Decimal, formatAmount } from "./protocol/amount.js";
import { computePayoutId } from "./protocol/operation.js";
import { parseOrderId } from "./protocol/order.js";
import { requireCoin } from "./protocol/payment.js";
import { PublicClient, type PublicClientOptions } from "./public-client.js";
import type * as wire from "./wire/index.js";

/** A withdrawal that a fork has dropped is included again, or has expired, within the blocks of this time. */
const MISSING_PAYOUT_MS_MAX = 606_000;
/** waitForWithdrawal ends once each node has made this many claims that no receipt supports. */
const UNPROVEN_CLAIMS_MAX = 5;

export interface AccountClientOptions extends PublicClientOptions {
  address: string;
}

export interface DepositParams {
  /** Deposits although payouts are stalled or the price is stale. */
  allowStalled?: boolean;
}

export interface StatementOptions {
  signal?: AbortSignal;
  /** Called while the node replays blocks that its history has pruned. */
  onProgress?: (progress: wire.StatementProgress) => void;
}

export interface WithdrawalWaitOptions {
  /** Aborting it rejects the wait. The payout remains owed. */
  signal?: AbortSignal;
  /** Called with the cause whenever payouts stall, or that cause changes. */
  onWarning?: (warning: string) => void;
}

/** Adds the reads and streams of one account. They are public, so it needs no key. */
export class AccountClient extends PublicClient {
  readonly address: string;
  readonly #topic: string;
  #custodyCheck: Promise<wire.Status> | undefined;

  constructor({ address, ...options }: AccountClientOptions) {
    super(options);
    parseAddress(address);
    this.address = normalizeAddress(address);
    this.#topic = `account:${this.address}`;
  }

  async fetchBalance(params?: NoParams): Promise<Balances> {
    parseParams(params);
    return convertBalances(await this.api.getBalances(this.address));
  }

  /**
   * Returns the balances at a recent checkpoint, proved from genesis, the result of decodeGenesis. It trusts no node,
   * and tries each until one has a valid proof.
   */
  async fetchVerifiedBalance(genesis: Genesis): Promise<Balances & { info: VerifiedBalances }> {
    const [{ evm }, endpoint] = [genesis, this.pool.trust.evmEndpoint];
    if (evm && !endpoint) throw new BadRequest("on an EVM chain, a proof needs the option evmProvider or wallet");
    if (!evm && this.pool.trust.isPinned) await this.loadNetwork(); // The id may be that of a later producer key.
    const verified = await this.pool.readFromOneNode(async (get) => {
      const proof = await get<wire.BalanceProof>(`/v1/accounts/${this.address}/proof`);
      const certificate = await get<wire.Certificate>(
        `/v1/checkpoints/${Number(proof.checkpoint?.height)}/certificate`,
      );
      if (!evm || !endpoint) {
        return verifyBalances(this.pool.trust.applyHandovers(genesis), this.address, proof, certificate, Date.now());
      }
      const header = await new EvmVerifier({ ...genesis, evm }, endpoint).verifyCheckpoint(
        proof.checkpoint,
        certificate,
      );
      return verifyCertifiedBalances(genesis, this.address, proof, () => header, Date.now());
    });
    const info = { ...verified, final: true, final_height: verified.height };
    return { ...convertBalances(info), info };
  }

  /** On an EVM chain, returns the sum of the payments of a coin to recipient that its token has refused. It asks no node for it. */
  async fetchClaimable(code: string, recipient = this.address): Promise<Decimal> {
    const asset = (await this.loadNetwork()).catalog.getAsset(code);
    const { network, endpoint } = this.pool.trust.requireEvm();
    validateAccountForm(true, recipient);
    return formatAmount(await fetchClaimableAmount(network, endpoint, asset.symbol, recipient), asset.decimals);
  }

  /** Returns the trade-only keys that have not expired, and the dead-man switch. */
  fetchControls(): Promise<wire.Controls> {
    return this.api.getControls(this.address);
  }

  /** Returns CSV of every final balance change from since to until, between the opening and closing balances. */
  async fetchStatement(
    since?: Optional<number>,
    until?: Optional<number>,
    options?: StatementOptions,
  ): Promise<string> {
    const { signal, onProgress } = parseParams(options, ["signal", "onProgress"]);
    const period = { from_ms: parseInteger("since", since, 0), to_ms: parseInteger("until", until, 0) };
    return collectStatement(period, async (part) => {
      for (;;) {
        // A node reserves its next replay only for a client that retries.
        const response = await this.retryDeclinedRead(() => {
          signal?.throwIfAborted();
          return this.api.getStatement(this.address, part);
        });
        if (typeof response === "string") return response;
        onProgress?.(response);
      }
    });
  }

  async fetchOrder(id: string, symbol?: Optional<string>, params?: NoParams): Promise<Order> {
    parseParams(params);
    const matchesMarket = await this.#createMarketFilter(symbol);
    const orderId = parseOrderId(id).toString();
    const retained = await this.api.findOrder(this.address, orderId);
    const { lookup, retainedFrom } = retained
      ? { lookup: retained }
      : await this.api.findPrunedOrder(this.address, orderId);
    if (!lookup || !matchesMarket(lookup.order)) {
      const scope = !lookup && retainedFrom ? ` since block ${retainedFrom}; earlier records are pruned` : "";
      throw new OrderNotFound(
        `account ${this.address} has no order with id ${id} in ${symbol ?? "any market"}${scope}`,
      );
    }
    const market = await this.loadMarketRules(lookup.order.market);
    const fetchPage = this.retryLaterPages(this.#createFetcher("fills"));
    const fetchFills = createChainFetcher({ fetchPage, locateItem: (fill) => fill }, this.fetchBlocks);
    return { ...convertOrder(lookup.order, lookup), ...(await sumFills(lookup, market, fetchFills)) };
  }

  /** Returns open orders newest first, all of them by default. */
  async fetchOpenOrders(
    symbol?: Optional<string>,
    since?: null,
    limit?: Optional<number>,
    params?: NoParams,
  ): Promise<MarkedList<Order>> {
    parseParams(params);
    if (parseInteger("since", since, 0)) {
      throw new NotSupported("open orders have no timestamp, so since does not apply");
    }
    const countMax = parseInteger("limit", limit, 1) ?? Infinity;
    const fetchPage = this.#createFetcher("orders", { status: "open", market: await this.resolveSymbol(symbol) });
    const orders = new Map<string, Order>();
    const pages = await collectOpenOrderPages(this.retryLaterPages(fetchPage), this.fetchBlocks, countMax);
    for (const page of pages) {
      for (const order of page.items) if (!orders.has(order.id)) orders.set(order.id, convertOrder(order, page));
    }
    const truncated = orders.size > countMax || (orders.size === countMax && Boolean(pages.at(-1)?.next_cursor));
    return markList([...orders.values()].slice(0, countMax), { truncated }, ...pages);
  }

  /** Returns filled orders by closing time. */
  fetchClosedOrders(symbol?: Optional<string>, ...selection: HistoryArguments): Promise<MarkedList<Order>> {
    return this.#fetchOrderHistory(["closed"], symbol, selection);
  }

  /** Returns canceled and expired orders by closing time, also those that were partly filled. */
  fetchCanceledOrders(symbol?: Optional<string>, ...selection: HistoryArguments): Promise<MarkedList<Order>> {
    return this.#fetchOrderHistory(["canceled", "expired"], symbol, selection);
  }

  /** Returns all orders that are not open by closing time. */
  fetchCanceledAndClosedOrders(symbol?: Optional<string>, ...selection: HistoryArguments): Promise<MarkedList<Order>> {
    return this.#fetchOrderHistory(["closed", "canceled", "expired", "rejected"], symbol, selection);
  }

  async fetchMyTrades(symbol?: Optional<string>, ...selection: HistoryArguments): Promise<MarkedList<MyTrade>> {
    const fetchPage = this.#createFetcher("fills", { market: await this.resolveSymbol(symbol) });
    const fills = await this.fetchHistory({ fetchPage, locateItem: (fill) => fill }, parseHistoryRange(selection));
    return convertList(fills, convertFill);
  }

  /** Throws whenever deposit would refuse to send. Call it before each transfer, because a relaunch changes the address. */
  async fetchDepositAddress(code: string, params?: Optional<DepositParams>): Promise<DepositAddress> {
    const { catalog, chainId, custodyAddress } = await this.loadNetwork();
    const asset = catalog.getAsset(code);
    requireCoin(asset);
    if (isEvmChainId(chainId)) {
      throw new NotSupported(
        "on an EVM chain, a transfer carries no tag and is credited to its sender; call deposit with the account's wallet",
      );
    }
    await this.checkDeposit(params);
    return { currency: asset.symbol, network: chainId, address: custodyAddress, tag: `deposit ${this.address}` };
  }

  /** Returns the deposits that credited this account, and its own that custody refunded. */
  async fetchDeposits(code?: Optional<string>, ...selection: HistoryArguments): Promise<MarkedList<Transaction>> {
    const { custodyAddress } = await this.loadNetwork();
    const matchesAsset = await this.#createAssetFilter(code);
    const source: HistorySource<wire.Deposit> = {
      fetchPage: this.#createFetcher("deposits"),
      locateItem: (deposit) => deposit,
      matchesItem: (deposit) =>
        matchesAsset(deposit) && this.address === (deposit.status === "credited" ? deposit.beneficiary : deposit.from),
    };
    return convertList(await this.fetchHistory(source, parseHistoryRange(selection)), (deposit) =>
      convertDeposit(deposit, custodyAddress),
    );
  }

  /** Returns every payout that debited the balance: withdrawals and refunds of evicted bids. See info.kind. */
  async fetchWithdrawals(code?: Optional<string>, ...selection: HistoryArguments): Promise<MarkedList<Transaction>> {
    const { custodyAddress } = await this.loadNetwork();
    const matchesAsset = await this.#createAssetFilter(code);
    const source: HistorySource<wire.Payout> = {
      fetchPage: this.#createFetcher("payouts"),
      locateItem: (payout) => payout.cause,
      matchesItem: (payout) => payout.kind !== "deposit_refund" && matchesAsset(payout),
    };
    const payouts = await this.fetchHistory(source, parseHistoryRange(selection));
    const warning = payouts.some(({ payment }) => !payment) ? await this.fetchSettlementWarning() : undefined;
    return convertList(payouts, (payout) => convertPayout(payout, custodyAddress, warning));
  }

  /**
   * Resolves once a receipt shows that a final block has paid the payout with the given id. It keeps waiting while a fork has dropped it,
   * and throws once a final block has rejected its withdrawal, or that withdrawal must have expired. On an EVM chain, it throws
   * PaymentRefused once the payment is claimable.
   */
  async waitForWithdrawal(id: string, options?: WithdrawalWaitOptions): Promise<Transaction> {
    if (typeof id !== "string") throw new BadRequest(`id has type ${typeof id}, expected a string`);
    const { signal, onWarning } = parseParams(options, ["signal", "onWarning"]);
    this.pool.trust.requireIdentity();
    const { chainId, custodyAddress } = await this.loadNetwork();
    if (isEvmChainId(chainId)) this.pool.trust.requireEvm();
    const stopSignal = AbortSignal.any([this.pool.closeSignal, ...(signal ? [signal] : [])]);
    let previousWarning: string | undefined;
    let missingSinceHeight: number | undefined;
    for (let roundCount = 1, unprovenCount = 0; ; roundCount++) {
      stopSignal.throwIfAborted();
      try {
        const payout = (await this.api.findPayout(id).catch(ignoreHistoryUnavailable))?.payout;
        if (payout?.payment?.final) {
          await new ClaimChecker(this.pool, this.pool.currentUrl).checkPayout(id, payout);
          this.observeInclusion({ height: payout.payment.height, final: true });
          return convertPayout(payout, custodyAddress);
        }
        if (payout?.status === "refused") {
          await new ClaimChecker(this.pool, this.pool.currentUrl).checkPayout(id, payout);
          throw new PaymentRefused(payout);
        }
        const height = payout ? undefined : await this.checkMissingPayout(id);
        missingSinceHeight = height === undefined ? undefined : (missingSinceHeight ?? height);
        const blockCountMax = countBlocks(this.pool.trust.network ?? {}, MISSING_PAYOUT_MS_MAX);
        if (height !== undefined && height - (missingSinceHeight ?? height) >= blockCountMax) {
          this.pool.reportFailure(this.pool.currentUrl);
          throw new KalderaError(
            `the node has known neither payout ${id} nor its rejection for ${blockCountMax} blocks; it may have pruned either, so wait again on the next node or resume the withdrawal's record`,
          );
        }
        const warning = onWarning && !payout?.payment ? await this.fetchSettlementWarning() : undefined;
        if (warning && warning !== previousWarning) onWarning?.(warning);
        previousWarning = warning;
        if (payout && (await this.#waitForReceipt(payout, stopSignal))) roundCount = 1;
      } catch (error) {
        const isUnproven = error instanceof InvalidProof || error instanceof ReceiptUnavailable;
        if (!isUnproven) ignoreNetworkError(error);
        else if (++unprovenCount >= UNPROVEN_CLAIMS_MAX * this.pool.nodeCount) throw error;
        else this.pool.reportFailure(this.pool.currentUrl);
      }
      await waitForDelay(computeRetryDelayMs(this.trackerOptions, roundCount), stopSignal);
    }
  }

  /** Returns the trades, deposits, payouts and token transfers that changed the account's total balances. */
  async fetchLedger(code?: Optional<string>, ...selection: HistoryArguments): Promise<MarkedList<LedgerEntry>> {
    const range = parseHistoryRange(selection);
    const matchesAsset = await this.#createAssetFilter(code);
    // The lists are separate reads. A block that only some of them reflect would be lost to paging by since.
    const { height, stale } = await this.api.getBalances(this.address);
    this.raiseHeightMin(height);
    const fetchEntries = async <List extends "fills" | "deposits" | "payouts" | "transfers">(
      list: List,
      convertRecord: (account: string, record: AccountLists[List]) => LedgerEntry[],
    ): Promise<MarkedList<LedgerEntry>> => {
      const listEntries = (record: AccountLists[List]): LedgerEntry[] =>
        convertRecord(this.address, record).filter(
          (entry) => entry.height <= height && matchesAsset({ asset: entry.currency }),
        );
      const source: HistorySource<AccountLists[List]> = {
        fetchPage: this.#createFetcher(list),
        locateItem: (record: wire.Inclusion | wire.Payout) => ("cause" in record ? record.cause : record),
        matchesItem: (record) => listEntries(record).length > 0,
      };
      const records = await this.fetchHistory(source, range);
      return markList(records.flatMap(listEntries), records);
    };
    const lists = await Promise.all([
      fetchEntries("deposits", listDepositEntries),
      fetchEntries("transfers", listTransferEntries),
      fetchEntries("fills", listFillEntries),
      fetchEntries("payouts", listPayoutEntries),
    ]);
    const entries = lists.flat().sort((left, right) => left.height - right.height);
    const getTimestamp = ({ timestamp }: LedgerEntry): number => timestamp;
    const selected = applyLimit(entries, getTimestamp, range);
    const marks = markList([], { stale, truncated: selected.length < entries.length }, ...lists);
    return markHistory(selected, getTimestamp, range, marks);
  }

  /** Yields the balances at first, and after every block, fork and reconnection that may have changed them. */
  async *watchBalance(options?: Optional<WatchOptions>): AsyncGenerator<Balances, void> {
    yield* this.watchValue(
      this.#topic,
      parseWatchOptions(options, []),
      () => this.fetchBalance(),
      ({ info, stale }) => JSON.stringify([info.balances, stale]),
    );
  }

  async *watchOrders(
    symbol?: Optional<string>,
    options?: Optional<ResumeOptions>,
    ...extra: never[]
  ): AsyncGenerator<StreamEvent<Order>, void> {
    const matchesMarket = await this.#createMarketFilter(symbol);
    yield* convertMessages(this.stream.resumeTopic(this.#topic, parseResumeOptions(options, extra)), (message) =>
      message.account?.orders?.filter(matchesMarket).map((order) => convertOrder(order, message)),
    );
  }

  async *watchMyTrades(
    symbol?: Optional<string>,
    options?: Optional<ResumeOptions>,
    ...extra: never[]
  ): AsyncGenerator<StreamEvent<MyTrade>, void> {
    const matchesMarket = await this.#createMarketFilter(symbol);
    yield* convertMessages(this.stream.resumeTopic(this.#topic, parseResumeOptions(options, extra)), (message) =>
      message.account?.fills?.filter(matchesMarket).map(convertFill),
    );
  }

  protected override checkChain(chainId: string): void {
    validateAccountForm(isEvmChainId(chainId), this.address);
  }

  protected async checkDeposit(params: Optional<DepositParams>): Promise<void> {
    const allowStalled = parseFlag("allowStalled", parseParams(params, ["allowStalled"]).allowStalled);
    this.pool.trust.requireIdentity();
    const { settlement } = await this.#requireLiveCustody();
    if (settlement?.closing && settlement.closing.stage !== "scheduled") {
      const message = `the deposit was not sent, because the exchange closed in block ${settlement.closing.height}`;
      throw new TransactionFailed(message, "venue_closed");
    }
    const problem = describeSettlement(settlement);
    if (problem && !allowStalled) {
      const message = `the deposit was not sent, because ${problem}; params.allowStalled overrides this`;
      throw new TransactionFailed(message, "settlement_stalled");
    }
  }

  /** Refuses what was prepared for another custody account than the node's, as before a relaunch of the exchange. */
  protected async requireCustodyAddress(custodyAddress: string, network?: wire.Network): Promise<void> {
    // The node's word shows a relaunch since this client connected, but cannot overrule the network id.
    const { custodyAddress: known } = await this.loadNetwork();
    const current = known === custodyAddress ? (network ?? (await this.api.getNetwork())).custody_address : known;
    if (current === custodyAddress) return;
    throw new KalderaError(
      `the request is for custody account ${custodyAddress}, but the node's exchange uses ${current}, ` +
        "as after a relaunch; this client does not send it there",
    );
  }

  /** Makes later reads reflect the block of submission, whichever wait has shown that block to the caller. */
  protected followInclusion(submission: Submission): Submission {
    submission.subscribe(() =>
      this.observeInclusion(submission.progress.outcome?.inclusion ?? { height: 0, final: false }),
    );
    return submission;
  }

  protected createTracker(sender: string): SubmissionTracker {
    const exchange = {
      checkRecord: (record: SubmissionRecord, content: RecordContent) => this.#checkRecord(record, content),
      isHalted: async () => Boolean((await this.api.getStatus()).halt?.transaction_id),
    };
    const transport = new NodeTransport(this.pool, () => this.loadNetwork(), this.trackerOptions.openRequestsMax);
    return new SubmissionTracker(sender, this.pool, transport, exchange, this.trackerOptions);
  }

  /** Throws if the payout with this id, which the node does not know, will never exist. Returns the head of a node that lacks no block. */
  protected async checkMissingPayout(id: string): Promise<number | undefined> {
    const { chainId } = await this.loadNetwork();
    const page = await this.api.listAccountRecords(this.address, "rejections", { limit: 1000 });
    const rejection = page.items.find(
      ({ final, transaction_id: transactionId, operation_index: index }) =>
        final && transactionId && computePayoutId(chainId, transactionId, index) === id,
    );
    if (!rejection) return page.stale || page.history?.complete === false ? undefined : page.height;
    await new ClaimChecker(this.pool, this.pool.currentUrl).checkRejection(rejection);
    const summary = `withdrawal ${id} was rejected: ${rejection.reason.explanation}`;
    throw convertRejection({ kind: "withdraw", reason: rejection.reason, summary }, rejection.transaction_id);
  }

  /** It never throws, because its callers have a result to return. */
  protected fetchSettlementWarning(): Promise<string | undefined> {
    return this.api.getStatus().then(
      ({ settlement }) => describeSettlement(settlement),
      () => undefined,
    );
  }

  /** Returns the catalog's spelling of an optional market symbol. */
  protected async resolveSymbol(symbol: Optional<string>): Promise<string | undefined> {
    return isPresent(symbol) ? (await this.loadMarketRules(symbol)).symbol : undefined;
  }

  /**
   * The ledger accepts a transfer to a halted exchange, which neither credits nor refunds it, and a syncing or stale
   * node cannot tell whether the exchange has halted. Concurrent calls share one check.
   */
  #requireLiveCustody(): Promise<wire.Status> {
    const checkCustody = async (): Promise<wire.Status> => {
      const { custodyAddress } = await this.loadNetwork();
      const { status, network } = await this.fetchLiveState();
      if (!network) {
        const code = status.state === "live" ? "stale" : status.state;
        throw new TransactionFailed(`the node is ${code}, so the deposit was not sent`, code);
      }
      await this.requireCustodyAddress(custodyAddress, network);
      return status;
    };
    return (this.#custodyCheck ??= checkCustody().finally(() => (this.#custodyCheck = undefined)));
  }

  async #checkRecord({ id, custodyAddress }: SubmissionRecord, { chainId, isDeposit }: RecordContent): Promise<void> {
    await this.loadNetwork();
    const network = await this.api.getNetwork();
    if (custodyAddress) await this.requireCustodyAddress(custodyAddress, network);
    if (chainId !== network.chain_id) {
      throw new KalderaError(`transaction ${id} is for chain ${chainId}, but the node has chain ${network.chain_id}`);
    }
    if (!isDeposit) return;
    try {
      await this.#requireLiveCustody();
    } catch (error) {
      if (!(error instanceof TransactionFailed && error.code === "halted")) throw error;
      // Bytes that can no longer move coins are still sent, because the answer has their outcome.
      if (!(await this.api.getLedgerTransaction(id)).final) throw error;
    }
  }

  /** Lets the node hold a request until payout is paid, for some seconds. Returns false if it has no such request. */
  async #waitForReceipt({ id: payoutId, cause }: wire.Payout, signal: AbortSignal): Promise<boolean> {
    const query = findPayoutCause((await this.loadNetwork()).chainId, payoutId, cause);
    if (!query) return false;
    const waiting = new ClaimChecker(this.pool, this.pool.currentUrl).fetchReceipt(query, "payment");
    return Promise.race([waiting.then(Boolean, () => false), waitForDelay(RECEIPT_WAIT_MS, signal).then(() => true)]);
  }

  async #fetchOrderHistory(
    statuses: Order["status"][],
    symbol: Optional<string>,
    selection: HistoryArguments,
  ): Promise<MarkedList<Order>> {
    const fetchPage = this.#createFetcher("orders", { status: "closed", market: await this.resolveSymbol(symbol) });
    const source: HistorySource<Order> = {
      fetchPage: async (query) => {
        const page = await fetchPage(query);
        return { ...page, items: page.items.map((order) => convertOrder(order, page)) };
      },
      locateItem: (order) => ({ height: order.height, timestamp_ms: order.lastUpdateTimestamp ?? 0 }),
      matchesItem: (order) => statuses.includes(order.status),
    };
    return this.fetchHistory(source, parseHistoryRange(selection));
  }

  #createFetcher<List extends keyof AccountLists>(list: List, filter?: AccountQuery): PageFetcher<AccountLists[List]> {
    return (query) => this.api.listAccountRecords(this.address, list, { ...filter, ...query });
  }

  async #createMarketFilter(symbol?: Optional<string>): Promise<(record: { market: string }) => boolean> {
    const market = await this.resolveSymbol(symbol);
    return (record) => market === undefined || record.market === market;
  }

  async #createAssetFilter(code?: Optional<string>): Promise<(record: { asset: string }) => boolean> {
    const asset = isPresent(code) ? await this.loadAssetRules(code) : undefined;
    return (record) => asset === undefined || record.asset === asset.symbol;
  }
}
