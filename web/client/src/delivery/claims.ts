// Checks a node's claims about payments against receipts. The claims supply the wording, and the receipts the facts.

import { ClientClosed, ExchangeError, InvalidProof, KalderaError } from "../errors.js";
import type { NodePool } from "../node/pool.js";
import type { NetworkDescriptor } from "../proof/network.js";
import { findPayment, type IncludedTransaction, type ProvenPayment, type ProvenReceipt } from "../proof/receipt.js";
import { type ReceiptQuery, verifyReceipt } from "../proof/receipt.js";
import { formatAmount } from "../protocol/amount.js";
import { computePayoutId, summarizeOperation } from "../protocol/operation.js";
import type * as wire from "../wire/index.js";
import type { RecordContent } from "./record.js";

/** A batch proves an outcome one block after that is final. */
export const RECEIPT_WAIT_MS = 4000;

/** Waiting for a receipt from this node is useless. */
export class ReceiptUnavailable extends KalderaError {}

/** One node's receipts. Each method throws unless they prove the claim, or do not exist and the node is trusted. */
export class ClaimChecker {
  constructor(
    private readonly pool: NodePool,
    private readonly url: string,
    private readonly waitMs = RECEIPT_WAIT_MS,
  ) {}

  /** A node's word on an order's rejection suffices, so it does on its failure if the node has no receipt. */
  checkFailure({ id, isPayment, handoverCount = 0, ...slot }: RecordContent): Promise<void> {
    return this.#runCheck(isPayment, async () => {
      const { conflict } = await this.fetchReceipt({ id, slot, handoverCount }, "final");
      requireProof(conflict, "another transaction with its sequence number");
    });
  }

  /** Checks the block of lookup, and the result, amount and payout of each operation that moves funds. */
  checkExecution(
    { id, sender, operations, handoverCount = 0 }: RecordContent,
    lookup?: wire.TransactionLookup,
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
        const deposit = operation.kind === "transfer" && operation.to === network.custodyAddress && operation;
        const { kind, asset, amount, to } = operation.kind === "data" ? summarizeOperation(operation.payload) : {};
        const expected: Record<string, unknown> = { deposit: undefined, token_transfer: undefined, payout: undefined };
        // A payment proves its withdrawal, whose outcome no batch has yet committed to.
        let hasPayout = kind === "withdraw" && outcome?.status === "applied";
        if ((deposit || amount !== undefined) && !hasPayout) {
          if (!receipt.failures) receipt = await this.fetchReceipt({ id, handoverCount }, "outcome");
          const failure = requireProof(receipt.failures, "its outcome").find((entry) => entry.operationIndex === index);
          const inclusion = describeInclusion(requireProof(receipt.transaction, "the transaction"));
          expected.status = failure ? "rejected" : "applied";
          if (deposit) {
            const funds = describeFunds(network, deposit.coin, deposit.amount);
            // Without a failure, the exchange has parsed the memo and run it.
            const [command, argument] = (failure ? "" : deposit.memo).toLowerCase().match(/[^\s\u0085]+/g) ?? [];
            const parties = { from: sender, beneficiary: command === "deposit" ? (argument ?? sender) : sender };
            const status = failure?.isRefunded ? "refunded" : "credited";
            expected.deposit = { ...inclusion, ...funds, ...parties, status };
            hasPayout = failure ? failure.isRefunded : command === "withdraw";
          } else if (kind === "transfer_token" && !failure) {
            expected.token_transfer = { ...inclusion, ...describeFunds(network, asset, amount), from: sender, to };
          }
        }
        if (hasPayout) {
          receipt = await this.fetchReceipt({ id, handoverCount, operationIndex: index }, "payment");
          expected.payout = describePayment(network, computePayoutId(network.chainId, id, index), receipt.payment);
        }
        requireMatch(outcome, expected, `operation ${index}`);
      }
      const { transaction } = receipt.transaction ? receipt : await this.fetchReceipt({ id, handoverCount }, "final");
      requireMatch(lookup?.inclusion, describeInclusion(requireProof(transaction, "the transaction")), "inclusion");
    });
  }

  /** Checks a payout of any kind by the receipt of the batch that has paid it. */
  checkPayout(id: string, payout: wire.Payout): Promise<void> {
    return this.#runCheck(true, async (network) => {
      const { transaction } = await this.fetchReceipt({ id: payout.payment?.transaction_id ?? "" }, "final");
      const payment = findPayment(network, transaction ? [transaction] : [], id);
      requireMatch(payout, describePayment(network, id, payment), `payout ${id}`);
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
    return verifyReceipt(network, query, await this.pool.getFromNode(this.url, path, this.waitMs));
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
      if (error.code !== "no_receipt") throw new InvalidProof(`the node refuses a receipt: ${error.message}`);
      if (!isPayment || this.pool.trust.trustsNodes) return;
      throw new ReceiptUnavailable(
        `the outcome is unverified, because receipts need rules version 5 and a node that has kept the block; the option trustNodes accepts a node's word instead: ${error.message}`,
      );
    }
  }
}

/** Returns lookup as it may be reported before it is verified. */
export function removeFinality(lookup: wire.TransactionLookup): wire.TransactionLookup {
  const text = JSON.stringify(lookup, (name, value: unknown) => (name === "final" ? false : value));
  return JSON.parse(text) as wire.TransactionLookup;
}

function describeInclusion({ id, header }: IncludedTransaction): wire.Inclusion {
  return { height: header.height, timestamp_ms: header.timestampMs, final: true, transaction_id: id };
}

function describeFunds({ catalog }: NetworkDescriptor, assetKey?: string | number, amount = 0n): object {
  const asset = catalog.assets.find(({ symbol }, id) => assetKey === symbol || assetKey === id);
  return { asset: asset?.symbol, amount: formatAmount(amount, asset?.decimals ?? 0) };
}

function describePayment(network: NetworkDescriptor, id: string, payment?: ProvenPayment): object {
  const {
    payoutKind: kind,
    to,
    coin,
    amount,
    batch,
    memo: text,
  } = requireProof(payment, `the payment of payout ${id}`);
  const memo = text.split(" ").slice(1).join(" ") || undefined;
  return {
    id,
    kind,
    to,
    memo,
    ...describeFunds(network, coin, amount),
    status: "paid",
    payment: describeInclusion(batch),
  };
}

function requireProof<T>(part: T | undefined, subject: string): T {
  if (!part) throw new InvalidProof(`no receipt shows ${subject}`);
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
