import type { DepositParams } from "./account-client.js";
import type { NoParams, Optional, OrderParams, WithdrawParams } from "./ccxt/arguments.js";
import {
  parseFlag,
  parseOrderParams,
  parseParams,
  parseWithdrawalTag,
  requireInteger,
  requireList,
  requireObject,
} from "./ccxt/arguments.js";
import { convertDeposit, convertOrder, convertPayout, convertTokenTransfer } from "./ccxt/convert.js";
import { buildAmendment, buildReplacement, parseEdit } from "./ccxt/edit.js";
import { type LadderLevel, type LadderParams, type LadderResult, parseLadder } from "./ccxt/ladder.js";
import { convertRejection } from "./ccxt/rejection.js";
import type {
  Cancellation,
  Finality,
  Order,
  RejectedOrder,
  SwapResult,
  Transaction,
  TransferEntry,
} from "./ccxt/structures.js";
import type { Submission } from "./delivery/submission.js";
import {
  BadRequest,
  BadSymbol,
  InsufficientFunds,
  InvalidOrder,
  KalderaError,
  MarketClosed,
  NotSupported,
  OrderNotFound,
  PaymentRefused,
} from "./errors.js";
import { isEvmChainId, parseTradeKey } from "./ledger/address.js";
import type { LedgerOperation } from "./ledger/transaction.js";
import { ignoreHistoryUnavailable } from "./node/pool.js";
import { type Decimal, parseAmount } from "./protocol/amount.js";
import type { Catalog, MarketRules } from "./protocol/catalog.js";
import { LADDER_RULES_VERSION } from "./protocol/ladder.js";
import {
  ALL_MARKETS,
  AMENDMENT_RULES_VERSION,
  computePayoutId,
  type Deadline,
  type Operation,
  type OrderFields,
  type OrderType,
  type Side,
  STOP_RULES_VERSION,
  wrapOperation,
} from "./protocol/operation.js";
import { buildOrder, generateOrderId, parseOrderId } from "./protocol/order.js";
import {
  buildIssuance,
  buildTokenTransfer,
  buildWithdrawal,
  validateFeeAllowance,
  validateTradeKey,
} from "./protocol/payment.js";
import { buildSwap, SWAP_RULES_VERSION, type SwapParams } from "./protocol/swap.js";
import { type Builder, type OutcomeConverter, SigningClient } from "./signing-client.js";
import type * as wire from "./wire/index.js";

/** A vote on a market can cause these rejections. */
const RULE_REASONS = ["invalid_price", "invalid_quantity", "below_minimum", "market_halted", "market_closed"];

/** The markets of more orders than this are read from the list of all open orders, which may have many pages. */
const ORDER_LOOKUPS_MAX = 32;

export interface GrantOptions {
  /**
   * On an EVM chain, the number of relay fees that the key may cost the account, and that a thief of it can collect.
   * The default is DEFAULT_FEE_ALLOWANCE. Each grant replaces what remains.
   */
  feeAllowance?: number;
}

/** The arguments of createOrder, for createOrders. */
export interface OrderArguments {
  symbol: string;
  type: OrderType;
  side: Side;
  amount: Decimal;
  price?: Optional<Decimal>;
  params?: Optional<OrderParams>;
}

/**
 * Adds the CCXT methods that sign. Each resolves once a block has applied its operation. A NetworkError, and every
 * ExchangeError but ClientClosed and one with pendingSubmission, mean that the operation had no effect and never will.
 */
export class TradingClient extends SigningClient {
  /** Set by a rejected order, whose cause may be a vote that changed the rules of its market. */
  #mayHaveOutdatedRules = false;
  #nextQuoteId = generateOrderId();

