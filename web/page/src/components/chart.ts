// Charts take floats. That is safe because no value read from a chart reaches a transaction.

import { signal } from "@preact/signals";
import { createChart, CrosshairMode, type IChartApi, type PriceFormat, type UTCTimestamp } from "lightweight-charts";
import type { RefObject } from "preact";
import { useLayoutEffect, useRef, useState } from "preact/hooks";
import { formatDecimal } from "../format";

const lightSchemeQuery = matchMedia("(prefers-color-scheme: light)");
const isLightScheme = signal(lightSchemeQuery.matches);
lightSchemeQuery.addEventListener("change", (event) => (isLightScheme.value = event.matches));

/** Returns a colour of styles/theme.css. */
export function getThemeColor(name: string): string {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
}

export function convertToChartTime(timestampMs: number): UTCTimestamp {
  return Math.floor(timestampMs / 1000) as UTCTimestamp;
}

export function createPriceFormat(decimals: number): PriceFormat {
  return { type: "custom", minMove: 10 ** -decimals, formatter: (price) => formatDecimal(price.toFixed(decimals)) };
}

/** Creates a chart in the returned container, and again whenever addSeries or the colour scheme changes. */
export function useChart<Series>(addSeries: (chart: IChartApi) => Series): {
  containerRef: RefObject<HTMLDivElement | null>;
  series?: Series;
} {
  const containerRef = useRef<HTMLDivElement>(null);
  const [series, setSeries] = useState<Series>();
  const isLight = isLightScheme.value;
  useLayoutEffect(() => {
    if (!containerRef.current) return;
    const gridLines = { color: getThemeColor("grid") };
    const crosshairLine = { color: getThemeColor("text-muted"), labelBackgroundColor: getThemeColor("accent-solid") };
    const chart = createChart(containerRef.current, {
      autoSize: true,
      layout: {
        background: { color: getThemeColor("surface") },
        textColor: getThemeColor("text-muted"),
        fontFamily: getComputedStyle(document.body).fontFamily,
        fontSize: 11,
        // The logo needs an inline style sheet, which the content security policy forbids. The footer has the attribution.
        attributionLogo: false,
      },
      localization: { locale: "en-US" },
      grid: { vertLines: gridLines, horzLines: gridLines },
      crosshair: { mode: CrosshairMode.Normal, vertLine: crosshairLine, horzLine: crosshairLine },
      rightPriceScale: { borderVisible: false, entireTextOnly: true },
      timeScale: { borderVisible: false, timeVisible: true },
      handleScroll: { vertTouchDrag: false },
    });
    setSeries(addSeries(chart));
    return () => chart.remove();
  }, [addSeries, isLight]);
  return { containerRef, series };
}
