import { randomBytes } from "@noble/hashes/utils.js";
import { base64, hex } from "@scure/base";
import { BadRequest, NetworkError, TransactionFailed } from "../errors.js";
import type { Signer } from "../ledger/key.js";
import { type LedgerOperation, signTransaction } from "../ledger/transaction.js";
import { wrapOperation } from "../protocol/operation.js";
import type * as wire from "../wire/index.js";
import type { Submission, SubmissionRecord } from "./submission.js";
import type { LedgerRelay, SubmissionTracker } from "./tracker.js";

/** A transaction expires after this many blocks, so that an outage cannot execute it hours later. */
const EXPIRY_BLOCKS = 200;
const TRACKED_TRANSACTIONS_MAX = 1000;
/** The ledger allows 2,048, and one is the nonce. */
const OPERATIONS_MAX = 2047;
const NONCE_BYTES = 7;
/** A browser or a proxy may repeat a request, so a transaction can have consumed its own sequence number. */
const MAY_EXECUTE_CODES = ["accepted", "already_pending", "sequence_consumed"];

export interface TransactionRequest {
  chainId: string;
  lane: number;
  operations: LedgerOperation[];
}

/** Assigns sequence numbers, signs, and makes the first submission of one account's transactions. */
export class TransactionSender {
  #previousSend: Promise<unknown> = Promise.resolve();

  constructor(
    private readonly relay: LedgerRelay,
    private readonly signer: Signer,
    private readonly tracker: SubmissionTracker,
  ) {}

  /**
   * Concurrent calls get sequence numbers in call order, whichever request resolves first. A lost reply is not an
   * error: the tracker retries.
   */
  sendTransaction(request: Promise<TransactionRequest>): Promise<Submission> {
    const send = Promise.allSettled([this.#previousSend, request]).then(async () => {
      const record = await this.#signRecord(await request);
      await submitRecord(this.relay, record);
      return this.tracker.trackRecord(record);
    });
    this.#previousSend = send;
    return send;
  }

  async #signRecord({ chainId, lane, operations }: TransactionRequest): Promise<SubmissionRecord> {
    if (operations.length === 0 || operations.length > OPERATIONS_MAX) {
      throw new BadRequest(`the call has ${operations.length} operations, expected 1 to ${OPERATIONS_MAX}`);
    }
    const tracked = this.tracker.listRecords();
    if (tracked.length >= TRACKED_TRANSACTIONS_MAX) {
      throw new BadRequest(`${tracked.length} transactions are not final yet; wait for them before sending another`);
    }
    // The ledger counts transactions that other programs sent with this key. The tracker adds
    // those that a fork dropped or that never arrived.
    const sender = this.signer.address;
    const account = await fetchSenderAccount(this.relay, sender);
    const reserved = new Set(tracked.filter((record) => record.lane === lane).map((record) => record.sequence));
    let sequence = account.pending_sequences[lane] ?? 0;
    while (reserved.has(sequence)) sequence++;

    const expiryHeight = account.height + EXPIRY_BLOCKS;
    const authorityVersion = account.authority_version;
    const transaction = {
      sender,
      lane,
      sequence,
      authorityVersion,
      expiryHeight,
      operations: [...operations, generateNonce()],
    };
    const { id, encoded } = await signTransaction(chainId, transaction, this.signer);
    return { version: 1, id, lane, sequence, expiryHeight, encoded: base64.encode(encoded) };
  }
}

/** Without it, equal calls of two clients with one key would share an id, and both would report one execution. */
function generateNonce(): LedgerOperation {
  return wrapOperation({ kind: "nonce", nonce: BigInt(`0x${hex.encode(randomBytes(NONCE_BYTES))}`) + 1n });
}

/** Throws only if the ledger certainly lacks the transaction. */
export async function submitRecord(relay: LedgerRelay, record: SubmissionRecord): Promise<void> {
  try {
    const [result] = (await relay.submitTransactions([record.encoded])).results;
    if (result && !MAY_EXECUTE_CODES.includes(result.code)) {
      throw new TransactionFailed(`the ledger refused the transaction: ${result.message ?? result.code}`, result.code);
    }
  } catch (error) {
    if (!(error instanceof NetworkError)) throw error;
  }
}

/** Tokens exist only on the exchange, so their holder may lack the ledger account that sending needs. */
export async function fetchSenderAccount(relay: LedgerRelay, sender: string): Promise<wire.LedgerAccount> {
  const account = await relay.getLedgerAccount(sender);
  if (!account.exists) {
    const message =
      `${sender} has no ledger account, which it needs to send any operation; its exchange balances are ` +
      "unaffected. Have anyone transfer or withdraw any amount of a coin to it once";
    throw new TransactionFailed(message, "unknown_account");
  }
  return account;
}
