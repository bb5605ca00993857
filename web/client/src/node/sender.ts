import { randomBytes } from "@noble/hashes/utils.js";
import { base64, hex } from "@scure/base";
import { BadRequest, TransactionFailed } from "../errors.js";
import type { Signer } from "../ledger/key.js";
import { type Anchor, type LedgerOperation, signTransaction } from "../ledger/transaction.js";
import { decodeTradeKey, wrapOperation } from "../protocol/operation.js";
import type * as wire from "../wire/index.js";
import type { NodeApi } from "./api.js";
import { decodeRecordContent, validateRecord } from "./record.js";
import { retryDeclinedRead, type RetryPolicy } from "./retry.js";
import type { Submission, SubmissionRecord } from "./submission.js";
import { FINALITY_DEPTH, SEQUENCE_TAKEN_CODES, type TrackOptions } from "./tracked-transaction.js";
import { type LaneFiller, type SubmissionTracker, TRACKED_TRANSACTIONS_MAX } from "./tracker.js";

/** A transaction expires after this many blocks, so that an outage cannot execute it hours later. */
export const EXPIRY_BLOCKS = 200;
/** The ledger allows 2,048, and one is the nonce. */
const OPERATIONS_MAX = 2047;
const NONCE_BYTES = 7;
/** A longer run of unused sequence numbers comes from a node's false answer. The transactions behind it expire. */
const GAP_LENGTH_MAX = 1000;

type AccountReader = Pick<NodeApi, "getLedgerAccount"> & Partial<Pick<NodeApi, "clock">>;

/** The ledger and the exchange for which a transaction is signed. */
export interface SigningTarget {
  chainId: string;
  custodyAddress?: string;
}

export interface TransactionRequest extends SigningTarget {
  lane: number;
  operations: LedgerOperation[];
  /** The last final block at an unconfirmed height, from which a deadline in operations counts. */
  anchor?: Anchor;
  /** Whether nodes serve the transaction before orders under overload. */
  isUrgent?: boolean;
  /** Whether it only places and replaces orders, which fail instead of waiting while a node pauses them. */
  isOrder?: boolean;
  /** Whether it has an operation that keeps its call order only in lane. */
  requiresLane?: boolean;
}

export interface SenderOptions extends RetryPolicy {
  /** Returns the target of no-ops. */
  loadTarget: () => Promise<SigningTarget>;
  beforeSubmit?: (record: SubmissionRecord) => void | Promise<void>;
}

/** Assigns sequence numbers to one account's transactions, signs them, and passes them to the tracker. */
export class TransactionSender implements LaneFiller {
  #previousSigning: Promise<unknown> = Promise.resolve();
  #accountRead: Promise<AccountSnapshot> | undefined;
  #failureCount = 0;
  /** The value of #failureCount after the last failure whose cause was not a taken sequence number. */
  #failureCountMin = 0;
  /** By lane, the sequence number after the last one that a failed transaction lost to another. */
  readonly #takenSequenceEnds: number[] = [];
  /** Set when a refusal has shown that the node's own copy of the account is outdated. */
  #needsFreshAccount = false;
  /** By lane, the sequence number after the last final transaction, which a lagging node may not know. */
  readonly #sequencesMin: number[] = [];
  /** The lanes for which a call of fillGaps has yet to list the gaps. */
  readonly #fillingLanes = new Set<number>();

  constructor(
    private readonly api: AccountReader,
    private readonly signer: Signer,
    private readonly tracker: SubmissionTracker,
    private readonly options: SenderOptions,
  ) {
    tracker.laneFiller = this;
  }

  /** Resolves once the transaction is signed. Calls get sequence numbers in call order, whichever resolves first. */
  sendTransaction(pendingRequest: Promise<TransactionRequest>): Promise<Submission> {
    const preparation = pendingRequest.then(async (request) => {
      const { length } = request.operations;
      if (length === 0 || length > OPERATIONS_MAX) {
        throw new BadRequest(`the call has ${length} operations, expected 1 to ${OPERATIONS_MAX}`);
      }
      if (request.isOrder) this.tracker.orderPause.checkOrders();
      return { request, snapshot: await this.#readAccount() };
    });
    return this.#queueSigning(preparation, async () => {
      const { request, snapshot } = await preparation;
      const trackedCount = this.tracker.countInFlight();
      if (trackedCount >= TRACKED_TRANSACTIONS_MAX) {
        throw new BadRequest(`${trackedCount} transactions are not final yet; wait for them before sending another`);
      }
      let { account, failureCount } = snapshot;
      while (this.#isOutdated({ account, failureCount })) ({ account, failureCount } = await this.#readAccount());
      // The node counts transactions that other programs sent with this key. The tracker adds
      // those that a fork dropped or that have not arrived.
      const lane = this.#selectLane(request);
      return this.#signAndTrack({ ...request, lane }, account, this.#scanLane(lane, account).nextSequence);
    });
  }

