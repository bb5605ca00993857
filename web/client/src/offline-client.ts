import { base64 } from "@scure/base";
import { AccountClient, type DepositParams } from "./account-client.js";
import { BadRequest, getErrorMessage, KalderaError, NotSupported, OutcomeUnknown } from "./errors.js";
import { isEvmChainId } from "./ledger/address.js";
import { ByteReader } from "./ledger/codec.js";
import { encodeUnsignedTransaction } from "./ledger/transaction.js";
import { readEnvelope, type TransactionSummary } from "./ledger/transaction-reader.js";
import { ClaimChecker } from "./delivery/claims.js";
import { classifyOperations, createRecord } from "./delivery/record.js";
import { computeExpiry, fetchSenderAccount, waitUntilSent } from "./delivery/sender.js";
import type { Submission } from "./delivery/submission.js";
import { appendConditions, computeExchangeId, CONDITIONS_RULES_VERSION } from "./protocol/conditions.js";
import { encodeOperation, LANE_DATA, type Operation } from "./protocol/operation.js";
import { validateRecipientForm } from "./protocol/payment.js";

const FILE_VERSION = 1;
const FILE_LENGTH_MAX = 512 * 1024;
/** Whoever has a signed file can submit it, so it must not stay valid for ever. */
const VALIDITY_MS = 86_400_000;

interface SignedFile extends TransactionSummary {
  id: string;
  encoded: string;
  custodyAddress: string;
}

/** The online side of a key that stays offline. "kaldera tx show" and "kaldera tx sign" are the other side. */
export class OfflineClient extends AccountClient {
  readonly #tracker = this.createTracker(this.address);

  protected override checkChain(chainId: string): void {
    if (isEvmChainId(chainId)) throw new NotSupported("a transaction file is not available on an EVM chain");
    super.checkChain(chainId);
  }

  /** Returns the text of an unsigned transaction file. */
  async buildTransactionFile(...operations: Operation[]): Promise<string> {
    const { chainId, custodyAddress: custody_address } = await this.loadNetwork();
    const { trust } = this.pool;
    for (const operation of operations) validateRecipientForm(false, operation);
    // A file keeps its day of validity, so it gets no placement deadline.
    const network = await this.api.getNetwork();
    const hasConditions = Number(network.parameters?.rules_version) >= CONDITIONS_RULES_VERSION;
    const conditions = hasConditions ? { exchangeId: computeExchangeId(custody_address) } : {};
    const wrapped = operations.map(
      (operation) => ({ kind: "data", payload: appendConditions(encodeOperation(operation), conditions) }) as const,
    );
    if (classifyOperations(wrapped).isPayment) trust.requireIdentity();
    const { catalog } = trust.network ?? network;
    const account = await fetchSenderAccount(this.api, this.address, true);
    const encoded = encodeUnsignedTransaction(chainId, {
      sender: this.address,
      lane: LANE_DATA,
      sequence: account.pending_sequences[LANE_DATA],
      authorityVersion: account.authority_version,
      ...computeExpiry(trust, account, VALIDITY_MS),
      operations: wrapped,
    });
    return JSON.stringify({ version: FILE_VERSION, transaction: base64.encode(encoded), custody_address, catalog });
  }

  /** Submits the text of a signed transaction file, and follows it until it is final or the client is closed. */
  async submitTransactionFile(text: string, params?: DepositParams): Promise<Submission> {
    const { id, encoded, sender, operations, custodyAddress } = decodeSignedFile(text);
    if (sender !== this.address) {
      throw new BadRequest(`the sender of transaction ${id} is not ${this.address}`);
    }
    await this.loadNetwork();
    await this.requireCustodyAddress(custodyAddress);
    const { isPayment, isDeposit } = classifyOperations(operations, custodyAddress);
    if (isPayment) this.pool.trust.requireIdentity();
    if (isDeposit) await this.checkDeposit(params);
    if (await this.#isIncluded(id, isPayment)) {
      throw new KalderaError(`transaction ${id} was already submitted, and executes only once; look it up`);
    }
    const tracked = this.#tracker.trackRecord(createRecord(encoded, custodyAddress), true);
    const submission = await waitUntilSent(this.followInclusion(tracked));
    // Without the key, this client cannot consume the sequence number of a refused file.
    if (submission.unconfirmedCause) throw new OutcomeUnknown(submission);
    return submission;
  }

  /** One node's word must not keep a payment from being sent. Sending it again is safe, so any doubt gives false. */
  async #isIncluded(id: string, isPayment: boolean): Promise<boolean> {
    if ((await this.api.getLedgerTransaction(id)).status !== "included") return false;
    if (!isPayment || this.pool.trust.trustsNodes) return true;
    const reading = new ClaimChecker(this.pool, this.pool.currentUrl).fetchReceipt({ id }, "final");
    return (await reading.catch(() => undefined))?.transaction !== undefined;
  }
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
    const summary = readEnvelope(reader);
    if (reader.readNumber() === 0) throw new Error('it has no signature; run "kaldera tx sign"');
    return { ...summary, encoded, custodyAddress };
  } catch (error) {
    throw new BadRequest(`transaction file: ${getErrorMessage(error)}`);
  }
}