  async createOrder(
    symbol: string,
    type: OrderType,
    side: Side,
    amount: Decimal,
    price?: Optional<Decimal>,
    params?: Optional<OrderParams>,
  ): Promise<Order> {
    return this.#executeOperation(async () => {
      const order = await this.#applyMarketRules((catalog) =>
        parseOrder(catalog, { symbol, type, side, amount, price, params }),
      );
      await this.#requireStopRules([order]);
      return { kind: "place_order", order };
    }, extractOrder);
  }

  /** Places orders in one transaction. An invalid one fails the call; one that the exchange rejects is a result. */
  async createOrders(orders: OrderArguments[], params?: NoParams): Promise<(Order | RejectedOrder)[]> {
    parseParams(params);
    const ids: string[] = [];
    const submission = await this.buildAndSubmit(async () => {
      requireList("orders", orders);
      const parsed = await this.#applyMarketRules((catalog) => orders.map((order) => parseOrder(catalog, order)));
      await this.#requireStopRules(parsed);
      ids.push(...parsed.map(({ id }) => id.toString()));
      return parsed.map((order) => ({ kind: "place_order", order }));
    });
    return this.#waitForBatch(submission, ids);
  }

  /**
   * Changes the terms that are present, and keeps the others. amount includes what the order has filled. With another
   * clientOrderId, a new order for amount replaces it. symbol and side must be the order's.
   */
  async editOrder(
    id: string,
    symbol: string,
    type: OrderType,
    side: Side,
    amount?: Optional<Decimal>,
    price?: Optional<Decimal>,
    params?: Optional<OrderParams>,
  ): Promise<Order> {
    return this.#executeOperation(async ({ catalog }) => {
      const edit = await this.#applyMarketRules(() =>
        parseEdit(getOpenMarket(catalog, symbol), id, { type, side, amount, price, params }),
      );
      if (await this.hasRulesVersion(AMENDMENT_RULES_VERSION)) return buildAmendment(edit);
      await this.#requireStopRules([edit.order]);
      // A replacement repeats the expiry that the node reports, so a node must not feign the old rules.
      if (!this.pool.trust.acceptsOldRules()) {
        throw new NotSupported(
          `before rules version ${AMENDMENT_RULES_VERSION}, editOrder needs the option trustNodes`,
        );
      }
      const lookup = await this.retryDeclinedRead(() => this.api.findOrder(this.address, edit.id.toString()));
      return buildReplacement(catalog.getMarket(symbol), edit, lookup?.order);
    }, extractOrder);
  }

  /** Lowers the amount of an open order, which includes what it has filled. The order keeps its time priority. */
  async reduceOrder(id: string, amount: Decimal, params?: NoParams): Promise<Order> {
    parseParams(params);
    return this.#executeOperation(async ({ catalog }) => {
      await this.#requireRules(AMENDMENT_RULES_VERSION, "reduceOrder");
      const order = (await this.retryDeclinedRead(() => this.api.findOrder(this.address, parseOrderId(id).toString())))
        ?.order;
      if (order?.status !== "open") throw new OrderNotFound(`no open order has id ${id}; nothing was changed`);
      const [type, { side, market: symbol }] = ["limit", order] as const;
      const edit = await this.#applyMarketRules(() => parseEdit(catalog.getMarket(symbol), id, { type, side, amount }));
      const { quantity } = edit.order;
      if (quantity > 0n && quantity < parseAmount(order.quantity, catalog.getMarket(symbol).token.decimals)) {
        // An earlier call may lower the quantity after the read, so the exchange repeats this check.
        return buildAmendment(edit, true);
      }
      throw new InvalidOrder(`amount ${amount} must be below the ${order.quantity} of order ${id}`);
    }, extractOrder);
  }

  /**
   * Makes bids and asks the account's only orders in the market. An open order keeps its id and its time priority if a
   * level has its price and at most its remainder. The exchange accepts or rejects each quote by itself.
   */
  async replaceLadder(
    symbol: string,
    bids: LadderLevel[],
    asks: LadderLevel[],
    params?: Optional<LadderParams>,
  ): Promise<LadderResult> {
    const build: Builder<Operation> = async () => {
      await this.#requireRules(LADDER_RULES_VERSION, "replaceLadder");
      const ladder = await this.#applyMarketRules((catalog) =>
        parseLadder(
          bids?.length || asks?.length ? getOpenMarket(catalog, symbol) : catalog.getMarket(symbol),
          bids,
          asks,
          params,
        ),
      );
      const firstId = this.#nextQuoteId;
      this.#nextQuoteId += BigInt(bids.length + asks.length);
      return { kind: "replace_ladder", firstId, ...ladder };
    };
    return this.#executeOperation(
      build,
      ({ quotes = [], order_count: cancelledCount = 0 }, { inclusion }) =>
        inclusion && { ...inclusion, quotes, cancelledCount },
    );
  }

  /**
   * Spends at most amount of fromCode for toCode, through one or two markets. It receives at least its minimum, or
   * trades nothing. What whole lots leave of fromCode and of the middle asset stays in the balance.
   */
  async createSwap(
    fromCode: string,
    toCode: string,
    amount: Decimal,
    params?: Optional<SwapParams>,
  ): Promise<SwapResult> {
    const options = parseParams(params, ["via", "minimum", "slippageBasisPoints", "allowFarPrice"]);
    parseFlag("allowFarPrice", options.allowFarPrice);
    if (options.minimum !== undefined && options.slippageBasisPoints !== undefined) {
      throw new BadRequest("minimum conflicts with slippageBasisPoints");
    }
    return this.#executeOperation(
      async ({ catalog, loadListings }) => {
        const [from, to] = await Promise.all([this.loadAssetRules(fromCode), this.loadAssetRules(toCode)]);
        parseAmount(amount, from.decimals);
        await this.#requireRules(SWAP_RULES_VERSION, "createSwap");
        const query = { from: from.symbol, to: to.symbol, amount, via: options.via, address: this.address };
        const quote = await this.retryDeclinedRead(() => this.api.getSwapQuote(query));
        // The route may lead through a token that was listed since.
        const isKnown = ({ market }: { market: string }): boolean =>
          catalog.markets.some(({ symbol }) => symbol === market);
        if (!quote.reason && !quote.legs.every(isKnown)) await loadListings();
        return buildSwap(catalog, { ...options, from, to, amount }, quote);
      },
      ({ swap }, { inclusion }) => inclusion && swap && { ...inclusion, ...swap },
    );
  }

  /** An id is unique in an account, so symbol is optional. It costs a request that checks the order's market. */
  async cancelOrder(id: string, symbol?: Optional<string>, params?: NoParams): Promise<Order> {
    parseParams(params);
    return this.#executeOperation(async () => {
      const market = await this.resolveSymbol(symbol);
      if (market) await this.#checkMarkets(market, [parseOrderId(id)]);
      return { kind: "cancel_order", id: parseOrderId(id) };
    }, extractOrder);
  }

  /** Cancels orders in one transaction. The result for an order that is not open has the status "rejected". */
  async cancelOrders(ids: string[], symbol?: Optional<string>, params?: NoParams): Promise<(Order | RejectedOrder)[]> {
    parseParams(params);
    const submission = await this.buildAndSubmit(async () => {
      const parsedIds = requireList("ids", ids).map(parseOrderId);
      const market = await this.resolveSymbol(symbol);
      if (market) await this.#checkMarkets(market, parsedIds);
      return parsedIds.map((id) => ({ kind: "cancel_order", id }));
    });
    return this.#waitForBatch(submission, ids);
  }

  async cancelAllOrders(symbol?: Optional<string>, params?: NoParams): Promise<Cancellation> {
    parseParams(params);
    return this.#executeOperation(async ({ catalog }) => {
      const market = await this.resolveSymbol(symbol);
      return { kind: "cancel_all", market: market === undefined ? ALL_MARKETS : catalog.getMarket(market).id };
    }, this.#extractCancellation);
  }

  /** Sets the dead-man switch, which cancels all orders after timeoutMs. 0 turns it off. */
  async cancelAllOrdersAfter(timeoutMs: number, params?: NoParams): Promise<Cancellation> {
    parseParams(params);
    requireInteger("timeoutMs", timeoutMs, 0);
    return this.#executeOperation(async () => {
      const deadline = timeoutMs > 0 ? await this.createDeadline(timeoutMs) : undefined;
      return { kind: "schedule_cancel_all", height: 0, deadline };
    }, this.#extractCancellation);
  }

  /**
   * Lets the key with the given grant id or address trade for this account for durationMs. A key can send
   * only from a ledger account, so the same transaction creates a missing one with one base unit of a coin. If all
   * of the owner's coins are on the exchange, it withdraws the minimum to the key instead, and the call waits for that payment.
   */
  async grantTradeKey(key: string, durationMs: number, options: GrantOptions = {}): Promise<Finality> {
    this.requireOwnKey();
    requireInteger("durationMs", durationMs, 1);
    const submission = await this.#signTradeKeyGrant(key, () => this.createDeadline(durationMs), options);
    return this.#waitForResult(submission, (_outcome, lookup) => {
      const withdrawal = lookup.operations.find(({ kind }) => kind === "withdraw");
      if (withdrawal?.status === "rejected" && lookup.inclusion?.final) {
        throw new KalderaError(`${key} is granted, but needs a transfer before it can send: ${withdrawal.summary}`);
      }
      return !withdrawal || withdrawal.payout?.status === "paid" ? lookup.inclusion : undefined;
    });
  }

  /** Like grantTradeKey, without waiting for a block. expiry is the grant's last height, or a result of createDeadline. */
  async submitTradeKeyGrant(key: string, expiry: number | Deadline, options: GrantOptions = {}): Promise<Submission> {
    this.requireOwnKey();
    if (!(expiry as Deadline | undefined)?.timeMs) requireInteger("expiry", expiry as number, 1);
    return this.waitUntilSent(await this.#signTradeKeyGrant(key, () => expiry, options));
  }

  /** Ends the grant to the key with the given grant id or address. The account's open orders stay. */
  async revokeTradeKey(key: string): Promise<Finality> {
    const operation = { kind: "revoke_trade_key", key: parseTradeKey(key, this.address) } as const;
    return this.#executeOperation(
      () => operation,
      (_outcome, lookup) => lookup.inclusion,
    );
  }

  /** Transfers coins from this key's ledger account to custody. A memo may hold a command. */
  async deposit(
    code: string,
    amount: Decimal,
    memo?: Optional<string>,
    params?: Optional<DepositParams>,
  ): Promise<Transaction> {
    const submission = await this.signDeposit(code, amount, memo, params);
    const { custodyAddress } = await this.loadNetwork();
    return this.#waitForResult(submission, ({ deposit }) => deposit && convertDeposit(deposit, custodyAddress));
  }

  /**
   * Resolves when the payout is queued; waitForWithdrawal waits for its payment. The recipient gets the memo
   * "kaldera:withdrawal:ID TAG", which is the tag of the result.
   */
  async withdraw(
    code: string,
    amount: Decimal,
    address = this.address,
    tagOrParams?: Optional<string | WithdrawParams>,
    params?: Optional<WithdrawParams>,
  ): Promise<Transaction> {
    const tag = parseWithdrawalTag(tagOrParams, params);
    const submission = await this.buildAndSubmit(({ catalog, custodyAddress }) => [
      buildWithdrawal(custodyAddress, { asset: catalog.getAsset(code), amount, to: address }, tag),
    ]);
    const { chainId, custodyAddress } = await this.loadNetwork();
    // With the id of another payout, a node could make waitForWithdrawal prove that one.
    // The tracker of a wallet's call has computed the id of its outcome.
    const payout = await this.#waitForResult(
      submission,
      ({ payout }, lookup) =>
        payout && { ...payout, id: computePayoutId(chainId, submission.record.evm ? lookup.id : submission.id, 0) },
    );
    return convertPayout(payout, custodyAddress, await this.fetchSettlementWarning());
  }

  /** Moves tokens to another trader. Accounts are addresses, and fromAccount must be this client's. */
  async transfer(
    code: string,
    amount: Decimal,
    fromAccount: string,
    toAccount: string,
    params?: NoParams,
  ): Promise<TransferEntry> {
    parseParams(params);
    if (String(fromAccount).toLowerCase() !== this.address.toLowerCase()) {
      throw new BadRequest(`fromAccount is ${JSON.stringify(fromAccount)}, expected ${this.address}`);
    }
    return this.#executeOperation(
      async ({ custodyAddress }) =>
        buildTokenTransfer(custodyAddress, { asset: await this.loadAssetRules(code), amount, to: toAccount }),
      ({ token_transfer }) => token_transfer && convertTokenTransfer(token_transfer),
    );
  }

  /** Adds amount to the supply of a listed token, and to the balance of its issuer, which this account must be. */
  async issue(code: string, amount: Decimal, params?: NoParams): Promise<wire.OperationOutcome> {
    parseParams(params);
    return this.#executeOperation(
      async () => buildIssuance(this.address, await this.loadAssetRules(code), amount),
      (outcome) => outcome,
    );
  }

  /** Throws if one of ids is an open order of another market. */
  async #checkMarkets(market: string, ids: bigint[]): Promise<void> {
    if (ids.length <= ORDER_LOOKUPS_MAX) {
      const findOrder = (id: bigint): Promise<wire.OrderLookup | undefined> =>
        this.retryDeclinedRead(() => this.api.findOrder(this.address, id.toString()).catch(ignoreHistoryUnavailable));
      for (const lookup of await Promise.all(ids.map(findOrder))) requireMarket(market, lookup?.order);
      return;
    }
    const orders = await this.retryDeclinedRead(() => this.fetchOpenOrders());
    const openOrders = new Map(orders.map(({ id, info }) => [BigInt(id), info]));
    for (const id of ids) requireMarket(market, openOrders.get(id));
  }

  async #requireRules(version: number, methodName: string): Promise<void> {
    if (!(await this.hasRulesVersion(version))) throw new NotSupported(`${methodName} needs rules version ${version}`);
  }

  async #requireStopRules(orders: OrderFields[]): Promise<void> {
    if (orders.some((order) => order.triggerPrice ?? order.stopLimitPrice)) {
      await this.#requireRules(STOP_RULES_VERSION, "a stop order");
    }
  }

  /** Reads inside the builder, so that the grant keeps its position among concurrent calls. */
  #signTradeKeyGrant(keyId: string, getExpiry: Builder<number | Deadline>, options: GrantOptions): Promise<Submission> {
    const [key, feeAllowance] = [parseTradeKey(keyId, this.address), options?.feeAllowance];
    if (feeAllowance !== undefined) validateFeeAllowance(feeAllowance);
    return this.submitTransaction(async (network) => {
      validateTradeKey(network.custodyAddress, this.address, key);
      const expiry = await getExpiry(network);
      const bound = typeof expiry === "number" ? { expiryHeight: expiry } : { expiryHeight: 0, deadline: expiry };
      const operations = [wrapOperation({ kind: "grant_trade_key", key, feeAllowance, ...bound })];
      // Every address can send on an EVM chain. A node that denied it could have coins paid to an Ed25519 address.
      if (isEvmChainId(network.chainId)) return { operations };
      if (feeAllowance) throw new BadRequest(`feeAllowance is ${feeAllowance}, but only an EVM chain has relay fees`);
      if (!(await this.api.getLedgerAccount(key)).exists) operations.push(await this.#buildAccountCreation(key));
      return { operations };
    });
  }

  readonly #extractCancellation: OutcomeConverter<Cancellation> = (outcome, { id, inclusion }) => {
    if (outcome.traded_account && !this.namesAccount) {
      const summary =
        `The call covers no order, because it acted for the key's own address ${this.address}. ` +
        `That key last traded for ${outcome.traded_account}, or has its grant and its funds from it; name either address in the option account.`;
      throw convertRejection({ kind: outcome.kind, summary, is_unused_account: true }, id);
    }
    return inclusion && { ...inclusion, account: this.address, orderCount: outcome.order_count };
  };

  /** Returns the operation that sends a coin to address, from this account's wallet or else from the exchange. */
  async #buildAccountCreation(address: string): Promise<LedgerOperation> {
    const coins = (await this.loadNetwork()).catalog.assets.filter(({ isCoin }) => isCoin);
    const { balances } = await this.api.getLedgerAccount(this.address);
    const heldCoin = coins.find(({ symbol }) => /[1-9]/.test(balances[symbol] ?? ""));
    if (heldCoin) return { kind: "transfer", to: address, coin: heldCoin.symbol, amount: 1n, memo: "" };
    const { free } = await this.fetchBalance();
    for (const { id, symbol, decimals, withdrawalMin } of coins) {
      const amount = withdrawalMin || 1n;
      if (parseAmount(free[symbol] ?? "0", decimals) < amount) continue;
      return wrapOperation({ kind: "withdraw", asset: id, amount, to: address, memo: "" });
    }
    const message = `the key needs a ledger account, which any transfer creates, but ${this.address} has no coins`;
    throw new InsufficientFunds(message, "insufficient_balance");
  }

  /** Calls parse with the known rules, and reads them again only if they may be the cause of a refusal. */
  async #applyMarketRules<T>(parse: (catalog: Catalog) => T): Promise<T> {
    const { catalog } = await this.loadNetwork();
    try {
      if (!this.#mayHaveOutdatedRules) return parse(catalog);
    } catch (error) {
      if (!(error instanceof InvalidOrder || error instanceof MarketClosed || error instanceof BadSymbol)) throw error;
    }
    await this.refreshCatalog();
    this.#mayHaveOutdatedRules = false;
    return this.findInRefreshedCatalog(catalog, parse);
  }

  protected override waitForOutcomes<T>(
    submission: Submission,
    count: number,
    convert: OutcomeConverter<T>,
  ): Promise<T[]> {
    return super.waitForOutcomes(submission, count, (outcome, lookup) => {
      this.#mayHaveOutdatedRules ||=
        outcome.order?.status === "rejected" ||
        !!outcome.quotes?.some(({ reason }) => RULE_REASONS.includes(reason?.code ?? ""));
      return convert(outcome, lookup);
    });
  }

  async #executeOperation<T>(build: Builder<Operation>, convertOutcome: OutcomeConverter<T>): Promise<T> {
    return this.#waitForResult(await this.buildAndSubmit(async (network) => [await build(network)]), convertOutcome);
  }

  async #waitForResult<T>(submission: Submission, convertOutcome: OutcomeConverter<T>): Promise<T> {
    const [result] = await this.waitForOutcomes(submission, 1, (outcome, lookup) => {
      if (lookup.inclusion?.final) requireFundsUsable(outcome, lookup);
      if (outcome.status !== "rejected" || isRejectionResult(outcome)) return convertOutcome(outcome, lookup);
      if (lookup.inclusion?.final) throw convertRejection(outcome, submission.id);
      const summary = `${outcome.summary} This is not final yet.`;
      throw Object.assign(convertRejection({ ...outcome, summary }, submission.id), { pendingSubmission: submission });
    });
    return result as T;
  }

  #waitForBatch(submission: Submission, ids: string[]): Promise<(Order | RejectedOrder)[]> {
    return this.waitForOutcomes<Order | RejectedOrder>(submission, ids.length, (outcome, lookup) =>
      outcome.status === "rejected"
        ? lookup.inclusion && { ...lookup.inclusion, id: ids[outcome.index] ?? "", status: "rejected", info: outcome }
        : extractOrder(outcome, lookup),
    );
  }
}

