import { base64, hex } from "@scure/base";
import { InvalidProof } from "../errors.js";
import { ByteReader, computeDigest } from "../ledger/codec.js";
import { PUBLIC_KEY_BYTES } from "../ledger/key.js";
import { HASH_BYTES, readAddress } from "../ledger/transaction-reader.js";
import type * as wire from "../wire/index.js";
import type { Genesis } from "./genesis.js";

/** The constants that a network id fixes. */
export interface NetworkDescriptor extends Omit<Genesis, "hash" | "assets"> {
  genesisHash: string;
  /** It has the primary assets and markets, and then the listings that the client has adopted. */
  catalog: wire.Catalog;
}

/** Decodes a node's descriptor, in Base64. It throws InvalidProof unless networkId is its hash. */
export function openNetwork(networkId: string, descriptor = ""): NetworkDescriptor {
  const reader = new ByteReader(base64.decode(descriptor));
  const actualId = hex.encode(computeDigest("kaldera/network", "", reader.input));
  if (actualId !== networkId) {
    throw new InvalidProof(
      `it reports ${descriptor ? `network id ${actualId}` : "no network id"}, expected ${networkId}`,
    );
  }
  const [chainId, producerKey] = [reader.readText(), hex.encode(reader.readFixed(PUBLIC_KEY_BYTES))];
  const [custodyAddress, startHeight] = [readAddress(reader), reader.readNumber()];
  const genesisHash = hex.encode(reader.readFixed(HASH_BYTES));
  const assets = reader.readList(() => ({
    symbol: reader.readText(),
    decimals: reader.readByte(),
    is_coin: reader.readByte() === 1,
    withdrawal_min: String(reader.readUint()),
  }));
  const markets = reader.readList(() => {
    const [token, coin] = [reader.readByte(), reader.readByte()];
    const amounts = reader.readList(() => String(reader.readUint()));
    const [tick_size = "", lot_size = "", order_value_min = "", initial_price = ""] = amounts;
    return { token, coin, tick_size, lot_size, order_value_min, initial_price };
  });
  const catalog = { assets, markets, bond_asset: reader.readByte() };
  const profile = reader.hasRemainder && { blockIntervalMs: reader.readNumber() };
  return { chainId, producerKey, custodyAddress, startHeight, genesisHash, catalog, ...profile };
}
