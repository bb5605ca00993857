import { formatAmount, type MarketRules, type wire } from "@kaldera/client";
import type { VNode } from "preact";
import { Panel } from "../components/Panel";
import { QueryResult } from "../components/QueryResult";
import { computePercentage, decodeUnits, formatDecimal } from "../format";
import type { Query } from "../state/query";

const LEVELS_SHOWN = 11;

interface BookPanelProps {
  market: MarketRules;
  query: Query<wire.Levels>;
  onSelectPrice: (price: string) => void;
}

interface DepthLevel {
  price: string;
  quantity: string;
  /** The quantity at this price or better. */
  depth: bigint;
}

export function BookPanel({ market, query, onSelectPrice }: BookPanelProps): VNode {
  const [asks, bids] = [accumulateDepth(query.data?.asks), accumulateDepth(query.data?.bids)];
  const depthMax = [...asks, ...bids].reduce((maximum, { depth }) => (depth > maximum ? depth : maximum), 0n);

  // Empty rows keep the spread in the middle. The price field is the keyboard's equivalent of a click.
  const renderRows = (levels: DepthLevel[]): VNode[] =>
    Array.from({ length: LEVELS_SHOWN }, (_, index) => {
      const level = levels[index];
      if (!level) return <tr key={index} aria-hidden />;
      return (
        <tr
          key={index}
          style={{ "--depth": `${computePercentage(level.depth, depthMax)}%` }}
          onClick={() => onSelectPrice(level.price)}
        >
          <td>{formatDecimal(level.price)}</td>
          <td class="numeric">{formatDecimal(level.quantity)}</td>
          <td class="numeric muted">{formatDecimal(formatAmount(level.depth, market.token.decimals))}</td>
        </tr>
      );
    });

  return (
    <Panel title="Order book" class="book-panel dense">
      <QueryResult query={query}>
        {() => (
          <table aria-label="Order book">
            <thead>
              <tr>
                <th scope="col">Price ({market.coin.symbol})</th>
                <th scope="col" class="numeric">
                  Amount ({market.token.symbol})
                </th>
                <th scope="col" class="numeric">
                  Total
                </th>
              </tr>
            </thead>
            <tbody data-tone="negative" aria-label="Asks">
              {renderRows(asks).reverse()}
            </tbody>
            <tbody class="spread">
              <tr>
                <td colSpan={3}>{describeSpread(market, bids[0], asks[0])}</td>
              </tr>
            </tbody>
            <tbody data-tone="positive" aria-label="Bids">
              {renderRows(bids)}
            </tbody>
          </table>
        )}
      </QueryResult>
    </Panel>
  );
}

function accumulateDepth(levels: wire.Level[] = []): DepthLevel[] {
  let depth = 0n;
  return levels
    .slice(0, LEVELS_SHOWN)
    .map(([price, quantity]) => ({ price, quantity, depth: (depth += decodeUnits(quantity)) }));
}

function describeSpread(market: MarketRules, bid: DepthLevel | undefined, ask: DepthLevel | undefined): string {
  if (!bid || !ask) return bid ? "No asks" : ask ? "No bids" : "The book is empty";
  const spread = decodeUnits(ask.price) - decodeUnits(bid.price);
  const percentage = computePercentage(spread, decodeUnits(ask.price));
  return `Spread ${formatDecimal(formatAmount(spread, market.coin.decimals))} (${percentage.toFixed(2)}%)`;
}
