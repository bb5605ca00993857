import { AccountClient, type AccountClientOptions } from "./account-client.js";
import { convertDeposit, convertOrder, convertPayout, convertTokenTransfer } from "./ccxt/convert.js";
import type { Finality, Order, Transaction, TransferEntry } from "./ccxt/structures.js";
import {
  BadRequest,
  InsufficientFunds,
  InvalidOrder,
  KalderaError,
  OperationRejected,
  OrderNotFound,
  TransactionFailed,
} from "./errors.js";
import type { Signer } from "./ledger/key.js";
import { TransactionSender } from "./node/sender.js";
import type { Submission, SubmissionRecord } from "./node/submission.js";
import { FINALITY_DEPTH, SubmissionTracker } from "./node/tracker.js";
import type { Decimal } from "./protocol/amount.js";
import { ALL_MARKETS, encodeOperation, LANE_DATA, LANE_TRANSFER } from "./protocol/operation.js";
import type { Operation, OrderType, Side } from "./protocol/operation.js";
import { buildOrder, type OrderRequest, parseOrderId } from "./protocol/order.js";
import { buildDeposit, buildTokenTransfer, buildWithdrawal } from "./protocol/payment.js";
import type * as wire from "./wire/index.js";

export interface TradingClientOptions extends Omit<AccountClientOptions, "address"> {
  signer: Signer;
}

export interface OrderParams {
  /** A decimal integer below 2^64, which becomes the order's id. The default is random. */
  clientOrderId?: string;
  timeInForce?: Order["timeInForce"];
  postOnly?: boolean;
  /** The last block in which the order can trade. */
  expiryHeight?: number;
}

/** Returns undefined if the node lacks the record that the operation created. */
type OutcomeConverter<T> = (outcome: wire.OperationOutcome, lookup: wire.TransactionLookup) => T | undefined;

/**
 * Adds the methods that sign. Each CCXT method resolves once a block has applied its operation, and
 * the client keeps resubmitting the same bytes until that block is final. BadRequest,
 * NetworkError, TransactionFailed, OperationRejected and OrderNotFound mean that the operation had no
 * effect and never will, so calling again is safe.
 */
export class TradingClient extends AccountClient {
  readonly #tracker: SubmissionTracker;
  readonly #sender: TransactionSender;

  constructor(options: TradingClientOptions) {
    super({ ...options, address: options.signer.address });
    this.#tracker = new SubmissionTracker(this.api, this.address, this.pollIntervalMs, this.pool.closeSignal);
    this.#sender = new TransactionSender(this.api, options.signer, this.#tracker);
  }

  async createOrder(
    symbol: string,
    type: OrderType,
    side: Side,
    amount: Decimal,
    price?: Decimal,
    params: OrderParams = {},
  ): Promise<Order> {
    const { catalog } = await this.loadNetwork();
    const order = buildOrder(catalog.getMarket(symbol), { type, side, amount, price, ...convertParams(params) });
    return this.#executeOperation({ kind: "place_order", order }, extractOrder);
  }

  /** Atomically cancels order id and places a new one, which keeps the id unless params has another. */
  async editOrder(
    id: string,
    symbol: string,
    type: OrderType,
    side: Side,
    amount: Decimal,
    price?: Decimal,
    params: OrderParams = {},
  ): Promise<Order> {
    const { catalog } = await this.loadNetwork();
    const request = { type, side, amount, price, ...convertParams(params), id: params.clientOrderId ?? id };
    const order = buildOrder(catalog.getMarket(symbol), request);
    return this.#executeOperation({ kind: "replace_order", id: parseOrderId(id), order }, extractOrder);
  }

  async cancelOrder(id: string): Promise<Order> {
    await this.loadNetwork(); // Every method awaits this once, so that concurrent calls keep their order.
    return this.#executeOperation({ kind: "cancel_order", id: parseOrderId(id) }, extractOrder);
  }

  async cancelAllOrders(symbol?: string): Promise<Finality> {
    const { catalog } = await this.loadNetwork();
    const market = symbol === undefined ? ALL_MARKETS : catalog.getMarket(symbol).id;
    return this.#executeOperation({ kind: "cancel_all", market }, (_outcome, lookup) => lookup.inclusion);
  }

  /** Transfers coins from this key's ledger account to custody. A memo may hold a command. */
  async deposit(code: string, amount: Decimal, memo?: string): Promise<Transaction> {
    const { custodyAddress } = await this.loadNetwork();
    const submission = await this.submitDeposit(code, amount, memo);
    return this.#waitForOutcome(submission, ({ deposit }) => deposit && convertDeposit(deposit, custodyAddress));
  }

  /** Resolves when the payout is queued. The tag follows the payout id in the memo of the ledger transfer. */
  async withdraw(code: string, amount: Decimal, address = this.address, tag?: string): Promise<Transaction> {
    const { catalog, custodyAddress } = await this.loadNetwork();
    const operation = buildWithdrawal(custodyAddress, { asset: catalog.getAsset(code), amount, to: address }, tag);
    return this.#executeOperation(operation, ({ payout }) => payout && convertPayout(payout, custodyAddress));
  }

