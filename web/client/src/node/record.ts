import { base64 } from "@scure/base";
import { KalderaError } from "../errors.js";
import { formatAddress, parseAddress } from "../ledger/address.js";
import { ByteReader, isEqualBytes } from "../ledger/codec.js";
import { readEnvelope } from "../ledger/transaction-reader.js";
import { decodeOperationKind, decodeTradeKey, type Operation } from "../protocol/operation.js";
import type { SubmissionRecord } from "./submission.js";

/** Under overload, a node serves these before orders. */
export const URGENT_KINDS: (Operation["kind"] | undefined)[] = [
  "cancel_order",
  "cancel_all",
  "schedule_cancel_all",
  "revoke_trade_key",
  "withdraw",
  "nonce",
];

/** What the signed bytes of a record do. */
export interface RecordContent {
  chainId: string;
  /** Whether it moves coins or tokens to another account. */
  isPayment: boolean;
  /** Whether it transfers coins to custody. For a record without custodyAddress, any transfer counts. */
  isDeposit: boolean;
  isUrgent: boolean;
  /** The result of decodeTradeKey for each grant and revocation. */
  tradeKeys: string[];
}

export function decodeRecordContent({ encoded, custodyAddress }: SubmissionRecord): RecordContent {
  const { chainId, operations } = readEnvelope(new ByteReader(base64.decode(encoded)));
  const kinds = operations.map(({ payload }) => payload && decodeOperationKind(payload));
  const recipients = operations.flatMap(({ recipient }) => (recipient ? [recipient] : []));
  return {
    chainId,
    isPayment: recipients.length > 0 || kinds.includes("withdraw") || kinds.includes("transfer_token"),
    isDeposit: recipients.some((recipient) => !custodyAddress || isEqualBytes(recipient, parseAddress(custodyAddress))),
    isUrgent: kinds.every((kind) => URGENT_KINDS.includes(kind)),
    tradeKeys: operations.flatMap(({ payload }) => (payload && decodeTradeKey(payload)) ?? []),
  };
}

/** The proof of a failure relies on signerAddress and the fields of record, so this throws unless the signed bytes have the same values. */
export function validateRecord(record: SubmissionRecord, signerAddress: string): void {
  const { computeId, sender, lane, sequence, expiryHeight, operations } = readEnvelope(
    new ByteReader(base64.decode(record.encoded)),
  );
  if (!isEqualBytes(sender, parseAddress(signerAddress))) {
    throw new KalderaError(
      `record.encoded has the sender ${formatAddress(sender)}, but the signer is ${signerAddress}; the transaction may still execute`,
    );
  }
  const isNoOp = operations.every(({ payload }) => payload && decodeOperationKind(payload) === "nonce");
  const expected = {
    id: computeId(),
    lane,
    sequence,
    expiryHeight: expiryHeight || Number.MAX_SAFE_INTEGER,
    ...(record.isNoOp && { isNoOp }),
  };
  for (const [name, value] of Object.entries(expected)) {
    const actual = record[name as keyof typeof expected];
    if (actual === value) continue;
    throw new KalderaError(
      `record.${name} is ${JSON.stringify(actual)}, but record.encoded has ${JSON.stringify(value)}; the transaction may still execute`,
    );
  }
}
