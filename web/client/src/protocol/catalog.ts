import { BadRequest, BadSymbol } from "../errors.js";
import type * as wire from "../wire/index.js";
import { parseAmount } from "./amount.js";

/** A coin of the base ledger, or a token that exists only on the exchange. */
export interface AssetRules {
  id: number;
  symbol: string;
  decimals: number;
  isCoin: boolean;
  withdrawalMin: bigint;
}

/** A market of a token against a coin. A price is in base units of the coin for one whole token. */
export interface MarketRules {
  id: number;
  symbol: string;
  token: AssetRules;
  coin: AssetRules;
  tickSize: bigint;
  lotSize: bigint;
  orderValueMin: bigint;
  isHalted: boolean;
}

/** The assets and markets of an exchange, with amounts in base units. Votes change the rules of a market. */
export class Catalog {
  readonly assets: AssetRules[];
  readonly markets: MarketRules[];
  /** The token in which bonds and the limit are counted. */
  readonly bondAsset: AssetRules;

  constructor(catalog: wire.Catalog) {
    this.assets = catalog.assets.map((asset, id) => ({
      id,
      symbol: asset.symbol,
      decimals: asset.decimals,
      isCoin: asset.is_coin,
      withdrawalMin: BigInt(asset.withdrawal_min),
    }));
    this.bondAsset = this.#getAssetById(catalog.bond_asset);
    this.markets = catalog.markets.map((market, id) => {
      const [token, coin] = [this.#getAssetById(market.token), this.#getAssetById(market.coin)];
      return {
        id,
        symbol: `${token.symbol}/${coin.symbol}`,
        token,
        coin,
        tickSize: BigInt(market.tick_size),
        lotSize: BigInt(market.lot_size),
        orderValueMin: BigInt(market.order_value_min),
        isHalted: false,
      };
    });
  }

  /** Replaces the rules of the genesis, or of the last call, by those that a node reports now. */
  updateRules(markets: wire.Market[]): void {
    for (const current of markets) {
      const market = this.getMarket(current.symbol);
      market.tickSize = parseAmount(current.tick_size, market.coin.decimals);
      market.lotSize = parseAmount(current.lot_size, market.token.decimals);
      market.orderValueMin = parseAmount(current.order_value_min, market.coin.decimals);
      market.isHalted = current.halted === true;
    }
  }

  /** Returns the asset with the given symbol, in any letter case. */
  getAsset(symbol: string): AssetRules {
    return getBySymbol("asset", this.assets, symbol);
  }

  /** Returns the market with the given symbol, such as "KAL/COIN", in any letter case. */
  getMarket(symbol: string): MarketRules {
    return getBySymbol("market", this.markets, symbol);
  }

  #getAssetById(id: number): AssetRules {
    const asset = this.assets[id];
    if (!asset) throw new BadRequest(`asset id ${id} is not in the catalog`);
    return asset;
  }
}

function getBySymbol<T extends { symbol: string }>(kind: string, entries: T[], symbol: string): T {
  const entry = entries.find((candidate) => candidate.symbol === String(symbol).toUpperCase());
  if (!entry) {
    const expected = entries.map((candidate) => candidate.symbol).join(", ");
    throw new BadSymbol(`${kind} ${JSON.stringify(symbol)} is unknown, expected one of ${expected}`);
  }
  return entry;
}
