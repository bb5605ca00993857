// A class that CCXT also has has CCXT's name and ancestors.

import type { Submission } from "./delivery/submission.js";
import type * as wire from "./wire/index.js";

/** The base class of every error that this package throws. */
export class KalderaError extends Error {
  override name = "KalderaError";
}

export { KalderaError as BaseError };

/** The client, a node, the ledger or the exchange refused a call, and would refuse it again. */
export class ExchangeError extends KalderaError {
  override name = "ExchangeError";
  /** The transaction whose operation the exchange rejected. It is absent if nothing was sent. */
  transactionId?: string;
  /** The body of a node's refusal. */
  info?: wire.Error;
  /** Set if the rejection is not final. A fork can still apply the operation, so wait on this before a repeat. */
  pendingSubmission?: Submission;

  constructor(
    message: string,
    /** The HTTP status of a node's refusal, or 0. */
    readonly status = 0,
    readonly code = "",
  ) {
    super(message);
  }
}

/** An argument is invalid. Nothing was signed or submitted. */
export class BadRequest extends ExchangeError {
  override name = "BadRequest";
}

/** The catalog has no such market or asset. */
export class BadSymbol extends BadRequest {
  override name = "BadSymbol";
}

/** An argument asks for behaviour that this client lacks. Nothing was signed or submitted. */
export class NotSupported extends ExchangeError {
  override name = "NotSupported";
}

/** An order breaks a rule of its market. It had no effect. */
export class InvalidOrder extends ExchangeError {
  override name = "InvalidOrder";
}

/** The order does not exist, or is not open and the call needs an open order. */
export class OrderNotFound extends InvalidOrder {
  override name = "OrderNotFound";
}

/** An open order of the account has the same id. */
export class DuplicateOrderId extends InvalidOrder {
  override name = "DuplicateOrderId";
}

/** A post-only order would have traded. */
export class OrderImmediatelyFillable extends InvalidOrder {
  override name = "OrderImmediatelyFillable";
}

/** The book cannot fill a fill-or-kill or market order. */
export class OrderNotFillable extends InvalidOrder {
  override name = "OrderNotFillable";
}

/** The signer failed, or returned something other than a signature. Nothing was submitted. */
export class AuthenticationError extends ExchangeError {
  override name = "AuthenticationError";
}

/** A trade-only key may not send the operation, or its grant has ended. The operation had no effect. */
export class PermissionDenied extends AuthenticationError {
  override name = "PermissionDenied";
}

/** The client was closed. A transaction that was already submitted may still execute. */
export class ClientClosed extends ExchangeError {
  override name = "ClientClosed";
}

/** A transaction was not sent, or the ledger can never include it. It had no effect. */
export class TransactionFailed extends ExchangeError {
  override name = "TransactionFailed";

  constructor(message: string, code: string) {
    super(message, 0, code);
  }
}

abstract class Rejection extends ExchangeError {
  constructor(message: string, code: string, transactionId?: string) {
    super(message, 0, code);
    this.transactionId = transactionId;
  }
}

/** The exchange rejected an operation. It had no effect, but see pendingSubmission. */
export class OperationRejected extends Rejection {
  override name = "OperationRejected";
}

/** The market is halted, or matching has stopped because custody is frozen. Cancels still work. */
export class MarketClosed extends OperationRejected {
  override name = "MarketClosed";
}

/** An operation needs more than the available balance. It had no effect. */
export class InsufficientFunds extends Rejection {
  override name = "InsufficientFunds";
}

/** The call has no confirmed result. The transaction may execute, so wait on submission and do not repeat the call. */
export class OutcomeUnknown extends KalderaError {
  override name = "OutcomeUnknown";

  constructor(readonly submission: Submission) {
    const cause = submission.unconfirmedCause ?? `it is in stage ${submission.progress.stage} at the timeout`;
    super(`transaction ${submission.id} is unconfirmed, and may still execute: ${cause}`);
  }
}

/** A call has returned, and its transaction has since failed or become final with another result. */
export class ResultReverted extends KalderaError {
  override name = "ResultReverted";

  constructor(
    message: string,
    /** The state of each is failed or final. A final one has its results in progress.outcome. */
    readonly submissions: Submission[],
  ) {
    super(message);
  }
}

/** The exchange has debited a payout, and an EVM token has refused its transfer. Do not repeat the call: claimPayment pays the recipient. */
export class PaymentRefused extends KalderaError {
  override name = "PaymentRefused";

  constructor(readonly payout: wire.Payout) {
    super(describeRefusal(payout));
  }
}

export function describeRefusal({ amount, asset, to }: wire.Payout): string {
  return `the token refused the payment of ${amount} ${asset} to ${to}, which is now claimable`;
}

/** The same call may succeed later. */
export class OperationFailed extends KalderaError {
  override name = "OperationFailed";
}

/** No node gave a usable response. */
export class NetworkError extends OperationFailed {
  override name = "NetworkError";
  /** Set if a node declined the request with status 429 or 503: the delay that it asks for, or 0. */
  readonly retryAfterMs: number | undefined;
  /** Whether that node asks the client to stay with it, and to send no new orders for retryAfterMs. */
  readonly pausesOrders: boolean;

  constructor(message: string, options?: ErrorOptions & { retryAfterMs?: number; pausesOrders?: boolean }) {
    super(message, options);
    this.retryAfterMs = options?.retryAfterMs;
    this.pausesOrders = options?.pausesOrders ?? false;
  }
}

/** The node lacks blocks that the list needs. The next call goes to another node. */
export class HistoryIncomplete extends NetworkError {
  override name = "HistoryIncomplete";
}

/** Returns the error for a node's refusal that a retry would not change. */
export function convertRefusal(info: wire.Error): ExchangeError {
  const ErrorClass = ["invalid_request", "too_large"].includes(info.code) ? BadRequest : ExchangeError;
  return Object.assign(new ErrorClass(info.detail, info.status, info.code), { info });
}

/** A node's response is unusable. */
export class BadResponse extends OperationFailed {
  override name = "BadResponse";
}

/** A proof does not prove its claim. */
export class InvalidProof extends BadResponse {
  override name = "InvalidProof";
}

/** A proof is valid, but for a state that is not recent. */
export class StaleProof extends BadResponse {
  override name = "StaleProof";
}

/** Returns the message of any thrown value. */
export function getErrorMessage(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

/** A handler for Promise.catch that turns a NetworkError into undefined. */
export function ignoreNetworkError(error: unknown): undefined {
  if (!(error instanceof NetworkError)) throw error;
}
