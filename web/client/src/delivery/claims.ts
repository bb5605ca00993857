// Checks a node's claims about payments against receipts. The claims supply the wording, and the receipts the facts.

import { BadRequest, ClientClosed, ExchangeError, InvalidProof, KalderaError } from "../errors.js";
import { fetchClaimableAmount } from "../evm/contract.js";
import { formatAccount, parseAddress } from "../ledger/address.js";
import type { NodePool } from "../node/pool.js";
import { EvmVerifier } from "../proof/evm.js";
import type { NetworkDescriptor } from "../proof/network.js";
import { findPayment, type IncludedTransaction, type ProvenReceipt } from "../proof/receipt.js";
import { type ReceiptQuery, verifyReceipt } from "../proof/receipt.js";
import { formatAmount } from "../protocol/amount.js";
import { computePayoutId, summarizeOperation } from "../protocol/operation.js";
import type { NetworkRules } from "../public-client.js";
import type * as wire from "../wire/index.js";
import type { RecordContent } from "./record.js";

/** A batch proves an outcome one block after that is final. */
export const RECEIPT_WAIT_MS = 4000;
/** The number of operations that a transaction can have. */
const OPERATION_COUNT_MAX = 2048;
/** The number of deposit_lost: a closed exchange has neither credited nor refunded the transfer. */
const REASON_DEPOSIT_LOST = 65;

/** A refusal is searched up to this many blocks after its batch. */
const RESUMPTION_BLOCKS_MAX = 64;

/** Waiting for a receipt from this node is useless. */
export class ReceiptUnavailable extends KalderaError {}

/** A receipt lacks the part that a claim needs. It may have it later. */
export class MissingProof extends InvalidProof {}

/** One node's receipts. Each method throws unless they prove the claim, or do not exist and the node is trusted. */
export class ClaimChecker {
  constructor(
    private readonly pool: NodePool,
    private readonly url: string,
    private readonly waitMs = RECEIPT_WAIT_MS,
  ) {}

