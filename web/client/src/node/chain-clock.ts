import { getErrorMessage, NetworkError } from "../errors.js";
import type { Anchor } from "../ledger/transaction.js";
import type * as wire from "../wire/index.js";
import {
  type ClockDecision,
  type ClockReading,
  decideClock,
  extrapolateHeight,
  findDispute,
  HEIGHT_TOLERANCE_BLOCKS,
} from "./clock-decision.js";
import type { NodePool } from "./pool.js";
import { waitForDelay } from "./retry.js";
import { FINALITY_DEPTH } from "./tracked-transaction.js";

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
/** The production ledger's interval. With shorter blocks, a node that is not yet stale can lag beyond the tolerance. */
const STANDARD_INTERVAL_MS = 3000;
/** How far a node behind a lagging mirror can fall behind before it is stale. */
const CURRENT_LAG_MS_MAX = 10_000;

/** The height and the block interval from which a deadline is computed. An intervalMs of 0 is unknown. */
export type Clock = Pick<ClockReading, "height" | "intervalMs">;

export interface AnchoredClock extends Clock {
  /** Set if height is unconfirmed. The transaction must carry it. */
  anchor?: Anchor;
}

export interface CorrectedClock extends Clock {
  /** Names an unconfirmed value that the votes so far, including late ones, contradict. */
  findDispute: () => keyof Clock | undefined;
}

