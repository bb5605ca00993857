import { base64, hex } from "@scure/base";
import { InvalidProof } from "../errors.js";
import { isEvmChainId } from "../ledger/address.js";
import { ByteReader, computeDigest } from "../ledger/codec.js";
import { PUBLIC_KEY_BYTES } from "../ledger/key.js";
import { HASH_BYTES, readAddress } from "../ledger/transaction-reader.js";
import type * as wire from "../wire/index.js";
import type { EvmCoin, Genesis } from "./genesis.js";
import type { HandoverMemory } from "./handovers.js";
import { listClaimedHandovers } from "./header.js";

/** The constants that a network id fixes. */
export interface NetworkDescriptor extends Omit<Genesis, "hash" | "assets"> {
  genesisHash: string;
  /** It has the primary assets and markets, and then the listings that the client has adopted. */
  catalog: wire.Catalog;
  handoverMemory: HandoverMemory;
}

export function computeNetworkId(descriptor: Uint8Array): string {
  return hex.encode(computeDigest("kaldera/network", "", descriptor));
}

/**
 * Decodes a node's descriptor, in Base64. It throws InvalidProof unless networkId is its hash, or its hash with a later
 * producer key of that node's signedHead in place of the first.
 */
export function openNetwork(networkId: string, descriptor = "", signedHead?: string): NetworkDescriptor {
  const reader = new ByteReader(base64.decode(descriptor));
  const firstId = computeNetworkId(reader.input);
  for (const { key } of descriptor ? listClaimedHandovers(signedHead) : []) {
    const keyOffset = 1 + (reader.input[0] ?? 0); // The key follows the chain id, whose length takes one byte.
    if (computeNetworkId(reader.input) === networkId || keyOffset + PUBLIC_KEY_BYTES > reader.input.length) break;
    reader.input.set(hex.decode(key), keyOffset);
  }
  if (computeNetworkId(reader.input) !== networkId) {
    throw new InvalidProof(
      `it reports ${descriptor ? `network id ${firstId}` : "no network id"}, expected ${networkId}`,
    );
  }
  const chainId = reader.readText();
  const readCoin = (): EvmCoin => ({
    symbol: reader.readText(),
    token: readAddress(reader, chainId),
    scale: String(reader.readUint()),
  });
  const ledger = isEvmChainId(chainId)
    ? { evm: { blocksPerHeight: reader.readNumber(), coins: reader.readList(readCoin) } }
    : { producerKey: hex.encode(reader.readFixed(PUBLIC_KEY_BYTES)) };
  const [custodyAddress, startHeight] = [readAddress(reader, chainId), reader.readNumber()];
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
  return {
    chainId,
    ...ledger,
    custodyAddress,
    startHeight,
    genesisHash,
    catalog,
    handoverMemory: { final: [] },
    ...profile,
  };
}
