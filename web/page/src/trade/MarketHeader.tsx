import type { MarketRules, Ticker } from "@kaldera/client";
import type { VNode } from "preact";
import { useEffect, useRef } from "preact/hooks";
import { Badge } from "../components/Badge";
import { Detail } from "../components/Layout";
import { Amount, LookupLink } from "../components/Text";
import { decodeUnits, formatCount, formatDecimal, formatUnits } from "../format";
import { getCatalog } from "../state/node";
import { isPriceStale } from "../state/settlement";
import { CLOSED_MARKET_TEXTS } from "./MarketNotices";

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
  const { markets } = getCatalog();
  const listed = markets.filter(({ limitBasisPoints }) => limitBasisPoints);
  const shown = markets.filter(({ symbol, limitBasisPoints }) => !limitBasisPoints || symbol === selected?.symbol);
  return (
    <nav ref={navigationRef} class="market-selector" aria-label="Markets">
      {shown.map(({ symbol, status }) => (
        <a key={symbol} href={formatMarketUrl(symbol)} aria-current={symbol === selected?.symbol ? "page" : undefined}>
          <strong>{symbol}</strong>
          <span>{formatDecimal(tickers?.[symbol]?.last)}</span>
          {status !== "open" ? (
            <Badge tone={status === "scheduled" ? "neutral" : "negative"}>{CLOSED_MARKET_TEXTS[status][0]}</Badge>
          ) : (
            <PriceChange percentage={tickers?.[symbol]?.percentage} />
          )}
        </a>
      ))}
      {listed.length > 0 && <ListedMarketSelect markets={listed} />}
    </nav>
  );
}

function formatMarketUrl(symbol: string): string {
  return `#/trade/${symbol.replace("/", "-")}`;
}

/** There can be hundreds of listed markets, and typing in a list selects one by its first letters. */
function ListedMarketSelect({ markets }: { markets: MarketRules[] }): VNode {
  return (
    <select
      class="button small"
      aria-label="Listed markets"
      value=""
      onChange={({ currentTarget }) => (location.hash = formatMarketUrl(currentTarget.value))}
    >
      <option value="" disabled>
        {formatCount(markets.length, "more market")}
      </option>
      {markets
        .toSorted((left, right) => left.symbol.localeCompare(right.symbol))
        .map(({ symbol, status }) => (
          <option key={symbol} value={symbol}>
            {symbol}
            {status !== "open" && ` (${CLOSED_MARKET_TEXTS[status][0].toLowerCase()})`}
          </option>
        ))}
    </select>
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
        {market.token.issuer && (
          <>
            <Detail label="Issuer">
              <LookupLink id={market.token.issuer} />
            </Detail>
            <Detail label="Maximum supply">{formatUnits(market.token.supplyMax ?? 0n, market.token)}</Detail>
          </>
        )}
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
