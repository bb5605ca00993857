// Says where and until when an operation may take effect. It mirrors conditions.go of the Go package protocol.

import { concatBytes } from "@noble/hashes/utils.js";
import { isEvmAddress, parseAddress } from "../ledger/address.js";
import { encodeUint } from "../ledger/codec.js";
import { type Deadline, type OperationSummary, summarizeOperation } from "./operation.js";

/** The first rules version that accepts Conditions. */
export const CONDITIONS_RULES_VERSION = 6;

const EXCHANGE_ID_BYTES = 8;
const [FLAG_EXCHANGE_ID, FLAG_PLACEMENT_DEADLINE, FLAG_NEEDS_SWITCH, FLAG_NAMES_WALLET] = [1, 2, 4, 8];
/** A placement outlasts a failover of the ledger and a fork. */
const PLACEMENT_DURATION_MS_MIN = 10_000;
const PLACEMENT_BLOCKS = 8;
/** The kind byte of a no-op without a nonce. */
const KIND_NO_OP = 7;
const PLACING_KINDS = ["place_order", "replace_order", "replace_ladder", "swap"];

export interface Conditions {
  /** Every other exchange rejects the operation. */
  exchangeId?: Uint8Array;
  /** A block that has reached it places no order. It does not end a placed one. */
  placementDeadline?: Deadline;
  /** An order is placed only while the account's dead-man switch is set. */
  needsSwitch?: boolean;
  /** The recipient of a withdrawal or a token transfer was given as an EVM wallet's address. */
  namesWallet?: boolean;
}

/** Returns undefined on an EVM chain, whose chain id already names the contract. */
export function computeExchangeId(custodyAddress: string): Uint8Array | undefined {
  return isEvmAddress(custodyAddress) ? undefined : parseAddress(custodyAddress).subarray(0, EXCHANGE_ID_BYTES);
}

/** Returns for how long after its signature an order may be placed, on a ledger whose blocks are intervalMs apart. */
export function computePlacementDurationMs(intervalMs: number): number {
  return Math.max(PLACEMENT_DURATION_MS_MIN, PLACEMENT_BLOCKS * intervalMs);
}

export function canPlaceOrder({ kind }: OperationSummary): boolean {
  return PLACING_KINDS.includes(kind ?? "");
}

/** Returns payload, followed by those of conditions that apply to its operation. */
export function appendConditions(payload: Uint8Array, conditions: Conditions): Uint8Array {
  const summary = summarizeOperation(payload);
  const exchangeId = summary.kind === "nonce" || payload[1] === KIND_NO_OP ? undefined : conditions.exchangeId;
  const { placementDeadline: deadline, needsSwitch }: Conditions = canPlaceOrder(summary) ? conditions : {};
  const flags =
    (exchangeId ? FLAG_EXCHANGE_ID : 0) |
    (deadline ? FLAG_PLACEMENT_DEADLINE : 0) |
    (needsSwitch ? FLAG_NEEDS_SWITCH : 0) |
    (conditions.namesWallet && summary.to ? FLAG_NAMES_WALLET : 0);
  if (flags === 0) return payload;
  const times = deadline ? [deadline.timeMs, deadline.durationMs].map(encodeUint) : [];
  return concatBytes(payload, Uint8Array.of(flags), exchangeId ?? new Uint8Array(), ...times);
}
