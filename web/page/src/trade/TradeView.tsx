import { convertTicker, parseQuantity, type wire } from "@kaldera/client";
import type { VNode } from "preact";
import { useRef } from "preact/hooks";
import { BalancesPanel } from "../account/BalancesPanel";
import { useHoldings } from "../account/portfolio";
import { OrdersPanel } from "../account/OrdersPanel";
import { accountAddress } from "../keys/session";
import { getCatalog } from "../state/node";
import { useRetainedFields } from "../state/retained";
import { formatDecimalField, parseDecimalField } from "../validation";
import { BookPanel, DEFAULT_BOOK_VIEW, showsDistantLevels } from "./BookPanel";
import { CandleChart } from "./CandleChart";
import { type MarketData, useMarketData, useOverview } from "./market-data";
import { MarketSelector, MarketStatistics } from "./MarketHeader";
import { MarketNotices } from "./MarketNotices";
import { EMPTY_ORDER_INPUT } from "./order-input";
import { OrderForm } from "./OrderForm";
import { TradesPanel } from "./TradesPanel";

export function TradeView({ argument }: { argument: string }): VNode {
  const { markets } = getCatalog();
  const market = argument
    ? markets.find(({ symbol }) => symbol === argument.toUpperCase().replace("-", "/"))
    : markets[0];
  const overview = useOverview((market ?? markets[0])?.symbol ?? "");
  // Every overview has the tickers of the primary markets, so they stay while that of another market loads.
  const lastTickers = useRef<wire.Ticker[]>([]);
  lastTickers.current = overview.data?.tickers ?? lastTickers.current;
  const tickers = Object.fromEntries(
    lastTickers.current.map((ticker) => [
      ticker.market,
      convertTicker(ticker, getCatalog().getMarket(ticker.market).coin.decimals),
    ]),
  );
  return (
    <div class="trade-view">
      <MarketSelector selected={market} tickers={tickers} />
      {market && <MarketNotices market={market} />}
      {market ? (
        <div class="trade-layout" key={market.symbol}>
          <MarketStatistics market={market} ticker={tickers[market.symbol]} />
          <MarketPanels market={market} overview={overview} />
        </div>
      ) : (
        <p class="placeholder">This market does not exist. Select one above.</p>
      )}
    </div>
  );
}

function MarketPanels({ market, overview }: Pick<MarketData, "market" | "overview">): VNode {
  const address = accountAddress.value;
  const holdings = useHoldings(address);
  const [input, updateInput, resetInput] = useRetainedFields(`order form ${market.symbol}`, EMPTY_ORDER_INPUT);
  const [bookView, updateBookView] = useRetainedFields(`book view ${market.symbol}`, DEFAULT_BOOK_VIEW);
  const quantity =
    parseDecimalField(input.amountText, market.token.decimals, (text) => parseQuantity(market, text)).value ?? 0n;
  const data = useMarketData(market, address, overview, showsDistantLevels(bookView) ? "all" : quantity);
  return (
    <>
      <CandleChart market={market} overview={overview.data} />
      <BookPanel
        data={data}
        view={bookView}
        updateView={updateBookView}
        onSelectPrice={(price) => updateInput({ priceText: formatDecimalField(price) })}
      />
      <OrderForm
        key={address}
        data={data}
        holdings={holdings.data}
        input={input}
        updateInput={updateInput}
        resetInput={resetInput}
      />
      <OrdersPanel address={address} viewedMarket={market.symbol} />
      <BalancesPanel query={holdings} isCompact aside={<a href="#/funds">Deposit</a>} />
      <TradesPanel data={data} />
    </>
  );
}
