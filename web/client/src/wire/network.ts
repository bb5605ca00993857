import type { AsOf, Coverage } from "./response.js";

export interface Status extends AsOf {
  state: "syncing" | "live" | "halted";
  state_hash: string;
  ledger_height: number;
  signing_key?: string;
  signing: boolean;
  detail?: string;
  peer_count: number;
  history_height: number;
  history: Coverage;
  halt?: Halt;
  version: string;
}

export interface Halt {
  cause: string;
  detail: string;
  height: number;
  transaction_id?: string;
  signers?: string[];
}

export interface Network extends AsOf {
  chain_id: string;
  genesis_hash: string;
  start_height: number;
  custody_address: string;
  block_interval_ms: number;
  has_faucet: boolean;
  catalog: Catalog;
  parameters: Record<string, string>;
}

/** The assets and markets as in genesis: amounts are in base units, and an index is an id. */
export interface Catalog {
  assets: { symbol: string; decimals: number; is_coin: boolean; withdrawal_min: string }[];
  markets: { token: number; coin: number; tick_size: string; lot_size: string; order_value_min: string }[];
  bond_asset: number;
}

export interface Block {
  height: number;
  block_hash: string;
  state_hash: string;
  final: boolean;
  timestamp_ms: number;
  operation_count: number;
  trade_count: number;
  paid_count: number;
}

export interface LedgerAccount {
  address: string;
  height: number;
  exists: boolean;
  balances: Record<string, string>;
  sequences: number[];
  pending_sequences: number[];
  authority_version: number;
}

export interface LedgerTransaction {
  id: string;
  status: "unknown" | "pending" | "included";
  included_height?: number;
  final: boolean;
  height: number;
}

export interface SubmitResult {
  id: string;
  code: string;
  message?: string;
}

export interface SubmitResponse {
  results: SubmitResult[];
}
