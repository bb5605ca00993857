/** The base class of every error that this package throws. Subclasses have CCXT's names where CCXT has one. */
export class KalderaError extends Error {
  override name = "KalderaError";
}

/** An argument is invalid. Nothing was signed or submitted. */
export class BadRequest extends KalderaError {
  override name = "BadRequest";
}

/** An order breaks a rule of its market. Nothing was signed or submitted. */
export class InvalidOrder extends BadRequest {
  override name = "InvalidOrder";
}

/** The order does not exist, or is not open and the call needs an open order. */
export class OrderNotFound extends KalderaError {
  override name = "OrderNotFound";
}

/** No node gave a usable response. The same call may succeed later. */
export class NetworkError extends KalderaError {
  override name = "NetworkError";
}

/** The node lacks blocks that the list needs. The next call goes to another node. */
export class HistoryIncomplete extends NetworkError {
  override name = "HistoryIncomplete";
}

/** The client was closed. A transaction that was already submitted may still execute. */
export class ClientClosed extends KalderaError {
  override name = "ClientClosed";
}

/** A node refused a request with an HTTP status that another node would return too. */
export class ExchangeError extends KalderaError {
  override name = "ExchangeError";

  constructor(
    message: string,
    readonly status: number,
    readonly code: string,
  ) {
    super(message);
  }
}

/** The ledger refused a transaction, or can no longer include it. It had no effect. */
export class TransactionFailed extends KalderaError {
  override name = "TransactionFailed";

  constructor(
    message: string,
    readonly code: string,
  ) {
    super(message);
  }
}

/** The exchange rejected an operation in a final block. It had no effect. */
export class OperationRejected extends KalderaError {
  override name = "OperationRejected";

  constructor(
    message: string,
    readonly code: string,
    readonly transactionId: string,
  ) {
    super(message);
  }
}

/** The exchange rejected an operation that needs more than the available balance. */
export class InsufficientFunds extends OperationRejected {
  override name = "InsufficientFunds";
}

/** Returns the message of any thrown value. */
export function getErrorMessage(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
