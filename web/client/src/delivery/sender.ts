import { randomBytes } from "@noble/hashes/utils.js";
import { base64, hex } from "@scure/base";
import { AuthenticationError, BadRequest, TransactionFailed } from "../errors.js";
import { isEvmChainId } from "../ledger/address.js";
import type { Signer } from "../ledger/key.js";
import { type LedgerOperation, type LedgerTransaction, signTransaction } from "../ledger/transaction.js";
import type { GapCheck, NodeApi } from "../node/api.js";
import { retryDeclinedRead, type RetryPolicy, waitWithTimeout } from "../node/retry.js";
import type { Trust } from "../node/trust.js";
import { countBlocks } from "../proof/genesis.js";
import { LANE_DATA, LANE_KEY_ROTATION, LANE_TRANSFER, wrapOperation } from "../protocol/operation.js";
import type * as wire from "../wire/index.js";
import type { ConditionPolicy } from "./condition-policy.js";
import { GAP_LENGTH_MAX } from "./machine.js";
import { classifyOperations, type Content, createRecord, createSupersededError, supersedesCall } from "./record.js";
import { isSent, type Submission, type SubmissionRecord } from "./submission.js";
import {
  type LaneFiller,
  PROTECTIVE_RESERVE_COUNT,
  type SubmissionTracker,
  TRACKED_TRANSACTIONS_MAX,
} from "./tracker.js";

/** A transaction expires after this time, so that an outage cannot execute it hours later. */
const VALIDITY_MS = 600_000;
/** The ledger allows 2,048, and one is the nonce. */
const OPERATIONS_MAX = 2047;
const NONCE_BYTES = 7;
/** No chain reaches this height, so a random expiry above it serves like a nonce. */
const SALT_HEIGHT_MIN = 2 ** 40;
const SALT_HEIGHT_BYTES = 6;
/**
 * A call that overlaps another, and follows a signature within this time, reuses the last read of the account. Every
 * other call reads, because another process may have used the key since the previous call returned.
 */
const ACCOUNT_REUSE_MS = 1000;

type AccountReader = Pick<NodeApi, "getLedgerAccount">;

export interface TransactionRequest {
  operations: LedgerTransaction["operations"];
  /** Whether it has an operation that keeps its call order only in the usual lane. */
  requiresLane?: boolean;
  /** Whether the caller needs no progress before a block has the transaction. */
  awaitsBlock?: boolean;
}

/** A call that has not reached the tracker. */
interface QueuedCall {
  isReading: boolean;
  /** The later cancels that have overtaken it. */
  overtakingCancels: Content[];
}

export interface SenderOptions extends RetryPolicy {
  /** Returns the ledger and the exchange for which transactions are signed. */
  loadTarget: () => Promise<{ chainId: string; custodyAddress?: string }>;
  conditions?: ConditionPolicy;
  beforeSubmit?: (record: SubmissionRecord) => void | Promise<void>;
}

/** Signs one account's transactions and no-ops, one at a time, and passes them to the tracker. */
export class TransactionSender implements LaneFiller {
  /** It ends once the last call is signed, or has its position in the queue for credit. */
  #previousCall: Promise<unknown> = Promise.resolve();
  /** It has the order of the calls. */
  readonly #queuedCalls = new Set<QueuedCall>();
  #previousNoOp: Promise<unknown> = Promise.resolve();
  /** The results of signNoOp that have not settled, by lane and sequence number. Each refusal asks for its no-op again. */
  readonly #pendingNoOps = new Map<string, Promise<unknown>>();
  /** The last result of #readAccount. */
  #account: wire.LedgerAccount | undefined;
  #signatureMs = -Infinity;
  /** The last one whose authority has included the signer, or 0. */
  #checkedAuthorityVersion = 0;
  #accountRead: Promise<wire.LedgerAccount> | undefined;