  /** Moves tokens to another trader. Accounts are addresses, and fromAccount must be this client's. */
  async transfer(code: string, amount: Decimal, fromAccount: string, toAccount: string): Promise<TransferEntry> {
    if (fromAccount.toLowerCase() !== this.address) {
      throw new BadRequest(`fromAccount is ${JSON.stringify(fromAccount)}, expected ${this.address}`);
    }
    const { catalog, custodyAddress } = await this.loadNetwork();
    const operation = buildTokenTransfer(custodyAddress, { asset: catalog.getAsset(code), amount, to: toAccount });
    return this.#executeOperation(
      operation,
      ({ token_transfer }) => token_transfer && convertTokenTransfer(token_transfer),
    );
  }

  /** Submits operations in one transaction, without waiting for a block. Each succeeds or fails by itself. */
  async submitOperations(...operations: Operation[]): Promise<Submission> {
    const { chainId } = await this.loadNetwork();
    const wrapped = operations.map((operation) => ({ kind: "data" as const, payload: encodeOperation(operation) }));
    return this.#sender.sendTransaction(chainId, LANE_DATA, wrapped);
  }

  /** Submits a deposit without waiting for a block. */
  async submitDeposit(code: string, amount: Decimal, memo?: string): Promise<Submission> {
    const { catalog, chainId, custodyAddress } = await this.loadNetwork();
    const transfer = buildDeposit(custodyAddress, catalog.getAsset(code), amount, memo);
    // The ledger accepts a transfer to a halted exchange, which neither credits nor refunds it. A syncing
    // node cannot tell whether the exchange has halted, so the next call asks another node.
    const { state } = await this.api.getStatus();
    if (state !== "live") {
      const url = this.pool.currentUrl;
      if (state === "syncing") this.pool.reportFailure(url);
      throw new TransactionFailed(`node ${url} is ${state}, so the deposit was not sent`, state);
    }
    return this.#sender.sendTransaction(chainId, LANE_TRANSFER, [transfer]);
  }

  /** Continues to track and resubmit a transaction of this account that an earlier process signed. */
  resumeSubmission(record: SubmissionRecord): Submission {
    return this.#tracker.trackRecord(record);
  }

  /** Waits until every tracked transaction is final. Call it before close, or a fork may drop one for good. */
  async waitUntilFinal(): Promise<void> {
    const submissions = this.#tracker.listRecords().map((record) => this.#tracker.trackRecord(record));
    const heights = await Promise.all(submissions.map((submission) => submission.waitUntilFinal()));
    for (const height of heights) this.raiseHeightMin(height + FINALITY_DEPTH);
  }

  async #executeOperation<T>(operation: Operation, convertOutcome: OutcomeConverter<T>): Promise<T> {
    return this.#waitForOutcome(await this.submitOperations(operation), convertOutcome);
  }

  #waitForOutcome<T>(submission: Submission, convertOutcome: OutcomeConverter<T>): Promise<T> {
    return this.pollUntilDefined(async () => {
      this.raiseHeightMin(await submission.waitUntilIncluded());
      const lookup = await this.api.findTransaction(submission.id);
      if (!lookup?.inclusion) return undefined;
      const [outcome] = lookup.operations;
      // A fork that reorders the block can turn a rejection into a success, so only a final one is reported.
      if (outcome?.status !== "applied" && !lookup.inclusion.final) return undefined;
      if (outcome?.status === "rejected" && !isRejectionResult(outcome)) throw convertRejection(outcome, lookup.id);
      const result = outcome && convertOutcome(outcome, lookup);
      if (result === undefined && lookup.inclusion.final && lookup.history.complete) {
        throw new KalderaError(`the node has no result of transaction ${lookup.id}: ${lookup.summary}`);
      }
      return result;
    });
  }
}

/** A deposit with a rejected memo has still moved coins, and a cancel_all without orders has met its goal. */
function isRejectionResult({ kind, reason, deposit }: wire.OperationOutcome): boolean {
  return deposit !== undefined || (kind === "cancel_all" && reason?.code === "unknown_order");
}

function convertRejection({ reason, summary }: wire.OperationOutcome, transactionId: string): Error {
  if (reason?.code === "unknown_order") return new OrderNotFound(summary);
  const ErrorClass = reason?.code === "insufficient_balance" ? InsufficientFunds : OperationRejected;
  return new ErrorClass(summary, reason?.code ?? "unknown", transactionId);
}

function extractOrder({ order }: wire.OperationOutcome, lookup: wire.TransactionLookup): Order | undefined {
  return order && convertOrder(order, lookup);
}

function convertParams(params: OrderParams): Pick<OrderRequest, "id" | "timeInForce" | "expiryHeight"> {
  const { clientOrderId: id, timeInForce, postOnly, expiryHeight, ...unsupported } = params;
  // Ignoring a parameter such as triggerPrice would place another order than the caller asked for.
  const [unsupportedName] = Object.keys(unsupported);
  if (unsupportedName !== undefined) throw new InvalidOrder(`parameter ${unsupportedName} is not supported`);
  if (postOnly && (timeInForce === "IOC" || timeInForce === "FOK")) {
    throw new InvalidOrder(`postOnly conflicts with timeInForce ${timeInForce}`);
  }
  return { id, expiryHeight, timeInForce: postOnly || timeInForce === "PO" ? "POST_ONLY" : timeInForce };
}
