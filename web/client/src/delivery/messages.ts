// The inputs and outputs of DeliveryMachine. testdata/client/README.md gives their form in the shared test scripts.

import type * as wire from "../wire/index.js";

/** What the machine knows of a signed transaction. */
export interface Delivery {
  id: string;
  lane: number;
  sequence: number;
  /** An order is abandoned when a node pauses orders. Overloaded nodes still serve urgent transactions and no-ops. */
  kind: "order" | "other" | "urgent" | "no_op";
  /** Whether its success needs a receipt. Every failure does. */
  isPayment: boolean;
  /** Whether an earlier process may have sent it. */
  isResumed: boolean;
  /** Whether no no-op can be signed for its sender. */
  isKeyless: boolean;
  /** Different groups share neither a request nor a retry delay. */
  group: string;
  /** The number of characters that it adds to a request. */
  size: number;
}

/** A node's statement about one transaction. */
export type Statement = Pick<wire.TransactionProgress, "id" | "stage" | "outcome"> & {
  refusal?: Pick<wire.Refusal, "code" | "final">;
};

export interface UpdateInput {
  type: "update";
  request: number;
  height: number;
  isStale?: boolean;
  nextUpdateMs?: number;
  pauseMs?: number;
  statements: Statement[];
}

/**
 * A request has ended early. Lost: the node may hold its transactions. Declined: status 429 or 503. Invalid: another
 * 4xx status. Closed: the transport has ended it although the node works.
 */
export interface ErrorInput {
  type: "error";
  request: number;
  kind: "lost" | "declined" | "invalid" | "closed";
  retryAfterMs?: number;
  pausesOrders?: boolean;
  code?: string;
}

/** What a receipt has shown, which may be the opposite of the claim. */
export type Verdict = "executed" | "failed" | "unproven";

export type Input =
  | { type: "add"; delivery: Delivery }
  | UpdateInput
  | ErrorInput
  | { type: "verdict"; id: string; verdict: Verdict }
  | { type: "account"; lane: number; sequence: number }
  | { type: "remove"; id: string }
  | { type: "tick" };

export type Stage = "sending" | "busy" | Exclude<Statement["stage"], "refused">;

/** Unresolved: neither it nor its no-op is final. Unproven: no receipt supports a node's claim. Gap: see scanLane. */
export type UnconfirmedReason = "unresolved" | "unproven" | "gap";

export type Output =
  | { type: "send"; request: number; node: number; ids: string[] }
  | { type: "close"; request: number }
  | { type: "progress"; id: string; stage: Stage; outcome?: wire.TransactionLookup; isUnconfirmed: boolean }
  | { type: "verify"; id: string; node: number; claim: "executed" | "failed" }
  | { type: "sign_no_op"; lane: number; sequence: number }
  | { type: "read_account"; lane: number }
  | { type: "unconfirmed"; id: string; reason: UnconfirmedReason }
  | { type: "final"; id: string }
  | { type: "failed"; id: string; code: string };
