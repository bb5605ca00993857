import { AccountClient, type AccountClientOptions, type DepositParams } from "./account-client.js";
import { isPresent, type Optional, parseDuration, parseInteger } from "./ccxt/arguments.js";
import { BadRequest, KalderaError, OutcomeUnknown, PermissionDenied } from "./errors.js";
import type { Signer } from "./ledger/key.js";
import { URGENT_KINDS } from "./node/record.js";
import { isOwnSwitch, ReportedResults } from "./node/reported-results.js";
import { type TransactionRequest, TransactionSender, waitUntilSent } from "./node/sender.js";
import type { Submission, SubmissionRecord } from "./node/submission.js";
import { FINALITY_DEPTH } from "./node/tracked-transaction.js";
import type { SubmissionTracker } from "./node/tracker.js";
import type { Decimal } from "./protocol/amount.js";
import { isDelegable, LANE_DATA, LANE_TRANSFER, type Operation, wrapOperation } from "./protocol/operation.js";
import { buildDeposit, validateTokenRecipient } from "./protocol/payment.js";
import type { NetworkRules } from "./public-client.js";
import type * as wire from "./wire/index.js";

export interface TradingClientOptions extends Omit<AccountClientOptions, "address"> {
  signer: Signer;
  /** The account that granted signer as a trade-only key, and for which the client trades. */
  account?: string;
  /** A call that has no result this long after signing throws OutcomeUnknown. By default it waits for the result. */
  callTimeoutMs?: number;
  /** Runs before a signed transaction leaves the process, to store it for resumeSubmission. If it throws, nothing is sent. */
  beforeSubmit?: (record: SubmissionRecord) => void | Promise<void>;
}

/** Checks the arguments of a call and returns what it sends. */
export type Builder<T> = (network: NetworkRules) => T | Promise<T>;

/** Returns undefined if the node lacks the record that the operation created. */
export type OutcomeConverter<T> = (outcome: wire.OperationOutcome, lookup: wire.TransactionLookup) => T | undefined;

/** Adds signing, submission and tracking. A node reports on each transaction until it is final. */
export class SigningClient extends AccountClient {
  protected readonly isDelegated: boolean;
  readonly #signerAddress: string;
  readonly #callTimeoutMs: number | undefined;
  readonly #tracker: SubmissionTracker;
  readonly #sender: TransactionSender;
  readonly #results = new ReportedResults();
  /** The last final switch that no wait has checked. One suffices, because the check concerns the signer's address. */
  #uncheckedSwitch: Submission | undefined;

