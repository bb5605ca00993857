import { AccountClient, type AccountClientOptions, type DepositParams } from "./account-client.js";
import type { Optional } from "./ccxt/arguments.js";
import { BadRequest, KalderaError, PermissionDenied } from "./errors.js";
import type { Signer } from "./ledger/key.js";
import type { LedgerOperation } from "./ledger/transaction.js";
import { TransactionSender } from "./node/sender.js";
import type { Submission, SubmissionRecord } from "./node/submission.js";
import { FINALITY_DEPTH, SubmissionTracker } from "./node/tracker.js";
import type { Decimal } from "./protocol/amount.js";
import { isDelegable, LANE_DATA, LANE_TRANSFER, type Operation, wrapOperation } from "./protocol/operation.js";
import { buildDeposit } from "./protocol/payment.js";
import type { NetworkRules } from "./public-client.js";
import type * as wire from "./wire/index.js";

export interface TradingClientOptions extends Omit<AccountClientOptions, "address"> {
  signer: Signer;
  /** The account that granted signer as a trade-only key, and for which the client trades. */
  account?: string;
}

/** Checks the arguments of a call and returns what it sends. */
export type Builder<T> = (network: NetworkRules) => T | Promise<T>;

/** Returns undefined if the node lacks the record that the operation created. */
export type OutcomeConverter<T> = (outcome: wire.OperationOutcome, lookup: wire.TransactionLookup) => T | undefined;

/** Adds signing, submission and tracking. The client resubmits the same bytes until their block is final. */
export class SigningClient extends AccountClient {
  readonly #isDelegated: boolean;
  readonly #tracker: SubmissionTracker;
  readonly #sender: TransactionSender;

  constructor({ signer, account, ...options }: TradingClientOptions) {
    if ("address" in options) throw new BadRequest("option address is not supported; a trade-only key takes account");
    super({ ...options, address: account ?? signer.address });
    this.#isDelegated = this.address !== signer.address.toLowerCase();
    this.#tracker = new SubmissionTracker(this.api, signer.address, this.pollIntervalMs, this.pool.closeSignal);
    this.#sender = new TransactionSender(this.api, signer, this.#tracker);
  }

  /** Submits operations in one transaction, without waiting for a block. Each succeeds or fails by itself. */
  submitOperations(...operations: Operation[]): Promise<Submission> {
    return this.buildAndSubmit(() => operations);
  }

  /** Submits a deposit without waiting for a block. */
  submitDeposit(
    code: string,
    amount: Decimal,
    memo?: Optional<string>,
    params?: Optional<DepositParams>,
  ): Promise<Submission> {
    return this.submitTransaction(async ({ catalog, custodyAddress }) => {
      this.requireOwnKey();
      const transfer = buildDeposit(custodyAddress, catalog.getAsset(code), amount, memo ?? undefined);
      await this.checkDeposit(params);
      return [transfer];
    });
  }

  /** Continues to track and resubmit a transaction of this signer that an earlier process signed. */
  resumeSubmission(record: SubmissionRecord): Submission {
    return this.#tracker.trackRecord(record);
  }

  /** Waits until every tracked transaction is final. Call it before close, or a fork may drop one for good. */
  async waitUntilFinal(): Promise<void> {
    const submissions = this.#tracker.listRecords().map((record) => this.#tracker.trackRecord(record));
    const heights = await Promise.all(submissions.map((submission) => submission.waitUntilFinal()));
    for (const height of heights) this.raiseHeightMin(height + FINALITY_DEPTH);
  }

  protected requireOwnKey(): void {
    if (this.#isDelegated) throw new PermissionDenied("a trade-only key can only place, replace and cancel orders");
  }

  /** Call it before any await, so that concurrent calls keep their order. */
  protected buildAndSubmit(build: Builder<Operation[]>): Promise<Submission> {
    return this.submitTransaction(async (network) =>
      (await build(network)).map((operation) => wrapOperation(this.#delegateOperation(operation))),
    );
  }

  /** Like buildAndSubmit, for operations of the ledger. */
  protected submitTransaction(build: Builder<LedgerOperation[]>): Promise<Submission> {
    const request = this.loadNetwork().then(async (network) => {
      const operations = await build(network);
      const lane = operations.some(({ kind }) => kind === "transfer") ? LANE_TRANSFER : LANE_DATA;
      return { chainId: network.chainId, lane, operations };
    });
    return this.#sender.sendTransaction(request);
  }

  /** Resolves to the results of the first operationCount operations once a block has applied them. */
  protected waitForOutcomes<T>(
    submission: Submission,
    operationCount: number,
    convertOutcome: OutcomeConverter<T>,
  ): Promise<T[]> {
    return this.pollUntilDefined(async () => {
      this.raiseHeightMin(await submission.waitUntilIncluded());
      const lookup = await this.api.findTransaction(submission.id);
      if (!lookup?.inclusion) return undefined;
      const outcomes = lookup.operations.slice(0, operationCount);
      // A fork that reorders the block can turn a rejection into a success, so only a final one is reported.
      if (outcomes.some(({ status }) => status !== "applied") && !lookup.inclusion.final) return undefined;
      const results = outcomes
        .map((outcome) => convertOutcome(outcome, lookup))
        .filter((result) => result !== undefined);
      if (results.length === operationCount) return results;
      if (lookup.inclusion.final && lookup.history.complete) {
        throw new KalderaError(`the node has no result of transaction ${lookup.id}: ${lookup.summary}`);
      }
      return undefined;
    });
  }

  #delegateOperation(operation: Operation): Operation {
    if (!isDelegable(operation)) this.requireOwnKey();
    return this.#isDelegated ? { kind: "delegated", account: this.address, operation } : operation;
  }
}
