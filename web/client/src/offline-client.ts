import { base64 } from "@scure/base";
import { AccountClient, type DepositParams } from "./account-client.js";
import { BadRequest, getErrorMessage, KalderaError, OutcomeUnknown } from "./errors.js";
import { parseAddress } from "./ledger/address.js";
import { ByteReader, isEqualBytes } from "./ledger/codec.js";
import { encodeUnsignedTransaction } from "./ledger/transaction.js";
import { readEnvelope, type TransactionSummary } from "./ledger/transaction-reader.js";
import type { AnchoredClock } from "./node/chain-clock.js";
import { fetchSenderAccount, waitUntilSent } from "./node/sender.js";
import type { Submission } from "./node/submission.js";
import { LANE_DATA, type Operation, wrapOperation } from "./protocol/operation.js";

const FILE_VERSION = 1;
const FILE_LENGTH_MAX = 512 * 1024;
/** A day of 3-second blocks. Whoever has a signed file can submit it, so it must not stay valid for ever. */
const EXPIRY_BLOCKS = 28_800;

interface SignedFile extends TransactionSummary {
  id: string;
  encoded: string;
  custodyAddress: string;
}

/** The online side of a key that stays offline. "kaldera tx show" and "kaldera tx sign" are the other side. */
export class OfflineClient extends AccountClient {
  readonly #tracker = this.createTracker();

  /** Returns the text of an unsigned transaction file. */
  async buildTransactionFile(...operations: Operation[]): Promise<string> {
    const { custody_address, catalog, start_height } = await this.api.getNetwork();
    const account = await fetchSenderAccount(this.api, this.address, true);
    const { chainId } = await this.loadNetwork();
    const claim = { height: account.height, intervalMs: 0 };
    const target = { chainId, address: this.address, startHeight: start_height };
    const { height, anchor }: AnchoredClock = operations.every(isProtective)
      ? await this.api.clock.correctClock(target, claim)
      : await this.api.clock.confirmClock(target, claim, ["height"]);
    const encoded = encodeUnsignedTransaction(chainId, {
      sender: this.address,
      lane: LANE_DATA,
      sequence: account.pending_sequences[LANE_DATA],
      authorityVersion: account.authority_version,
      expiryHeight: height + EXPIRY_BLOCKS,
      anchor,
      operations: operations.map(wrapOperation),
    });
    return JSON.stringify({ version: FILE_VERSION, transaction: base64.encode(encoded), custody_address, catalog });
  }

  /** Submits the text of a signed transaction file, and follows it until it is final or the client is closed. */
  async submitTransactionFile(text: string, params?: DepositParams): Promise<Submission> {
    const { id, encoded, sender, lane, sequence, expiryHeight, operations, custodyAddress } = decodeSignedFile(text);
    if (!isEqualBytes(sender, parseAddress(this.address))) {
      throw new BadRequest(`the sender of transaction ${id} is not ${this.address}`);
    }
    await this.loadNetwork();
    await this.requireCustodyAddress(custodyAddress);
    const custody = parseAddress(custodyAddress);
    if (operations.some(({ recipient }) => recipient && isEqualBytes(recipient, custody))) {
      await this.checkDeposit(params);
    }
    if ((await this.api.getLedgerTransaction(id)).status !== "unknown") {
      throw new KalderaError(`transaction ${id} was already submitted, and executes only once; look it up`);
    }
    const record = {
      version: 1,
      id,
      encoded,
      lane,
      sequence,
      custodyAddress,
      expiryHeight: expiryHeight || Number.MAX_SAFE_INTEGER,
    } as const;
    const submission = await waitUntilSent(this.#tracker.trackRecord(record, { isNew: true }));
    submission.setOutcomeCheck(() => this.checkSwitch(submission));
    // Without the key, this client cannot consume the sequence number of a refused file.
    if (submission.unconfirmedCause) throw new OutcomeUnknown(submission);
    return submission;
  }
}

/** Reports whether operation must stay possible through the last node that answers. */
function isProtective(operation: Operation): boolean {
  if (operation.kind === "delegated") return isProtective(operation.operation);
  return ["cancel_order", "cancel_all", "schedule_cancel_all", "revoke_trade_key"].includes(operation.kind);
}

/** The ledger checks the chain id, the sizes and the signature. */
function decodeSignedFile(text: string): SignedFile {
  try {
    if (text.length > FILE_LENGTH_MAX) throw new Error(`it has more than ${FILE_LENGTH_MAX} characters`);
    const {
      version,
      transaction: encoded,
      custody_address: custodyAddress,
    } = JSON.parse(text.trim()) as Record<string, unknown>;
    if (version !== FILE_VERSION) throw new Error(`field version is ${String(version)}, expected ${FILE_VERSION}`);
    if (typeof encoded !== "string") throw new Error("field transaction is missing");
    if (typeof custodyAddress !== "string") throw new Error("field custody_address is missing");
    const reader = new ByteReader(base64.decode(encoded));
    const { computeId, ...summary } = readEnvelope(reader);
    if (reader.readNumber() === 0) throw new Error('it has no signature; run "kaldera tx sign"');
    return { ...summary, id: computeId(), encoded, custodyAddress };
  } catch (error) {
    throw new BadRequest(`transaction file: ${getErrorMessage(error)}`);
  }
}
