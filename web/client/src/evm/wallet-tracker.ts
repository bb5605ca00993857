// Sends a wallet's calls and follows each one: on the EVM endpoint until its block is finalized, and then on the nodes until
// receipts prove its outcome. The ledger's transaction id depends on that block, so nothing is reported earlier.

import { base64, hex } from "@scure/base";
import {
  ClaimChecker,
  loadListedAssets,
  MissingProof,
  removeFinality,
  removeLimitRefunds,
} from "../delivery/claims.js";
import { Submission, type SubmissionRecord } from "../delivery/submission.js";
import { BadRequest, getErrorMessage, InvalidProof, KalderaError, TransactionFailed } from "../errors.js";
import { formatAddress, parseAddress } from "../ledger/address.js";
import { ByteReader } from "../ledger/codec.js";
import { computeTransactionId, encodeTransaction, type LedgerOperation } from "../ledger/transaction.js";
import { readTransaction } from "../ledger/transaction-reader.js";
import type { NodePool } from "../node/pool.js";
import { waitForDelay } from "../node/retry.js";
import { LANE_TRANSFER, summarizeOperation } from "../protocol/operation.js";
import type { NetworkRules } from "../public-client.js";
import type * as wire from "../wire/index.js";
import { buildClaimCall, buildOperationCall, convertEvmMemo, type EvmCall, type ExpectedLog } from "./contract.js";
import { listApprovals, matchesLog } from "./contract.js";
import { type EvmLog, EvmUnavailable } from "./endpoint.js";
import { addTag, InclusionWatcher, type SentCall } from "./inclusion.js";
import { type EvmWallet, WalletOutcomeUnknown } from "./wallet.js";

/** Each one polls the endpoint or a node. */
const TRACKED_CALLS_MAX = 64;
/** A call is unconfirmed once each node has made this many claims that its receipts contradict. */
const FALSE_CLAIMS_MAX = 3;
/** A node may withhold an outcome or a receipt, so the next is asked after this many polls. */
const POLLS_PER_NODE = 8;
const LOG_INDEX_BITS = 24n;
/** The deriver gives it to a deposit whose memo exceeds the budget of its height. The exchange refunds that deposit. */
const UNREADABLE_MEMO = "unreadable";

/** The part of a SubmissionRecord that only a wallet's call has. */
export interface WalletRecord extends SentCall {
  log: ExpectedLog;
}

/** A node's claim about the ledger's transaction with operations. */
interface FoundOperation {
  id: string;
  claim: wire.TransactionLookup;
  operations: LedgerOperation[];
}

export class WalletTracker {
  readonly #submissions = new Map<string, Submission>();
  /** Each ends once an EVM block has the call, or the call has ended. */
  readonly #evmInclusions = new WeakMap<Submission, Promise<void>>();
  #previousCall: Promise<Submission> | undefined;

  constructor(
    private readonly wallet: EvmWallet,
    private readonly pool: NodePool,
    private readonly loadNetwork: () => Promise<NetworkRules>,
    private readonly pollIntervalMs: number,
    private readonly onSent?: (record: SubmissionRecord) => void | Promise<void>,
  ) {}

  /** The calls that have neither failed nor become final. */
  listTracked(): Submission[] {
    return [...this.#submissions.values()];
  }

  /** Resolves once an EVM block has the call of submission, even if it is not finalized, or once the call has ended. */
  async waitForEvmInclusion(submission: Submission): Promise<void> {
    await this.#evmInclusions.get(submission);
  }

  /** A deposit's memo has its addresses in the 0x form. */
  sendOperation(operation: LedgerOperation): Promise<Submission> {
    return this.#queueCall(() => this.#sendOperation(operation));
  }

  sendClaim(symbol: string, recipient: string): Promise<Submission> {
    return this.#queueCall(() =>
      this.#sendAndTrack(buildClaimCall(this.pool.trust.requireEvm().network, symbol, recipient), ""),
    );
  }

  /** Calls take turns, so that they get their nonces in order. */
  #queueCall(send: () => Promise<Submission>): Promise<Submission> {
    const selectChain = (): Promise<void> => this.wallet.selectChain(this.pool.trust.requireEvm().network.chainId);
    return (this.#previousCall = Promise.allSettled([this.#previousCall]).then(selectChain).then(send));
  }

