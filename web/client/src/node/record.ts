import { base64 } from "@scure/base";
import { parseAddress } from "../ledger/address.js";
import { ByteReader, isEqualBytes } from "../ledger/codec.js";
import { readTransaction } from "../ledger/transaction-reader.js";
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
  /** Whether it moves coins or tokens to another account. */
  isPayment: boolean;
  /** Whether it transfers coins to custody. For a record without custodyAddress, any transfer counts. */
  isDeposit: boolean;
  isUrgent: boolean;
  /** The result of decodeTradeKey for each grant and revocation. */
  tradeKeys: string[];
}

export function decodeRecordContent({ encoded, custodyAddress }: SubmissionRecord): RecordContent {
  const reader = new ByteReader(base64.decode(encoded));
  reader.readByte(); // The format version.
  reader.readBytes(); // The chain id.
  const { operations } = readTransaction(reader);
  const kinds = operations.map(({ payload }) => payload && decodeOperationKind(payload));
  const recipients = operations.flatMap(({ recipient }) => (recipient ? [recipient] : []));
  return {
    isPayment: recipients.length > 0 || kinds.includes("withdraw") || kinds.includes("transfer_token"),
    isDeposit: recipients.some((recipient) => !custodyAddress || isEqualBytes(recipient, parseAddress(custodyAddress))),
    isUrgent: kinds.every((kind) => URGENT_KINDS.includes(kind)),
    tradeKeys: operations.flatMap(({ payload }) => (payload && decodeTradeKey(payload)) ?? []),
  };
}
