import { AccountClient, type AccountClientOptions, type DepositParams } from "./account-client.js";
import { type Optional, parseDuration, parseInteger, requireInteger } from "./ccxt/arguments.js";
import { ConditionPolicy } from "./delivery/condition-policy.js";
import { describeOvertakenDeposit, findMemoMarket, isDepositOpen } from "./delivery/memo-orders.js";
import { listCancelledMarkets, type PendingDeposit } from "./delivery/memo-orders.js";
import { classifyOperations, isPaymentRecord } from "./delivery/record.js";
import { findReversal, type ReportedResult } from "./delivery/reversal.js";
import { type TransactionRequest, TransactionSender, waitUntilSent } from "./delivery/sender.js";
import type { Submission, SubmissionRecord } from "./delivery/submission.js";
import { type SubmissionTracker, TRACKED_TRANSACTIONS_MAX } from "./delivery/tracker.js";
import { BadRequest, KalderaError, NetworkError, NotSupported, OutcomeUnknown } from "./errors.js";
import { PermissionDenied, ResultReverted, TransactionFailed } from "./errors.js";
import type { EvmWallet } from "./evm/wallet.js";
import { WalletTracker } from "./evm/wallet-tracker.js";
import { isEvmAddress, normalizeAddress } from "./ledger/address.js";
import type { PrivateKey, Signer } from "./ledger/key.js";
import type { LedgerOperation } from "./ledger/transaction.js";
import { waitWithTimeout } from "./node/retry.js";
import type { Decimal } from "./protocol/amount.js";
import {
  ALL_MARKETS,
  type Deadline,
  DEADLINE_RULES_VERSION,
  getDeadline,
  isDelegable,
  type Operation,
  summarizeOperation,
  wrapOperation,
} from "./protocol/operation.js";
import { buildDeposit, validateRecipientForm, validateTokenRecipient } from "./protocol/payment.js";
import type { NetworkRules } from "./public-client.js";
import type * as wire from "./wire/index.js";

/** A wallet's call polls at this multiple of pollIntervalMs. */
const WALLET_POLL_FACTOR = 2;

/** For how long an order that a wallet sends may be placed. It includes the time for which the wallet prompts its user. */
const WALLET_PLACEMENT_MS = 600_000;

const KEY_ROTATION_RULES_VERSION = 5;
const RECEIPT_RULES_VERSION = 5;

export interface TradingClientOptions extends Omit<AccountClientOptions, "address"> {
  /** On an EVM chain, a trade-only key of wallet. Without one, the wallet sends each order as an EVM transaction. */
  signer?: Signer;
  /** The owner of an account on an EVM chain. It sends deposits, withdrawals, transfers, grants and revocations. */
  wallet?: EvmWallet;
  /** The account that granted signer as a trade-only key, and for which the client trades. The default is signer.account. */
  account?: string;
  /** Whether a call ends once a block has applied or rejected its operation, which is the default, or once that is final. */
  confirmation?: "included" | "final";
  /** A call that has no result this long after signing throws OutcomeUnknown. By default it waits for the result. */
  callTimeoutMs?: number;
  /** Runs before a signed transaction leaves the process, to store it for resumeSubmission. If it throws, nothing is sent.
   * For a wallet's call it runs once the wallet has sent it, because the record needs its hash. */
  beforeSubmit?: (record: SubmissionRecord) => void | Promise<void>;
}

/** Checks the arguments of a call and returns what it sends. */
export type Builder<T> = (network: NetworkRules) => T | Promise<T>;

/** Returns undefined if the node lacks the record that the operation created. */
export type OutcomeConverter<T> = (outcome: wire.OperationOutcome, lookup: wire.TransactionLookup) => T | undefined;

