// The messages of the trader stream. They mirror the Go package api/traderstream.

import { hex } from "@scure/base";
import { ByteReader, ByteWriter } from "../ledger/codec.js";
import { HASH_BYTES } from "../ledger/transaction-reader.js";
import type * as wire from "../wire/index.js";

export const STREAM_PATH = "/v1/trader-stream";
/** The credit limit before the first update. */
export const INITIAL_CREDIT_BYTES = 1024;
/** It asks for an update as soon as the ledger has admitted the transaction. */
export const FLAG_MEMPOOL = 2;
const VERSION = 1;

// The index of each name is its wire value.
const MESSAGE_KINDS = [undefined, "greeting", "update"] as const;
const STATEMENT_KINDS = [undefined, "queued", "mempool", "included", "json", "declined"] as const;
const FORMS = ["empty", "order", "quotes"] as const;
const ORDER_STATUSES = ["open", "filled", "cancelled", "rejected"] as const;
const QUOTE_STATUSES = ["placed", "kept", "reduced", "matched", "rejected"] as const;

/** Without a transaction, it releases the tag. */
export interface StreamRequest {
  tag: number;
  flags?: number;
  transaction?: Uint8Array;
}

export interface Greeting {
  version: number;
  network_id: string;
  custody_address: string;
  heartbeat_ms: number;
  block_interval_ms?: number;
}

interface StreamStatus {
  state?: string;
  heartbeat_ms?: number;
  rules_version?: number;
  slow?: boolean;
}

/** Markets and reasons are numbers, and amounts are in base units. */
export interface CompactOrder {
  id: bigint;
  market: number;
  side: number;
  type: number;
  timeInForce: number;
  status: (typeof ORDER_STATUSES)[number];
  reason: number;
  hasLastFill: boolean;
  price: bigint;
  quantity: bigint;
  remaining: bigint;
  expiryHeight: number;
  expiryTimeMs: number;
  /** The id of another transaction of the block that has closed or last filled it. */
  otherCause?: string;
}

export interface CompactQuote {
  orderId: bigint;
  status: (typeof QUOTE_STATUSES)[number];
  filled: bigint;
  reason: number;
}

export interface CompactOutcome {
  height: number;
  timestampMs: number;
  operations: { reason: number; order?: CompactOrder; ladder?: { closedCount: number; quotes: CompactQuote[] } }[];
}

export type StreamStatement = { tag: number } & (
  | { kind: "queued" | "mempool" }
  | { kind: "included"; outcome: CompactOutcome }
  | { kind: "json"; line: wire.SubmissionUpdate }
  | { kind: "declined"; retryAfterMs: number; code: string; detail: string }
);

export interface StreamUpdate {
  asOf: wire.AsOf;
  nextUpdateMs: number;
  /** The heartbeat_ms of a changed status, or 0 if that has none. */
  busyHeartbeatMs?: number;
  /** That of a changed status, if the node is live. A node of release 0.5.0 sends none. */
  rulesVersion?: number;
  /** Whether a changed status asks the client to compare the node with its others. */
  isSlow?: boolean;
  creditLimitBytes: number;
  signedHead: Uint8Array;
  reasons: [number, wire.Reason][];
  statements: StreamStatement[];
}

export function encodeRequests(requests: StreamRequest[]): Uint8Array {
  const writer = new ByteWriter();
  writer.writeUint(requests.length);
  for (const { tag, flags = 0, transaction } of requests) {
    for (const value of transaction ? [1, tag, flags, transaction.length] : [2, tag]) writer.writeUint(value);
    if (transaction) writer.writeFixed(transaction);
  }
  return writer.copyBytes();
}

export function decodeGreeting(message: Uint8Array): Greeting {
  const greeting = JSON.parse(openMessage(message, "greeting").readText()) as Greeting;
  if (greeting.version === VERSION) return greeting;
  throw new RangeError(`the trader stream has version ${greeting.version}, expected ${VERSION}`);
}

