import { hex } from "@scure/base";
import { BadRequest, getErrorMessage } from "../errors.js";
import { formatAccount, formatEvmAddress, isEvmChainId, parseAddress } from "../ledger/address.js";
import { ByteWriter, computeDigest, encodeBytes } from "../ledger/codec.js";
import { PARAMETER_NAMES } from "../wire/generated.js";

/** What verification needs of a genesis. It is plain JSON, so a program can store it in place of a large file. */
export interface Genesis {
  /** In hexadecimal. Compare it with the hash that the venue has published. */
  hash: string;
  chainId: string;
  /** A network has either a producer key or an EVM chain. */
  producerKey?: string;
  evm?: EvmParameters;
  startHeight: number;
  custodyAddress: string;
  /** The primary assets. A proof supplies the listed tokens. */
  assets: { symbol: string; decimals: number }[];
  /** The interval from which the network's periods in blocks derive. It is absent if it is STANDARD_INTERVAL_MS. */
  blockIntervalMs?: number;
}

export interface EvmParameters {
  /** Height h ends with the EVM block h * blocksPerHeight. */
  blocksPerHeight: number;
  coins: EvmCoin[];
}

export interface EvmCoin {
  symbol: string;
  /** The address of its ERC-20 contract. */
  token: string;
  /** The number of the token's base units in one base unit of the ledger, as decimal text. */
  scale: string;
}

/** The block interval of the standard profile. */
export const STANDARD_INTERVAL_MS = 3000;

/** Returns the number of a network's blocks that last at least durationMs. */
export function countBlocks({ blockIntervalMs }: Pick<Genesis, "blockIntervalMs">, durationMs: number): number {
  return Math.ceil(durationMs / (blockIntervalMs ?? STANDARD_INTERVAL_MS));
}