/** Adds signing, submission and tracking. A node reports on each transaction until it is final. */
export class SigningClient extends AccountClient {
  protected readonly isDelegated: boolean;
  /** Whether the option account is set, even to the address of the key. */
  protected readonly namesAccount: boolean;
  readonly #waitsForFinality: boolean;
  readonly #callTimeoutMs: number | undefined;
  readonly #conditions = new ConditionPolicy(this.api, this.pool.trust, this.address);
  readonly #tracker: SubmissionTracker | undefined;
  readonly #sender: TransactionSender | undefined;
  readonly #walletTracker: WalletTracker | undefined;
  /** The outcomes that calls have returned before finality, until a final block has confirmed them. */
  readonly #results = new Map<Submission, ReportedResult & { wasChecked: boolean }>();
  /** The deposits with a memo that were open at the last call. It is replaced and never modified. */
  #memoDeposits: PendingDeposit[] = [];
  /** For each cancel or ladder that was called behind such a deposit, ReportedResult.describeMissedOrder. */
  readonly #missedOrderChecks = new WeakMap<Submission, () => string | undefined>();
  #rulesVersion = 0;
  /** With a wallet: it ends once every call so far has its position in a queue, or has failed. */
  #previousRouting: Promise<unknown> = Promise.resolve();
  /** With a wallet: it ends once every call of the signer so far is in a block, or has failed. */
  #previousInclusion: Promise<unknown> = Promise.resolve();
  /** It ends once each call of the wallet so far, except a deposit, is in an EVM block, has failed, or is submitTimeoutMs old. */
  #previousWalletInclusion: Promise<unknown> = Promise.resolve();

  constructor({
    signer,
    wallet,
    account,
    confirmation,
    callTimeoutMs,
    beforeSubmit,
    ...options
  }: TradingClientOptions) {
    if ("address" in options) throw new BadRequest("option address is not supported; a trade-only key takes account");
    const address = account ?? wallet?.address ?? signer?.account ?? signer?.address;
    if (!(signer ?? wallet) || address === undefined) throw new BadRequest("the option signer or wallet is required");
    super({ ...options, ...(wallet && { evmProvider: options.evmProvider ?? wallet.provider }), address });
    if (wallet && wallet.address !== this.address) {
      throw new BadRequest(`option account is ${this.address}, but the wallet has address ${wallet.address}`);
    }
    if (signer?.account && normalizeAddress(signer.account) !== this.address) {
      throw new BadRequest(`option account is ${this.address}, but the key trades for ${signer.account}`);
    }
    if (!["included", "final"].includes(confirmation ?? "final")) {
      throw new BadRequest(`confirmation is ${String(confirmation)}, expected included or final`);
    }
    this.#waitsForFinality = confirmation === "final";
    this.namesAccount = account !== undefined;
    this.isDelegated = signer !== undefined && this.address !== signer.address.toLowerCase();
    this.#callTimeoutMs = parseDuration("callTimeoutMs", parseInteger("callTimeoutMs", callTimeoutMs, 1));
    const pollIntervalMs = WALLET_POLL_FACTOR * this.trackerOptions.firstDelayMs;
    this.#walletTracker =
      wallet && new WalletTracker(wallet, this.pool, () => this.loadNetwork(), pollIntervalMs, beforeSubmit);
    if (!signer) return;
    this.#tracker = this.createTracker(signer.address.toLowerCase());
    const senderOptions = {
      ...this.trackerOptions,
      beforeSubmit,
      conditions: this.#conditions,
      loadTarget: () => this.#loadNetworkWithRetry(),
    };
    this.#sender = new TransactionSender(this.api, this.pool.trust, signer, this.#tracker, senderOptions);
  }

  /** Submits operations in one transaction, without waiting for a block. Each succeeds or fails by itself. */
  submitOperations(...operations: Operation[]): Promise<Submission> {
    return this.buildAndSubmit(() => operations, false).then((submission) => this.waitUntilSent(submission));
  }

  /** Returns a deadline durationMs from now, for an order, a grant or the switch. No node can move it. */
  async createDeadline(durationMs: number): Promise<Deadline> {
    requireInteger("durationMs", durationMs, 1);
    await this.#loadNetworkWithRetry();
    await this.#requireDeadlineRules();
    return { timeMs: Math.min(this.pool.trust.getTimeMs() + durationMs, Number.MAX_SAFE_INTEGER), durationMs };
  }

  /** Lets later orders rest without a dead-man switch that this client has set in a final block up to height, after which
   * the account had none. Call it only if your user has seen that another program has removed the switch. */
  forgetSwitch(height: number): void {
    this.#conditions.forgetSwitchRequests(height);
  }

  /** Submits a deposit without waiting for a block. */
  submitDeposit(
    code: string,
    amount: Decimal,
    memo?: Optional<string>,
    params?: Optional<DepositParams>,
  ): Promise<Submission> {
    return this.signDeposit(code, amount, memo, params).then((submission) => this.waitUntilSent(submission));
  }