export function decodeUpdate(message: Uint8Array): StreamUpdate {
  const reader = openMessage(message, "update");
  const [stale, height, finalHeight] = [reader.readByte() === 1, reader.readNumber(), reader.readNumber()];
  if (!Number.isSafeInteger(height)) throw new RangeError(`height ${height} is too large`);
  const block = { height, block_hash: hex.encode(reader.readFixed(HASH_BYTES)) };
  const asOf = { ...block, final_height: finalHeight, final: height <= finalHeight, ...(stale && { stale }) };
  const [nextUpdateMs, creditLimitBytes] = [reader.readNumber(), reader.readNumber(), reader.readUint()];
  const [signedHead, status] = [reader.readBytes(), reader.readText()]; // The digest of the rules is unused.
  const changed = status ? ((JSON.parse(status) as StreamStatus | null) ?? {}) : undefined;
  const busyHeartbeatMs = changed && (Number(changed.heartbeat_ms) || 0);
  const rulesVersion = changed?.state === "live" && !stale ? Number(changed.rules_version) || undefined : undefined;
  const reasons = reader.readList((): [number, wire.Reason] => [
    reader.readByte(),
    { code: reader.readText(), explanation: reader.readText() },
  ]);
  const statements = reader.readList(() => readStatement(reader));
  const fromStatus = { busyHeartbeatMs, rulesVersion, isSlow: changed?.slow };
  return { asOf, nextUpdateMs, ...fromStatus, creditLimitBytes, signedHead, reasons, statements };
}

export function getEnumName<T>(field: string, names: readonly (T | undefined)[], value: number): T {
  const name = names[value];
  if (name === undefined) throw new RangeError(`${field} ${value} is unknown`);
  return name;
}

function openMessage(message: Uint8Array, expected: string): ByteReader {
  const reader = new ByteReader(message);
  const kind = getEnumName("message kind", MESSAGE_KINDS, reader.readByte());
  if (kind !== expected) throw new RangeError(`message kind is ${kind}, expected ${expected}`);
  return reader;
}

function readStatement(reader: ByteReader): StreamStatement {
  const [tag, kind] = [reader.readNumber(), getEnumName("statement kind", STATEMENT_KINDS, reader.readByte())];
  switch (kind) {
    case "included": {
      const [height, timestampMs] = [reader.readNumber(), reader.readNumber()];
      return { tag, kind, outcome: { height, timestampMs, operations: reader.readList(() => readOperation(reader)) } };
    }
    case "json":
      return { tag, kind, line: JSON.parse(reader.readText()) as wire.SubmissionUpdate };
    case "declined":
      return { tag, kind, retryAfterMs: reader.readNumber(), code: reader.readText(), detail: reader.readText() };
    default:
      return { tag, kind };
  }
}

function readOperation(reader: ByteReader): CompactOutcome["operations"][number] {
  const [reason, form] = [reader.readByte(), getEnumName("outcome form", FORMS, reader.readByte())];
  if (form === "quotes") {
    const [firstId, closedCount] = [reader.readUint(), reader.readNumber()];
    return { reason, ladder: { closedCount, quotes: readQuotes(reader, firstId) } };
  }
  if (form === "empty") return { reason };
  const order: CompactOrder = {
    id: reader.readUint(),
    market: reader.readByte(),
    side: reader.readByte(),
    type: reader.readByte(),
    timeInForce: reader.readByte(),
    status: getEnumName("order status", ORDER_STATUSES, reader.readByte()),
    reason: reader.readByte(),
    hasLastFill: reader.readByte() === 1,
    price: reader.readUint(),
    quantity: reader.readUint(),
    remaining: reader.readUint(),
    expiryHeight: reader.readNumber(),
    expiryTimeMs: reader.readNumber(),
    otherCause: reader.readByte() ? hex.encode(reader.readFixed(HASH_BYTES)) : undefined,
  };
  return { reason, order };
}

export function readQuotes(reader: ByteReader, firstId: bigint): CompactQuote[] {
  let nextId = firstId;
  return reader.readList(() => {
    const [newId, status] = [nextId++, getEnumName("quote status", QUOTE_STATUSES, reader.readByte())];
    return {
      orderId: status === "kept" || status === "reduced" ? BigInt.asUintN(64, firstId - reader.readUint()) : newId,
      status,
      filled: status === "matched" ? reader.readUint() : 0n,
      reason: status === "matched" || status === "rejected" ? reader.readByte() : 0,
    };
  });
}
