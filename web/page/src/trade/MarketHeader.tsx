import type { MarketRules, Ticker } from "@kaldera/client";
import type { VNode } from "preact";
import { useEffect, useRef } from "preact/hooks";
import { Badge } from "../components/Badge";
import { Detail } from "../components/Layout";
import { Amount } from "../components/Text";
import { decodeUnits, formatDecimal } from "../format";
import { getCatalog } from "../state/node";
import { isPriceStale } from "../state/settlement";

export function MarketSelector({
  selected,
  tickers,
}: {
  selected?: MarketRules;
  tickers?: Record<string, Ticker>;
}): VNode {
  const navigationRef = useRef<HTMLElement>(null);
  useEffect(() => {
    navigationRef.current?.querySelector("[aria-current]")?.scrollIntoView({ block: "nearest", inline: "center" });
  }, [selected?.symbol]);
  return (
    <nav ref={navigationRef} class="market-selector" aria-label="Markets">
      {getCatalog().markets.map(({ symbol, isHalted }) => (
        <a
          key={symbol}
          href={`#/trade/${symbol.replace("/", "-")}`}
          aria-current={symbol === selected?.symbol ? "page" : undefined}
        >
          <strong>{symbol}</strong>
          <span>{formatDecimal(tickers?.[symbol]?.last)}</span>
          {isHalted ? (
            <Badge tone="negative">Halted</Badge>
          ) : (
            <PriceChange percentage={tickers?.[symbol]?.percentage} />
          )}
        </a>
      ))}
    </nav>
  );
}

export function MarketStatistics({ market, ticker }: { market: MarketRules; ticker?: Ticker }): VNode {
  return (
    <header class="market-header">
      <h1>{market.symbol}</h1>
      <p class="last-price" title="Last price">
        {formatDecimal(ticker?.last)} <PriceChange percentage={ticker?.percentage} />
      </p>
      <dl class="statistics">
        <Detail label="24h high">{formatDecimal(ticker?.high)}</Detail>
        <Detail label="24h low">{formatDecimal(ticker?.low)}</Detail>
        <Detail label="24h volume">
          <Amount value={ticker?.baseVolume} asset={market.token.symbol} />
        </Detail>
        <Detail label="Reference">
          {formatDecimal(ticker?.indexPrice)} {isPriceStale.value && <Badge tone="warning">Stale</Badge>}
        </Detail>
      </dl>
    </header>
  );
}

function PriceChange({ percentage }: Pick<Ticker, "percentage">): VNode | null {
  if (percentage === undefined) return null;
  const change = decodeUnits(percentage);
  const tone = change > 0n ? "positive" : change < 0n ? "negative" : "muted";
  return (
    <small class={tone} title="Change in 24 hours">
      {change > 0n && "+"}
      {formatDecimal(percentage)}%
    </small>
  );
}
