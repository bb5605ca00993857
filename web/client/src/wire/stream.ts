import type { Deposit, Fill, Order, Payout, Rejection, TokenTransfer } from "./account.js";
import type { Levels, Trade } from "./market.js";
import type { Block } from "./network.js";
import type { Error } from "./response.js";

export interface StreamRequest {
  type: "subscribe" | "unsubscribe";
  topic: string;
  cursor?: string;
}

export interface StreamMessage {
  type: "subscribed" | "unsubscribed" | "snapshot" | "update" | "rollback" | "progress" | "error";
  topic: string;
  cursor?: string;
  height: number;
  final_height: number;
  block?: Block;
  book?: Levels;
  trades?: Trade[];
  account?: AccountEvents;
  error?: Error;
}

export interface AccountEvents {
  orders?: Order[];
  fills?: Fill[];
  deposits?: Deposit[];
  token_transfers?: TokenTransfer[];
  payouts?: Payout[];
  rejections?: Rejection[];
}
