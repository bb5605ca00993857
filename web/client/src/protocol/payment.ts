// Converts the decimal arguments of a deposit, a withdrawal or a token transfer to base units, and
// checks every rule that does not depend on the exchange's state.

import { BadRequest } from "../errors.js";
import { formatAddress, isEvmAddress, normalizeAddress, parseAddress, validateAccountForm } from "../ledger/address.js";
import { validateTextSize } from "../ledger/codec.js";
import { type LedgerOperation, MEMO_BYTES_MAX } from "../ledger/transaction.js";
import { type Decimal, formatAmount, parseAmount } from "./amount.js";
import type { AssetRules } from "./catalog.js";
import { FEE_ALLOWANCE_MAX, type Operation } from "./operation.js";

const WITHDRAWAL_MEMO_BYTES_MAX = 128;

export interface PaymentRequest {
  asset: AssetRules;
  amount: Decimal;
  to: string;
}

export function buildDeposit(custodyAddress: string, asset: AssetRules, amount: Decimal, memo = ""): LedgerOperation {
  requireCoin(asset);
  validateTextSize("memo", memo, MEMO_BYTES_MAX);
  return { kind: "transfer", to: custodyAddress, coin: asset.symbol, amount: parsePaymentAmount(asset, amount), memo };
}

export function buildWithdrawal(custodyAddress: string, { asset, amount, to }: PaymentRequest, memo = ""): Operation {
  requireCoin(asset);
  validateRecipient(custodyAddress, to);
  validateWithdrawalMemo(memo);
  return {
    kind: "withdraw",
    asset: asset.id,
    amount: parsePaymentAmount(asset, amount, asset.withdrawalMin),
    to,
    memo,
  };
}

export function buildTokenTransfer(custodyAddress: string, { asset, amount, to }: PaymentRequest): Operation {
  if (asset.isCoin) {
    throw new BadRequest(`${asset.symbol} is a coin; to pay another account, withdraw to its address`);
  }
  validateRecipient(custodyAddress, to);
  return { kind: "transfer_token", asset: asset.id, amount: parsePaymentAmount(asset, amount), to };
}

export function buildIssuance(sender: string, asset: AssetRules, amount: Decimal): Operation {
  if (asset.issuer !== sender) {
    throw new BadRequest(
      asset.issuer ? `the issuer of ${asset.symbol} is ${asset.issuer}` : `${asset.symbol} has no issuer`,
    );
  }
  return { kind: "issue_token", asset: asset.id, amount: parsePaymentAmount(asset, amount) };
}

/** Converts text to a positive number of base units that is at least amountMin. */
export function parsePaymentAmount(asset: AssetRules, text: Decimal, amountMin = 0n): bigint {
  const amount = parseAmount(text, asset.decimals);
  const minimum = amountMin > 0n ? amountMin : 1n;
  if (amount < minimum) {
    throw new BadRequest(
      `amount ${text} is below the minimum of ${formatAmount(minimum, asset.decimals)} ${asset.symbol}`,
    );
  }
  return amount;
}

/** address must have the form of custodyAddress, which is that of the network's ledger. */
export function validateRecipient(custodyAddress: string, address: string): void {
  validateAccountForm(isEvmAddress(custodyAddress), address);
  if (parseAddress(address).every((byte) => byte === 0)) {
    throw new BadRequest("the recipient is the zero address, which no key controls");
  }
  if (normalizeAddress(address) === custodyAddress) {
    throw new BadRequest("the recipient is the exchange's custody account; use a trader's address");
  }
}

/** key is a result of parseTradeKey, which has the kal form on every ledger. */
export function validateTradeKey(custodyAddress: string, account: string, key: string): void {
  if (key === formatAddress(parseAddress(account))) {
    throw new BadRequest("this is the account’s own key, which needs no grant");
  }
  validateRecipient(formatAddress(parseAddress(custodyAddress)), key);
}

export function validateFeeAllowance(count: number): void {
  if (!Number.isInteger(count) || count < 1 || count > FEE_ALLOWANCE_MAX) {
    throw new BadRequest(`feeAllowance is ${count}, expected an integer from 1 to ${FEE_ALLOWANCE_MAX}`);
  }
}

/** The encoding takes either form of an address, so an operation that a caller has built needs this check. */
export function validateRecipientForm(isEvm: boolean, operation: Operation): void {
  if (operation.kind === "withdraw" || operation.kind === "transfer_token") validateAccountForm(isEvm, operation.to);
}

export function validateTokenRecipient(sender: string, address: string): void {
  if (normalizeAddress(address) === sender) {
    throw new BadRequest("the recipient is the sending account; use another trader's address");
  }
}

/** Returns the memo of the ledger transfer that pays a payout. memo is the text of the withdrawal, if it has one. */
export function formatPayoutMemo({ kind, id, memo }: { kind: string; id: string; memo?: string }): string {
  return `kaldera:${kind}:${id}${memo ? ` ${memo}` : ""}`;
}

export function validateWithdrawalMemo(memo: string): void {
  validateTextSize("memo", memo, WITHDRAWAL_MEMO_BYTES_MAX);
}

export function requireCoin(asset: AssetRules): void {
  if (!asset.isCoin) {
    throw new BadRequest(`${asset.symbol} is a token, which exists only on the exchange; use transfer to move it`);
  }
}
