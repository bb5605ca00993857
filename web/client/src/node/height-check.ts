import type * as wire from "../wire/index.js";
import { HEIGHT_MARGIN_BLOCKS, type NodePool } from "./pool.js";

/** A height that exceeds the last confirmed one by at most this needs no request. */
const UNCHECKED_BLOCKS_MAX = 50;
/** Two of them outvote one that lies. */
const CHECKED_NODE_COUNT = 3;
/** A silent node delays a signature by at most this. */
const STATUS_TIMEOUT_MS = 500;
/** After a check with too few answers, none is made for this long, so that checks add nothing to an overload. */
const RETRY_DELAY_MS = 60_000;

/** Checks the heights from which transactions' expiries count. */
export class HeightCheck {
  #confirmedHeight = 0;
  #nextCheckMs = 0;

  constructor(private readonly pool: Pick<NodePool, "urls">) {}

  /** Returns height, or the head of two current nodes that contradict it. */
  async limitHeight(height: number): Promise<number> {
    const urls = this.pool.urls.slice(0, CHECKED_NODE_COUNT);
    const isPlausible = height <= this.#confirmedHeight + UNCHECKED_BLOCKS_MAX;
    if (urls.length < CHECKED_NODE_COUNT || isPlausible || Date.now() < this.#nextCheckMs) return height;
    const heads = (await Promise.all(urls.map(fetchCurrentHead))).filter((head) => head !== undefined);
    const lowerHeads = heads.filter((head) => head + HEIGHT_MARGIN_BLOCKS < height);
    if (lowerHeads.length > 1) return Math.max(...lowerHeads.sort((left, right) => left - right).slice(0, 2));
    if (heads.length - lowerHeads.length > 1) this.#confirmedHeight = height;
    else this.#nextCheckMs = Date.now() + RETRY_DELAY_MS;
    return height;
  }
}

/** It bypasses the pool, whose selection its short timeout must not change. */
async function fetchCurrentHead(url: string): Promise<number | undefined> {
  try {
    const response = await fetch(`${url}/v1/status`, { signal: AbortSignal.timeout(STATUS_TIMEOUT_MS) });
    const { state, stale, height } = (await response.json()) as wire.Status;
    return state === "live" && !stale && Number.isSafeInteger(height) ? height : undefined;
  } catch {
    return undefined;
  }
}
