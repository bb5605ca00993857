import * as errors from "../client/src/index.js";

/** Names the ending of docs/clients.md that error means, according to the table in docs/typescript-client.md. */
export function classifyError(error: unknown): { name: string; detail: string } {
  const detail = `${(error as errors.ExchangeError).code ?? ""} ${String(error)}`;
  return { name: findEndingName(error), detail };
}

function findEndingName(error: unknown): string {
  if (error instanceof errors.PaymentRefused) return "payment_refused";
  if (error instanceof errors.ResultReverted) return "result_changed";
  if (error instanceof errors.NetworkError) return "failed";
  if (error instanceof errors.ExchangeError && !(error instanceof errors.ClientClosed)) {
    if (error.pendingSubmission) return "rejected_not_final";
    return error.transactionId ? "rejected" : "failed";
  }
  if (!(error instanceof errors.KalderaError)) return "unexpected_error";
  if (error.message.includes("has executed, but")) return "partially_executed";
  return error.message.includes("already submitted") ? "already_submitted" : "unconfirmed";
}
