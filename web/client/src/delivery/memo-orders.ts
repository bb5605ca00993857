// The ledger orders transactions only within a lane, so a cancel or a ladder may execute before an earlier deposit with an
// order in its memo. That call neither waits for the deposit nor is signed again, and reports the order. It mirrors
// memo_orders.go of the Go client.

import type { Catalog } from "../protocol/catalog.js";
import { ALL_MARKETS, type Operation } from "../protocol/operation.js";
import type { Submission } from "./submission.js";

const ORDER_TOKEN_PATTERN = /^[\s\u0085]*(?:buy|sell)[\s\u0085]+[\d.]+[\s\u0085]*([^\s\u0085@]+)/i;

/** A deposit from the start of its call. It gets each field once that is known. */
export interface PendingDeposit {
  /** The market of the order in its memo. */
  market?: number;
  submission?: Submission;
  isUnsent?: boolean;
}

/** Returns the market of the order in the memo of a deposit of coinSymbol, if it has one. It is ALL_MARKETS if catalog lacks it. */
export function findMemoMarket(catalog: Catalog, coinSymbol: string, memo: string): number | undefined {
  const token = ORDER_TOKEN_PATTERN.exec(memo)?.[1]?.toUpperCase();
  return token
    ? (catalog.markets.find(({ symbol }) => symbol === `${token}/${coinSymbol}`)?.id ?? ALL_MARKETS)
    : undefined;
}

/** Reports whether a later call can still execute before deposit. */
export function isDepositOpen({ submission, isUnsent }: PendingDeposit): boolean {
  return !isUnsent && submission?.state.status !== "final" && submission?.state.status !== "failed";
}

/** Returns the markets in which operations cancel orders whatever their ids. */
export function listCancelledMarkets(operations: Operation[]): number[] {
  return operations.flatMap((operation) =>
    operation.kind === "cancel_all" || operation.kind === "replace_ladder" ? [operation.market] : [],
  );
}

/** Names the first of deposits whose order may have outlived call, which is in a block and has cancelled in markets. */
export function describeOvertakenDeposit(
  call: Submission,
  markets: number[],
  deposits: PendingDeposit[],
): string | undefined {
  const { inclusion, operations = [] } = call.progress.outcome ?? {};
  const overtaken = deposits.find(({ market, submission, isUnsent }) => {
    if (!inclusion || market === undefined || isUnsent || submission?.state.status === "failed") return false;
    if (!markets.includes(market) && !markets.includes(ALL_MARKETS)) return false;
    const outcome = submission?.progress.outcome;
    if (!outcome?.inclusion) return true;
    const { status, order } = outcome.operations[0] ?? {};
    if (outcome.inclusion.height < inclusion.height || status === "rejected") return false;
    const isKeptAsQuote = operations.some(({ quotes }) => order && quotes?.some(({ order_id: id }) => id === order.id));
    return (order?.status ?? "open") === "open" && !isKeptAsQuote;
  });
  if (!overtaken) return undefined;
  const name = overtaken.submission ? `deposit ${overtaken.submission.id}` : "an earlier deposit";
  return `it may have overtaken ${name}, whose memo places an order; await that deposit and cancel the order`;
}
