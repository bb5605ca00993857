import type { MarketRules } from "@kaldera/client";
import { AreaSeries, type IChartApi, type ISeriesApi, LineSeries, LineType } from "lightweight-charts";
import type { VNode } from "preact";
import { useEffect, useState } from "preact/hooks";
import { convertToChartTime, createPriceFormat, getThemeColor, useChart } from "../components/chart";
import { Panel } from "../components/Panel";
import { CoverageNotice, QueryResult } from "../components/QueryResult";
import { RadioGroup } from "../components/RadioGroup";
import { client, getCatalog, getProfileIntervalMs } from "../state/node";
import { FOREGROUND_SCHEDULE, useQuery } from "../state/query";

const PRICE_PANE_INDEX = 1;
const SAMPLE_COUNT = 300;
/** The keys are the milliseconds between samples. */
const RANGE_LABELS = { "3000": "15 minutes", "24000": "2 hours", "288000": "1 day" };

export function LimitChart(): VNode {
  const [stepMs, setStepMs] = useState<keyof typeof RANGE_LABELS>("3000");
  const query = useQuery(
    () =>
      client.api.listLimitSamples({ step: Math.ceil(Number(stepMs) / getProfileIntervalMs()), limit: SAMPLE_COUNT }),
    [stepMs],
    FOREGROUND_SCHEDULE,
  );
  const { containerRef, series } = useChart(addSeries);

  useEffect(() => {
    // The chart needs strictly ascending seconds, and a devnet may produce several blocks in one.
    const samples = [
      ...new Map(query.data?.items.toReversed().map((sample) => [convertToChartTime(sample.timestamp_ms), sample])),
    ];
    series?.limit.setData(samples.map(([time, sample]) => ({ time, value: Number(sample.limit) })));
    series?.held.setData(samples.map(([time, sample]) => ({ time, value: Number(sample.held_value) })));
    for (const [symbol, prices] of series?.prices ?? []) {
      prices.setData(samples.map(([time, sample]) => ({ time, value: Number(sample.prices[symbol]) })));
    }
    series?.chart.timeScale().fitContent();
  }, [series, query.data]);

  return (
    <Panel
      title="Limit, open bids and prices"
      aside={<RadioGroup label="Range" appearance="tabs" options={RANGE_LABELS} value={stepMs} onChange={setStepMs} />}
    >
      <div class="chart limit-chart">
        <div
          ref={containerRef}
          class="chart-canvas"
          role="img"
          aria-label="Chart of the limit, the coins in open bids and the reference prices over time"
        />
        <div class="chart-overlay">
          <QueryResult query={query}>{(page) => <CoverageNotice coverage={page.history} />}</QueryResult>
        </div>
      </div>
      <p class="panel-note">
        The limit is an amount of {getCatalog().bondAsset.symbol}. When its price falls, the same coins use more of the
        limit.
      </p>
    </Panel>
  );
}

interface LimitSeries {
  chart: IChartApi;
  limit: ISeriesApi<"Line">;
  held: ISeriesApi<"Area">;
  /** The reference prices of the bond asset, by market symbol. */
  prices: Map<string, ISeriesApi<"Line">>;
}

function addSeries(chart: IChartApi): LimitSeries {
  chart.applyOptions({
    layout: { panes: { separatorColor: getThemeColor("border"), enableResize: false } },
    handleScroll: false,
    handleScale: false,
    rightPriceScale: { scaleMargins: { top: 0.12, bottom: 0.04 } },
    timeScale: { fixLeftEdge: true, fixRightEdge: true, lockVisibleTimeRangeOnResize: true },
  });
  const common = {
    priceFormat: createPriceFormat(0),
    priceLineVisible: false,
    lineType: LineType.WithSteps,
    lineWidth: 2,
  } as const;
  const accent = getThemeColor("accent");
  const { markets, bondAsset } = getCatalog();
  const addPriceSeries = ({ symbol, coin }: MarketRules): [string, ISeriesApi<"Line">] => {
    const options = {
      ...common,
      title: symbol,
      color: getThemeColor("text-muted"),
      priceFormat: createPriceFormat(coin.decimals),
    };
    return [symbol, chart.addSeries(LineSeries, options, PRICE_PANE_INDEX)];
  };
  return {
    chart,
    held: chart.addSeries(AreaSeries, {
      ...common,
      title: "Bids",
      lineColor: accent,
      topColor: `${accent}40`,
      bottomColor: `${accent}10`,
      // The axis starts at zero, so that the area is proportional to the share of the limit.
      autoscaleInfoProvider: () => ({ priceRange: { minValue: 0, maxValue: 0 } }),
    }),
    limit: chart.addSeries(LineSeries, { ...common, title: "Limit", color: getThemeColor("warning") }),
    prices: new Map(markets.filter(({ token }) => token === bondAsset).map(addPriceSeries)),
  };
}