  constructor(
    private readonly api: AccountReader,
    private readonly trust: Trust,
    private readonly signer: Signer,
    private readonly tracker: SubmissionTracker,
    private readonly options: SenderOptions,
  ) {
    tracker.laneFiller = this;
  }

  /** Resolves once the transaction is signed. Calls get sequence numbers in call order, whichever resolves first, except
   * that an urgent one overtakes those that wait for credit, and a cancel also those that wait for a read. */
  sendTransaction(pendingRequest: Promise<TransactionRequest>): Promise<Submission> {
    const [callTimeMs, headHeight] = [this.trust.getTimeMs(), this.trust.getHead()?.height];
    const preparation = pendingRequest.then(async (request) => {
      const content = classifyOperations(request.operations);
      const length = content.weight;
      if (length === 0 || length > OPERATIONS_MAX) {
        throw new BadRequest(`the call has ${length} operations and quotes, expected 1 to ${OPERATIONS_MAX}`);
      }
      if (content.isPayment) this.trust.requireIdentity();
      const isRecent = performance.now() - this.#signatureMs < ACCOUNT_REUSE_MS;
      const reusesAccount = isRecent && !this.tracker.needsFreshAccount && this.tracker.hasPendingCall();
      const account = (reusesAccount && this.#account) || (await this.#readAccount());
      if (account.authority_version !== this.#checkedAuthorityVersion) await this.#requireKeyInAuthority(account);
      return { ...request, content, account };
    });
    const sign = async (): Promise<Submission> => {
      const { operations, requiresLane, awaitsBlock, content, account } = await preparation;
      const { tradeKeys, isProtective } = content;
      const inFlightCount = this.tracker.listInFlight().length;
      if (inFlightCount >= TRACKED_TRANSACTIONS_MAX + (isProtective ? PROTECTIVE_RESERVE_COUNT : 0)) {
        throw new BadRequest(`${inFlightCount} transactions are not final yet; wait for them before sending another`);
      }
      const usualLane = selectUsualLane(operations);
      const lane = this.#findTradeKeyLane(tradeKeys) ?? usualLane;
      if (requiresLane && lane !== usualLane) {
        throw new BadRequest(
          "the call's trade-only key has a pending operation in another lane; use a separate call for the other operations",
        );
      }
      const sequence = this.tracker.machine.getNextSequence(lane, account.pending_sequences[lane] ?? 0);
      const expiry = isProtective ? { expiryHeight: 0 } : computeExpiry(this.trust, account, VALIDITY_MS);
      const send = (sent: typeof operations): Promise<Submission> =>
        this.#signAndTrack({ lane, sequence, operations: sent, ...expiry }, account, awaitsBlock);
      const { custodyAddress } = await this.options.loadTarget();
      if (!custodyAddress || !this.options.conditions) return send(operations);
      // The head of an idle client is old, and then the account has just been read.
      const context = { custodyAddress, callTimeMs, callHeight: Math.max(headHeight ?? 0, account.height) };
      return this.options.conditions.sendOperations(operations, context, send);
    };
    const previousCall = this.#previousCall;
    const call: QueuedCall = { isReading: true, overtakingCancels: [] };
    this.#queuedCalls.add(call);
    // The object keeps the promise of the signature from delaying later calls.
    const queueing = preparation
      .then(async ({ content }) => {
        call.isReading = false;
        const canOvertake = (): boolean =>
          content.isCancel && this.#listEarlierCalls(call).some(({ isReading }) => isReading);
        // An earlier call that has shared the cancel's reads finishes its preparation in this turn of the event loop.
        if (canOvertake()) await waitWithTimeout(previousCall, 0);
        if (!canOvertake()) await previousCall;
        if (call.overtakingCancels.some((cancel) => supersedesCall(cancel, content))) throw createSupersededError();
        for (const earlier of this.#listEarlierCalls(call)) earlier.overtakingCancels.push(content);
        if (content.kind === "other") return { signing: this.tracker.signWithCredit(content, sign) };
        return { signing: await this.tracker.signUrgently(content, sign) };
      })
      .finally(() => this.#queuedCalls.delete(call));
    this.#previousCall = Promise.allSettled([previousCall, queueing]).then(() => undefined);
    return queueing.then(({ signing }) => signing);
  }

  signNoOp(lane: number, sequence: number): Promise<unknown> {
    const slot = `${lane}:${sequence}`;
    const pending = this.#pendingNoOps.get(slot);
    if (pending) return pending;
    const reading = this.#readAccount();
    const signing = Promise.allSettled([this.#previousNoOp, reading]).then(async () => {
      const contents = this.tracker.listTracked().map(({ content }) => content);
      const remaining = contents.filter((content) => content.lane === lane && content.sequence >= sequence);
      // The machine may have asked twice, or the transactions that needed the no-op may have ended meanwhile.
      if (remaining.some((content) => content.kind === "no_op" && content.sequence === sequence)) return;
      if (remaining.length === 0) return;
      await this.#signAndTrack({ lane, sequence, operations: [], expiryHeight: 0 }, await reading);
    });
    this.#previousNoOp = signing.finally(() => this.#pendingNoOps.delete(slot));
    this.#pendingNoOps.set(slot, this.#previousNoOp);
    return this.#previousNoOp;
  }

  async fetchSequence(lane: number): Promise<number> {
    return (await this.#readAccount()).pending_sequences[lane] ?? 0;
  }

  #listEarlierCalls(call: QueuedCall): QueuedCall[] {
    const earlierCalls: QueuedCall[] = [];
    for (const queued of this.#queuedCalls) {
      if (queued === call) break;
      earlierCalls.push(queued);
    }
    return earlierCalls;
  }

  /** After the ledger's own refusal the outcome would be unknown, because a replaced key cannot sign a no-op either. */
  async #requireKeyInAuthority({ authority_version: version }: wire.LedgerAccount): Promise<void> {
    const { address } = this.signer;
    // If the read fails, the ledger decides.
    const keys = (await this.api.getLedgerAccount(address, { fresh: true }).catch(() => undefined))?.keys;
    if (keys && !keys.includes(hex.encode(new Uint8Array(this.signer.publicKey)))) {
      throw new AuthenticationError(`account ${address} has replaced this key; use its new key`, 0, "unauthorized");
    }
    this.#checkedAuthorityVersion = version;
  }

  /** The ledger orders only the transactions of one lane, so those that grant or revoke one key share theirs. */
  #findTradeKeyLane(keys: string[]): number | undefined {
    if (keys.length === 0) return undefined;
    const lanes = this.tracker
      .listInFlight()
      .flatMap((content) => (content.tradeKeys.some((key) => keys.includes(key)) ? [content.lane] : []));
    if (new Set(keys).size > 1 && new Set(lanes).size > 1) {
      throw new BadRequest(
        "the call's trade-only keys have pending operations in different lanes; use a separate call for each key",
      );
    }
    return lanes[0];
  }

  /** Concurrent calls share one request. */
  #readAccount(): Promise<wire.LedgerAccount> {
    return (this.#accountRead ??= this.#fetchAccount().finally(() => (this.#accountRead = undefined)));
  }

  async #fetchAccount(): Promise<wire.LedgerAccount> {
    const isFresh = this.tracker.needsFreshAccount;
    this.tracker.needsFreshAccount = false;
    const previous = this.#account;
    const getKnownSequence = (lane: number): number =>
      this.tracker.machine.getNextSequence(lane, previous?.pending_sequences[lane] ?? 0);
    const gapCheck = { getKnownSequence, lengthMax: GAP_LENGTH_MAX, loadTarget: this.options.loadTarget };
    if (isFresh) this.#account = undefined;
    this.#account = await retryDeclinedRead(this.options, () =>
      fetchSenderAccount(this.api, this.signer.address, isFresh, gapCheck),
    );
    return this.#account;
  }

