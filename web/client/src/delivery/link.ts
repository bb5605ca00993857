import type * as wire from "../wire/index.js";
import type { RecordContent } from "./record.js";

export interface LinkTransaction {
  /** The signed bytes in Base64. */
  encoded: string;
  content: RecordContent;
  /** Whether a node has taken it, or has left it unanswered. */
  mayBeHeld: boolean;
  /** Whether its caller waits for the admission to the mempool. */
  awaitsMempool: boolean;
}

/** One sender's way to one node. Its methods never call its handler before they return. */
export interface Link {
  /** Offers transactions in order, and reports on each until it is final, refused, failed or released. */
  send(transactions: LinkTransaction[]): void;
  release(ids: string[]): void;
  /** Reports whether the node would take a new transaction at once. After false, handleCredit follows. */
  hasCredit(): boolean;
  /** Returns the time within which an update follows a send. */
  getResponseMs(): number;
}

export interface LinkHandler {
  handleUpdate(update: wire.SubmissionUpdate): void;
  /** The link no longer follows ids. */
  handleFailure(ids: string[], error: unknown): void;
  handleCredit(): void;
  /** Returns the same sender's link to another node. */
  getLink(node: number): Link;
}

/** Carries transactions and receipts. Nodes are indexes. */
export interface Transport {
  createLink(node: number, handler: LinkHandler): Link;
  /** Throws unless a receipt shows that the transaction has failed, or else that it has the outcome lookup. */
  checkClaim(node: number, content: RecordContent, hasFailed: boolean, lookup?: wire.TransactionLookup): Promise<void>;
}
