import type { Payout } from "./account.js";
import type { AsOf, Coverage, Inclusion, Reason } from "./response.js";

export interface Limit extends AsOf {
  bond_asset: string;
  limit: string;
  held_value: string;
  account_limit: string;
  prices: Record<string, string>;
  assets: AssetExposure[];
}

export interface AssetExposure {
  asset: string;
  is_coin: boolean;
  held: string;
  idle: string;
  unpaid: string;
  fees: string;
}

export interface LimitSample extends Inclusion {
  limit: string;
  held_value: string;
}

export interface Queue extends AsOf {
  limit_refund_count: number;
  withdrawal_count: number;
  sealed_count: number;
  drain_blocks: number;
  batches: Batch[];
  next: Payout[];
  history: Coverage;
}

export interface Batch {
  id: string;
  sequence: number;
  authority_version: number;
  sealed_height: number;
  payout_count: number;
  is_rotation: boolean;
}

export interface Signers extends AsOf {
  active: SignerSet;
  pending?: SignerSet;
  healthy_weight: string;
  fresh_feed_count: number;
  operators: Operator[];
  scheduled_changes: ParameterChange[];
}

export interface SignerSet {
  authority_version: number;
  elected_height: number;
  signer_count: number;
  total_weight: string;
  threshold: string;
  collateral: string;
}

export interface Operator {
  owner: string;
  signing_key?: string;
  endpoint: string;
  bond: string;
  is_signer: boolean;
  weight: string;
  standing: Reason;
  health: string;
  heartbeat_height: number;
  lag_blocks: number;
  connected: boolean;
  hash_agreement: "agrees" | "differs" | "unknown";
  attested_height: number;
  approval_weight?: string;
  bond_release_height?: number;
  votes: ParameterChange[];
  fees: Record<string, string>;
  feed_prices: Record<string, string>;
  feed_height: number;
}

export interface ParameterChange {
  parameter: string;
  value: string;
  activation_height: number;
}
