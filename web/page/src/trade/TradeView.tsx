import type { MarketRules } from "@kaldera/client";
import type { VNode } from "preact";
import { BalancesPanel } from "../account/BalancesPanel";
import { useHoldings } from "../account/holdings";
import { OrdersPanel } from "../account/OrdersPanel";
import { Notice } from "../components/Notice";
import { selectedAddress } from "../keys/session";
import { client, getCatalog } from "../state/node";
import { useQuery } from "../state/query";
import { useRetainedFields } from "../state/retained";
import { BookPanel } from "./BookPanel";
import { CandleChart } from "./CandleChart";
import { useMarketData } from "./market-data";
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
      {market?.isHalted && (
        <Notice tone="negative">
          <strong>The operators have halted {market.symbol}.</strong> No order can be placed or filled. You can still
          cancel.
        </Notice>
      )}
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
  const address = selectedAddress.value;
  const data = useMarketData(market, address);
  const holdings = useHoldings(address);
  const [input, updateInput] = useRetainedFields(`order form ${market.symbol}`, EMPTY_ORDER_INPUT);
  return (
    <>
      <CandleChart market={market} />
      <BookPanel data={data} onSelectPrice={(priceText) => updateInput({ priceText })} />
      <OrderForm key={address} data={data} holdings={holdings.data} input={input} updateInput={updateInput} />
      <OrdersPanel address={address} viewedMarket={market.symbol} />
      <BalancesPanel query={holdings} isCompact aside={<a href="#/funds">Deposit</a>} />
      <TradesPanel data={data} />
    </>
  );
}