  async #sendOperation(operation: LedgerOperation): Promise<Submission> {
    const [{ network, endpoint }, sender] = [this.pool.trust.requireEvm(), this.wallet.address];
    const derived = operation.kind === "data" ? operation : { ...operation, memo: convertEvmMemo(operation.memo) };
    // Both texts have their addresses in the kal form. A deposit's memo can name a beneficiary or a recipient.
    const recipientText = derived.kind === "data" ? summarizeOperation(derived.payload).to : derived.memo;
    if (network.evm.coins.some(({ token }) => recipientText?.includes(formatAddress(parseAddress(token))))) {
      throw new BadRequest("the recipient is the contract of a coin; use a wallet's address");
    }
    const pendingCalls = this.listTracked().flatMap(({ record }) => record.evm ?? []);
    const approvals = await endpoint.readOnChain(network.chainId, () =>
      listApprovals(network, endpoint, sender, operation, pendingCalls),
    );
    for (const approval of approvals) {
      const watcher = new InclusionWatcher(endpoint, network.chainId, await this.#sendCall(approval));
      while (!(await this.#pollChain(watcher)).receipt) await this.#waitForPoll();
    }
    const encoded = base64.encode(encodeDerivedTransaction(sender, 0n, derived));
    return this.#sendAndTrack(buildOperationCall(network, sender, operation), encoded);
  }

  trackRecord(record: SubmissionRecord): Submission {
    this.pool.closeSignal.throwIfAborted();
    if (record.evm?.from !== this.wallet.address) {
      throw new KalderaError(`the record is not one of wallet ${this.wallet.address}; the call may still execute`);
    }
    const known = this.#submissions.get(record.id);
    if (known) return known;
    const submission = new Submission(record);
    this.#submissions.set(record.id, submission);
    submission.setProgress({ stage: "mempool" });
    const call = record.evm;
    const inclusion = new Promise<void>((resolve) => {
      void this.#followCall(submission, call, resolve)
        .catch((error: Error) => submission.setFailure(error))
        .finally(() => {
          this.#submissions.delete(record.id);
          resolve();
        });
    });
    this.#evmInclusions.set(submission, inclusion);
    return submission;
  }

  async #sendCall(call: EvmCall): Promise<SentCall> {
    const { network, endpoint } = this.pool.trust.requireEvm();
    this.pool.closeSignal.throwIfAborted();
    if (this.#submissions.size >= TRACKED_CALLS_MAX) {
      throw new BadRequest(`${TRACKED_CALLS_MAX} calls of the wallet are not final yet; wait for them first`);
    }
    const blockNumber = Number(
      (await endpoint.readOnChain(network.chainId, () => endpoint.getBlock("finalized"))).number,
    );
    const sent = { ...call, from: this.wallet.address, blockNumber, hash: await this.wallet.sendCall(network, call) };
    await new InclusionWatcher(endpoint, network.chainId, sent).loadNonce().catch(() => undefined); // The next poll repeats it.
    return sent;
  }

  async #sendAndTrack({ call, log }: { call: EvmCall; log: ExpectedLog }, encoded: string): Promise<Submission> {
    const { custodyAddress } = this.pool.trust.requireEvm().network;
    const sent = await this.#sendCall(addTag(call)).catch((error: unknown) => {
      // A few tokens require an input of exactly the size of its arguments. The estimate then fails, and nothing is sent.
      const hasReverted = error instanceof TransactionFailed && error.code === "reverted";
      if (!hasReverted || call.to === custodyAddress) throw error;
      return this.#sendCall(call);
    });
    if (this.#submissions.has(sent.hash)) {
      const message = `the wallet has repeated EVM transaction ${sent.hash} of an earlier call, and sent no new one`;
      throw new TransactionFailed(message, "sequence_consumed");
    }
    const evm = { ...sent, log };
    const slot = { lane: LANE_TRANSFER, sequence: 0, expiryHeight: Number.MAX_SAFE_INTEGER };
    const record: SubmissionRecord = { version: 1, id: evm.hash, ...slot, encoded, custodyAddress, evm };
    try {
      await this.onSent?.(record);
    } catch (error) {
      console.error(`beforeSubmit has failed for EVM transaction ${record.id}, which is already sent`, error);
    }
    return this.trackRecord(record);
  }

  async #waitForPoll(): Promise<void> {
    await waitForDelay(this.pollIntervalMs, this.pool.closeSignal);
    this.pool.closeSignal.throwIfAborted();
  }

  async #pollChain(watcher: InclusionWatcher): ReturnType<InclusionWatcher["poll"]> {
    const { network, endpoint } = this.pool.trust.requireEvm();
    try {
      // A failure counts only once the chain has been checked after it too.
      const [result] = await endpoint.readOnChain(network.chainId, () => Promise.allSettled([watcher.poll()]));
      if (result.status === "rejected") throw result.reason;
      return result.value;
    } catch (error) {
      if (error instanceof EvmUnavailable) return {};
      throw error;
    }
  }

  async #followCall(submission: Submission, call: WalletRecord, onReceipt: () => void): Promise<void> {
    while (!(await this.loadNetwork().catch(() => undefined))) await this.#waitForPoll();
    const { network, endpoint } = this.pool.trust.requireEvm();
    if (submission.record.custodyAddress !== network.custodyAddress) {
      throw new KalderaError(`the record is for another contract than ${network.custodyAddress}`);
    }
    for (const watcher = new InclusionWatcher(endpoint, network.chainId, call); ; await this.#waitForPoll()) {
      const { receipt, isFinalized } = await this.#pollChain(watcher);
      if (receipt) onReceipt();
      if (!receipt || !isFinalized) continue;
      const log = receipt.logs.find((candidate) => matchesLog(candidate, call.log));
      if (!log && receipt.logs.some((candidate) => matchesLog(candidate, { ...call.log, data: undefined }))) {
        throw new WalletOutcomeUnknown(
          `EVM transaction ${receipt.transactionHash} has executed with other arguments than the call; check the wallet's activity before you repeat it`,
        );
      }
      // A token may return false in place of reverting, and a contract account may catch a revert.
      if (!log) throw new TransactionFailed(`EVM transaction ${receipt.transactionHash} had no effect`, "reverted");
      const height = Math.ceil(Number(log.blockNumber) / network.evm.blocksPerHeight);
      if (submission.record.encoded) return this.#proveOutcome(submission, log, height);
      return submission.setProgress({ stage: "final", outcome: describeClaim(log, height) });
    }
  }

  async #proveOutcome(submission: Submission, log: EvmLog, height: number): Promise<void> {
    const [{ chainId }, sender] = [this.pool.trust.requireEvm().network, this.wallet.address];
    const sent = readTransaction(new ByteReader(base64.decode(submission.record.encoded)))
      .operations[0] as LedgerOperation;
    const sequence = (BigInt(log.blockNumber) << LOG_INDEX_BITS) | BigInt(log.logIndex);
    const lookUpOperation = async (url: string, operation: LedgerOperation): Promise<FoundOperation> => {
      const id = hex.encode(computeTransactionId(chainId, encodeDerivedTransaction(sender, sequence, operation)));
      const claim = await this.pool.getFromNode<wire.TransactionLookup>(url, `/v1/transactions/${id}`);
      if (!claim.inclusion) throw new MissingProof("the node has not applied its block");
      return { id, claim, operations: [operation] };
    };
    for (let pollCount = 1, falseClaimCount = 0; ; pollCount++, await this.#waitForPoll()) {
      const url = this.pool.currentUrl;
      try {
        const { id, claim, operations } = await lookUpOperation(url, sent).catch((error: unknown) => {
          if (sent.kind === "data" || !sent.memo) throw error;
          return lookUpOperation(url, { ...sent, memo: UNREADABLE_MEMO });
        });
        const outcome = { ...removeLimitRefunds(claim), id };
        const isPaid = outcome.operations.every(({ payout }) => !payout || isSettled(payout));
        submission.setProgress({ stage: "included", outcome: maskOutcome(outcome) }, true);
        if (!outcome.inclusion?.final || !isPaid) throw new MissingProof("its outcome is not final");
        await loadListedAssets(await this.loadNetwork(), operations);
        await new ClaimChecker(this.pool, url, 0).checkExecution({ id, sender, operations }, outcome, height);
        return submission.setProgress({ stage: "final", outcome });
      } catch (error) {
        const isFalseClaim = error instanceof InvalidProof && !(error instanceof MissingProof);
        if (isFalseClaim && ++falseClaimCount >= FALSE_CLAIMS_MAX * this.pool.nodeCount) {
          submission.setUnconfirmed(getErrorMessage(error));
        }
        if (isFalseClaim || pollCount % POLLS_PER_NODE === 0) this.pool.reportFailure(url);
      }
    }
  }
}

