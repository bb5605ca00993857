import { AreaSeries, type IChartApi, type ISeriesApi, LineSeries, LineType } from "lightweight-charts";
import type { VNode } from "preact";
import { useEffect, useState } from "preact/hooks";
import { convertToChartTime, createPriceFormat, getThemeColor, useChart } from "../components/chart";
import { Panel } from "../components/Panel";
import { CoverageNotice, QueryResult } from "../components/QueryResult";
import { RadioGroup } from "../components/RadioGroup";
import { client } from "../state/node";
import { useQuery } from "../state/query";

const SAMPLE_COUNT = 300;
/** The keys are the number of blocks between samples. */
const RANGE_LABELS = { "1": "300 blocks", "10": "3,000", "100": "30,000" };

export function LimitChart(): VNode {
  const [step, setStep] = useState<keyof typeof RANGE_LABELS>("1");
  const query = useQuery(() => client.api.listLimitSamples({ step: Number(step), limit: SAMPLE_COUNT }), [step]);
  const { containerRef, series } = useChart(addSeries);

  useEffect(() => {
    // The chart needs strictly ascending seconds, and a devnet may produce several blocks in one.
    const samples = [
      ...new Map(query.data?.items.toReversed().map((sample) => [convertToChartTime(sample.timestamp_ms), sample])),
    ];
    series?.limit.setData(samples.map(([time, sample]) => ({ time, value: Number(sample.limit) })));
    series?.held.setData(samples.map(([time, sample]) => ({ time, value: Number(sample.held_value) })));
    series?.chart.timeScale().fitContent();
  }, [series, query.data]);

  return (
    <Panel
      title="Limit and funds held"
      aside={
        <RadioGroup label="Range in blocks" appearance="tabs" options={RANGE_LABELS} value={step} onChange={setStep} />
      }
    >
      <div class="chart limit-chart">
        <div
          ref={containerRef}
          class="chart-canvas"
          role="img"
          aria-label="Chart of the limit and the funds held over time"
        />
        <div class="chart-overlay">
          <QueryResult query={query}>{(page) => <CoverageNotice coverage={page.history} />}</QueryResult>
        </div>
      </div>
    </Panel>
  );
}

function addSeries(chart: IChartApi): { chart: IChartApi; limit: ISeriesApi<"Line">; held: ISeriesApi<"Area"> } {
  chart.applyOptions({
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
  return {
    chart,
    held: chart.addSeries(AreaSeries, {
      ...common,
      title: "Held",
      lineColor: accent,
      topColor: `${accent}40`,
      bottomColor: `${accent}10`,
      // The axis starts at zero, so that the area is proportional to the share of the limit.
      autoscaleInfoProvider: () => ({ priceRange: { minValue: 0, maxValue: 0 } }),
    }),
    limit: chart.addSeries(LineSeries, { ...common, title: "Limit", color: getThemeColor("warning") }),
  };
}
