// The inputs and outputs of DeliveryMachine. testdata/client/README.md gives their form in the shared test scripts.

import type * as wire from "../wire/index.js";

/** What the machine knows of a signed transaction. */
export interface Delivery {
  id: string;
  lane: number;
  sequence: number;
  /** Urgent transactions and no-ops need no credit. */
  kind: "other" | "urgent" | "no_op";
  /** Whether it cancels every order of its account, and so covers each earlier cancel. */
  cancelsAll?: boolean;
  /** Whether its success needs a receipt. Every failure does. */
  isPayment: boolean;
  /** Whether an earlier process may have sent it. */
  isResumed: boolean;
  /** Whether no no-op can be signed for its sender. */
  isKeyless: boolean;
  /** The time from which a no-op replaces it if every node has declined it. */
  deadlineMs: number;
}

/** A call that waits for credit. It has no sequence number yet, so a cancel or a withdrawal never waits for it. */
export interface Ticket {
  /** When the wait ends without credit. */
  deadlineMs: number;
}

/** A node's statement about one transaction. */
export type Statement = Pick<wire.TransactionProgress, "id" | "stage" | "outcome"> & {
  refusal?: Pick<wire.Refusal, "code" | "final">;
};

export interface UpdateInput {
  type: "update";
  node: number;
  height: number;
  isStale?: boolean;
  nextUpdateMs?: number;
  pauseMs?: number;
  statements: Statement[];
}

/**
 * A node no longer follows some transactions. Lost: it may hold them. Declined: status 429 or 503. Invalid: another 4xx
 * status. Postponed: a check of the driver has kept them from the node, which delays no other transaction.
 */
export interface ErrorInput {
  type: "error";
  node: number;
  ids: string[];
  kind: "lost" | "declined" | "invalid" | "postponed";
  retryAfterMs?: number;
  pausesOrders?: boolean;
  code?: string;
}

/** What a receipt has shown, which may be the opposite of the claim. */
export type Verdict = "executed" | "failed" | "unproven";

export type Input =
  | { type: "call"; ticket: Ticket }
  /** A node may have more credit, or else the wait of ticket has ended. */
  | { type: "credit"; removedTicket?: Ticket }
  | { type: "add"; delivery: Delivery }
  | UpdateInput
  | ErrorInput
  | { type: "verdict"; id: string; verdict: Verdict }
  | { type: "account"; lane: number; sequence: number }
  | { type: "remove"; id: string }
  | { type: "tick" };

export type Stage = "sending" | "busy" | Exclude<Statement["stage"], "refused">;

/** Unresolved: neither it nor its no-op is final. Unproven: no receipt supports a node's claim. Gap: see scanLane.
 * No history: a node lacks the transaction's block, and no other has reported it since. */
export type UnconfirmedReason = "unresolved" | "unproven" | "gap" | "no_history";

export type Output =
  | { type: "sign" | "no_credit"; ticket: Ticket }
  | { type: "send" | "release"; node: number; ids: string[] }
  | { type: "progress"; id: string; stage: Stage; outcome?: wire.TransactionLookup; isUnconfirmed: boolean }
  | { type: "verify"; id: string; node: number; claim: "executed" | "failed" }
  | { type: "sign_no_op"; lane: number; sequence: number }
  | { type: "read_account"; lane: number }
  | { type: "unconfirmed"; id: string; reason: UnconfirmedReason }
  | { type: "final"; id: string }
  | { type: "failed"; id: string; code: string };