  constructor({ signer, account, callTimeoutMs, beforeSubmit, ...options }: TradingClientOptions) {
    if ("address" in options) throw new BadRequest("option address is not supported; a trade-only key takes account");
    super({ ...options, address: account ?? signer.address });
    this.#signerAddress = signer.address.toLowerCase();
    this.isDelegated = this.address !== this.#signerAddress;
    this.isAccountConfirmed = isPresent(account);
    this.#callTimeoutMs = parseDuration("callTimeoutMs", parseInteger("callTimeoutMs", callTimeoutMs, 1));
    this.#tracker = this.createTracker();
    const senderOptions = { ...this.trackerOptions, beforeSubmit, loadTarget: () => this.#loadNetworkWithRetry() };
    this.#sender = new TransactionSender(this.api, signer, this.#tracker, senderOptions);
  }

  /** Submits operations in one transaction, without waiting for a block. Each succeeds or fails by itself. */
  submitOperations(...operations: Operation[]): Promise<Submission> {
    return this.buildAndSubmit(() => operations).then((submission) =>
      this.waitUntilSent(this.#addSwitchCheck(submission)),
    );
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

  /** Continues to track and resubmit a transaction of this signer that an earlier process signed. */
  resumeSubmission(record: SubmissionRecord): Submission {
    return this.#addSwitchCheck(this.#sender.trackRecord(record));
  }

  /**
   * Waits until every tracked transaction is final or has failed. It throws ResultReverted, once, for the calls whose
   * results have changed since they returned. After close, only the node resubmits a transaction that a fork drops.
   */
  async waitUntilFinal(): Promise<void> {
    const submissions = this.#tracker.listSubmissions().filter(({ record }) => !record.isNoOp);
    if (this.#uncheckedSwitch) submissions.push(this.#uncheckedSwitch);
    const waits = submissions.map(async (submission) => {
      const height = await submission.waitForValue(() => {
        const { state, unconfirmedCause } = submission;
        if (state.status !== "final" && unconfirmedCause) throw new OutcomeUnknown(submission);
        return state.status === "final" ? state.height : undefined;
      });
      this.raiseHeightMin(height + FINALITY_DEPTH);
      // This only runs the outcome check.
      await submission.waitUntilFinal();
    });
    await Promise.allSettled(waits);
    this.#results.checkResults();
    await Promise.all(waits);
  }

  protected override async checkMissingPayout(id: string, signal: AbortSignal): Promise<number | undefined> {
    this.#results.checkPayout(id);
    return super.checkMissingPayout(id, signal);
  }

  /** Ends a call that does not wait for a block. waitUntilFinal reports a later failure of its transaction. */
  protected async waitUntilSent(submission: Submission): Promise<Submission> {
    this.#results.addResult(await waitUntilSent(submission));
    return submission;
  }

  protected requireOwnKey(): void {
    if (this.isDelegated) throw new PermissionDenied("a trade-only key can only place, replace and cancel orders");
  }

  protected signDeposit(
    ...[code, amount, memo, params]: Parameters<SigningClient["submitDeposit"]>
  ): Promise<Submission> {
    return this.submitTransaction(async ({ catalog, custodyAddress }) => {
      this.requireOwnKey();
      const transfer = buildDeposit(custodyAddress, catalog.getAsset(code), amount, memo ?? undefined);
      await this.checkDeposit(params);
      return { operations: [transfer] };
    });
  }

  /** Resolves once the transaction is signed. Call it before any await, so that concurrent calls keep their order. */
  protected buildAndSubmit(build: Builder<Operation[]>): Promise<Submission> {
    return this.submitTransaction(async (network) => {
      const operations = await build(network);
      return {
        operations: operations.map((operation) => wrapOperation(this.#prepareOperation(operation))),
        isUrgent: operations.every(({ kind }) => URGENT_KINDS.includes(kind)),
        isOrder: operations.every(({ kind }) => kind === "place_order" || kind === "replace_order"),
        requiresLane: operations.some(({ kind }) => !["grant_trade_key", "revoke_trade_key", "nonce"].includes(kind)),
      };
    });
  }

  /** Like buildAndSubmit, for operations of the ledger. */
  protected submitTransaction(
    build: Builder<Pick<TransactionRequest, "operations" | "anchor" | "isUrgent" | "isOrder" | "requiresLane">>,
  ): Promise<Submission> {
    const request = this.#loadNetworkWithRetry().then(async (network) => {
      const content = await build(network);
      const lane = content.operations.some(({ kind }) => kind === "transfer") ? LANE_TRANSFER : LANE_DATA;
      return { chainId: network.chainId, custodyAddress: network.custodyAddress, lane, ...content };
    });
    return this.#sender.sendTransaction(request);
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
      this.raiseHeightMin(lookup.inclusion.height);
      const isFinal = submission.state.status === "final";
      const outcomes = lookup.operations.slice(0, operationCount);
      // A fork that reorders the block can turn a rejection into a success, so only a final one is reported.
      if (outcomes.some(({ status }) => status !== "applied") && !isFinal) return undefined;
      const results = outcomes
        .map((outcome) => convertOutcome(outcome, lookup))
        .filter((result) => result !== undefined);
      if (results.length === operationCount) {
        if (!isFinal) this.#results.addResult(submission, lookup.operations);
        return results;
      }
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

  #addSwitchCheck(submission: Submission): Submission {
    let wasChecked = false;
    submission.setOutcomeCheck(() => {
      wasChecked = true;
      if (this.#uncheckedSwitch === submission) this.#uncheckedSwitch = undefined;
      return this.checkSwitch(submission, this.#signerAddress);
    });
    submission.subscribe(() => {
      if (wasChecked || submission.state.status !== "final") return;
      if (submission.progress.outcome?.operations.some(isOwnSwitch)) this.#uncheckedSwitch = submission;
    });
    return submission;
  }

  #loadNetworkWithRetry(): Promise<NetworkRules> {
    return this.retryDeclinedRead(() => this.loadNetwork());
  }

  #prepareOperation(operation: Operation): Operation {
    if (!isDelegable(operation)) this.requireOwnKey();
    if (operation.kind === "transfer_token") validateTokenRecipient(this.address, operation.to);
    return this.isDelegated ? { kind: "delegated", account: this.address, operation } : operation;
  }
}
