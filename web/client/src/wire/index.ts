// The JSON bodies of a node's API, with the names of the Go package api. Amounts are decimal
// strings. An end-to-end test compares these declarations with a node's /openapi.json.

export type * from "./account.js";
export type * from "./custody.js";
export type * from "./market.js";
export type * from "./network.js";
export type * from "./response.js";
export type * from "./stream.js";
