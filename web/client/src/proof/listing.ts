// Mirrors listing.go of the Go package proof.

import { base64 } from "@scure/base";
import { ByteReader, computeDigest, encodeUint, isEqualBytes } from "../ledger/codec.js";
import { readAddress } from "../ledger/transaction-reader.js";
import type * as wire from "../wire/index.js";
import { decodeHash } from "./header.js";

/** The index of the digest of the listings in the preimage of the state hash. */
const LISTINGS_FIELD_INDEX = 9;
/** The encoding of no token and no market. */
const EMPTY_LISTINGS = Uint8Array.of(0, 0);

/** The listed tokens and markets, which follow the primary ones in a catalog. */
export type Listings = Pick<wire.Catalog, "assets" | "markets">;

/** Go encodes an empty field as null. */
export function decodeField(encoded: string | null): Uint8Array {
  return base64.decode(encoded ?? "");
}

/**
 * Checks that laterFields, which follow the block hash, lead to the state hash of checkpoint, and returns that
 * state's listings. encodedListings may be absent if it has none.
 */
export function openState(
  { chainId, genesisHash }: { chainId: string; genesisHash: string },
  { height, block_hash, state_hash }: wire.Checkpoint,
  laterFields: Uint8Array[],
  encodedListings?: string | null,
): Listings {
  const fields = [decodeHash(genesisHash), encodeUint(height), decodeHash(block_hash), ...laterFields];
  if (!isEqualBytes(computeDigest("kaldera/state", chainId, ...fields), decodeHash(state_hash))) {
    throw new Error(`the path does not lead to state hash ${state_hash}: it is altered or of another genesis`);
  }
  const digest = fields[LISTINGS_FIELD_INDEX];
  if (!digest && !encodedListings) return { assets: [], markets: [] }; // The rules have no listings.
  const encoded = encodedListings ? base64.decode(encodedListings) : EMPTY_LISTINGS;
  if (!digest || !isEqualBytes(digest, computeDigest("kaldera/listings", "", encoded))) {
    throw new Error("the state hash commits to other listings");
  }
  return readListings(chainId, new ByteReader(encoded));
}

function readListings(chainId: string, reader: ByteReader): Listings {
  const assets = reader.readList(() => ({
    symbol: reader.readText(),
    decimals: reader.readByte(),
    is_coin: false,
    withdrawal_min: "0",
    issuer: readAddress(reader, chainId),
    supply_max: String(reader.readUint()),
  }));
  const markets = reader.readList(() => ({
    token: reader.readByte(),
    coin: reader.readByte(),
    tick_size: String(reader.readUint()),
    lot_size: String(reader.readUint()),
    order_value_min: String(reader.readUint()),
    initial_price: String(reader.readUint()),
    limit_basis_points: reader.readNumber(),
  }));
  return { assets, markets };
}
