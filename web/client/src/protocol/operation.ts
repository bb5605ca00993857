// The traders' operations and their encoding. They mirror the Go package protocol.

import { concatBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { BadRequest } from "../errors.js";
import { parseAddress } from "../ledger/address.js";
import { ByteReader, computeDigest, encodeBytes, encodeUint } from "../ledger/codec.js";
import type { LedgerOperation } from "../ledger/transaction.js";
import { readAddress } from "../ledger/transaction-reader.js";
import { encodeLadder, type LadderFields, readLadder } from "./ladder.js";

/** The lane of transfers, which may wait for the ledger's transfer cap. */
export const LANE_TRANSFER = 0;
/** The lane of operations, so that a waiting deposit never delays a cancel. */
export const LANE_DATA = 1;
/** The lane of key rotations, so that another program's orders never take their sequence number. */
export const LANE_KEY_ROTATION = 2;
/** The market of a cancel_all operation that selects every market. */
export const ALL_MARKETS = 0xff;
/** The first rules version that accepts a Deadline. */
export const DEADLINE_RULES_VERSION = 5;

/** The terms that an amendment takes from the order when it executes. Every amendment has marketAndSide. */
export const KEPT_TERMS = { marketAndSide: 1, fills: 2, timeInForce: 4, expiry: 8, timePriority: 16 };
/** The first rules version that accepts an amendment. */
export const AMENDMENT_RULES_VERSION = 5;

/** The first rules version that accepts a triggerPrice. */
export const STOP_RULES_VERSION = 5;
/** The wire values that replace the type of a limit order with a trigger price, and with a stop limit price. */
const [TYPE_STOP, TYPE_OCO] = [2, 3];

/** The kind byte of a replace_order that has kept terms. */
const KIND_AMENDMENT = 14;
/** The kind byte of a grant_trade_key that has a feeAllowance. */
const KIND_GRANT_WITH_FEES = 41;
/** The number of relay fees that a key may cost on an EVM chain if its grant states none. */
export const DEFAULT_FEE_ALLOWANCE = 10_000;
export const FEE_ALLOWANCE_MAX = 2 ** 32 - 1;
const FORMAT_VERSION = 1;
const PAYOUT_ID_BYTES = 16;
/** This kind, a time and a duration precede the kind of an operation that has a deadline. */
const KIND_DEADLINE = 13;
const KINDS = {
  place_order: 1,
  cancel_order: 2,
  cancel_all: 3,
  replace_order: 4,
  withdraw: 5,
  transfer_token: 6,
  grant_trade_key: 8,
  revoke_trade_key: 9,
  schedule_cancel_all: 10,
  delegated: 11,
  nonce: 12,
  replace_ladder: 15,
  issue_token: 27,
  swap: 40,
};
const DELEGABLE_KINDS = [
  "place_order",
  "cancel_order",
  "cancel_all",
  "replace_order",
  "replace_ladder",
  "swap",
  "schedule_cancel_all",
];

// The index of each name is its wire value.
export const SIDES = ["buy", "sell"] as const;
export const ORDER_TYPES = ["limit", "market"] as const;
export const TIMES_IN_FORCE = ["GTC", "IOC", "FOK", "POST_ONLY"] as const;

export type Side = (typeof SIDES)[number];
export type OrderType = (typeof ORDER_TYPES)[number];
export type TimeInForce = (typeof TIMES_IN_FORCE)[number];

/** It passes at timeMs, in Unix milliseconds, but at most durationMs after its block. */
export interface Deadline {
  timeMs: number;
  durationMs: number;
}

/** A new order. The price and the quantity are in base units. */
export interface OrderFields {
  /** Chosen by the trader. It must differ from the ids of that trader's open orders. */
  id: bigint;
  market: number;
  side: Side;
  type: OrderType;
  timeInForce: TimeInForce;
  /** A market order has price 0. */
  price: bigint;
  quantity: bigint;
  /** The last block in which the order can trade; 0 never expires. */
  expiryHeight: number;
  deadline?: Deadline;
  /** It makes a limit order a stop order. A replacement keeps the old order's unless it names another. */
  triggerPrice?: bigint;
  /** It links the stop to a limit order, which rests at price until the trigger moves it to this price. */
  stopLimitPrice?: bigint;
}

/** An instruction to the exchange. Assets and markets are indexes into the catalog. */
export type Operation =
  | { kind: "place_order"; order: OrderFields }
  | { kind: "cancel_order"; id: bigint }
  | { kind: "cancel_all"; market: number }
  /** keeps is a sum of KEPT_TERMS, and makes the operation an amendment, which needs rules version 5. */
  | { kind: "replace_order"; id: bigint; order: OrderFields; keeps?: number }
  /** It makes its quotes the only orders in its market, and needs rules version 5. */
  | ({ kind: "replace_ladder" } & LadderFields)
  /** It spends amount of asset in one or two markets for at least minimum. Its orders have the ids from id on. */
  | { kind: "swap"; id: bigint; asset: number; amount: bigint; minimum: bigint; markets: number[] }
  | { kind: "withdraw"; asset: number; amount: bigint; to: string; memo: string }
  | { kind: "transfer_token"; asset: number; amount: bigint; to: string }
  | { kind: "issue_token"; asset: number; amount: bigint }
  /** The key may trade for the sender until deadline, or up to and including block expiryHeight. */
  | { kind: "grant_trade_key"; key: string; expiryHeight: number; deadline?: Deadline; feeAllowance?: number }
  | { kind: "revoke_trade_key"; key: string }
  /** The dead-man switch cancels all orders at deadline, or before the operations of block height. Neither turns it off. */
  | { kind: "schedule_cancel_all"; height: number; deadline?: Deadline }
  | { kind: "delegated"; account: string; operation: Operation }
  /** It has no effect but on the transaction id. The nonce must not be 0. */
  | { kind: "nonce"; nonce: bigint };

/** Reports whether a trade-only key may send operation. */
export function isDelegable(operation: Operation): boolean {
  return DELEGABLE_KINDS.includes(operation.kind);
}

export function getDeadline(operation: Operation): Deadline | undefined {
  return "order" in operation ? operation.order?.deadline : "deadline" in operation ? operation.deadline : undefined;
}

/** Returns the ledger operation that carries operation. */
export function wrapOperation(operation: Operation): LedgerOperation {
  return { kind: "data", payload: encodeOperation(operation) };
}

/** Returns the payload of the ledger data operation that carries operation. */
export function encodeOperation(operation: Operation): Uint8Array {
  if (!Object.hasOwn(KINDS, operation?.kind)) {
    throw new BadRequest(`the operation's kind is not one of ${Object.keys(KINDS).join(", ")}`);
  }
  const deadline = getDeadline(operation);
  const prefix = deadline ? [KIND_DEADLINE, deadline.timeMs, deadline.durationMs] : [];
  return concatBytes(
    ...[FORMAT_VERSION, ...prefix, ...encodeKind(operation)].map(encodeUint),
    ...encodeFields(operation),
  );
}

/** The fields of an operation that delivery and receipts need. */
export interface OperationSummary {
  kind?: Operation["kind"];
  key?: string;
  asset?: number;
  amount?: bigint;
  to?: string;
  /** Of a new order, or of what a cancel selects. */
  id?: bigint;
  /** Of the order that a replacement or an amendment changes. */
  replacedId?: bigint;
  market?: number;
  ladder?: ReturnType<typeof readLadder>;
  /** When a dead-man switch triggers. Both fields are 0 for its removal. */
  switchEnd?: { height: number; timeMs: number };
  /** The account that a trade-only key names. */
  account?: string;
}

/** Summarizes the operation in payload, or the one that it delegates. A malformed one has no kind. */
export function summarizeOperation(payload: Uint8Array): OperationSummary {
  const reader = new ByteReader(payload.subarray(1));
  try {
    const value = reader.readByte();
    if (value !== KINDS.delegated) return readSummary(reader, value);
    return { account: readAddress(reader), ...readSummary(reader, reader.readByte()) };
  } catch {
    return {};
  }
}

function readSummary(reader: ByteReader, value: number): OperationSummary {
  let timeMs = 0n;
  if (value === KIND_DEADLINE) [timeMs, , value] = [reader.readUint(), reader.readUint(), reader.readByte()];
  if (value === KIND_AMENDMENT) [value] = [KINDS.replace_order, reader.readUint()];
  if (value === KIND_GRANT_WITH_FEES) value = KINDS.grant_trade_key;
  const kind = (Object.keys(KINDS) as Operation["kind"][]).find((name) => KINDS[name] === value);
  if (kind === "replace_ladder") {
    const ladder = readLadder(reader);
    return { kind, market: ladder.market, ladder };
  }
  if (kind === "grant_trade_key" || kind === "revoke_trade_key") return { kind, key: readAddress(reader) };
  if (kind === "place_order") return { kind, id: reader.readUint(), market: reader.readByte() };
  if (kind === "replace_order") return { kind, replacedId: reader.readUint(), id: reader.readUint() };
  if (kind === "cancel_order") return { kind, id: reader.readUint() };
  if (kind === "schedule_cancel_all") {
    return { kind, switchEnd: { height: Number(reader.readUint()), timeMs: Number(timeMs) } };
  }
  if (kind === "cancel_all") return { kind, market: reader.readByte() };
  if (kind !== "withdraw" && kind !== "transfer_token") return { kind };
  return { kind, asset: reader.readByte(), amount: reader.readUint(), to: readAddress(reader) };
}

/** Returns the id of the withdrawal or deposit refund that one ledger operation causes. */
export function computePayoutId(chainId: string, transactionId: string, operationIndex: number): string {
  const digest = computeDigest("kaldera/payout", chainId, hex.decode(transactionId), encodeUint(operationIndex));
  return hex.encode(digest.subarray(0, PAYOUT_ID_BYTES));
}

function encodeKind(operation: Operation): number[] {
  if (operation.kind === "grant_trade_key" && operation.feeAllowance) return [KIND_GRANT_WITH_FEES];
  return operation.kind === "replace_order" && operation.keeps
    ? [KIND_AMENDMENT, operation.keeps]
    : [KINDS[operation.kind]];
}

function encodeFields(operation: Operation): Uint8Array[] {
  switch (operation.kind) {
    case "place_order":
      return encodeOrder(operation.order);
    case "cancel_order":
      return [encodeUint(operation.id)];
    case "cancel_all":
      return [Uint8Array.of(operation.market)];
    case "replace_order":
      return [encodeUint(operation.id), ...encodeOrder(operation.order)];
    case "replace_ladder":
      return [encodeLadder(operation)];
    case "swap": {
      const { id, asset, amount, minimum, markets } = operation;
      const amounts = [amount, minimum, markets.length].map(encodeUint);
      return [encodeUint(id), Uint8Array.of(asset), ...amounts, Uint8Array.from(markets)];
    }
    case "withdraw":
      return [...encodePayment(operation), encodeBytes(operation.memo)];
    case "transfer_token":
      return encodePayment(operation);
    case "issue_token":
      return [Uint8Array.of(operation.asset), encodeUint(operation.amount)];
    case "grant_trade_key": {
      const { key, expiryHeight, feeAllowance } = operation;
      return [parseAddress(key), ...(feeAllowance ? [expiryHeight, feeAllowance] : [expiryHeight]).map(encodeUint)];
    }
    case "revoke_trade_key":
      return [parseAddress(operation.key)];
    case "schedule_cancel_all":
      return [encodeUint(operation.height)];
    case "delegated":
      // The inner operation has no format version of its own.
      return [parseAddress(operation.account), encodeOperation(operation.operation).subarray(1)];
    case "nonce":
      return [encodeUint(operation.nonce)];
  }
}

function encodePayment({ asset, amount, to }: { asset: number; amount: bigint; to: string }): Uint8Array[] {
  return [Uint8Array.of(asset), encodeUint(amount), parseAddress(to)];
}

export function validateOrderEnums({
  side,
  type,
  timeInForce,
}: Pick<OrderFields, "side" | "type" | "timeInForce">): void {
  encodeEnum("side", SIDES, side);
  encodeEnum("type", ORDER_TYPES, type);
  encodeEnum("timeInForce", TIMES_IN_FORCE, timeInForce);
}

function encodeOrder(order: OrderFields): Uint8Array[] {
  const { triggerPrice, stopLimitPrice } = order;
  const stopPrices = stopLimitPrice ? [triggerPrice ?? 0n, stopLimitPrice] : triggerPrice ? [triggerPrice] : [];
  if (stopPrices.length > 0 && order.type !== "limit") throw new BadRequest("only a limit order can have a stop");
  const enumBytes = Uint8Array.of(
    order.market,
    encodeEnum("side", SIDES, order.side),
    stopLimitPrice ? TYPE_OCO : triggerPrice ? TYPE_STOP : encodeEnum("type", ORDER_TYPES, order.type),
    encodeEnum("timeInForce", TIMES_IN_FORCE, order.timeInForce),
  );
  return [
    encodeUint(order.id),
    enumBytes,
    ...[order.price, order.quantity, order.expiryHeight, ...stopPrices].map(encodeUint),
  ];
}

function encodeEnum(field: string, names: readonly string[], name: string): number {
  const index = names.indexOf(name);
  if (index < 0) {
    throw new BadRequest(`${field} is ${JSON.stringify(name)}, expected one of ${names.join(", ")}`);
  }
  return index;
}