function encodeDerivedTransaction(sender: string, sequence: bigint, operation: LedgerOperation): Uint8Array {
  const fields = { sender, lane: LANE_TRANSFER, authorityVersion: 0, expiryHeight: 0, operations: [operation] };
  return encodeTransaction({ ...fields, sequence });
}

function isSettled({ status, payment }: wire.Payout): boolean {
  return status === "refused" || payment?.final === true;
}

/** Returns a node's outcome as it may be reported before it is verified: not final, and without a payment or a refusal. */
function maskOutcome(claim: wire.TransactionLookup): wire.TransactionLookup {
  const masked = removeFinality(claim);
  for (const operation of masked.operations) {
    if (!operation.payout || ["queued", "sealed"].includes(operation.payout.status)) continue;
    operation.payout = { ...operation.payout, status: "sealed", payment: undefined };
    masked.summary = operation.summary = "The payout waits for its log in a finalized block.";
  }
  return masked;
}

/** The exchange does not execute a claim, so its outcome has no operation. */
function describeClaim({ transactionHash: id }: EvmLog, height: number): wire.TransactionLookup {
  return {
    ...{ height, block_hash: "", final_height: height, final: true, id, status: "included", operations: [] },
    history: { complete: false, pruned: false, retained_from: 0 },
    inclusion: { height, timestamp_ms: 0, final: true },
    summary: `EVM transaction ${id} paid the claimable amount.`,
  };
}
