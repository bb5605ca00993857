import type { wire } from "@kaldera/client";
import { useEffect, useState } from "preact/hooks";
import { client, forkRevision } from "../state/node";
import { type Query, useQuery } from "../state/query";
import type { Overview } from "./market-data";

const CANDLE_COUNT = 200;

type CandlePage = Pick<wire.Page<wire.Candle>, "items" | "height">;

/** Returns candles, newest first. The overview supplies the newest, so only a fork or a missed block costs a read. */
export function useCandles(symbol: string, interval: wire.CandleInterval, overview?: Overview): Query<CandlePage> {
  const [gapCount, setGapCount] = useState(0);
  const { data: loaded, error } = useQuery(
    () => client.api.listCandles(symbol, { interval, limit: CANDLE_COUNT }),
    [symbol, interval],
    { revision: forkRevision.value + gapCount },
  );
  const [extended, setExtended] = useState<CandlePage & { base: unknown }>();
  const page = extended && extended.base === loaded ? extended : loaded;
  useEffect(() => {
    const newest = overview?.candles[interval];
    if (!page || !newest || overview.height <= page.height) return;
    // A missed block may have changed the previous candle.
    if (overview.height > page.height + 1 && newest.open_time_ms !== page.items[0]?.open_time_ms) {
      setGapCount((count) => count + 1);
    }
    const older = page.items.filter((candle) => candle.open_time_ms < newest.open_time_ms);
    setExtended({ items: [newest, ...older].slice(0, CANDLE_COUNT), height: overview.height, base: loaded });
  }, [overview, interval, page, loaded]);
  return { data: page, error };
}
