// Builds a swap from its request and a node's quote. The quote supplies only the route and, by default, the minimum.

import { BadRequest, BadResponse, InvalidOrder, OrderNotFillable } from "../errors.js";
import type * as wire from "../wire/index.js";
import { BASIS_POINTS_PER_UNIT, type Decimal, divideCeil, formatAmount, parseAmount } from "./amount.js";
import type { AssetRules, Catalog } from "./catalog.js";
import type { Operation } from "./operation.js";
import { generateOrderId } from "./order.js";

/** The first rules version that accepts a swap. */
export const SWAP_RULES_VERSION = 5;
export const DEFAULT_SLIPPAGE_BASIS_POINTS = 50;
const MARKET_COUNT_MAX = 2;

export interface SwapParams {
  /** The middle asset. By default the node chooses the route that receives the most. */
  via?: string | null;
  /** The least to receive, net of fees. The default is the node's quote less slippageBasisPoints. */
  minimum?: Decimal | null;
  slippageBasisPoints?: number | null;
  /** Accepts a quote that is more than the price band below the reference prices. A swap with a minimum needs no such flag. */
  allowFarPrice?: boolean | null;
}

export interface SwapRequest extends SwapParams {
  from: AssetRules;
  to: AssetRules;
  amount: Decimal;
}

export type SwapOperation = Extract<Operation, { kind: "swap" }>;

export function buildSwap(catalog: Catalog, request: SwapRequest, quote: wire.SwapQuote): SwapOperation {
  const { from, to } = request;
  const amount = parseAmount(request.amount, from.decimals);
  if (quote.reason) throw new OrderNotFillable(quote.reason.explanation, 0, quote.reason.code);
  const markets = quote.legs.map(({ market }) => catalog.getMarket(market));
  // The signed minimum names no asset, so the route must end at the one that the caller named.
  const output = markets.reduce<AssetRules | undefined>(
    (input, { token, coin }) => (input?.id === coin.id ? token : input?.id === token.id ? coin : undefined),
    from,
  );
  if (output?.id !== to.id || markets.length > MARKET_COUNT_MAX) {
    throw new BadResponse(`the node's route does not lead from ${from.symbol} to ${to.symbol}`);
  }
  const middle = markets.length > 1 && [markets[0]?.token, markets[0]?.coin].find((asset) => asset?.id !== from.id);
  if (request.via && (!middle || middle.id !== catalog.getAsset(request.via).id)) {
    throw new BadResponse(`the node's route does not lead through ${request.via}`);
  }
  const minimum = computeMinimum(request, quote);
  return { kind: "swap", id: generateOrderId(), asset: from.id, amount, minimum, markets: markets.map(({ id }) => id) };
}

function computeMinimum(
  { to, minimum, slippageBasisPoints, allowFarPrice }: SwapRequest,
  quote: wire.SwapQuote,
): bigint {
  const quoted = parseAmount(quote.received ?? "", to.decimals, "the node's quote");
  const quoteText = `the swap would receive ${quote.received} ${to.symbol}`;
  if (minimum !== undefined && minimum !== null) {
    const units = parseAmount(minimum, to.decimals, "minimum");
    if (units === 0n) throw new InvalidOrder("minimum is 0, expected a positive amount");
    if (quoted < units) throw new OrderNotFillable(`${quoteText}, but its minimum is ${minimum}`, 0, "minimum_not_met");
    return units;
  }
  const slippage = slippageBasisPoints ?? DEFAULT_SLIPPAGE_BASIS_POINTS;
  if (!Number.isInteger(slippage) || slippage < 0 || slippage >= BASIS_POINTS_PER_UNIT) {
    throw new BadRequest(`slippageBasisPoints is ${slippage}, expected an integer from 0 to 9999`);
  }
  if (quote.is_far_price && !allowFarPrice) {
    const shortfall = formatAmount(BigInt(quote.shortfall_basis_points), 2);
    throw new InvalidOrder(
      `${quoteText}, ${shortfall}% less than at the reference prices; set minimum or allowFarPrice`,
    );
  }
  return divideCeil(quoted * (BASIS_POINTS_PER_UNIT - BigInt(slippage)), BASIS_POINTS_PER_UNIT);
}
