// The handovers of the ledger's producer key. They mirror handover.go and producer.go of the Go package ledger.

import { hex } from "@scure/base";
import { type ByteReader, computeDigest } from "../ledger/codec.js";
import { PUBLIC_KEY_BYTES, SIGNATURE_BYTES, verifySignature } from "../ledger/key.js";

const HANDOVERS_MAX = 15;
const KEY_OFFSET = 20;

/** Its height, epoch and time are those of the first block of key. */
export interface Handover {
  height: number;
  epoch: number;
  timestampMs: number;
  key: string;
  /** The fields that the previous key has signed, and that signature, in hexadecimal. */
  signedFields: string;
  signature: string;
}

/** What a client has learned from the headers that it has verified. */
export interface HandoverMemory {
  final: Handover[];
  /** Receives the signed header, in Base64, that shows a further handover to be final. */
  onFinal?: (signedHeader: string) => void;
}

export function readHandovers(reader: ByteReader): Handover[] {
  const count = reader.readNumber();
  if (count < 1 || count > HANDOVERS_MAX) throw new Error(`${count} handovers, expected 1 to ${HANDOVERS_MAX}`);
  return Array.from({ length: count }, () => {
    const fields = reader.readFixed(KEY_OFFSET + PUBLIC_KEY_BYTES);
    const view = new DataView(fields.buffer, fields.byteOffset);
    return {
      height: Number(view.getBigUint64(0)),
      epoch: view.getUint32(8),
      timestampMs: Number(view.getBigUint64(12)),
      key: hex.encode(fields.subarray(KEY_OFFSET)),
      signedFields: hex.encode(fields),
      signature: hex.encode(reader.readFixed(SIGNATURE_BYTES)),
    };
  });
}

export function startsWithHandovers(handovers: Handover[], earlier: Handover[]): boolean {
  return earlier.every(
    ({ signedFields, signature }, index) =>
      handovers[index]?.signedFields === signedFields && handovers[index].signature === signature,
  );
}

/** Reports whether shown continue past the last key of known, or repeat the handover to it. */
export function supersedesHandovers(shown: Handover[], known: Handover[]): boolean {
  const last = known.at(-1);
  if (!last) return shown.length > 0;
  const present = shown.find(({ key }) => key === last.key);
  return present !== undefined && (present !== shown.at(-1) || present.timestampMs > last.timestampMs);
}

/**
 * Returns the key that must have signed header. trustedKey is the ledger's first key, or a later one. A key that has
 * retired by final is accepted only for a header that precedes its handover in every respect. Other handovers than
 * final are accepted if they lead through the present key: a ledger that has abandoned its handover to that key repeats it.
 */
export function selectProducerKey(
  chainId: string,
  trustedKey: string,
  final: Handover[],
  header: { height: number; epoch: number; timestampMs: number; handovers: Handover[] },
): string {
  const { handovers, height, epoch, timestampMs } = header;
  const next = final[handovers.length];
  const isAllowed = next
    ? startsWithHandovers(final, handovers) &&
      height < next.height &&
      epoch <= next.epoch &&
      timestampMs <= next.timestampMs
    : startsWithHandovers(handovers, final);
  if (!isAllowed) {
    const present = handovers.find(({ key }) => key === final.at(-1)?.key);
    if (!present) throw new Error(`block ${height} is signed by a retired or unknown producer key`);
    // trustedKey vouches for all handovers up to one to itself, and it may have leaked.
    selectProducerKey(chainId, present.key, [], header);
    return selectProducerKey(chainId, trustedKey, [], header);
  }
  if (height < (handovers.at(-1)?.height ?? 0)) throw new Error(`block ${height} precedes the handover to its key`);
  const firstIndex = handovers.findIndex(({ key }) => key === trustedKey) + 1;
  let key = trustedKey;
  for (const [index, handover] of handovers.entries()) {
    // trustedKey vouches for the handovers up to its own, but not after a final one, which may have retired it.
    const isVouchedFor = index < firstIndex && (final.length === 0 || index < final.length);
    // A verified header has had the final ones. Only the first shows whether they start at trustedKey or precede it.
    const isKnown = index > 0 && index < final.length;
    const digest = computeDigest("ledger/handover", chainId, hex.decode(handover.signedFields));
    if (!isVouchedFor && !isKnown && !verifySignature(hex.decode(key), digest, hex.decode(handover.signature))) {
      throw new Error(`the handover to key ${handover.key} is not signed by producer ${key}`);
    }
    key = handover.key;
  }
  return key;
}
