// The primitives of the binary formats. They mirror the Go package codec.

import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { BadRequest } from "../errors.js";

export const UINT64_MAX = 2n ** 64n - 1n;
const UINT_BYTES_MAX = 10;

/** Encodes value as a minimal unsigned varint (LEB128). */
export function encodeUint(value: bigint | number): Uint8Array {
  const writer = new ByteWriter();
  writer.writeUint(value);
  return writer.copyBytes();
}

/** Encodes value after its length. A string is encoded as UTF-8. */
export function encodeBytes(value: Uint8Array | string): Uint8Array {
  const bytes = typeof value === "string" ? utf8ToBytes(value) : value;
  return concatBytes(encodeUint(bytes.length), bytes);
}

/** Throws unless the UTF-8 encoding of text has at most sizeMax bytes. The error names field. */
export function validateTextSize(field: string, text: string, sizeMax: number): void {
  if (typeof text !== "string") throw new BadRequest(`${field} has type ${typeof text}, expected a string`);
  const size = utf8ToBytes(text).length;
  if (size > sizeMax) {
    throw new BadRequest(`${field} has ${size} bytes, the maximum is ${sizeMax}`);
  }
}

/** Hashes a message kind, a chain id and fields, each prefixed with its length. */
export function computeDigest(kind: string, chainId: string, ...fields: Uint8Array[]): Uint8Array {
  return sha256(concatBytes(...[kind, chainId, ...fields].map(encodeBytes)));
}

export function isEqualBytes(left: Uint8Array, right: Uint8Array): boolean {
  return left.length === right.length && left.every((byte, index) => byte === right[index]);
}

/** Appends encodings to one buffer. */
export class ByteWriter {
  #buffer = new Uint8Array(UINT_BYTES_MAX);
  #size = 0;

  writeFixed(bytes: Uint8Array): void {
    this.#reserveBytes(bytes.length);
    this.#buffer.set(bytes, this.#size);
    this.#size += bytes.length;
  }

  writeUint(value: bigint | number): void {
    if (typeof value === "number" ? !Number.isSafeInteger(value) || value < 0 : value < 0n || value > UINT64_MAX) {
      throw new BadRequest(`value ${value} is not an unsigned 64-bit integer`);
    }
    this.#reserveBytes(UINT_BYTES_MAX);
    let remainder = typeof value === "number" ? value : this.#writeUnsafeBits(BigInt(value));
    for (; remainder >= 0x80; remainder = Math.floor(remainder / 0x80)) {
      this.#buffer[this.#size++] = remainder | 0x80;
    }
    this.#buffer[this.#size++] = remainder;
  }

  copyBytes(): Uint8Array {
    return this.#buffer.slice(0, this.#size);
  }

  /** Writes the low groups of a varint until the remainder fits a number, whose arithmetic is much faster. */
  #writeUnsafeBits(remainder: bigint): number {
    for (; remainder > Number.MAX_SAFE_INTEGER; remainder >>= 7n) {
      this.#buffer[this.#size++] = Number(remainder & 0x7fn) | 0x80;
    }
    return Number(remainder);
  }

  #reserveBytes(count: number): void {
    if (this.#size + count <= this.#buffer.length) return;
    const larger = new Uint8Array(2 * (this.#size + count));
    larger.set(this.#buffer);
    this.#buffer = larger;
  }
}

/** Reads what the functions above encode. Every method throws a RangeError for malformed input. */
export class ByteReader {
  offset = 0;

  constructor(readonly input: Uint8Array) {}

  get hasRemainder(): boolean {
    return this.offset < this.input.length;
  }

  readFixed(size: number): Uint8Array {
    if (size > this.input.length - this.offset) {
      throw new RangeError(`input ends in the field at offset ${this.offset}`);
    }
    this.offset += size;
    return this.input.subarray(this.offset - size, this.offset);
  }

  readByte(): number {
    return this.readFixed(1)[0] as number;
  }

  readUint(): bigint {
    let value = 0n;
    for (let shift = 0n; shift < 64n; shift += 7n) {
      const byte = this.readByte();
      value |= BigInt(byte & 0x7f) << shift;
      if (byte < 0x80) return value;
    }
    throw new RangeError(`the varint before offset ${this.offset} is too long`);
  }

  readNumber(): number {
    return Number(this.readUint());
  }

  readBytes(): Uint8Array {
    return this.readFixed(this.readNumber());
  }

  readText(): string {
    return new TextDecoder().decode(this.readBytes());
  }

  /** readItem must consume a byte, so that the input bounds the count. */
  readList<T>(readItem: () => T): T[] {
    const items: T[] = [];
    for (const count = this.readNumber(); items.length < count;) items.push(readItem());
    return items;
  }
}
