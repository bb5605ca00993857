// A ladder of quotes and its encoding. They mirror ladder.go of the Go package protocol.

import { InvalidOrder } from "../errors.js";
import { type ByteReader, ByteWriter } from "../ledger/codec.js";
import { AMOUNT_MAX } from "./amount.js";

/** The first rules version that accepts a ladder. */
export const LADDER_RULES_VERSION = 5;
export const LADDER_QUOTES_MAX = 200;
/** The wire values of the times in force. */
const GTC = 0;
const POST_ONLY = 3;

/** In base units. The quantity is what must be open at the price, whatever has traded before. */
export interface QuoteFields {
  price: bigint;
  quantity: bigint;
}

/** All orders that an account should have in one market. */
export interface LadderFields {
  market: number;
  timeInForce: "GTC" | "POST_ONLY";
  /** This plus a quote's index, which counts the bids first, is the id of a new order. Use each range of ids once. */
  firstId: bigint;
  /** Bids have descending prices and asks ascending ones. */
  bids: QuoteFields[];
  asks: QuoteFields[];
}

/** It throws InvalidOrder if the exchange would find ladder malformed. */
export function encodeLadder({ market, timeInForce, firstId, bids, asks }: LadderFields): Uint8Array {
  if (bids.length + asks.length > LADDER_QUOTES_MAX) {
    throw new InvalidOrder(`the ladder has ${bids.length + asks.length} quotes, the maximum is ${LADDER_QUOTES_MAX}`);
  }
  if (timeInForce !== "GTC" && timeInForce !== "POST_ONLY") {
    throw new InvalidOrder(`the ladder has timeInForce ${String(timeInForce)}, expected GTC or POST_ONLY`);
  }
  if (bids[0] && asks[0] && bids[0].price >= asks[0].price) {
    throw new InvalidOrder("the ladder's best bid is not below its best ask");
  }
  const writer = new ByteWriter();
  writer.writeFixed(Uint8Array.of(bids.length, asks.length, market, timeInForce === "GTC" ? GTC : POST_ONLY));
  writer.writeUint(firstId);
  writeQuotes(writer, "bid", bids);
  writeQuotes(writer, "ask", asks);
  return writer.copyBytes();
}

/** Reads the quotes that follow a ladder's kind. */
export function readLadder(reader: ByteReader): Pick<LadderFields, "market" | "firstId" | "bids" | "asks"> {
  const [bidCount, askCount, market] = [reader.readByte(), reader.readByte(), reader.readByte(), reader.readByte()];
  const firstId = reader.readUint();
  const readQuotes = (length: number, direction: bigint): QuoteFields[] => {
    let price = 0n;
    return Array.from({ length }, (_, index) => ({
      price: (price += reader.readUint() * (index === 0 ? 1n : direction)),
      quantity: reader.readUint(),
    }));
  };
  return { market, firstId, bids: readQuotes(bidCount, -1n), asks: readQuotes(askCount, 1n) };
}

/** Each price after the first is its distance from the previous one. */
function writeQuotes(writer: ByteWriter, side: "bid" | "ask", quotes: QuoteFields[]): void {
  let previous = 0n;
  for (const [index, { price, quantity }] of quotes.entries()) {
    const distance = side === "bid" && index > 0 ? previous - price : price - previous;
    if (price < 1n || quantity < 1n || price > AMOUNT_MAX || quantity > AMOUNT_MAX) {
      throw new InvalidOrder(
        `${side} ${index} has price ${price} and quantity ${quantity}, expected 1 to 2^60 base units`,
      );
    }
    if (distance <= 0n) throw new InvalidOrder(`${side} ${index} needs a worse price than ${side} ${index - 1}`);
    writer.writeUint(distance);
    writer.writeUint(quantity);
    previous = price;
  }
}