  /** A node's word on an order's rejection suffices, so it does on its failure if the node has no receipt. */
  checkFailure({ id, isPayment, handoverCount = 0, ...slot }: RecordContent): Promise<void> {
    return this.#runCheck(isPayment, async ({ evm }) => {
      if (evm && !isPayment) return; // The receipt would wait for custody's next batch.
      const { conflict } = await this.fetchReceipt({ id, slot, handoverCount }, "final");
      requireProof(conflict, "another transaction with its sequence number");
    });
  }

  /**
   * Checks the block of lookup, and the result, amount and payout of each operation that moves funds. walletHeight is
   * the finalized block of a wallet's call, whose result is checked whatever it does.
   */
  checkExecution(
    {
      id,
      sender,
      operations,
      handoverCount = 0,
    }: Pick<RecordContent, "id" | "sender" | "operations" | "handoverCount">,
    lookup?: wire.TransactionLookup,
    walletHeight?: number,
  ): Promise<void> {
    return this.#runCheck(true, async (network) => {
      const outcomes = lookup?.operations ?? [];
      if (
        !outcomes.every(({ index }, position) => operations[index] && index > (outcomes[position - 1]?.index ?? -1))
      ) {
        throw new InvalidProof("the node reports other operations than the transaction has");
      }
      let receipt: ProvenReceipt = {};
      for (const [index, operation] of operations.entries()) {
        const outcome = outcomes.find((candidate) => candidate.index === index);
        const deposit =
          operation.kind === "transfer" &&
          convertAccount(network, operation.to) === network.custodyAddress &&
          operation;
        const { kind, asset, amount, to } = operation.kind === "data" ? summarizeOperation(operation.payload) : {};
        const expected: Record<string, unknown> = { deposit: undefined, token_transfer: undefined, payout: undefined };
        // A payment proves its withdrawal, whose outcome no batch has yet committed to.
        let hasPayout = kind === "withdraw" && outcome?.status === "applied";
        if ((deposit || amount !== undefined || walletHeight) && !hasPayout) {
          if (!receipt.failures) receipt = await this.fetchReceipt({ id, handoverCount }, "outcome");
          const failure = requireProof(receipt.failures, "its outcome").find((entry) => entry.operationIndex === index);
          const inclusion = describeInclusion(requireProof(receipt.transaction, "the transaction"));
          expected.status = failure ? "rejected" : "applied";
          if (deposit && failure?.reason !== REASON_DEPOSIT_LOST) {
            const funds = describeFunds(network, deposit.coin, deposit.amount);
            // Without a failure, the exchange has parsed the memo and run it.
            const [command, argument] = (failure ? "" : deposit.memo).toLowerCase().match(/[^\s\u0085]+/g) ?? [];
            const parties = {
              from: sender,
              beneficiary: command === "deposit" && argument ? convertAccount(network, argument) : sender,
            };
            const status = failure?.isRefunded ? "refunded" : "credited";
            expected.deposit = { ...inclusion, ...funds, ...parties, status };
            hasPayout = failure ? failure.isRefunded : command === "withdraw";
          } else if (kind === "transfer_token" && !failure) {
            expected.token_transfer = {
              ...inclusion,
              ...describeFunds(network, asset, amount),
              from: sender,
              to: to && convertAccount(network, to),
            };
          }
        }
        if (hasPayout) {
          receipt = await this.fetchReceipt({ id, handoverCount, operationIndex: index }, "payment");
          expected.payout = describePayment(network, computePayoutId(network.chainId, id, index), receipt);
        }
        requireMatch(outcome, expected, `operation ${index}`);
      }
      if (walletHeight) {
        return requireMatch(lookup?.inclusion, { height: walletHeight, transaction_id: id }, "inclusion");
      }
      const { transaction } = receipt.transaction ? receipt : await this.fetchReceipt({ id, handoverCount }, "final");
      requireMatch(lookup?.inclusion, describeInclusion(requireProof(transaction, "the transaction")), "inclusion");
    });
  }

  /** Checks a payout of any kind by the receipt of the batch that has paid it. */
  checkPayout(id: string, payout: wire.Payout): Promise<void> {
    return this.#runCheck(true, async (network) => {
      if (network.evm) {
        return requireMatch(
          payout,
          describePayment(network, id, await this.#proveEvmPayout(id, payout)),
          `payout ${id}`,
        );
      }
      const { transaction } = await this.fetchReceipt({ id: payout.payment?.transaction_id ?? "" }, "final");
      const payment = findPayment(network, transaction ? [transaction] : [], id);
      requireMatch(payout, describePayment(network, id, { payment }), `payout ${id}`);
    });
  }

  /** Checks that the operation was rejected, and has caused no refund. */
  checkRejection({ transaction_id: id = "", operation_index: index }: wire.Rejection): Promise<void> {
    return this.#runCheck(true, async () => {
      const { failures } = await this.fetchReceipt({ id }, "outcome");
      const failure = failures?.find(({ operationIndex, isRefunded }) => operationIndex === index && !isRefunded);
      requireProof(failure, "the rejection");
    });
  }

  /** Waits for up to waitMs for the part until. */
  async fetchReceipt(query: ReceiptQuery, until: "final" | "outcome" | "payment"): Promise<ProvenReceipt> {
    const { id, slot, operationIndex = 0 } = query;
    const path =
      `/v1/transactions/${encodeURIComponent(id)}/receipt?until=${until}&timeout_ms=${this.waitMs}` +
      `&operation=${operationIndex}${slot ? `&sender=${slot.sender}&lane=${slot.lane}&sequence=${slot.sequence}` : ""}`;
    const network = this.#getNetwork();
    const evm = network.evm && this.pool.trust.requireEvm();
    const receipt = await this.pool.getFromNode<wire.Receipt>(this.url, path, this.waitMs);
    if (!evm) return verifyReceipt(network, query, receipt);
    const proven = await new EvmVerifier(evm.network, evm.endpoint).verifyReceipt(query, receipt);
    return this.#removeClaimedRefusal(proven);
  }

  /** The log of a refusal stays after its recipient has claimed the payment. */
  async #removeClaimedRefusal(proven: ProvenReceipt): Promise<ProvenReceipt> {
    const [{ refusal }, { network, endpoint }] = [proven, this.pool.trust.requireEvm()];
    const isClaimed =
      refusal && (await fetchClaimableAmount(network, endpoint, refusal.coin, refusal.to)) < refusal.amount;
    return isClaimed ? { ...proven, refusal: undefined } : proven;
  }

  /** A limit refund and a closing payout have no transaction, and so no receipt. The node only says where their logs are. */
  async #proveEvmPayout(id: string, { cause, batch_id = "", payment }: wire.Payout): Promise<ProvenReceipt> {
    const { network, endpoint } = this.pool.trust.requireEvm();
    const query = findPayoutCause(network.chainId, id, cause);
    if (query) return this.fetchReceipt(query, "payment");
    const path = `/v1/transactions/${encodeURIComponent(batch_id)}?payout_id=${encodeURIComponent(id)}`;
    const { inclusion } = await this.pool.getFromNode<wire.TransactionLookup>(this.url, path);
    const batch = { batch_id, height: requireProof(inclusion, `the batch of payout ${id}`).height };
    const verifier = new EvmVerifier(network, endpoint);
    if (payment) return this.#removeClaimedRefusal(await verifier.verifyPayment(id, { batch, height: payment.height }));
    // A batch that ran out of gas refuses the payment in a later block.
    for (let height = batch.height; ; height++) {
      try {
        return await this.#removeClaimedRefusal(await verifier.verifyPayment(id, { batch, height }));
      } catch (error) {
        if (!(error instanceof InvalidProof) || height >= batch.height + RESUMPTION_BLOCKS_MAX) throw error;
      }
    }
  }

  #getNetwork(): NetworkDescriptor {
    if (!this.pool.trust.network) throw new ExchangeError("the node's release has no receipts", 0, "no_receipt");
    return this.pool.trust.network;
  }

  async #runCheck(isPayment: boolean, check: (network: NetworkDescriptor) => Promise<void>): Promise<void> {
    if (isPayment) this.pool.trust.requireIdentity(ReceiptUnavailable);
    try {
      await check(this.#getNetwork());
    } catch (error) {
      if (!(error instanceof ExchangeError) || error instanceof ClientClosed) throw error;
      if (error instanceof BadRequest && error.status === 0) throw error;
      if (error.code !== "no_receipt") throw new InvalidProof(`the node refuses a receipt: ${error.message}`);
      if (!isPayment || (this.pool.trust.trustsNodes && !this.pool.trust.network?.evm)) return;
      if (this.pool.trust.network?.evm) throw new ReceiptUnavailable(`the outcome is unverified: ${error.message}`);
      throw new ReceiptUnavailable(
        `the outcome is unverified, because receipts need rules version 5 and a node that has kept the block; the option trustNodes accepts a node's word instead: ${error.message}`,
      );
    }
  }
}