  async #signAndTrack(
    fields: Omit<LedgerTransaction, "sender" | "authorityVersion">,
    { authority_version: authorityVersion }: wire.LedgerAccount,
    awaitsBlock = false,
  ): Promise<Submission> {
    const { chainId, custodyAddress } = await this.options.loadTarget();
    this.tracker.setBlockInterval(this.trust.getHead()?.intervalMs ?? 0);
    // On an EVM chain each operation pays a fee, and no account pays for the nonce of a trade-only key.
    const salt =
      isEvmChainId(chainId) && fields.operations.length > 0
        ? { expiryHeight: SALT_HEIGHT_MIN + Number(generateInteger(SALT_HEIGHT_BYTES)) }
        : { operations: [...fields.operations, generateNonce()] };
    const transaction = { ...fields, ...salt, sender: this.signer.address, authorityVersion };
    const { encoded } = await signTransaction(chainId, transaction, this.signer);
    const record = createRecord(base64.encode(encoded), custodyAddress);
    if (fields.operations.length === 0) record.isNoOp = true;
    await this.options.beforeSubmit?.(record);
    this.#signatureMs = performance.now();
    return this.tracker.trackRecord(record, true, awaitsBlock);
  }
}

function selectUsualLane(operations: LedgerTransaction["operations"]): number {
  if (operations.some(({ kind }) => kind === "authority")) return LANE_KEY_ROTATION;
  return operations.some(({ kind }) => kind === "transfer") ? LANE_TRANSFER : LANE_DATA;
}