function parseOrder(catalog: Catalog, order: OrderArguments): OrderFields {
  const names = ["symbol", "type", "side", "amount", "price", "params"] as const;
  const { price, params } = parseParams(requireObject("order", order), names);
  const { type, side, amount } = order;
  return buildOrder(getOpenMarket(catalog, order.symbol), { type, side, amount, price, ...parseOrderParams(params) });
}

function getOpenMarket(catalog: Catalog, symbol: string): MarketRules {
  const market = catalog.getMarket(symbol);
  if (market.status === "scheduled" || market.status === "delisted") {
    const state = market.status === "delisted" ? "is delisted" : `opens in block ${market.openingHeight}`;
    throw new MarketClosed(`market ${market.symbol} ${state}`, "market_closed");
  }
  if (market.isHalted) throw new MarketClosed(`the operators have halted market ${market.symbol}`, "market_halted");
  return market;
}

/** An order that is not open passes, because an order with its id may still be in the mempool. */
function requireMarket(market: string, order?: wire.Order): void {
  if (order?.status === "open" && order.market !== market) {
    throw new OrderNotFound(`order ${order.id} is in market ${order.market}, not in ${market}; nothing was cancelled`);
  }
}

/** Throws for the endings in which coins have moved without the call's effect. No ExchangeError fits, because none is safe to repeat. */
function requireFundsUsable({ payout, reason }: wire.OperationOutcome, { id }: wire.TransactionLookup): void {
  if (payout?.status === "refused" && payout.kind !== "limit_refund") throw new PaymentRefused(payout);
  if (reason?.code !== "deposit_lost") return;
  throw new KalderaError(
    `transaction ${id} has moved the coins to custody, so do not repeat it: ${reason.explanation}`,
  );
}

/** A deposit with a rejected memo has still moved coins, and a cancel_all without orders has met its goal. */
function isRejectionResult({ kind, reason, deposit, is_unused_account: isUnused }: wire.OperationOutcome): boolean {
  return deposit !== undefined || (kind === "cancel_all" && reason?.code === "unknown_order" && !isUnused);
}

function extractOrder({ order }: wire.OperationOutcome, lookup: wire.TransactionLookup): Order | undefined {
  return order && convertOrder(order, lookup);
}
