// The JSON bodies of a node's API, with the names of the Go package api. Amounts are decimal strings.
// The types below name parts of the generated types that the OpenAPI document inlines.

import type { Book, OrderLookup, PageTrade } from "./generated.js";

export type * from "./generated.js";

/** The block that a response describes. */
export type AsOf = Pick<Book, "height" | "block_hash" | "final_height" | "final" | "stale">;

/** One page of a list. Lists from history are newest first. */
export type Page<T> = Omit<PageTrade, "items"> & { items: T[] };

export type Lookup = AsOf & Pick<OrderLookup, "summary" | "history">;

/** Price levels of both sides, best first. */
export type Levels = Pick<Book, "bids" | "asks">;

export type Level = Book["bids"][number];

export type CandleInterval = "1m" | "5m" | "15m" | "1h" | "4h" | "1d";
