import type { Side } from "../protocol/operation.js";
import type { AsOf, Inclusion } from "./response.js";

export interface Market {
  symbol: string;
  id: number;
  token: string;
  coin: string;
  tick_size: string;
  lot_size: string;
  order_value_min: string;
  reference_price: string;
  maker_fee_basis_points: number;
  taker_fee_basis_points: number;
}

export type Level = [price: string, quantity: string];

/** Price levels of both sides, best first. */
export interface Levels {
  bids: Level[];
  asks: Level[];
}

export interface Book extends AsOf, Levels {
  market: string;
}

export interface Ticker {
  market: string;
  timestamp_ms: number;
  bid?: string;
  ask?: string;
  last?: string;
  open?: string;
  high?: string;
  low?: string;
  volume: string;
  coin_volume: string;
  trade_count: number;
  reference_price: string;
}

export interface Trade extends Inclusion {
  id: string;
  market: string;
  taker_side: Side;
  price: string;
  quantity: string;
  value: string;
}

export type CandleInterval = "1m" | "5m" | "15m" | "1h" | "4h" | "1d";

export interface Candle {
  open_time_ms: number;
  open: string;
  high: string;
  low: string;
  close: string;
  volume: string;
  coin_volume: string;
  trade_count: number;
}
