import { concatBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { BadRequest, getErrorMessage } from "../errors.js";
import { parseAddress } from "../ledger/address.js";
import { computeDigest, encodeBytes, encodeUint } from "../ledger/codec.js";
import { PARAMETER_NAMES } from "../wire/generated.js";

/** What verification needs of a genesis. It is plain JSON, so a program can store it in place of a large file. */
export interface Genesis {
  /** In hexadecimal. Compare it with the hash that the venue has published. */
  hash: string;
  chainId: string;
  producerKey: string;
  startHeight: number;
  custodyAddress: string;
  assets: { symbol: string; decimals: number }[];
}

/** Matches a JSON string, or else captures an integer that a JavaScript number may not hold exactly. */
const LARGE_INTEGER_PATTERN = /"[^"\\]*(?:\\.[^"\\]*)*"|(\d{16,})/g;

/** Decodes and hashes the text of a genesis file, which must come from a trusted source. */
export function decodeGenesis(text: string): Genesis {
  try {
    const quoted = text
      .trim()
      .replace(LARGE_INTEGER_PATTERN, (match, digits?: string) => (digits ? `"${digits}"` : match));
    const root = new JsonValue(JSON.parse(quoted), "");
    const chainId = root.getField("chain_id").readString();
    return {
      hash: hex.encode(computeDigest("kaldera/genesis", chainId, encodeGenesis(root))),
      chainId,
      producerKey: root.getField("producer_key").readString(),
      startHeight: Number(root.getField("start").getField("height").readInteger()),
      custodyAddress: root.getField("custody").getField("address").readString().toLowerCase(),
      assets: root.getField("assets").mapItems((asset) => ({
        symbol: asset.getField("symbol").readString(),
        decimals: Number(asset.getField("decimals").readInteger()),
      })),
    };
  } catch (error) {
    throw new BadRequest(`genesis: ${getErrorMessage(error)}`);
  }
}

/** A part of a JSON document. Its errors name its path. */
class JsonValue {
  constructor(
    private readonly value: unknown,
    private readonly path: string,
  ) {
    if (value === undefined || value === null) throw new TypeError(`field ${path} is missing`);
  }

  getField(name: string): JsonValue {
    return new JsonValue((this.value as Record<string, unknown>)[name], `${this.path}/${name}`);
  }

  countFields(): number {
    return Object.keys(this.value as object).length;
  }

  mapItems<T>(convertItem: (item: JsonValue) => T): T[] {
    if (!Array.isArray(this.value)) throw new TypeError(`field ${this.path} is not an array`);
    return this.value.map((item, index) => convertItem(new JsonValue(item, `${this.path}/${index}`)));
  }

  readString(): string {
    if (typeof this.value !== "string") throw new TypeError(`field ${this.path} is not a string`);
    return this.value;
  }

  /** A boolean reads as 0 or 1. */
  readInteger(): bigint {
    if (!/^(\d+|true|false)$/.test(String(this.value))) throw new TypeError(`field ${this.path} is not an integer`);
    return BigInt(this.value as string | number | boolean);
  }
}

type Encoder = (value: JsonValue) => Uint8Array;

const encodeInteger: Encoder = (value) => encodeUint(value.readInteger());
const encodeString: Encoder = (value) => encodeBytes(value.readString());
const encodeHex: Encoder = (value) => hex.decode(value.readString());
const encodeAddress: Encoder = (value) => parseAddress(value.readString());

const encodeMarket: Encoder = (value) =>
  concatBytes(
    encodeInteger(value.getField("token")),
    encodeInteger(value.getField("coin")),
    encodeFieldsAsList(value, ["tick_size", "lot_size", "order_value_min", "initial_price"]),
  );

/** An earlier rules version has a prefix of the parameters. */
const encodeParameters: Encoder = (value) => {
  const count = value.countFields();
  if (count > PARAMETER_NAMES.length) {
    throw new RangeError(`it has ${count} parameters, expected at most ${PARAMETER_NAMES.length}`);
  }
  return encodeFieldsAsList(value, PARAMETER_NAMES.slice(0, count));
};

function encodeFieldsAsList(value: JsonValue, names: string[]): Uint8Array {
  return concatBytes(encodeUint(names.length), ...names.map((name) => encodeInteger(value.getField(name))));
}

function createObjectEncoder(encoders: Record<string, Encoder>): Encoder {
  const entries = Object.entries(encoders);
  return (value) => concatBytes(...entries.map(([name, encodeField]) => encodeField(value.getField(name))));
}

/** A list may have more items than a call can have arguments, so it avoids concatBytes. */
function createListEncoder(encodeItem: Encoder): Encoder {
  return (value) => {
    const parts = value.mapItems(encodeItem);
    parts.unshift(encodeUint(parts.length));
    const encoded = new Uint8Array(parts.reduce((size, part) => size + part.length, 0));
    let offset = 0;
    for (const part of parts) {
      encoded.set(part, offset);
      offset += part.length;
    }
    return encoded;
  };
}

/** Mirrors Genesis.ComputeHash of the Go package protocol. Its single bytes are below 128, so they equal varints. */
const encodeGenesis = createObjectEncoder({
  version: encodeInteger,
  producer_key: encodeHex,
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
