import type { OrderType, Side, TimeInForce } from "../protocol/operation.js";
import type { Trade } from "./market.js";
import type { AsOf, Inclusion, Lookup, Reason } from "./response.js";

export interface Balance {
  asset: string;
  available: string;
  held: string;
  total: string;
}

export interface Balances extends AsOf {
  address: string;
  balances: Balance[];
}

export interface Order {
  id: string;
  market: string;
  side: Side;
  type: OrderType;
  time_in_force: TimeInForce;
  price: string;
  quantity: string;
  filled: string;
  remaining: string;
  expiry_height?: number;
  status: "open" | "filled" | "cancelled" | "rejected";
  reason?: Reason;
  closed?: Inclusion;
  refund_id?: string;
}

export interface Fill extends Trade {
  order_id: string;
  side: Side;
  role: "maker" | "taker";
  fee: string;
  fee_asset: string;
}

export interface Deposit extends Inclusion {
  operation_index: number;
  from: string;
  beneficiary: string;
  asset: string;
  amount: string;
  status: "credited" | "refunded";
  reason?: Reason;
  refund_id?: string;
}

export interface TokenTransfer extends Inclusion {
  operation_index: number;
  from: string;
  to: string;
  asset: string;
  amount: string;
}

export interface Payout {
  id: string;
  kind: "withdrawal" | "deposit_refund" | "limit_refund";
  owner: string;
  to: string;
  asset: string;
  amount: string;
  memo?: string;
  status: "queued" | "sealed" | "paid";
  cause: Inclusion;
  queue_position?: number;
  batch_id?: string;
  payment?: Inclusion;
}

export interface Rejection extends Inclusion {
  operation_index: number;
  kind: string;
  reason: Reason;
}

export interface OrderLookup extends Lookup {
  order: Order;
  refund?: Payout;
}

export interface PayoutLookup extends Lookup {
  payout: Payout;
}

export interface TransactionLookup extends Lookup {
  id: string;
  status: "pending" | "included";
  inclusion?: Inclusion;
  sender?: string;
  operations: OperationOutcome[];
}

/** The result of one operation, with the current state of what it created. */
export interface OperationOutcome {
  index: number;
  kind: string;
  status: "applied" | "rejected";
  reason?: Reason;
  summary: string;
  deposit?: Deposit;
  order?: Order;
  token_transfer?: TokenTransfer;
  payout?: Payout;
}