/** Matches a JSON string, or else captures an integer that a JavaScript number may not hold exactly. */
const LARGE_INTEGER_PATTERN = /"[^"\\]*(?:\\.[^"\\]*)*"|(\d{16,})/g;

/** Decodes and hashes the text of a genesis file, which must come from a trusted source. */
export function decodeGenesis(text: string): Genesis {
  try {
    const root = new JsonValue(JSON.parse(quoteLargeIntegers(text.trim())));
    const chainId = root.getField("chain_id").readString();
    const writer = new ByteWriter();
    const evm = isEvmChainId(chainId) && root.getField("evm");
    encodeInteger(root.getField("version"), writer);
    if (evm) encodeEvmParameters(evm, writer);
    else encodeHex(root.getField("producer_key"), writer);
    const [assets, listedTokens] = splitListed(root.getField("assets"), "supply_max");
    const [markets, listedMarkets] = splitListed(root.getField("markets"), "limit_basis_points");
    encodeGenesis(root.replaceFields({ assets, markets }), writer);
    const listings = new ByteWriter();
    encodeListings(root.replaceFields({ assets: listedTokens, markets: listedMarkets }), listings);
    const hasListings = listedTokens.length + listedMarkets.length > 0;
    const blockIntervalMs = Number(root.findField("block_interval_ms")?.readInteger() ?? 0) || STANDARD_INTERVAL_MS;
    const isStandard = blockIntervalMs === STANDARD_INTERVAL_MS;
    if (!isStandard) writer.writeUint(blockIntervalMs);
    return {
      ...(!isStandard && { blockIntervalMs }),
      hash: hex.encode(
        computeDigest("kaldera/genesis", chainId, writer.copyBytes(), ...(hasListings ? [listings.copyBytes()] : [])),
      ),
      chainId,
      ...(evm ? { evm: decodeEvmParameters(evm) } : { producerKey: root.getField("producer_key").readString() }),
      startHeight: Number(root.getField("start").getField("height").readInteger()),
      custodyAddress: formatAccount(chainId, parseAddress(root.getField("custody").getField("address").readString())),
      assets: assets.map((asset) => ({
        symbol: asset.getField("symbol").readString(),
        decimals: Number(asset.getField("decimals").readInteger()),
      })),
    };
  } catch (error) {
    const problem =
      error instanceof SyntaxError ? "the file is not JSON; expected genesis.json" : getErrorMessage(error);
    throw new BadRequest(`genesis: ${problem}`);
  }
}

/** Separates the primary entries of a list from the listed ones, whose field listedName is not 0. */
function splitListed(list: JsonValue, listedName: string): [primary: JsonValue[], listed: JsonValue[]] {
  const isListed = (item: JsonValue): boolean => (item.findField(listedName)?.readInteger() ?? 0) > 0;
  return [list.listItems().filter((item) => !isListed(item)), list.listItems().filter(isListed)];
}

function decodeEvmParameters(value: JsonValue): EvmParameters {
  return {
    blocksPerHeight: Number(value.getField("blocks_per_height").readInteger()),
    coins: value
      .getField("coins")
      .listItems()
      .map((coin) => ({
        symbol: coin.getField("symbol").readString(),
        token: formatEvmAddress(parseAddress(coin.getField("token").readString())),
        scale: String(coin.getField("scale").readInteger()),
      })),
  };
}

function quoteLargeIntegers(text: string): string {
  // The search takes a small part of the time of the replacement, which visits every string.
  if (!/[\s,:[-]\d{16}/.test(text)) return text;
  return text.replace(LARGE_INTEGER_PATTERN, (match, digits?: string) => (digits ? `"${digits}"` : match));
}

/** A part of a JSON document. Its errors name its path. */
class JsonValue {
  constructor(
    private readonly value: unknown,
    private readonly parent?: JsonValue,
    private readonly key?: string | number,
  ) {
    if (value === undefined || value === null) throw new TypeError(`field ${this.path} is missing`);
  }

  get path(): string {
    return this.parent ? `${this.parent.path}/${this.key}` : "";
  }

  getField(name: string): JsonValue {
    return new JsonValue((this.value as Record<string, unknown>)[name], this, name);
  }

  findField(name: string): JsonValue | undefined {
    return Object.hasOwn(this.value as object, name) ? this.getField(name) : undefined;
  }

  /** Returns a copy of this object in which each of lists replaces the field of its name. */
  replaceFields(lists: Record<string, JsonValue[]>): JsonValue {
    const entries = Object.entries(lists).map(([name, items]) => [name, items.map(({ value }) => value)]);
    return new JsonValue({ ...(this.value as object), ...Object.fromEntries(entries) }, this.parent, this.key);
  }

  countFields(): number {
    return Object.keys(this.value as object).length;
  }

  listItems(): JsonValue[] {
    if (!Array.isArray(this.value)) throw new TypeError(`field ${this.path} is not an array`);
    return this.value.map((item, index) => new JsonValue(item, this, index));
  }

  readString(): string {
    if (typeof this.value !== "string") throw new TypeError(`field ${this.path} is not a string`);
    return this.value;
  }

  /** A boolean reads as 0 or 1. */
  readInteger(): bigint | number {
    if (typeof this.value === "number" && Number.isSafeInteger(this.value) && this.value >= 0) return this.value;
    if (!/^(\d+|true|false)$/.test(String(this.value))) throw new TypeError(`field ${this.path} is not an integer`);
    return BigInt(this.value as string | number | boolean);
  }
}

type Encoder = (value: JsonValue, writer: ByteWriter) => void;

const encodeInteger: Encoder = (value, writer) => writer.writeUint(value.readInteger());
const encodeString: Encoder = (value, writer) => writer.writeFixed(encodeBytes(value.readString()));
const encodeHex: Encoder = (value, writer) => writer.writeFixed(hex.decode(value.readString()));
const encodeAddress: Encoder = (value, writer) => writer.writeFixed(parseAddress(value.readString()));

const encodeMarket: Encoder = (value, writer) => {
  encodeInteger(value.getField("token"), writer);
  encodeInteger(value.getField("coin"), writer);
  encodeFieldsAsList(value, ["tick_size", "lot_size", "order_value_min", "initial_price"], writer);
};

/** An earlier rules version has a prefix of the parameters. */
const encodeParameters: Encoder = (value, writer) => {
  const count = value.countFields();
  if (count > PARAMETER_NAMES.length) {
    throw new RangeError(`it has ${count} parameters, expected at most ${PARAMETER_NAMES.length}`);
  }
  encodeFieldsAsList(value, PARAMETER_NAMES.slice(0, count), writer);
};

function encodeFieldsAsList(value: JsonValue, names: string[], writer: ByteWriter): void {
  writer.writeUint(names.length);
  for (const name of names) encodeInteger(value.getField(name), writer);
}

function createObjectEncoder(encoders: Record<string, Encoder>): Encoder {
  const entries = Object.entries(encoders);
  return (value, writer) => {
    for (const [name, encodeField] of entries) encodeField(value.getField(name), writer);
  };
}

function createListEncoder(encodeItem: Encoder): Encoder {
  return (value, writer) => {
    const items = value.listItems();
    writer.writeUint(items.length);
    for (const item of items) encodeItem(item, writer);
  };
}

const encodeEvmParameters = createObjectEncoder({
  blocks_per_height: encodeInteger,
  coins: createListEncoder(createObjectEncoder({ symbol: encodeString, token: encodeAddress, scale: encodeInteger })),
});

/** Mirrors Genesis.ComputeHash of the Go package protocol from its start block on. Its single bytes are below 128, so they equal varints. */
const encodeGenesis = createObjectEncoder({
  start: createObjectEncoder({ height: encodeInteger, hash: encodeHex }),
  custody: createObjectEncoder({ address: encodeAddress, sequence: encodeInteger, authority_version: encodeInteger }),
  assets: createListEncoder(
    createObjectEncoder({
      symbol: encodeString,
      decimals: encodeInteger,
      is_coin: encodeInteger,
      withdrawal_min: encodeInteger,
    }),
  ),
  markets: createListEncoder(encodeMarket),
  bond_asset: encodeInteger,
  parameters: encodeParameters,
  operators: createListEncoder(
    createObjectEncoder({ owner: encodeAddress, signing_key: encodeHex, bond: encodeInteger, endpoint: encodeString }),
  ),
  allocations: createListEncoder(
    createObjectEncoder({ owner: encodeAddress, balances: createListEncoder(encodeInteger) }),
  ),
});

/** Mirrors Catalog.AppendListings. */
const encodeListings = createObjectEncoder({
  assets: createListEncoder(
    createObjectEncoder({
      symbol: encodeString,
      decimals: encodeInteger,
      issuer: encodeAddress,
      supply_max: encodeInteger,
    }),
  ),
  markets: createListEncoder(
    createObjectEncoder({
      token: encodeInteger,
      coin: encodeInteger,
      tick_size: encodeInteger,
      lot_size: encodeInteger,
      order_value_min: encodeInteger,
      initial_price: encodeInteger,
      limit_basis_points: encodeInteger,
    }),
  ),
});
