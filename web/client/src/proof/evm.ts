// Mirrors evm.go and evm_logs.go of the Go package proof, whose test vectors it shares. On an EVM chain no signature of a header
// counts. Everything follows from the custody contract's logs: a batch has the checkpoint and the outcome chain, which covers each header.

import { base64, hex } from "@scure/base";
import { getErrorMessage, InvalidProof } from "../errors.js";
import { computeTopic, decodeTrailingBytes, decodeWord, encodeValues } from "../evm/abi.js";
import { type EvmNetwork, findEvmCoin } from "../evm/contract.js";
import { type EvmEndpoint, type EvmLog, EvmUnavailable } from "../evm/endpoint.js";
import { ByteReader } from "../ledger/codec.js";
import { computeTransactionId } from "../ledger/transaction.js";
import { readTransaction } from "../ledger/transaction-reader.js";
import { computePayoutId } from "../protocol/operation.js";
import type * as wire from "../wire/index.js";
import { encodeCertifiedCheckpoint } from "./certificate.js";
import { readHeader } from "./header.js";
import { type BlockTime, computeCommitment, findPayment, findQueried, hasPayload, openLeaf } from "./receipt.js";
import { type IncludedTransaction, type ProvenReceipt, readFailures, type ReceiptQuery } from "./receipt.js";

const BATCH_ACCEPTED = computeTopic("BatchAccepted(uint256,bytes)");
const TRANSFERS_PROCESSED = computeTopic("TransfersProcessed(uint256,uint256,uint256)");
const PAYMENT_REFUSED = computeTopic("PaymentRefused(address,address,uint256,uint256,uint256)");
const PAYMENT_CLAIMED = computeTopic("PaymentClaimed(address,address,uint256,uint256,uint256)");

interface FinalHeight {
  header: BlockTime;
  logs: EvmLog[];
}

/** Verifies one proof through the user's EVM endpoint. Each method throws InvalidProof, or EvmUnavailable if a retry may succeed. */
export class EvmVerifier {
  readonly #heights = new Map<number, Promise<FinalHeight>>();

  constructor(
    private readonly network: EvmNetwork & { startHeight: number },
    private readonly endpoint: EvmEndpoint,
  ) {}

