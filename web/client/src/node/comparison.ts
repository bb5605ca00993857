// The Go client has the same values, and journal/slow-gateways.md the reasons.

import type * as wire from "../wire/index.js";
import type { NodePool } from "./pool.js";
import { addJitter } from "./retry.js";

/** The least time between two comparisons. Those that no node has requested also wait for a backoff. */
const REQUESTED_INTERVAL_MS_MIN = 10_000;
const BACKOFF_MS_INITIAL = 60_000;
const BACKOFF_MS_MAX = 480_000;
const COMPARED_NODES_MAX = 4;
const PROBE_TIMEOUT_MS = 2000;
/** Another node must be faster by this. */
const GAIN_MS_MIN = 30;
/** An inclusion is late after this number of intervals. */
const LATE_BLOCK_COUNT = 3;
/** Inclusions must stay late for one to three times this. That outlasts any fork, and spreads the comparisons. */
const LATE_DURATION_MS_MIN = 4000;

interface NodeSample {
  index: number;
  roundTripMs: number;
  status: wire.Status;
}

/** Decides when a client looks for a faster node than its selected one, and finds it. */
export class NodeComparer {
  #lastMs = -Infinity;
  #nextMs = -Infinity;
  #backoffMs = 0;
  /** Whether the last move was to a less preferred node. Any inclusion then counts, so that the client returns. */
  #isDisplaced = false;
  /** Set while the last inclusion was late. From then on, another late one counts. */
  #lateEndMs: number | undefined;

  constructor(private readonly pool: NodePool) {}

  /** Reports whether the node at index, which calls itself slow, is to be compared now, and then postpones the next. */
  reserveOnRequest(index: number): boolean {
    return performance.now() - this.#lastMs >= REQUESTED_INTERVAL_MS_MIN && this.#reserveComparison(index);
  }

  /** The same for a transaction that the node has reported as included after latencyMs. */
  reserveOnInclusion(index: number, latencyMs: number, intervalMs: number): boolean {
    const nowMs = performance.now();
    if (intervalMs === 0 || latencyMs <= LATE_BLOCK_COUNT * intervalMs) this.#lateEndMs = undefined;
    else this.#lateEndMs ??= nowMs + LATE_DURATION_MS_MIN * (1 + 2 * Math.random());
    const hasCause = this.#isDisplaced || nowMs > (this.#lateEndMs ?? Infinity);
    return hasCause && nowMs >= this.#nextMs && this.#reserveComparison(index);
  }

  /** Compares the node at index with the most preferred others. A node that does not answer is left to failover. */
  async findFasterNode(index: number, intervalMs: number): Promise<number | undefined> {
    const others = [...this.pool.urls.keys()].filter((other) => other !== index).slice(0, COMPARED_NODES_MAX - 1);
    // The first round opens the connections, and shows a block that every current node has by the second.
    const first = await this.#probeNodes(
      [index, ...others].map((probed) => ({ index: probed, roundTripMs: Infinity })),
    );
    const verifiedHeight = this.pool.trust.getHead()?.height ?? 0;
    const [own, ...samples] = await this.#probeNodes(first);
    if (own?.index !== index) return undefined;
    // No claim of another node can make own look slower: only its round trip and claim can, and a header that it lacks.
    const computeDelayMs = ({ height, block_delay_ms: claimedMs }: wire.Status): number =>
      // An earlier release, which claims nothing, may be as slow.
      Math.max(0, (verifiedHeight - height - 1) * intervalMs, claimedMs ?? own.status.block_delay_ms ?? 0);
    let best: { index?: number; costMs: number } = {
      costMs: own.roundTripMs + computeDelayMs(own.status),
    };
    for (const { index: other, roundTripMs, status } of samples) {
      const delayMs = computeDelayMs(status);
      // The delays of equal nodes differ by up to a factor of two.
      const costMs = delayMs + Math.max(roundTripMs + GAIN_MS_MIN, delayMs);
      const isCurrent = status.state === "live" && !status.stale && status.genesis_hash === own.status.genesis_hash;
      // A node that is a whole interval late has no capacity for more clients.
      if (isCurrent && delayMs < intervalMs && costMs < best.costMs) best = { index: other, costMs };
    }
    return best.index;
  }

  /** Selects a result of findFasterNode, unless a failure has already changed the selection. */
  selectFasterNode(oldIndex: number, newIndex: number): void {
    [this.#isDisplaced, this.#lateEndMs] = [newIndex > oldIndex, undefined];
    if (this.pool.currentIndex === oldIndex) this.pool.currentIndex = newIndex;
  }

  #reserveComparison(index: number): boolean {
    if (this.pool.nodeCount === 1 || this.pool.currentIndex !== index) return false;
    this.#backoffMs = Math.min(Math.max(2 * this.#backoffMs, BACKOFF_MS_INITIAL), BACKOFF_MS_MAX);
    this.#lastMs = performance.now();
    this.#nextMs = this.#lastMs + addJitter(this.#backoffMs);
    return true;
  }

  /** Returns the samples of the nodes that have answered, in order, each with its shortest round trip. */
  async #probeNodes(samples: Omit<NodeSample, "status">[]): Promise<NodeSample[]> {
    const probes = samples.map(async ({ index, roundTripMs }): Promise<NodeSample> => {
      const startMs = performance.now();
      const status = await this.pool.fetchStatus(this.pool.urls[index] as string, PROBE_TIMEOUT_MS);
      return { index, status, roundTripMs: Math.min(roundTripMs, performance.now() - startMs) };
    });
    const results = await Promise.allSettled(probes);
    return results.flatMap((result) => (result.status === "fulfilled" ? [result.value] : []));
  }
}