  /**
   * Gives the account to successor, a result of generateSuccessorKey, without waiting for a block. The same transaction
   * revokes every trade-only key, ends the dead-man switch and cancels every order. Save successor first, and keep the
   * replaced key until the submission is final: until then either may be the only valid one.
   */
  async submitKeyRotation(successor: PrivateKey): Promise<Submission> {
    const submission = await this.submitTransaction(async () => {
      if (isEvmAddress(this.address)) {
        throw new NotSupported("key rotation is not available on an EVM chain; withdraw to a new wallet instead");
      }
      this.requireOwnKey();
      if (!successor.isSuccessor || successor.address !== this.address) {
        throw new BadRequest(`successor is not a result of generateSuccessorKey for account ${this.address}`);
      }
      if (!(await this.hasRulesVersion(KEY_ROTATION_RULES_VERSION))) {
        throw new NotSupported(`key rotation needs rules version ${KEY_ROTATION_RULES_VERSION}`);
      }
      const cancel = wrapOperation({ kind: "cancel_all", market: ALL_MARKETS });
      const switchRemoval = wrapOperation({ kind: "schedule_cancel_all", height: 0 });
      const rotation = { kind: "authority", publicKey: successor.publicKey } as const;
      return { operations: [switchRemoval, cancel, rotation], requiresLane: true };
    });
    return this.waitUntilSent(submission);
  }

  /** Continues to track and resubmit a transaction of this signer that an earlier process signed, or to track a wallet's call. */
  resumeSubmission(record: SubmissionRecord): Submission {
    const tracker = record.evm ? this.#walletTracker : this.#tracker;
    if (!tracker) {
      throw new KalderaError(`the record needs the option ${record.evm ? "wallet" : "signer"}; it may still execute`);
    }
    return this.followInclusion(tracker.trackRecord(record));
  }