/** Loads the listings if operations name a token that was listed since the client read its catalog. */
export async function loadListedAssets(
  { catalog, loadListings }: NetworkRules,
  operations: RecordContent["operations"],
): Promise<void> {
  const isUnknown = operations.some(
    (entry) => entry.kind === "data" && (summarizeOperation(entry.payload).asset ?? 0) >= catalog.assets.length,
  );
  if (isUnknown) await loadListings();
}

/** Returns lookup as it may be reported before it is verified. */
export function removeFinality(lookup: wire.TransactionLookup): wire.TransactionLookup {
  const text = JSON.stringify(lookup, (name, value: unknown) => (name === "final" ? false : value));
  return JSON.parse(text) as wire.TransactionLookup;
}

/** A node attaches the refund of an evicted bid to the operation that placed it. No receipt of that transaction shows it. */
export function removeLimitRefunds(lookup: wire.TransactionLookup): wire.TransactionLookup {
  const operations = lookup.operations.map((outcome) =>
    outcome.payout?.kind === "limit_refund" ? { ...outcome, payout: undefined } : outcome,
  );
  return { ...lookup, operations };
}

/** Returns the operation of cause whose payout has the id payoutId. */
export function findPayoutCause(
  chainId: string,
  payoutId: string,
  { transaction_id: id }: wire.Inclusion,
): ReceiptQuery | undefined {
  for (let operationIndex = 0; id && operationIndex < OPERATION_COUNT_MAX; operationIndex++) {
    if (computePayoutId(chainId, id, operationIndex) === payoutId) return { id, operationIndex };
  }
  return undefined;
}

function convertAccount({ chainId }: NetworkDescriptor, address: string): string {
  return formatAccount(chainId, parseAddress(address));
}

function describeInclusion({ id, header }: IncludedTransaction): wire.Inclusion {
  return { height: header.height, timestamp_ms: header.timestampMs, final: true, transaction_id: id };
}

function describeFunds({ catalog }: NetworkDescriptor, assetKey?: string | number, amount = 0n): object {
  const asset = catalog.assets.find(({ symbol }, id) => assetKey === symbol || assetKey === id);
  return { asset: asset?.symbol, amount: formatAmount(amount, asset?.decimals ?? 0) };
}

function describePayment(network: NetworkDescriptor, id: string, { payment, refusal }: ProvenReceipt): object {
  const {
    payoutKind: kind,
    to,
    coin,
    amount,
    batch,
    memo: text,
  } = requireProof(payment ?? refusal, `the payment of payout ${id}`);
  const memo = text.split(" ").slice(1).join(" ") || undefined;
  return {
    id,
    kind,
    to,
    memo,
    ...describeFunds(network, coin, amount),
    status: payment ? "paid" : "refused",
    payment: payment && describeInclusion(batch),
  };
}

function requireProof<T>(part: T | undefined, subject: string): T {
  if (!part) throw new MissingProof(`no receipt shows ${subject}`);
  return part;
}

/** Throws unless claimed has each field of proven, at any depth. */
function requireMatch(claimed: unknown, proven: unknown, path: string): void {
  if (typeof proven === "object" && proven !== null) {
    const fields = (claimed ?? {}) as Record<string, unknown>;
    for (const [name, value] of Object.entries(proven)) requireMatch(fields[name], value, `${path}.${name}`);
  } else if (claimed !== proven) {
    throw new InvalidProof(`the node says that ${path} is ${String(claimed)}, but its receipt has ${String(proven)}`);
  }
}