  /** Tracks a transaction of this signer, and keeps its failure from blocking the lane. */
  trackRecord(record: SubmissionRecord, options?: TrackOptions): Submission {
    if (!options?.isNew) validateRecord(record, this.signer.address);
    const { lane, sequence } = record;
    const submission = this.tracker.trackRecord(record, options);
    submission.subscribe(() => {
      const { state } = submission;
      if (state.status === "final") this.#sequencesMin[lane] = Math.max(this.#sequencesMin[lane] ?? 0, sequence + 1);
      if (state.status !== "failed" || !(state.error instanceof TransactionFailed)) return;
      this.#failureCount++;
      if (SEQUENCE_TAKEN_CODES.includes(state.error.code)) {
        this.#takenSequenceEnds[lane] = Math.max(this.#takenSequenceEnds[lane] ?? 0, sequence + 1);
      } else {
        this.#failureCountMin = this.#failureCount;
      }
      this.#needsFreshAccount ||= [...SEQUENCE_TAKEN_CODES, "wrong_authority_version"].includes(state.error.code);
      const isConsumed = SEQUENCE_TAKEN_CODES.includes(state.error.code) || sequence < (this.#sequencesMin[lane] ?? 0);
      if (!record.isNoOp && !isConsumed) this.fillGaps(lane);
    });
    return submission;
  }

  replaceRecord({ lane, sequence }: SubmissionRecord): Promise<Submission> {
    const preparation = this.#prepareNoOp(lane);
    return this.#queueSigning(preparation, async () => this.#signAndTrack(...(await preparation), sequence));
  }

  /** An unused number blocks the later ones of its lane. A no-op consumes it, because no request is signed twice. */
  fillGaps(lane: number): void {
    if (this.#fillingLanes.has(lane)) return;
    this.#fillingLanes.add(lane);
    const preparation = this.#prepareNoOp(lane);
    const filling = this.#queueSigning(preparation, async () => {
      this.#fillingLanes.delete(lane);
      const [request, account] = await preparation;
      const { unusedSequences, nextSequence } = this.#scanLane(lane, account);
      for (const submission of this.#listSubmissions(lane).filter(({ record }) => record.sequence >= nextSequence)) {
        submission.setUnconfirmed(`its sequence number is far above the lane's next one, ${nextSequence}`);
      }
      for (const sequence of unusedSequences) await this.#signAndTrack(request, account, sequence);
    });
    // The next stall of a blocked transaction calls this again.
    filling.catch(() => undefined);
  }

  /** A snapshot may count a transaction that has failed since, unless that one lost a number which the snapshot shows as consumed. */
  #isOutdated({ account, failureCount }: AccountSnapshot): boolean {
    if (failureCount === this.#failureCount) return false;
    return (
      failureCount < this.#failureCountMin ||
      this.#takenSequenceEnds.some((end, lane) => (account.sequences[lane] ?? 0) < end)
    );
  }

  async #prepareNoOp(lane: number): Promise<[TransactionRequest, wire.LedgerAccount]> {
    const [target, { account }] = await Promise.all([this.options.loadTarget(), this.#readAccount()]);
    return [{ ...target, lane, operations: [], isUrgent: true }, account];
  }

  /** The ledger orders only the transactions of one lane, so those that grant or revoke one key share theirs. */
  #selectLane({ lane, operations, requiresLane }: TransactionRequest): number {
    const keys = operations.flatMap(
      (operation) => (operation.kind === "data" && decodeTradeKey(operation.payload)) || [],
    );
    if (keys.length === 0) return lane;
    const lanes = this.tracker
      .listSubmissions()
      .filter(({ record }) => decodeRecordContent(record).tradeKeys.some((key) => keys.includes(key)))
      .map(({ record }) => record.lane);
    if (new Set(keys).size > 1 && new Set(lanes).size > 1) {
      throw new BadRequest(
        "the call's trade-only keys have pending operations in different lanes; use a separate call for each key",
      );
    }
    const selectedLane = lanes[0] ?? lane;
    if (requiresLane && selectedLane !== lane) {
      throw new BadRequest(
        "the call's trade-only key has a pending operation in another lane; use a separate call for the other operations",
      );
    }
    return selectedLane;
  }

