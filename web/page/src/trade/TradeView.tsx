import type { MarketRules, OrderBook } from "@kaldera/client";
import { useSignal } from "@preact/signals";
import type { VNode } from "preact";
import { useEffect, useState } from "preact/hooks";
import { BalancesPanel } from "../account/BalancesPanel";
import { useHoldings } from "../account/holdings";
import { OrdersPanel } from "../account/OrdersPanel";
import { formatError } from "../format";
import { selectedAddress } from "../keys/session";
import { client, getCatalog } from "../state/node";
import { type Query, useQuery } from "../state/query";
import { BookPanel } from "./BookPanel";
import { CandleChart } from "./CandleChart";
import { MarketSelector, MarketStatistics } from "./MarketHeader";
import { EMPTY_ORDER_INPUT } from "./order-input";
import { OrderForm } from "./OrderForm";
import { TradesPanel } from "./TradesPanel";

export function TradeView({ argument }: { argument: string }): VNode {
  const tickers = useQuery(() => client.fetchTickers(), []).data;
  const { markets } = getCatalog();
  const market = argument
    ? markets.find(({ symbol }) => symbol === argument.toUpperCase().replace("-", "/"))
    : markets[0];
  return (
    <div class="trade-view">
      <MarketSelector selected={market} tickers={tickers} />
      {market ? (
        <div class="trade-layout" key={market.symbol}>
          <MarketStatistics market={market} ticker={tickers?.[market.symbol]} />
          <MarketPanels market={market} />
        </div>
      ) : (
        <p class="placeholder">This market does not exist. Select one above.</p>
      )}
    </div>
  );
}

function MarketPanels({ market }: { market: MarketRules }): VNode {
  const book = useOrderBook(market.symbol);
  const holdings = useHoldings(selectedAddress.value);
  const orderInput = useSignal(EMPTY_ORDER_INPUT);
  return (
    <>
      <CandleChart market={market} />
      <BookPanel
        market={market}
        query={book}
        onSelectPrice={(priceText) => (orderInput.value = { ...orderInput.value, priceText })}
      />
      <OrderForm market={market} book={book.data} holdings={holdings.data} inputSignal={orderInput} />
      <OrdersPanel address={selectedAddress.value} />
      <TradesPanel market={market} />
      <BalancesPanel query={holdings} isCompact aside={<a href="#/funds">Deposit</a>} />
    </>
  );
}

function useOrderBook(symbol: string): Query<OrderBook> {
  const [query, setQuery] = useState<Query<OrderBook>>({});
  useEffect(() => {
    const controller = new AbortController();
    const followBook = async (): Promise<void> => {
      for await (const data of client.watchOrderBook(symbol, { signal: controller.signal })) setQuery({ data });
    };
    followBook().catch((error: unknown) => setQuery({ error: formatError(error) }));
    return () => controller.abort();
  }, [symbol]);
  return query;
}