/**
 * Returns the expiry of a transaction that is valid for validityMs. It counts from the client's clock or from a signed
 * header, so a node can only shorten it. Only a release without signed heads supplies an unsigned height.
 */
export function computeExpiry(
  trust: Trust,
  account: wire.LedgerAccount,
  validityMs: number,
): Pick<LedgerTransaction, "expiryHeight" | "expiryTimeMs"> {
  const [head, nowMs] = [trust.getHead(), Date.now()];
  const blockCount = countBlocks({ blockIntervalMs: head?.intervalMs || undefined }, validityMs);
  if (!trust.network || head?.intervalMs === 0) return { expiryHeight: (head ?? account).height + blockCount };
  if (!head || head.timestampMs <= nowMs) return { expiryHeight: 0, expiryTimeMs: nowMs + validityMs };
  // Ledger time stands still after a block that was dated ahead.
  return { expiryHeight: head.height + blockCount, expiryTimeMs: head.timestampMs + validityMs };
}

/** Without it, equal calls of two clients with one key would share an id, and both would report one execution. */
function generateNonce(): LedgerOperation {
  return wrapOperation({ kind: "nonce", nonce: generateInteger(NONCE_BYTES) + 1n });
}

function generateInteger(byteCount: number): bigint {
  return BigInt(`0x${hex.encode(randomBytes(byteCount))}`);
}

/** Resolves once a node has taken the transaction, or may have. It rejects only if the transaction has failed. */
export function waitUntilSent(submission: Submission): Promise<Submission> {
  return submission.waitForValue(() => (isSent(submission) ? submission : undefined));
}

/** Tokens exist only on the exchange, so their holder may lack the ledger account that sending needs. */
export async function fetchSenderAccount(
  api: AccountReader,
  sender: string,
  isFresh: boolean,
  gapCheck?: GapCheck,
): Promise<wire.LedgerAccount> {
  const account = await api.getLedgerAccount(sender, { fresh: isFresh, gapCheck });
  if (account.exists) return account;
  if (!isFresh) return fetchSenderAccount(api, sender, true, gapCheck);
  const message =
    `${sender} has no ledger account, which it needs to send any operation; its exchange balances are ` +
    "unaffected. Have anyone transfer or withdraw any amount of a coin to it once";
  throw new TransactionFailed(message, "unknown_account");
}
