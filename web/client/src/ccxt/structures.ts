// CCXT's unified structures. Every amount is a decimal string, as with CCXT's "number = String"
// setting. The field info holds the node's response. Height and final are Kaldera's additions.

import type { Decimal } from "../protocol/amount.js";
import type { OrderType, Side } from "../protocol/operation.js";
import type * as wire from "../wire/index.js";

export interface Timestamped {
  /** Unix milliseconds. */
  timestamp: number;
  /** ISO 8601. */
  datetime: string;
}

export interface Freshness {
  /** Set if no node was current, so that later blocks may exist. */
  stale?: true;
}

/** A list that has none of these fields is whole and current. */
export interface ListMarks extends Freshness {
  /** Set if limit, or its default, ended the list, so that more records may match. */
  truncated?: true;
  /** Set if the node has pruned the records up to this timestamp, and the list would otherwise continue into them. */
  prunedUntil?: number;
}

export type MarkedList<T> = T[] & ListMarks;

export interface Finality extends Freshness {
  /** The block that the value describes. */
  height: number;
  /** Until that block is final, a fork can change the value. */
  final: boolean;
}

export interface Market {
  id: string;
  symbol: string;
  base: string;
  quote: string;
  baseId: string;
  quoteId: string;
  type: "spot";
  spot: true;
  /** False while the operators have halted the market. */
  active: boolean;
  maker: Decimal;
  taker: Decimal;
  /** Fees are charged in the asset that the trader receives. */
  feeSide: "get";
  /** Step sizes, as in CCXT's TICK_SIZE precision mode. */
  precision: { price: Decimal; amount: Decimal };
  limits: Record<"price" | "amount" | "cost", { min: Decimal }>;
  info: wire.Market;
}

export interface TradingFee extends Pick<Market, "symbol" | "maker" | "taker" | "info"> {
  percentage: true;
  tierBased: false;
}

export interface ExchangeStatus {
  /** "maintenance": the node is syncing or stale. "error": payouts are stalled or the price is stale. "shutdown": a halt or a closing. */
  status: "ok" | "maintenance" | "error" | "shutdown";
  /** Why the status is not "ok". */
  warning?: string;
  info: wire.Status;
}

export interface Ticker extends Timestamped, Freshness {
  /** Set while the node lacks blocks, whose trades the last price and the statistics then omit. */
  incomplete?: true;
  symbol: string;
  bid?: Decimal;
  ask?: Decimal;
  open?: Decimal;
  high?: Decimal;
  low?: Decimal;
  close?: Decimal;
  last?: Decimal;
  change?: Decimal;
  /** Truncated to two decimals. */
  percentage?: Decimal;
  baseVolume: Decimal;
  quoteVolume: Decimal;
  /** The median of the operators' price feeds. */
  indexPrice: Decimal;
  info: wire.Ticker;
}

export interface OrderBook extends Finality, wire.Levels {
  symbol: string;
  /** Equals height. */
  nonce: number;
}

export type OHLCV = [timestamp: number, open: Decimal, high: Decimal, low: Decimal, close: Decimal, volume: Decimal];

export interface Trade extends Timestamped, Finality {
  id: string;
  symbol: string;
  side: Side;
  price: Decimal;
  amount: Decimal;
  cost: Decimal;
  info: wire.Trade;
}

export interface MyTrade extends Trade {
  order: string;
  takerOrMaker: "maker" | "taker";
  fee: { currency: string; cost: Decimal };
  info: wire.Fill;
}

export interface Balance {
  free: Decimal;
  used: Decimal;
  total: Decimal;
}

/** Both balances.free.COIN and balances.COIN.free exist. */
export interface Balances extends Finality {
  [code: Uppercase<string>]: Balance;
  free: Record<string, Decimal>;
  used: Record<string, Decimal>;
  total: Record<string, Decimal>;
  info: wire.Balances;
}

export interface Order extends Finality, Execution {
  /** The trader chooses the id, so it equals clientOrderId and no fork changes it. */
  id: string;
  clientOrderId: string;
  symbol: string;
  type: OrderType;
  side: Side;
  timeInForce: "GTC" | "IOC" | "FOK" | "PO";
  postOnly: boolean;
  price?: Decimal;
  /** A trigger cancels its stop, with the reason "triggered", and places an order with the same id and isTriggered. */
  triggerPrice?: Decimal;
  stopLimitPrice?: Decimal;
  isTriggered?: boolean;
  amount: Decimal;
  filled: Decimal;
  remaining: Decimal;
  status: "open" | "closed" | "canceled" | "expired" | "rejected";
  /** When the order was closed. */
  lastUpdateTimestamp?: number;
  info: wire.Order;
}

/** The result of createSwap. */
export type SwapResult = Finality & wire.SwapOutcome;

/** The result of cancelAllOrders or cancelAllOrdersAfter. */
export interface Cancellation extends Finality {
  account: string;
  /** The number of orders that the call cancelled, or that the switch protects. A node of an earlier release omits it. */
  orderCount?: number;
}

/** An entry of createOrders or cancelOrders that had no effect. It is safe to repeat once it is final. See info.reason. */
export interface RejectedOrder extends Finality {
  id: string;
  status: "rejected";
  info: wire.OperationOutcome;
}

/** The totals of an order's fills. Only fetchOrder returns them. */
export interface Execution {
  cost?: Decimal;
  /** The cost divided by the filled amount, rounded down. */
  average?: Decimal;
  fee?: MyTrade["fee"];
}

export interface DepositAddress {
  currency: string;
  network: string;
  address: string;
  /** The memo that credits this account, whichever wallet sends the transfer. */
  tag: string;
}

/** A deposit or a payout. Its status is pending until the block that credits or pays it is final. */
export interface Transaction extends Timestamped {
  id: string;
  /** The ledger transaction that moved the coins. */
  txid?: string;
  type: "deposit" | "withdrawal";
  currency: string;
  amount: Decimal;
  address: string;
  addressFrom: string;
  addressTo: string;
  /** The account that a deposit credited. */
  beneficiary?: string;
  /** The whole memo of the ledger transfer that pays a payout. */
  tag?: string;
  /** A deposit that custody refunds is failed. */
  status: "pending" | "ok" | "failed";
  /** Set on an unpaid payout while payouts are stalled or the price is stale. It says why. */
  warning?: string;
  info: wire.Deposit | wire.Payout;
}

export interface TransferEntry extends Timestamped {
  id: string;
  currency: string;
  amount: Decimal;
  fromAccount: string;
  toAccount: string;
  status: "pending" | "ok";
  info: wire.TokenTransfer;
}

/** A change of a total balance. An incoming trade adds its amount less its fee. */
export interface LedgerEntry extends Timestamped, Finality {
  id: string;
  account: string;
  direction: "in" | "out";
  /** A transaction is a deposit, a withdrawal or the refund of an evicted bid. */
  type: "trade" | "transaction" | "transfer";
  referenceId: string;
  referenceAccount?: string;
  currency: string;
  amount: Decimal;
  fee?: MyTrade["fee"];
  status: "pending" | "ok";
  info: wire.Fill | wire.Deposit | wire.Payout | wire.TokenTransfer;
}

/** One event of a resumable stream. */
export interface StreamEvent<T> extends Freshness {
  /** An update holds the items of block height, possibly none. A rollback revokes every item above height. */
  type: "update" | "rollback";
  items: T[];
  height: number;
  /** No rollback revokes an item at or below this height. */
  finalHeight: number;
  /** Pass it to the same watch method to continue after this event. */
  cursor: string;
}
