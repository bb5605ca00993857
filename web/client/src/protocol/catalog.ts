import { BadRequest, BadSymbol } from "../errors.js";
import type * as wire from "../wire/index.js";
import { parseAmount } from "./amount.js";

const SHOWN_SYMBOL_COUNT_MAX = 32;

/** A coin of the base ledger, or a token that exists only on the exchange. */
export interface AssetRules {
  id: number;
  symbol: string;
  decimals: number;
  isCoin: boolean;
  withdrawalMin: bigint;
  /** The account that can raise the supply of a listed token, up to supplyMax. Other assets have neither. */
  issuer?: string;
  supplyMax?: bigint;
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
  /** Whether the market accepts no new orders, for the reason in status. */
  isHalted: boolean;
  status: wire.Market["status"];
  /** The blocks in which a scheduled market opens, and in which a vote closes the market. */
  openingHeight?: number;
  delistingHeight?: number;
  /** The part of the limit that the bids of a listed market may hold. A primary market has none. */
  limitBasisPoints?: number;
}

/** The assets and markets of an exchange, with amounts in base units. Votes add entries, and change the rules of a market. */
export class Catalog {
  readonly assets: AssetRules[] = [];
  readonly markets: MarketRules[] = [];
  /** The token in which bonds and the limit are counted. */
  readonly bondAsset: AssetRules;

  constructor(catalog: wire.Catalog) {
    this.extend(catalog);
    this.bondAsset = this.#getAssetById(catalog.bond_asset);
  }

  /** Whether catalog, which is of the same network, has an asset or a market that this one lacks. */
  isExtendedBy(catalog: wire.Catalog): boolean {
    return catalog.assets.length > this.assets.length || catalog.markets.length > this.markets.length;
  }

  /** Adds the entries of catalog that this one lacks. No listing changes an existing entry. */
  extend({ assets, markets }: wire.Catalog): void {
    for (const asset of assets.slice(this.assets.length)) {
      this.assets.push({
        id: this.assets.length,
        symbol: asset.symbol,
        decimals: asset.decimals,
        isCoin: asset.is_coin,
        withdrawalMin: BigInt(asset.withdrawal_min),
        ...(asset.supply_max && { issuer: asset.issuer, supplyMax: BigInt(asset.supply_max) }),
      });
    }
    for (const market of markets.slice(this.markets.length)) {
      const [token, coin] = [this.#getAssetById(market.token), this.#getAssetById(market.coin)];
      this.markets.push({
        id: this.markets.length,
        symbol: `${token.symbol}/${coin.symbol}`,
        token,
        coin,
        tickSize: BigInt(market.tick_size),
        lotSize: BigInt(market.lot_size),
        orderValueMin: BigInt(market.order_value_min),
        isHalted: false,
        status: "open",
        ...(market.limit_basis_points && { limitBasisPoints: market.limit_basis_points }),
      });
    }
  }

  /** Replaces the earlier rules by those that a node reports now. It skips the markets that it lacks. */
  updateRules(markets: wire.Market[]): void {
    const marketsBySymbol = new Map(this.markets.map((market) => [market.symbol, market]));
    for (const current of markets) {
      const market = marketsBySymbol.get(current.symbol);
      if (!market) continue;
      market.tickSize = parseAmount(current.tick_size, market.coin.decimals);
      market.lotSize = parseAmount(current.lot_size, market.token.decimals);
      market.orderValueMin = parseAmount(current.order_value_min, market.coin.decimals);
      market.isHalted = current.halted === true;
      market.status = current.status ?? (market.isHalted ? "halted" : "open");
      market.openingHeight = current.opening_height;
      market.delistingHeight = current.delisting_height;
      market.limitBasisPoints = current.limit_basis_points ?? market.limitBasisPoints;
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
    const symbols = entries.slice(0, SHOWN_SYMBOL_COUNT_MAX).map((candidate) => candidate.symbol);
    const hiddenCount = entries.length - symbols.length;
    const expected = symbols.join(", ") + (hiddenCount > 0 ? ` and ${hiddenCount} more` : "");
    throw new BadSymbol(`${kind} ${JSON.stringify(symbol)} is unknown, expected one of ${expected}`);
  }
  return entry;
}
