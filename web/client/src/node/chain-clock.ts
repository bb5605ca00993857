import { NetworkError } from "../errors.js";
import type * as wire from "../wire/index.js";
import {
  type ClockDecision,
  type ClockReading,
  decideClock,
  extrapolateHeight,
  HEIGHT_TOLERANCE_BLOCKS,
} from "./clock-decision.js";
import type { NodePool } from "./pool.js";
import { waitForDelay } from "./retry.js";

const SURVEYED_NODES_MAX = 8;
/** It is short because later calls, including cancels, are signed after a grant that waits. */
const SURVEY_TIMEOUT_MS = 3000;
const SURVEY_RETRY_DELAY_MS = 500;
// Two or more silent nodes delay a signature by at most these.
const SWITCH_WAIT_MS = 1500;
const EXPIRY_WAIT_MS = 500;
// Expiries reuse a survey's result, so that surveys add little to an overload.
const REUSE_BLOCKS_MAX = 50;
const REUSE_MS_MAX = 150_000;
const UNCONFIRMED_REUSE_MS = 5000;

/** The height and the block interval from which a deadline is computed. An intervalMs of 0 is unknown. */
export type Clock = Pick<ClockReading, "height" | "intervalMs">;

interface SurveyResult extends ClockReading {
  /** For how long after receiptMs expiries may reuse it. */
  lifetimeMs: number;
}

/** Compares the selected node's height and block interval with those of the listed nodes, by the rule of decideClock. */
export class ChainClock {
  readonly #probes = new Set<AbortController>();
  /** By URL, the genesis hash of each node that has reported the client's chain. */
  readonly #genesisHashes = new Map<string, string | undefined>();
  #lastResult: SurveyResult | undefined;

