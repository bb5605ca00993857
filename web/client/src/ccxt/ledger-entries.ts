// Converts the records that change an account's total balance to CCXT's ledger entries.

import type * as wire from "../wire/index.js";
import { convertTimestamp, formatOperationId } from "./convert.js";
import type { LedgerEntry } from "./structures.js";

type Movement = Omit<LedgerEntry, "id" | "account" | "timestamp" | "datetime" | "status" | "height" | "final">;

export function listFillEntries(account: string, fill: wire.Fill): LedgerEntry[] {
  const [token = "", coin = ""] = fill.market.split("/");
  const tokens = { currency: token, amount: fill.quantity };
  const coins = { currency: coin, amount: fill.value };
  const [paid, received] = fill.side === "buy" ? [coins, tokens] : [tokens, coins];
  const trade = { type: "trade", referenceId: fill.id, info: fill } as const;
  const fee = { currency: fill.fee_asset, cost: fill.fee };
  return [
    createEntry(account, fill, { ...trade, ...paid, direction: "out" }),
    createEntry(account, fill, { ...trade, ...received, direction: "in", fee }),
  ];
}

export function listDepositEntries(account: string, info: wire.Deposit): LedgerEntry[] {
  if (info.status !== "credited" || info.beneficiary !== account) return [];
  const references = { referenceId: formatOperationId(info), referenceAccount: info.from };
  return [createEntry(account, info, { type: "transaction", direction: "in", ...references, ...convertFunds(info) })];
}

/** A refunded deposit was never credited, so its payout debits nothing. */
export function listPayoutEntries(account: string, info: wire.Payout): LedgerEntry[] {
  if (info.kind === "deposit_refund" || info.owner !== account) return [];
  const references = { referenceId: info.id, referenceAccount: info.to };
  return [
    createEntry(account, info.cause, { type: "transaction", direction: "out", ...references, ...convertFunds(info) }),
  ];
}

export function listTransferEntries(account: string, info: wire.TokenTransfer): LedgerEntry[] {
  const transfer = { type: "transfer", referenceId: formatOperationId(info), ...convertFunds(info) } as const;
  const movements: Movement[] = [];
  if (info.from === account) movements.push({ ...transfer, direction: "out", referenceAccount: info.to });
  if (info.to === account) movements.push({ ...transfer, direction: "in", referenceAccount: info.from });
  return movements.map((movement) => createEntry(account, info, movement));
}

function convertFunds(
  info: wire.Deposit | wire.Payout | wire.TokenTransfer,
): Pick<Movement, "currency" | "amount" | "info"> {
  return { currency: info.asset, amount: info.amount, info };
}

function createEntry(
  account: string,
  { height, final, timestamp_ms }: wire.Inclusion,
  movement: Movement,
): LedgerEntry {
  const id = `${movement.referenceId}:${movement.direction}`;
  return {
    id,
    account,
    ...convertTimestamp(timestamp_ms),
    status: final ? "ok" : "pending",
    height,
    final,
    ...movement,
  };
}