  /** Returns the number after the lane's tracked transactions, which keeps the call order, and the unused ones below it. */
  #scanLane(lane: number, account: wire.LedgerAccount): { nextSequence: number; unusedSequences: number[] } {
    let nextSequence = Math.max(account.pending_sequences[lane] ?? 0, this.#sequencesMin[lane] ?? 0);
    const unusedSequences: number[] = [];
    const sequences = this.#listSubmissions(lane).map(({ record }) => record.sequence);
    for (const sequence of sequences.sort((left, right) => left - right)) {
      if (unusedSequences.length + sequence - nextSequence > GAP_LENGTH_MAX) break;
      while (nextSequence < sequence) unusedSequences.push(nextSequence++);
      nextSequence = Math.max(nextSequence, sequence + 1);
    }
    return { nextSequence, unusedSequences };
  }

  #queueSigning<T>(preparation: Promise<unknown> | undefined, sign: () => Promise<T>): Promise<T> {
    const signing = Promise.allSettled([this.#previousSigning, preparation]).then(sign);
    this.#previousSigning = signing;
    return signing;
  }

  #listSubmissions(lane: number): Submission[] {
    return this.tracker.listSubmissions().filter(({ record }) => record.lane === lane);
  }

  /** Concurrent calls share one request. */
  #readAccount(): Promise<AccountSnapshot> {
    return (this.#accountRead ??= this.#fetchAccount().finally(() => (this.#accountRead = undefined)));
  }

  #fetchAccount(): Promise<AccountSnapshot> {
    return retryDeclinedRead(this.options, async () => {
      const failureCount = this.#failureCount;
      const account = await fetchSenderAccount(this.api, this.signer.address, this.#needsFreshAccount);
      if (failureCount === this.#failureCount) this.#needsFreshAccount = false;
      const height = await this.api.clock?.correctHeight((await this.options.loadTarget()).chainId, account.height);
      return { account: { ...account, height: height ?? account.height }, failureCount };
    });
  }

  async #signAndTrack(
    { chainId, custodyAddress, lane, operations, anchor, isUrgent, isOrder }: TransactionRequest,
    account: wire.LedgerAccount,
    sequence: number,
  ): Promise<Submission> {
    // The anchor excludes an overstated height, and an expiry from that same height bounds an understated one.
    const expiryHeight = (anchor ? anchor.height + FINALITY_DEPTH : account.height) + EXPIRY_BLOCKS;
    const transaction = {
      sender: this.signer.address,
      lane,
      sequence,
      authorityVersion: account.authority_version,
      expiryHeight,
      anchor,
      operations: [...operations, generateNonce()],
    };
    const { id, encoded } = await signTransaction(chainId, transaction, this.signer);
    const record: SubmissionRecord = {
      version: 1,
      id,
      lane,
      sequence,
      expiryHeight,
      encoded: base64.encode(encoded),
      custodyAddress,
    };
    if (operations.length === 0) record.isNoOp = true;
    await this.options.beforeSubmit?.(record);
    return this.trackRecord(record, { isNew: true, isUrgent, isOrder });
  }
}

interface AccountSnapshot {
  account: wire.LedgerAccount;
  /** The number of transactions that had failed when the read began. */
  failureCount: number;
}

/** Without it, equal calls of two clients with one key would share an id, and both would report one execution. */
function generateNonce(): LedgerOperation {
  return wrapOperation({ kind: "nonce", nonce: BigInt(`0x${hex.encode(randomBytes(NONCE_BYTES))}`) + 1n });
}

/** Resolves once a node has taken the transaction, or may have. It rejects only if the transaction has failed. */
export function waitUntilSent(submission: Submission): Promise<Submission> {
  return submission.waitForValue(() =>
    ["sending", "busy"].includes(submission.progress.stage) ? undefined : submission,
  );
}

/** Tokens exist only on the exchange, so their holder may lack the ledger account that sending needs. */
export async function fetchSenderAccount(
  api: AccountReader,
  sender: string,
  isFresh: boolean,
): Promise<wire.LedgerAccount> {
  const account = await api.getLedgerAccount(sender, { fresh: isFresh });
  if (account.exists) return account;
  if (!isFresh) return fetchSenderAccount(api, sender, true);
  const message =
    `${sender} has no ledger account, which it needs to send any operation; its exchange balances are ` +
    "unaffected. Have anyone transfer or withdraw any amount of a coin to it once";
  throw new TransactionFailed(message, "unknown_account");
}