export interface ClockTarget {
  chainId: string;
  /** If set, a node that may lag votes with the ledger's head, which it reads with this account. */
  address?: string;
}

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
  /** The only interval that a grant accepts from one node: the last confirmed one, or else the standard. */
  #expectedIntervalMs = STANDARD_INTERVAL_MS;

  constructor(private readonly pool: Pick<NodePool, "closeSignal" | "custodyAddress" | "get" | "urls">) {
    pool.closeSignal.addEventListener("abort", () => this.#probes.forEach((probe) => probe.abort()));
  }

  /**
   * Returns a clock that no single node can have falsified. If no other node confirms or contradicts claim.height, the
   * result has an anchor, with which the ledger checks it. Otherwise it throws a NetworkError.
   */
  async confirmClock(
    target: ClockTarget & { startHeight: number },
    claim: Clock,
    fields: (keyof Clock)[] = ["height", "intervalMs"],
  ): Promise<AnchoredClock> {
    const reading = createReading(claim);
    const isExpected = (intervalMs: number): boolean =>
      !fields.includes("intervalMs") || intervalMs === this.#expectedIntervalMs;
    // The only other node can at most turn an anchored signature into a refusal.
    let waitMs = this.pool.urls.length === 2 && isExpected(reading.intervalMs) ? EXPIRY_WAIT_MS : SURVEY_TIMEOUT_MS;
    while (waitMs > 0) {
      const decision = await this.#surveyNodes(target, reading, waitMs, (next) => isConfirmed(next, fields));
      const { height, intervalMs } = decision;
      if (isConfirmed(decision, fields)) return convertDecision(decision);
      const isUndisputed = fields.every((field) => decision[field].dissentCount === 0);
      if (isUndisputed && (intervalMs.isConfirmed || isExpected(intervalMs.value))) {
        if (height.isConfirmed) return convertDecision(decision);
        return {
          height: reading.height,
          intervalMs: intervalMs.value,
          anchor: await this.#fetchAnchor(reading.height, target.startHeight),
        };
      }
      waitMs = reading.receiptMs + SURVEY_TIMEOUT_MS - SURVEY_RETRY_DELAY_MS - performance.now();
      if (waitMs > 0) await waitForDelay(SURVEY_RETRY_DELAY_MS, this.pool.closeSignal);
    }
    throw new NetworkError(
      `no two nodes agree on ${fields.join(" and ")}, so nothing was signed; list another node in urls, or only one that you trust`,
    );
  }

  /**
   * Returns claim unless other nodes outvote it, because a dead-man switch that is not renewed cancels all orders.
   * requestMs is the value of performance.now() before claim was requested.
   */
  async correctClock(target: ClockTarget, claim: Clock, requestMs = performance.now()): Promise<CorrectedClock> {
    const isSettled = (decision: ClockDecision, pendingCount: number): boolean =>
      isDecided(decision, ["height", "intervalMs"], pendingCount);
    const reading = createReading(claim);
    const decision = await this.#surveyNodes(target, reading, SWITCH_WAIT_MS, isSettled);
    return {
      ...convertDecision(decision),
      findDispute: () => findDispute(decision, { ...reading, receiptMs: requestMs }, decision.votes),
    };
  }

  /** Like correctClock, for a transaction's expiry. A height that continues a recent result needs no request. */
  async correctHeight(chainId: string, height: number): Promise<number> {
    const claim = createReading({ height, intervalMs: 0 });
    const previous = this.#findContinuedResult(claim);
    if (previous && !hasExpired(previous)) return claim.height;
    const isSettled = (decision: ClockDecision, pendingCount: number): boolean =>
      isDecided(decision, ["height"], pendingCount);
    return (await this.#surveyNodes({ chainId }, claim, EXPIRY_WAIT_MS, isSettled)).height.value;
  }

  /** Returns the last final block of a chain whose head is at headHeight. The ledger has none above its true head. */
  async #fetchAnchor(headHeight: number, startHeight: number): Promise<Anchor> {
    // The exchange's start block is final, and a node has no earlier one.
    const height = Math.min(headHeight, Math.max(headHeight - FINALITY_DEPTH, parseCount(startHeight)));
    try {
      const { final, block_hash: hash } = await this.pool.get<wire.Block>(
        `/v1/blocks/${height}?min_height=${headHeight}`,
      );
      // The ledger ignores an anchor whose hash is zero.
      if (!final || !/^(?!0+$)[0-9a-f]{64}$/.test(hash)) throw new Error("it is not a final block");
      return { height, hash };
    } catch (error) {
      this.pool.closeSignal.throwIfAborted();
      const message = `no second node confirms height ${headHeight}, and block ${height} is unavailable, so nothing was signed`;
      throw new NetworkError(`${message}: ${getErrorMessage(error)}`);
    }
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

  /** Resolves to the decision once isSettled returns true, all nodes have answered, or waitMs has passed. Late answers join its votes. */
  async #surveyNodes(
    target: ClockTarget,
    claim: ClockReading,
    waitMs: number,
    isSettled: (decision: ClockDecision, pendingCount: number) => boolean,
  ): Promise<ClockDecision & { votes: ClockReading[] }> {
    this.pool.closeSignal.throwIfAborted();
    const urls = this.pool.urls.slice(0, SURVEYED_NODES_MAX);
    const votes: ClockReading[] = [];
    let [listedCount, pendingCount] = [this.pool.urls.length, urls.length];
    const computeDecision = (): ClockDecision & { votes: ClockReading[] } => {
      const decision = decideClock(claim, votes, performance.now());
      if (listedCount <= 1) decision.height.isConfirmed = decision.intervalMs.isConfirmed = true;
      return { ...decision, votes };
    };
    if (urls.length === 1) return computeDecision();
    const controller = new AbortController();
    for (const url of urls) {
      void this.#fetchVote(url, target, claim.height).then((vote) => {
        if (vote === "foreign") listedCount--;
        else if (vote) votes.push(vote);
        const decision = computeDecision();
        if (decision.intervalMs.isConfirmed) this.#expectedIntervalMs = decision.intervalMs.value;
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

  /** Returns undefined if the node does not know the head. It bypasses the pool, whose selection it must not change. */
  async #fetchVote(
    url: string,
    { chainId, address }: ClockTarget,
    claimedHeight: number,
  ): Promise<ClockReading | "foreign" | undefined> {
    const controller = new AbortController();
    const timer = setTimeout(() => controller.abort(), SURVEY_TIMEOUT_MS);
    this.#probes.add(controller);
    const fetchBody = async <Body>(path: string): Promise<Body & { receiptMs: number }> => {
      const response = await fetch(url + path, { signal: controller.signal });
      const body = (await response.json()) as Body;
      if (!response.ok) throw new Error(`${path} has status ${response.status}`);
      return { ...body, receiptMs: performance.now() };
    };
    try {
      const [status, network] = await Promise.all([
        fetchBody<wire.Status>("/v1/status").catch(() => undefined),
        fetchBody<wire.Network>("/v1/network").catch(() => undefined),
      ]);
      if (network) {
        const { custodyAddress = network.custody_address } = this.pool;
        if (network.chain_id !== chainId || network.custody_address !== custodyAddress) return "foreign";
        this.#genesisHashes.set(url, network.genesis_hash);
      }
      if (!status) return undefined;
      // An overloaded node may answer only the status. The status of release 4d932fe names no genesis.
      const isOnChain = [...this.#genesisHashes.values()].includes(status.genesis_hash);
      if (!isOnChain && !network) return undefined;
      const intervalMs = network?.block_interval_ms ?? 0;
      const isCurrent = status.state === "live" && !status.stale;
      const isBelowClaim = status.height + HEIGHT_TOLERANCE_BLOCKS < claimedHeight;
      // A difference that no lag explains counts without the ledger, which may be electing a leader.
      // An unknown interval, 0, bounds no lag.
      const lagBlocks = claimedHeight - status.height;
      const isWithinLag =
        lagBlocks >= -HEIGHT_TOLERANCE_BLOCKS && lagBlocks <= HEIGHT_TOLERANCE_BLOCKS + CURRENT_LAG_MS_MAX / intervalMs;
      const mayLag =
        !isOnChain || (isWithinLag && ((intervalMs > 0 && intervalMs < STANDARD_INTERVAL_MS) || isBelowClaim));
      let head: Omit<ClockReading, "intervalMs"> | undefined = isCurrent && isOnChain ? status : undefined;
      if (address !== undefined && (!isCurrent || mayLag)) {
        // That release refuses the parameter, and always asks the ledger.
        const path = `/v1/ledger/accounts/${address}${isOnChain ? "?fresh=true" : ""}`;
        head = await fetchBody<wire.LedgerAccount>(path).catch(() => undefined);
      }
      if (!head || !Number.isSafeInteger(head.height)) return undefined;
      // An outdated node whose ledger endpoint has no later block either may be cut off together with that endpoint.
      if (!isCurrent && head.height <= status.height) return undefined;
      return createReading({ height: head.height, intervalMs }, head.receiptMs);
    } finally {
      clearTimeout(timer);
      this.#probes.delete(controller);
    }
  }
}

/** A node can send any JSON value, so anything but a positive integer becomes 0. */
function parseCount(value: number): number {
  return Number.isSafeInteger(value) && value > 0 ? value : 0;
}

function createReading({ height, intervalMs }: Clock, receiptMs = performance.now()): ClockReading {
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