  constructor(private readonly pool: Pick<NodePool, "closeSignal" | "custodyAddress" | "urls">) {
    pool.closeSignal.addEventListener("abort", () => this.#probes.forEach((probe) => probe.abort()));
  }

  /** Returns a clock that no single node can have falsified. Without one, it throws a NetworkError. */
  async confirmClock(
    chainId: string,
    claim: Clock,
    fields: (keyof Clock)[] = ["height", "intervalMs"],
  ): Promise<Clock> {
    const reading = createReading(claim);
    for (let waitMs = SURVEY_TIMEOUT_MS; waitMs > 0;) {
      const decision = await this.#surveyNodes(chainId, reading, waitMs, (next) => isConfirmed(next, fields));
      if (isConfirmed(decision, fields)) return convertDecision(decision);
      waitMs = reading.receiptMs + SURVEY_TIMEOUT_MS - SURVEY_RETRY_DELAY_MS - performance.now();
      if (waitMs > 0) await waitForDelay(SURVEY_RETRY_DELAY_MS, this.pool.closeSignal);
    }
    throw new NetworkError(
      `no two current nodes agree on ${fields.join(" and ")}, so nothing was signed; list another node in urls, or only one that you trust`,
    );
  }

  /** Returns claim unless other nodes outvote it, because a dead-man switch that is not renewed cancels all orders. */
  async correctClock(chainId: string, claim: Clock): Promise<Clock> {
    const isSettled = (decision: ClockDecision, pendingCount: number): boolean =>
      isDecided(decision, ["height", "intervalMs"], pendingCount);
    return convertDecision(await this.#surveyNodes(chainId, createReading(claim), SWITCH_WAIT_MS, isSettled));
  }

  /** Like correctClock, for a transaction's expiry. A height that continues a recent result needs no request. */
  async correctHeight(chainId: string, height: number): Promise<number> {
    const claim = createReading({ height, intervalMs: 0 });
    const previous = this.#findContinuedResult(claim);
    if (previous && !hasExpired(previous)) return claim.height;
    const isSettled = (decision: ClockDecision, pendingCount: number): boolean =>
      isDecided(decision, ["height"], pendingCount);
    return (await this.#surveyNodes(chainId, claim, EXPIRY_WAIT_MS, isSettled)).height.value;
  }

  /** Returns the last survey's result if the chain can have grown from it to claim.height. */
  #findContinuedResult({ height, receiptMs }: ClockReading): SurveyResult | undefined {
    const result = this.#lastResult;
    if (!result || height < result.height - HEIGHT_TOLERANCE_BLOCKS) return undefined;
    const heightMax = extrapolateHeight(result, receiptMs, result.intervalMs) + HEIGHT_TOLERANCE_BLOCKS;
    return height <= heightMax ? result : undefined;
  }

  #saveResult(decision: ClockDecision, lifetimeMs: number): void {
    const reading = createReading(convertDecision(decision));
    const lifetimeMsMax = Math.min(REUSE_MS_MAX, REUSE_BLOCKS_MAX * reading.intervalMs || Infinity);
    this.#lastResult = { ...reading, lifetimeMs: Math.min(lifetimeMs, lifetimeMsMax) };
  }

  /** Resolves to the decision once isSettled returns true, all nodes have answered, or waitMs has passed. */
  async #surveyNodes(
    chainId: string,
    claim: ClockReading,
    waitMs: number,
    isSettled: (decision: ClockDecision, pendingCount: number) => boolean,
  ): Promise<ClockDecision> {
    this.pool.closeSignal.throwIfAborted();
    const urls = this.pool.urls.slice(0, SURVEYED_NODES_MAX);
    const votes: ClockReading[] = [];
    let [listedCount, pendingCount] = [this.pool.urls.length, urls.length];
    const computeDecision = (): ClockDecision => {
      const decision = decideClock(claim, votes, performance.now());
      if (listedCount <= 1) decision.height.isConfirmed = decision.intervalMs.isConfirmed = true;
      return decision;
    };
    if (urls.length === 1) return computeDecision();
    const controller = new AbortController();
    for (const url of urls) {
      void this.#fetchVote(url, chainId).then((vote) => {
        if (vote === "foreign") listedCount--;
        else if (vote) votes.push(vote);
        const decision = computeDecision();
        // An answer that is too late for this signature still corrects the next expiry.
        if (decision.height.isConfirmed) this.#saveResult(decision, Infinity);
        if (isSettled(decision, --pendingCount) || pendingCount === 0) controller.abort();
      });
    }
    await waitForDelay(waitMs, controller.signal);
    this.pool.closeSignal.throwIfAborted();
    const [decision, previous] = [computeDecision(), this.#findContinuedResult(claim)];
    if (decision.height.isConfirmed) return decision;
    if (!previous) this.#saveResult(decision, UNCONFIRMED_REUSE_MS);
    else if (hasExpired(previous)) this.#saveResult(decision, 2 * previous.lifetimeMs);
    return decision;
  }

  /** Returns undefined unless the node is live and current. It bypasses the pool, whose selection it must not change. */
  async #fetchVote(url: string, chainId: string): Promise<ClockReading | "foreign" | undefined> {
    const controller = new AbortController();
    const timer = setTimeout(() => controller.abort(), SURVEY_TIMEOUT_MS);
    this.#probes.add(controller);
    const fetchBody = async <Body>(path: string): Promise<Body & { receiptMs: number }> => {
      const response = await fetch(url + path, { signal: controller.signal });
      const body = (await response.json()) as Body;
      if (!response.ok) throw new Error(`${path} has status ${response.status}`);
      return { ...body, receiptMs: performance.now() };
    };
    const [status, network] = await Promise.all([
      fetchBody<wire.Status>("/v1/status").catch(() => undefined),
      fetchBody<wire.Network>("/v1/network").catch(() => undefined),
    ]);
    clearTimeout(timer);
    this.#probes.delete(controller);
    if (network) {
      const { custodyAddress = network.custody_address } = this.pool;
      if (network.chain_id !== chainId || network.custody_address !== custodyAddress) return "foreign";
      this.#genesisHashes.set(url, network.genesis_hash);
    }
    if (status?.state !== "live" || status.stale || !Number.isSafeInteger(status.height)) return undefined;
    // An overloaded node may answer only the status.
    if (![...this.#genesisHashes.values()].includes(status.genesis_hash)) return undefined;
    return createReading({ height: status.height, intervalMs: network?.block_interval_ms ?? 0 }, status.receiptMs);
  }
}

/** A node can send any JSON value, so anything but a positive integer becomes 0. */
function createReading({ height, intervalMs }: Clock, receiptMs = performance.now()): ClockReading {
  const parseCount = (value: number): number => (Number.isSafeInteger(value) && value > 0 ? value : 0);
  return { height: parseCount(height), intervalMs: parseCount(intervalMs), receiptMs };
}

function hasExpired({ receiptMs, lifetimeMs }: SurveyResult): boolean {
  return performance.now() >= receiptMs + lifetimeMs;
}

function isConfirmed(decision: ClockDecision, fields: (keyof Clock)[]): boolean {
  return fields.every((field) => decision[field].isConfirmed);
}

/** Reports whether pendingCount more answers cannot overrule the fields of decision, which takes two votes. */
function isDecided(decision: ClockDecision, fields: (keyof Clock)[], pendingCount: number): boolean {
  // One vote suffices to supply an unknown interval.
  if (fields.includes("intervalMs") && decision.intervalMs.value === 0) return false;
  return fields.every((field) => decision[field].isConfirmed || decision[field].dissentCount + pendingCount < 2);
}

function convertDecision({ height, intervalMs }: ClockDecision): Clock {
  return { height: height.value, intervalMs: intervalMs.value };
}
