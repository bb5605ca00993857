// The part of the contract ABI that the custody contract and ERC-20 need. Data is hexadecimal text that starts with 0x.

import { keccak_256 } from "@noble/hashes/sha3.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";

const WORD_BYTES = 32;
const WORD_DIGITS = 2 * WORD_BYTES;
const SELECTOR_LENGTH = 10;

/** An address in the 0x form, or a number. */
export type Word = string | bigint | number;

/** Returns the first topic of the event with a signature such as "Transfer(address,address,uint256)". */
export function computeTopic(signature: string): string {
  return `0x${hex.encode(keccak_256(utf8ToBytes(signature)))}`;
}

/** Encodes static values, and then content as one value of type bytes. */
export function encodeValues(words: Word[], content?: Uint8Array): string {
  const head = content ? [...words, WORD_BYTES * (words.length + 1), content.length] : words;
  const tail = content ? hex.encode(content).padEnd(WORD_DIGITS * Math.ceil(content.length / WORD_BYTES), "0") : "";
  return `0x${head.map((word) => BigInt(word).toString(16).padStart(WORD_DIGITS, "0")).join("")}${tail}`;
}

export function encodeCall(signature: string, words: Word[], content?: Uint8Array): string {
  return computeTopic(signature).slice(0, SELECTOR_LENGTH) + encodeValues(words, content).slice(2);
}

/** Returns the static value at index. */
export function decodeWord(data: string, index: number): bigint {
  const digits = data.slice(2 + index * WORD_DIGITS, 2 + (index + 1) * WORD_DIGITS);
  if (digits.length !== WORD_DIGITS) throw new RangeError(`data of ${data.length} characters has no word ${index}`);
  return BigInt(`0x${digits}`);
}

/** Returns the value of type bytes that follows wordCount static values. */
export function decodeTrailingBytes(data: string, wordCount: number): Uint8Array {
  const [offset, length] = [2 + (wordCount + 2) * WORD_DIGITS, 2 * Number(decodeWord(data, wordCount + 1))];
  if (offset + length > data.length) throw new RangeError(`data of ${data.length} characters is truncated`);
  return hex.decode(data.slice(offset, offset + length));
}
