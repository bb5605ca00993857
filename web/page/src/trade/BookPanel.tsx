import { formatAmount, type MarketRules, type Side, type wire } from "@kaldera/client";
import type { VNode } from "preact";
import { CompactSelect } from "../components/Field";
import { Panel } from "../components/Panel";
import { QueryResult } from "../components/QueryResult";
import { computePercentage, decodeUnits, formatDecimal, formatInteger, formatPercentage, formatUnits } from "../format";
import { type BookRow, groupLevels } from "./book-levels";
import type { MarketData } from "./market-data";

const ROW_COUNT_STEP = 40;
const TICKS_PER_GROUP = [1n, 10n, 100n, 1000n];

interface BookView {
  tickCount: string;
  rowCountMax: number;
}

export const DEFAULT_BOOK_VIEW: BookView = { tickCount: "1", rowCountMax: ROW_COUNT_STEP };

export function showsDistantLevels({ tickCount, rowCountMax }: BookView): boolean {
  return tickCount !== DEFAULT_BOOK_VIEW.tickCount || rowCountMax > DEFAULT_BOOK_VIEW.rowCountMax;
}

interface BookPanelProps {
  view: BookView;
  updateView: (changes: Partial<BookView>) => void;
  data: MarketData;
  onSelectPrice: (price: string) => void;
}

export function BookPanel({
  data: { market, book, ownOrders },
  view,
  updateView,
  onSelectPrice,
}: BookPanelProps): VNode {
  const { tickCount, rowCountMax } = view;
  const stepLabels = Object.fromEntries(
    TICKS_PER_GROUP.map((count) => [
      String(count),
      formatDecimal(formatAmount(count * market.tickSize, market.coin.decimals)),
    ]),
  );
  const buildSide = (side: Side, levels: wire.Level[] = []): Pick<BookSideProps, "side" | "rows" | "footer"> => {
    const rows = groupLevels(levels, side, BigInt(tickCount) * market.tickSize, ownOrders.data?.items ?? []);
    const showMoreButton = (
      <button class="link-button" onClick={() => updateView({ rowCountMax: rowCountMax + ROW_COUNT_STEP })}>
        Show more
      </button>
    );
    const truncationNote =
      levels.length === book.data?.depthMax && `Only the best ${formatInteger(levels.length)} prices are counted`;
    return {
      side,
      rows: rows.slice(0, rowCountMax),
      footer: rows.length > rowCountMax ? showMoreButton : truncationNote,
    };
  };
  const asks = buildSide("sell", book.data?.asks);
  const bids = buildSide("buy", book.data?.bids);
  const depthMax = [...asks.rows, ...bids.rows].reduce((maximum, { depth }) => (depth > maximum ? depth : maximum), 0n);
  const common = { market, depthMax, onSelectPrice };

  return (
    <Panel
      title="Order book"
      class="book-panel dense"
      aside={
        <CompactSelect
          label="Price grouping"
          options={stepLabels}
          value={tickCount}
          onChange={(count) => updateView({ ...DEFAULT_BOOK_VIEW, tickCount: count })}
        />
      }
    >
      <QueryResult query={book}>
        {(levels) => (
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
            <BookSide {...common} {...asks} />
            <tbody class="spread">
              <tr>
                <td colSpan={3}>{describeSpread(market, levels)}</td>
              </tr>
            </tbody>
            <BookSide {...common} {...bids} />
          </table>
        )}
      </QueryResult>
    </Panel>
  );
}

interface BookSideProps extends Pick<BookPanelProps, "onSelectPrice"> {
  market: MarketRules;
  side: Side;
  rows: BookRow[];
  depthMax: bigint;
  footer: VNode | string | false;
}

/** The price field is the keyboard's equivalent of a click on a row. */
function BookSide({ market: { coin, token }, side, rows, depthMax, footer, onSelectPrice }: BookSideProps): VNode {
  return (
    <tbody
      data-tone={side === "buy" ? "positive" : "negative"}
      aria-label={side === "buy" ? "Bids" : "Asks"}
      tabIndex={0}
    >
      {rows.map(({ price, quantity, depth, ownQuantity }, index) => (
        <tr
          key={index}
          style={{ "--depth": `${computePercentage(depth, depthMax)}%` }}
          onClick={() => onSelectPrice(formatAmount(price, coin.decimals))}
        >
          <td>
            {formatDecimal(formatAmount(price, coin.decimals))}
            {ownQuantity > 0n && (
              <span class="own-level" role="img" title={`Yours: ${formatUnits(ownQuantity, token)}`} />
            )}
          </td>
          <td class="numeric">{formatDecimal(formatAmount(quantity, token.decimals))}</td>
          <td class="numeric muted">{formatDecimal(formatAmount(depth, token.decimals))}</td>
        </tr>
      ))}
      {footer && (
        <tr>
          <td colSpan={3}>{footer}</td>
        </tr>
      )}
    </tbody>
  );
}

function describeSpread(market: MarketRules, { bids: [bid], asks: [ask] }: wire.Levels): string {
  if (!bid || !ask) return bid ? "No asks" : ask ? "No bids" : "The book is empty";
  const spread = decodeUnits(ask[0]) - decodeUnits(bid[0]);
  const percentage = computePercentage(spread, decodeUnits(ask[0]));
  return `Spread ${formatDecimal(formatAmount(spread, market.coin.decimals))} (${formatPercentage(percentage)})`;
}