  /**
   * On an EVM chain, has custody repeat the payments of a coin to recipient that its token has refused. Any wallet may send
   * it, and only recipient is paid. It does not wait for a block.
   */
  async submitClaim(code: string, recipient = this.address): Promise<Submission> {
    if (!this.#walletTracker) throw new BadRequest("a claim needs the option wallet");
    if (!/[1-9]/.test(await this.fetchClaimable(code, recipient))) {
      throw new BadRequest(`${recipient} has no claimable payment of ${code}`);
    }
    return this.#walletTracker.sendClaim((await this.loadNetwork()).catalog.getAsset(code).symbol, recipient);
  }

  /** Like submitClaim. It resolves once a finalized block has the token's transfer. */
  async claimPayment(code: string, recipient = this.address): Promise<void> {
    await (await this.submitClaim(code, recipient)).waitUntilFinal();
  }

  /**
   * Waits until every tracked transaction is final or has failed. It throws ResultReverted, once, for the calls whose
   * results have changed since they returned. After close, only the node resubmits a transaction that a fork drops.
   */
  async waitUntilFinal(): Promise<void> {
    const unchecked = [...this.#results].filter(([, { wasChecked }]) => !wasChecked).map(([submission]) => submission);
    const tracked = this.#tracker?.listTracked().map(({ submission }) => submission) ?? [];
    tracked.push(...(this.#walletTracker?.listTracked() ?? []));
    const submissions = [...new Set([...unchecked, ...tracked])].filter(({ record }) => !record.isNoOp);
    const waits = submissions.map(async (submission) => {
      const height = await submission.waitForValue(() => {
        const { state, unconfirmedCause } = submission;
        if (state.status !== "final" && unconfirmedCause) throw new OutcomeUnknown(submission);
        return state.status === "final" ? state.height : undefined;
      });
      this.observeInclusion({ height, final: true });
    });
    await Promise.allSettled(waits);
    const ended = [...this.#results].filter(([submission, { wasChecked }]) => !wasChecked && hasEnded(submission));
    const reverted = ended.filter(([submission, result]) => findReversal(submission, result) !== undefined);
    for (const [, result] of reverted.length > 0 ? reverted : ended) result.wasChecked = true;
    throwReversals(reverted);
    await Promise.all(waits);
  }

  protected override async checkMissingPayout(id: string): Promise<number | undefined> {
    const results = [...this.#results].filter(([, { outcomes }]) => outcomes.some(({ payout }) => payout?.id === id));
    throwReversals(results.filter(([submission, result]) => findReversal(submission, result) !== undefined));
    return super.checkMissingPayout(id);
  }

  /** Ends a call that does not wait for a block. waitUntilFinal reports a later failure of its transaction. */
  protected async waitUntilSent(submission: Submission): Promise<Submission> {
    this.#recordResult(await waitUntilSent(submission), { outcomes: [], height: 0 });
    return submission;
  }

  protected requireOwnKey(): void {
    if (this.isDelegated && !this.#walletTracker) {
      throw new PermissionDenied("a trade-only key can only place, replace and cancel orders");
    }
  }

  protected signDeposit(
    ...[code, amount, memo, params]: Parameters<SigningClient["submitDeposit"]>
  ): Promise<Submission> {
    const deposit: PendingDeposit = {};
    if (memo) this.#memoDeposits = [...this.#memoDeposits.filter(isDepositOpen), deposit];
    const signing = this.submitTransaction(async ({ catalog, custodyAddress, loadListings }) => {
      this.requireOwnKey();
      const asset = catalog.getAsset(code);
      const transfer = buildDeposit(custodyAddress, asset, amount, memo ?? undefined);
      deposit.market = findMemoMarket(catalog, asset.symbol, memo ?? "");
      if (deposit.market === ALL_MARKETS) {
        await this.retryDeclinedRead(loadListings);
        deposit.market = findMemoMarket(catalog, asset.symbol, memo ?? "");
      }
      await this.checkDeposit(params);
      return { operations: [transfer] };
    });
    signing.then(
      (submission) => (deposit.submission = submission),
      () => (deposit.isUnsent = true),
    );
    return signing;
  }

  /** Resolves once the transaction is signed. Call it before any await, so that concurrent calls keep their order. */
  protected async buildAndSubmit(build: Builder<Operation[]>, awaitsBlock = true): Promise<Submission> {
    const deposits = (this.#memoDeposits = this.#memoDeposits.filter(isDepositOpen));
    let markets: number[] = [];
    const submission = await this.submitTransaction(async (network) => {
      const operations = await build(network);
      markets = listCancelledMarkets(operations);
      const wrapped = operations.map((operation) => wrapOperation(this.#prepareOperation(operation)));
      if (operations.some(getDeadline)) await this.#requireDeadlineRules();
      if (operations.some(({ kind }) => kind === "transfer_token")) await this.#requireNotClosed();
      const requiresLane = operations.some(
        ({ kind }) => !["grant_trade_key", "revoke_trade_key", "nonce"].includes(kind),
      );
      return { operations: wrapped, requiresLane, awaitsBlock };
    });
    if (deposits.length > 0 && markets.length > 0) {
      this.#missedOrderChecks.set(submission, () => describeOvertakenDeposit(submission, markets, deposits));
    }
    return submission;
  }

  /** An operation names no exchange, so a successor on the same ledger would execute what a closed one reports as rejected. */
  async #requireNotClosed(): Promise<void> {
    const closing = (await this.api.getStatus()).settlement?.closing;
    if (closing?.stage !== "closed") return;
    const message = `the transfer was not sent, because the exchange closed in block ${closing.height}`;
    throw new TransactionFailed(message, "venue_closed");
  }

  /** Like buildAndSubmit, for operations of the ledger. */
  protected async submitTransaction(build: Builder<TransactionRequest>): Promise<Submission> {
    return this.followInclusion(await this.#routeTransaction(build));
  }

  #routeTransaction(build: Builder<TransactionRequest>): Promise<Submission> {
    const building = this.#loadNetworkWithRetry().then(async (network) => {
      const request = await build(network);
      await this.#requireReceipts(request);
      await this.#conditions.refreshRules(request.operations);
      return request;
    });
    const [sender, walletTracker] = [this.#sender, this.#walletTracker];
    if (!walletTracker) return (sender as TransactionSender).sendTransaction(building);
    // The call takes its position in the signer's queue at once, and leaves it if it turns out to be the wallet's.
    const previousWalletInclusion = this.#previousWalletInclusion;
    const signing = sender?.sendTransaction(
      building.then(async (request) => {
        if (!isDelegatedRequest(request)) throw new Error("the wallet sends it");
        if (!classifyOperations(request.operations).isCancel) await previousWalletInclusion;
        return request;
      }),
    );
    const [callTimeMs, callHeight] = [Date.now(), this.api.heightMin];
    const [previousRouting, previousInclusion] = [this.#previousRouting, this.#previousInclusion];
    const inclusion = signing?.then((submission) => submission.waitUntilIncluded());
    this.#previousInclusion = Promise.allSettled([previousInclusion, inclusion]).then(() => undefined);
    // The object keeps the promise of the submission from delaying later calls.
    const routing = building.then(async (request) => {
      if (signing && isDelegatedRequest(request)) return { sending: signing };
      const [operation, ...others] = request.operations;
      if (!operation || operation.kind === "authority" || others.length > 0) {
        throw new BadRequest(`the call has ${request.operations.length} operations, but a wallet sends one at a time`);
      }
      await previousRouting;
      // A relay posts the signer's calls later than the wallet sends its own. No node may hold the wallet back for good.
      const isPlainDeposit = operation.kind === "transfer" && !operation.memo;
      if (!isPlainDeposit) await waitWithTimeout(previousInclusion, this.trackerOptions.submitTimeoutMs);
      const { custodyAddress } = await this.loadNetwork();
      const context = { custodyAddress, callTimeMs, callHeight, durationMs: WALLET_PLACEMENT_MS };
      const send = ([sent]: TransactionRequest["operations"]): Promise<Submission> =>
        walletTracker.sendOperation(sent as LedgerOperation);
      return { sending: this.#conditions.sendOperations([operation], context, send) };
    });
    this.#previousRouting = Promise.allSettled([previousRouting, routing]).then(() => undefined);
    const sending = routing.then((routed) => routed.sending);
    const walletInclusion = building.then(async (request) => {
      if (!signing || isDelegatedRequest(request) || request.operations[0]?.kind === "transfer") return;
      const evmInclusion = sending.then((submission) => walletTracker.waitForEvmInclusion(submission));
      await waitWithTimeout(evmInclusion, this.trackerOptions.submitTimeoutMs);
    });
    this.#previousWalletInclusion = Promise.allSettled([previousWalletInclusion, walletInclusion]).then(
      () => undefined,
    );
    return sending;
  }

  /** Resolves to the results of the first operationCount operations once a block has applied them. */
  protected async waitForOutcomes<T>(
    submission: Submission,
    operationCount: number,
    convertOutcome: OutcomeConverter<T>,
  ): Promise<T[]> {
    const selectResults = (): T[] | undefined => {
      const lookup = submission.progress.outcome;
      if (!lookup?.inclusion) return undefined;
      this.observeInclusion(lookup.inclusion);
      const isFinal = submission.state.status === "final";
      const outcomes = lookup.operations.slice(0, operationCount);
      // A fork can turn a rejection into a success. A trader needs to hear of an order's or a cancel's at once.
      const hasOtherRejection = outcomes.some(
        ({ kind, status }) => status !== "applied" && (!isTradingKind(kind) || isPaymentRecord(submission.record)),
      );
      if (!isFinal && (this.#waitsForFinality || hasOtherRejection)) return undefined;
      const missedOrder = this.#missedOrderChecks.get(submission)?.();
      if (missedOrder) this.#missedOrderChecks.delete(submission); // It is reported once.
      if (!isFinal) this.#recordResult(submission, { outcomes: lookup.operations, height: lookup.inclusion.height });
      const results = outcomes
        .map((outcome) => convertOutcome(outcome, lookup))
        .filter((result) => result !== undefined);
      if (missedOrder) throw new KalderaError(`transaction ${lookup.id} has executed, but ${missedOrder}`);
      if (results.length === operationCount) return results;
      this.#results.delete(submission);
      if (submission.progress.stage !== "final") return undefined;
      throw new KalderaError(`the node has no result of transaction ${lookup.id}: ${lookup.summary}`);
    };
    const selectConfirmedResults = (): T[] | undefined => {
      const results = selectResults();
      if (!results && submission.unconfirmedCause) throw new OutcomeUnknown(submission);
      return results;
    };
    const signal = this.#callTimeoutMs === undefined ? undefined : AbortSignal.timeout(this.#callTimeoutMs);
    try {
      return await submission.waitForValue(selectConfirmedResults, { signal });
    } catch (error) {
      throw signal?.aborted && error === signal.reason ? new OutcomeUnknown(submission) : error;
    }
  }

  #recordResult(submission: Submission, reported: ReportedResult): void {
    if (submission.state.status === "final") return;
    const result = { ...reported, describeMissedOrder: this.#missedOrderChecks.get(submission), wasChecked: false };
    this.#results.set(submission, result);
    const [oldest] = this.#results.keys();
    if (oldest && this.#results.size > 3 * TRACKED_TRANSACTIONS_MAX) this.#results.delete(oldest);
    const unsubscribe = submission.subscribe(() => {
      if (!hasEnded(submission)) return;
      unsubscribe();
      const isConfirmed = submission.state.status === "final" && findReversal(submission, result) === undefined;
      if (isConfirmed && this.#results.get(submission) === result) this.#results.delete(submission);
    });
  }

  /** The rules version never falls, so only an answer below version needs a live node. */
  protected hasRulesVersion(version: number): Promise<boolean> {
    const hasRules = ({ parameters }: wire.Network): boolean =>
      (this.#rulesVersion = Math.max(this.#rulesVersion, Number(parameters.rules_version) || 0)) >= version;
    return this.retryDeclinedRead(async () => {
      if (this.#rulesVersion >= version || hasRules(await this.api.getNetwork())) return true;
      const { status, network } = await this.fetchLiveState();
      if (network) return hasRules(network);
      const message = `the node is ${status.state === "live" ? "stale" : status.state}, so the rules version is unknown`;
      throw new NetworkError(message, { retryAfterMs: status.halt?.transaction_id ? undefined : 0 });
    });
  }

  /** Throws for a payment that no receipt could confirm. A node that merely claims old rules cannot hold it back. */
  async #requireReceipts({ operations }: TransactionRequest): Promise<void> {
    const { trust } = this.pool;
    if (trust.trustsNodes || trust.reportedRules.version >= RECEIPT_RULES_VERSION) return;
    if (!classifyOperations(operations).isPayment) return;
    trust.requireIdentity();
    if (!trust.acceptsOldRules() || (await this.hasRulesVersion(RECEIPT_RULES_VERSION))) return;
    throw new NotSupported(
      `a verified payment needs rules version ${RECEIPT_RULES_VERSION}, so nothing was sent; the option trustNodes accepts a node's word instead`,
    );
  }

  async #requireDeadlineRules(): Promise<void> {
    if (await this.hasRulesVersion(DEADLINE_RULES_VERSION)) return;
    throw new NotSupported(
      `a deadline in time needs rules version ${DEADLINE_RULES_VERSION}, but the network has ${this.#rulesVersion}; give a height to submitOperations or submitTradeKeyGrant instead`,
    );
  }

  #loadNetworkWithRetry(): Promise<NetworkRules> {
    return this.retryDeclinedRead(() => this.loadNetwork());
  }

  #prepareOperation(operation: Operation): Operation {
    if (!isDelegable(operation)) this.requireOwnKey();
    validateRecipientForm(isEvmAddress(this.address), operation);
    if (operation.kind === "transfer_token") validateTokenRecipient(this.address, operation.to);
    return this.isDelegated && isDelegable(operation)
      ? { kind: "delegated", account: this.address, operation }
      : operation;
  }
}

function isDelegatedRequest({ operations }: TransactionRequest): boolean {
  return operations.every((operation) => operation.kind === "data" && summarizeOperation(operation.payload).account);
}

function isTradingKind(kind: string): boolean {
  return /_order$|_ladder$|cancel_all$/.test(kind);
}

function hasEnded({ state }: Submission): boolean {
  return state.status === "final" || state.status === "failed";
}

function throwReversals(results: [Submission, ReportedResult][]): void {
  if (!results[0]) return;
  const [first, result] = results[0];
  const others = results.length > 1 ? ` (and of ${results.length - 1} more)` : "";
  throw new ResultReverted(
    `the result of transaction ${first.id}${others} changed after its call returned: ${findReversal(first, result)}`,
    results.map(([submission]) => submission),
  );
}