  verifyReceipt(query: ReceiptQuery, receipt: wire.Receipt): Promise<ProvenReceipt> {
    return classifyErrors("receipt", async () => {
      const { transaction, conflict, outcome, payment, evm_payment: evmPayment } = receipt;
      const inclusion = transaction ?? conflict;
      if (payment) throw new Error("an EVM chain has evm_payment in place of payment");
      if (conflict && (transaction ?? evmPayment)) throw new Error("conflict excludes transaction and evm_payment");
      if (!inclusion !== !outcome) throw new Error("outcome and transaction or conflict require each other");
      const proven: ProvenReceipt = {};
      if (inclusion && outcome) {
        const included = findQueried(await this.#openInclusion(inclusion, outcome), query, conflict !== undefined);
        const failures = readFailures(outcome.page, included.index);
        Object.assign(proven, conflict ? { conflict: included } : { transaction: included, failures });
      }
      const payoutId = computePayoutId(this.network.chainId, query.id, query.operationIndex ?? 0);
      return { ...proven, ...(evmPayment && (await this.#provePayment(payoutId, evmPayment))) };
    });
  }

  /** Returns the payment or the refusal of a payout of any kind. */
  verifyPayment(payoutId: string, claim: wire.EVMPayment): Promise<ProvenReceipt> {
    return classifyErrors("payment", () => this.#provePayment(payoutId, claim));
  }

  /** Checks that custody published checkpoint in a finalized block, and returns that block's height and time. */
  verifyCheckpoint(checkpoint: wire.Checkpoint, certificate: wire.Certificate): Promise<BlockTime> {
    return classifyErrors("proof", async () => {
      const { header, operations } = await this.#loadBatch(certificate.evm);
      if (hasPayload(operations.slice(-1), encodeCertifiedCheckpoint(this.network, checkpoint, header.height))) {
        return header;
      }
      throw new Error(`the batch in block ${header.height} lacks the checkpoint of height ${checkpoint.height}`);
    });
  }

  /** It decodes the leaf only once a batch has vouched for its header. */
  async #openInclusion(inclusion: wire.InclusionProof, outcome: wire.OutcomeProof): Promise<IncludedTransaction[]> {
    if (inclusion.headers.length !== 1) throw new Error(`a part has ${inclusion.headers.length} headers, expected 1`);
    const header = readHeader(this.network.chainId, new ByteReader(base64.decode(inclusion.headers[0] as string)));
    const batch = await this.#loadBatch(outcome.evm_batch);
    if (!hasPayload(batch.operations, computeCommitment(this.network.chainId, header, outcome))) {
      throw new Error(`no custody transaction commits to these outcomes of block ${header.height}`);
    }
    return openLeaf(this.network, header, inclusion);
  }

  async #provePayment(payoutId: string, claim: wire.EVMPayment): Promise<ProvenReceipt> {
    const batch = await this.#loadBatch(claim.batch);
    const payment = findPayment(this.network, [batch], payoutId);
    if (!payment) throw new Error(`batch ${batch.id} has no transfer of payout ${payoutId}`);
    const { header, logs } = await this.#loadHeight(claim.height);
    const [sequence, index] = [BigInt(batch.sequence), BigInt(payment.transferIndex)];
    const findLog = (topic: string, matches: (words: bigint[], log: EvmLog) => boolean): EvmLog | undefined =>
      logs.find(
        (log) =>
          log.topics[0] === topic &&
          matches(
            [0, 1, 2].map((word) => decodeWord(log.data, word)),
            log,
          ),
      );
    const parties = [findEvmCoin(this.network, payment.coin).token, payment.to].map((party) => encodeValues([party]));
    const processed = findLog(
      TRANSFERS_PROCESSED,
      ([batchSequence, first = 0n, end = 0n]) => batchSequence === sequence && first <= index && index < end,
    );
    const refused = findLog(PAYMENT_REFUSED, ([, batchSequence, at]) => batchSequence === sequence && at === index);
    // A claim pays whatever the contract has attempted before it, and still owes to that recipient.
    const claimed = findLog(
      PAYMENT_CLAIMED,
      ([, latest = 0n, end = 0n], { topics }) =>
        (latest > sequence || (latest === sequence && index < end)) && topics.slice(1).join() === parties.join(),
    );
    const paid = refused ? claimed : (processed ?? claimed);
    const proven = { ...payment, batch: { ...batch, header }, evmTransactionHash: (paid ?? refused)?.transactionHash };
    if (paid ?? refused) return paid ? { payment: proven } : { refusal: proven };
    throw new Error(`no log of height ${claim.height} pays or refuses payout ${payoutId}`);
  }

  async #loadBatch(certificate: wire.EVMCertificate | undefined): Promise<IncludedTransaction> {
    if (!certificate) throw new Error("the EVM certificate is missing");
    const { header, logs } = await this.#loadHeight(certificate.height);
    for (const log of logs.filter(({ topics }) => topics[0] === BATCH_ACCEPTED)) {
      const encoded = decodeTrailingBytes(log.data, 1);
      const id = hex.encode(computeTransactionId(this.network.chainId, encoded));
      if (id !== certificate.batch_id) continue;
      return { ...readTransaction(new ByteReader(encoded), this.network.chainId), id, header, index: 0 };
    }
    throw new Error(`the contract did not accept batch ${certificate.batch_id} in height ${certificate.height}`);
  }

  #loadHeight(height: number): Promise<FinalHeight> {
    const { chainId, startHeight } = this.network;
    if (!Number.isSafeInteger(height) || height <= startHeight) {
      throw new Error(`height is ${height}, expected an integer above the start height ${startHeight}`);
    }
    const loading = this.#heights.get(height) ?? this.endpoint.readOnChain(chainId, () => this.#fetchLogs(height));
    this.#heights.set(height, loading);
    return loading;
  }

  /** It asks for the finalized block first, so that no reorg can change the later answers. */
  async #fetchLogs(height: number): Promise<FinalHeight> {
    const { custodyAddress, evm } = this.network;
    const lastNumber = height * evm.blocksPerHeight;
    if (lastNumber > Number((await this.endpoint.getBlock("finalized")).number)) {
      throw new EvmUnavailable(`the EVM endpoint has not finalized height ${height}`);
    }
    const logs: EvmLog[] = [];
    const hashesWithLogs: string[] = [];
    const events = [BATCH_ACCEPTED, TRANSFERS_PROCESSED, PAYMENT_REFUSED, PAYMENT_CLAIMED];
    let timestampMs = 0;
    for (let number = lastNumber - evm.blocksPerHeight + 1; number <= lastNumber; number++) {
      // A backend that lags behind the others truncates a range of numbers silently, but refuses an unknown hash.
      const { hash: blockHash, timestamp, logsBloom = "" } = await this.endpoint.getBlock(number);
      if (/[1-9a-f]/i.test(logsBloom)) hashesWithLogs.push(blockHash);
      const blockLogs = await this.endpoint.call<EvmLog[] | null>("eth_getLogs", {
        address: custodyAddress,
        blockHash,
        topics: [events],
      });
      if (!blockLogs) throw new EvmUnavailable(`the EVM endpoint has no logs of block ${number}`);
      logs.push(...blockLogs);
      timestampMs = 1000 * Number(timestamp);
    }
    const isOmitted = ({ address, topics: [event = ""] }: EvmLog): boolean =>
      address.toLowerCase() === custodyAddress.toLowerCase() && events.includes(event);
    // The list of all logs may contradict the bloom filter, or another backend's empty reply. A refusal shows nothing.
    for (const blockHash of logs.length === 0 ? hashesWithLogs : []) {
      const allLogs = await this.endpoint.call<EvmLog[] | null>("eth_getLogs", { blockHash }).catch(() => null);
      if (allLogs && (allLogs.length === 0 || allLogs.some(isOmitted))) {
        throw new EvmUnavailable(`the EVM endpoint omits the logs of block ${blockHash}`);
      }
    }
    return { header: { height, timestampMs }, logs };
  }
}

async function classifyErrors<T>(subject: string, verify: () => Promise<T>): Promise<T> {
  try {
    return await verify();
  } catch (error) {
    if (error instanceof EvmUnavailable) throw error;
    throw new InvalidProof(`invalid ${subject}: ${getErrorMessage(error)}`, { cause: error });
  }
}
