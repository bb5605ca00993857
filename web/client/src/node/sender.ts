import { base64 } from "@scure/base";
import { BadRequest, NetworkError, TransactionFailed } from "../errors.js";
import type { Signer } from "../ledger/key.js";
import { type LedgerOperation, signTransaction } from "../ledger/transaction.js";
import type { Submission, SubmissionRecord } from "./submission.js";
import type { LedgerRelay, SubmissionTracker } from "./tracker.js";

/** A transaction expires after this many blocks, so that an outage cannot execute it hours later. */
const EXPIRY_BLOCKS = 200;
const TRACKED_TRANSACTIONS_MAX = 1000;
/** A browser or a proxy may repeat a request, so a transaction can have consumed its own sequence number. */
const MAY_EXECUTE_CODES = ["accepted", "already_pending", "sequence_consumed"];

/** Assigns sequence numbers, signs, and makes the first submission of one account's transactions. */
export class TransactionSender {
  #previousSend: Promise<unknown> = Promise.resolve();

  constructor(
    private readonly relay: LedgerRelay,
    private readonly signer: Signer,
    private readonly tracker: SubmissionTracker,
  ) {}

  /** Concurrent calls get sequence numbers in call order. A lost reply is not an error: the tracker retries. */
  sendTransaction(chainId: string, lane: number, operations: LedgerOperation[]): Promise<Submission> {
    const send = this.#previousSend.then(async () => {
      const record = await this.#signRecord(chainId, lane, operations);
      await this.#submitRecord(record);
      return this.tracker.trackRecord(record);
    });
    this.#previousSend = send.catch(() => undefined);
    return send;
  }

  async #signRecord(chainId: string, lane: number, operations: LedgerOperation[]): Promise<SubmissionRecord> {
    const tracked = this.tracker.listRecords();
    if (tracked.length >= TRACKED_TRANSACTIONS_MAX) {
      throw new BadRequest(`${tracked.length} transactions are not final yet; wait for them before sending another`);
    }
    // The ledger counts transactions that other programs sent with this key. The tracker adds
    // those that a fork dropped or that never arrived.
    const sender = this.signer.address;
    const account = await this.relay.getLedgerAccount(sender);
    const reserved = new Set(tracked.filter((record) => record.lane === lane).map((record) => record.sequence));
    let sequence = account.pending_sequences[lane] ?? 0;
    while (reserved.has(sequence)) sequence++;

    const expiryHeight = account.height + EXPIRY_BLOCKS;
    const authorityVersion = account.authority_version;
    const transaction = { sender, lane, sequence, authorityVersion, expiryHeight, operations };
    const { id, encoded } = await signTransaction(chainId, transaction, this.signer);
    return { version: 1, id, lane, sequence, expiryHeight, encoded: base64.encode(encoded) };
  }

  /** Throws only if the ledger certainly lacks the transaction. */
  async #submitRecord(record: SubmissionRecord): Promise<void> {
    try {
      const [result] = (await this.relay.submitTransactions([record.encoded])).results;
      if (result && !MAY_EXECUTE_CODES.includes(result.code)) {
        throw new TransactionFailed(
          `the ledger refused the transaction: ${result.message ?? result.code}`,
          result.code,
        );
      }
    } catch (error) {
      if (!(error instanceof NetworkError)) throw error;
    }
  }
}
