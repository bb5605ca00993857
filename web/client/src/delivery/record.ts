import { base64 } from "@scure/base";
import { KalderaError, TransactionFailed } from "../errors.js";
import { ByteReader } from "../ledger/codec.js";
import { readEnvelope, type TransactionSummary } from "../ledger/transaction-reader.js";
import type { ReceiptQuery } from "../proof/receipt.js";
import { ALL_MARKETS, type OperationSummary, summarizeOperation } from "../protocol/operation.js";
import type { Delivery } from "./messages.js";
import type { SubmissionRecord } from "./submission.js";

const CANCEL_KINDS = ["cancel_order", "cancel_all", "schedule_cancel_all"];
/** These only reduce a trader's risk, so their transaction never expires. */
const PROTECTIVE_KINDS = [...CANCEL_KINDS, "revoke_trade_key"];
/** Under overload, a node serves these before orders. */
const URGENT_KINDS = [...PROTECTIVE_KINDS, "withdraw"];
const PAYMENT_KINDS = ["transfer", "withdraw", "transfer_token"];
const ORDER_MEMO_PATTERN = /^[\s\u0085]*(buy|sell)[\s\u0085]/i;

/** What the operations of a transaction do. */
export interface Content extends Pick<Delivery, "kind" | "isPayment" | "cancelsAll"> {
  isProtective: boolean;
  /** Whether it only cancels or sets the dead-man switch. */
  isCancel: boolean;
  /** Whether it transfers coins to custody. Without a custody address, any transfer counts. */
  isDeposit: boolean;
  /** The key of each grant and revocation. */
  tradeKeys: string[];
  /** One for each operation. */
  summaries: OperationSummary[];
  /** The number of operations, where a ladder counts its quotes. */
  weight: number;
  /** The operations that place orders, and those that cancel them. The order in a deposit's memo has no id and no market. */
  placements: OperationSummary[];
  cancels: OperationSummary[];
}

export function classifyOperations(operations: TransactionSummary["operations"], custodyAddress?: string): Content {
  const summaries = operations.map((entry) => (entry.kind === "data" ? summarizeOperation(entry.payload) : {}));
  const quoteCounts = summaries.map(({ ladder }) => ladder && ladder.bids.length + ladder.asks.length);
  // A ladder without quotes only cancels.
  const allKinds = operations.map(({ kind }, index) =>
    kind !== "data" ? kind : quoteCounts[index] === 0 ? "cancel_all" : (summaries[index]?.kind ?? "malformed"),
  );
  const selectKinds = (...names: string[]): OperationSummary[] =>
    summaries.filter((_, index) => names.includes(allKinds[index] as string));
  const kinds = allKinds.filter((kind) => kind !== "nonce");
  const hasOnly = (names: string[]): boolean => kinds.every((kind) => names.includes(kind));
  const depositMemos = operations.flatMap((entry) =>
    entry.kind === "transfer" && entry.to === (custodyAddress ?? entry.to) ? [entry.memo] : [],
  );
  const memoOrders = depositMemos.filter((memo) => ORDER_MEMO_PATTERN.test(memo)).map(() => ({}));
  return {
    kind: hasOnly([]) ? "no_op" : hasOnly(URGENT_KINDS) ? "urgent" : "other",
    isPayment: kinds.some((kind) => PAYMENT_KINDS.includes(kind)),
    isProtective: hasOnly(PROTECTIVE_KINDS),
    isCancel: hasOnly(CANCEL_KINDS),
    cancelsAll: selectKinds("cancel_all").some(({ market }) => market === ALL_MARKETS),
    isDeposit: depositMemos.length > 0,
    tradeKeys: summaries.flatMap(({ key }) => key ?? []),
    summaries,
    weight: quoteCounts.reduce<number>((sum, count) => sum + (count || 1), 0),
    placements: [...selectKinds("place_order", "replace_order", "replace_ladder"), ...memoOrders],
    cancels: selectKinds("cancel_order", "cancel_all"),
  };
}

/** Reports whether an operation of the urgent call later would undo one of earlier, if that had executed first. */
export function supersedesCall(later: Content, earlier: Content): boolean {
  const setsSwitch = ({ summaries }: Content): boolean => summaries.some(({ kind }) => kind === "schedule_cancel_all");
  return (
    later.cancels.some((cancel) => earlier.placements.some((placement) => cancelsPlacement(cancel, placement))) ||
    later.tradeKeys.some((key) => earlier.tradeKeys.includes(key)) ||
    (setsSwitch(later) && setsSwitch(earlier))
  );
}

function cancelsPlacement({ id, market }: OperationSummary, placement: OperationSummary): boolean {
  // A replacement is rejected once the old order is cancelled, so only a cancel of its new id can miss it.
  if (placement.kind === "replace_order") return id === placement.id && id !== placement.replacedId;
  if (id === undefined) return market === ALL_MARKETS || market === placement.market;
  // A ladder may keep any open order. After that order's cancel, it would place the level again under a new id.
  return placement.ladder !== undefined || id === placement.id;
}

/** Returns the error of a call that supersedesCall has matched before it was signed. */
export function createSupersededError(): TransactionFailed {
  const message = "a later call cancelled it while it waited for capacity, so nothing was sent";
  return new TransactionFailed(message, "overloaded");
}

export type RecordContent = Content & ReturnType<typeof readEnvelope> & Pick<ReceiptQuery, "handoverCount">;

/** Returns the record of the signed bytes in encoded, which is Base64. */
export function createRecord(encoded: string, custodyAddress?: string): SubmissionRecord {
  const { id, lane, sequence, expiryHeight } = readEnvelope(new ByteReader(base64.decode(encoded)));
  return {
    version: 1,
    id,
    lane,
    sequence,
    expiryHeight: expiryHeight || Number.MAX_SAFE_INTEGER,
    encoded,
    custodyAddress,
  };
}

/** The proof of a failure relies on sender and the fields of record, so this throws unless the signed bytes have the same values. */
export function decodeRecord(record: SubmissionRecord, sender: string): RecordContent {
  const envelope = readEnvelope(new ByteReader(base64.decode(record.encoded)));
  const content = classifyOperations(envelope.operations, record.custodyAddress);
  if (envelope.sender !== sender) {
    throw new KalderaError(
      `record.encoded has the sender ${envelope.sender}, but the signer is ${sender}; the transaction may still execute`,
    );
  }
  const expected = { ...createRecord(record.encoded), isNoOp: record.isNoOp && content.kind === "no_op" };
  for (const name of ["id", "lane", "sequence", "expiryHeight", "isNoOp"] as const) {
    const [actual, value] = [record[name], expected[name]];
    if (actual === value) continue;
    throw new KalderaError(
      `record.${name} is ${JSON.stringify(actual)}, but record.encoded has ${JSON.stringify(value)}; the transaction may still execute`,
    );
  }
  // A call may consist of a nonce, and is still delivered like any other.
  return { ...envelope, ...content, kind: content.kind === "no_op" && !record.isNoOp ? "urgent" : content.kind };
}

/** A wallet's call is verified like a payment. It reads the signed bytes of any other, because a node could give a payment's outcome the kind of an order. */
export function isPaymentRecord({ encoded, evm }: SubmissionRecord): boolean {
  return (
    evm !== undefined || classifyOperations(readEnvelope(new ByteReader(base64.decode(encoded))).operations).isPayment
  );
}
