import { deflateRawSync } from "node:zlib";
import { expect, test } from "vitest";
import { DifferenceDecoder } from "../src/node/difference-decoder.js";

function encodeMessage(topic: string, text: string, base?: string): Uint8Array {
  const header = Buffer.from([base === undefined ? 0 : 1, 0, 0, 0, 0, topic.length]);
  header.writeUInt32BE(Buffer.byteLength(text), 1);
  const dictionary = base === undefined ? undefined : Buffer.from(base);
  return Buffer.concat([header, Buffer.from(topic), deflateRawSync(text, { dictionary })]);
}

test("each topic's difference refers to its own previous text, also one above the DEFLATE window", () => {
  const decoder = new DifferenceDecoder();
  const long = Array.from({ length: 20_000 }, (_, index) => index * 7919).join("é");
  expect(decoder.decodeMessage(encodeMessage("status", long))).toBe(long);
  expect(decoder.decodeMessage(encodeMessage("blocks", "block number one"))).toBe("block number one");
  expect(decoder.decodeMessage(encodeMessage("status", long.slice(-900), long))).toBe(long.slice(-900));
  expect(decoder.decodeMessage(encodeMessage("blocks", "block number two", "block number one"))).toBe(
    "block number two",
  );
});

test("a difference without a base, a truncated message and an oversized text are refused", () => {
  const oversized = encodeMessage("status", "a");
  oversized[1] = 0xff;
  for (const message of [encodeMessage("status", "a", "a"), new Uint8Array(3), oversized]) {
    expect(() => new DifferenceDecoder().decodeMessage(message)).toThrow(RangeError);
  }
});
