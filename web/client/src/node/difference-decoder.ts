import { inflateSync } from "fflate";

/** Equal StreamFormWhole and StreamFormDifference of the Go package api. */
const FORM_WHOLE = 0;
const FORM_DIFFERENCE = 1;
const HEADER_BYTES = 6;
/** Above any message of a node, which sends a large update in parts. */
const TEXT_BYTES_MAX = 4 << 20;
/** Above the number of topics that belong to no account. */
const TOPICS_MAX = 4096;

const textDecoder = new TextDecoder();

/** Turns the binary messages of one connection to /v1/stream into their JSON text. */
export class DifferenceDecoder {
  readonly #basesByTopic = new Map<string, Uint8Array>();

  /** Throws if message is invalid, or is a difference of a topic without an earlier binary message. */
  decodeMessage(message: Uint8Array): string {
    const header = new DataView(message.buffer, message.byteOffset, message.byteLength);
    const [form, textBytes, dataOffset] = [header.getUint8(0), header.getUint32(1), HEADER_BYTES + header.getUint8(5)];
    const topic = textDecoder.decode(message.subarray(HEADER_BYTES, dataOffset));
    const dictionary = form === FORM_DIFFERENCE ? this.#basesByTopic.get(topic) : undefined;
    if ((form !== FORM_WHOLE && !dictionary) || textBytes > TEXT_BYTES_MAX || this.#basesByTopic.size > TOPICS_MAX) {
      throw new RangeError(`the binary message of topic ${topic} with form ${form} and ${textBytes} bytes is invalid`);
    }
    const text = inflateSync(message.subarray(dataOffset), { dictionary, out: new Uint8Array(textBytes) });
    this.#basesByTopic.set(topic, text);
    return textDecoder.decode(text);
  }
}
