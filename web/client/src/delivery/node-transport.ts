import type { NodePool } from "../node/pool.js";
import { waitForDelay } from "../node/retry.js";
import type { NetworkRules } from "../public-client.js";
import type * as wire from "../wire/index.js";
import { ClaimChecker, loadListedAssets } from "./claims.js";
import type { Link, LinkHandler, Transport } from "./link.js";
import type { RecordContent } from "./record.js";
import { RequestLink } from "./request-link.js";
import { StreamLink } from "./stream-link.js";

/** A browser has six HTTP/1.1 connections to a node for all its tabs. The others stay free for short requests. */
const SLOT_COUNT = 3;
const CHECKS_MAX = 16;
/** Without a slot, a submission is repeated at this interval. */
const POLL_INTERVAL_MS = 2000;

/** Submits on each node's trader stream, or else in HTTP requests, and reads receipts. */
export class NodeTransport implements Transport {
  /** The last check of each queue. The queues bound the number of open requests for receipts. */
  readonly #checks: Promise<unknown>[] = [];
  #checkCount = 0;

  constructor(
    private readonly pool: NodePool,
    private readonly loadNetwork: () => Promise<NetworkRules>,
    private readonly openRequestsMax: number,
  ) {}

  createLink(node: number, handler: LinkHandler): Link {
    const url = this.pool.urls[node] as string;
    const fallback = new RequestLink(
      (encoded, signal) => this.#readUpdates(url, encoded, signal),
      this.openRequestsMax,
      handler,
    );
    return new StreamLink(this.pool, url, this.loadNetwork, fallback, handler);
  }

  checkClaim(node: number, content: RecordContent, hasFailed: boolean, lookup?: wire.TransactionLookup): Promise<void> {
    const [url, controller] = [this.pool.urls[node] as string, new AbortController()];
    const queueIndex = this.#checkCount++ % Math.min(CHECKS_MAX, this.openRequestsMax);
    const check = Promise.allSettled([this.#checks[queueIndex]]).then(async () => {
      if (!hasFailed) await loadListedAssets(await this.loadNetwork(), content.operations);
      const checker = new ClaimChecker(
        this.pool,
        url,
        (await this.#acquireSlot(url, controller.signal)) ? undefined : 0,
      );
      return hasFailed ? checker.checkFailure(content) : checker.checkExecution(content, lookup);
    });
    return (this.#checks[queueIndex] = check.finally(() => controller.abort()));
  }

  async *#readUpdates(url: string, transactions: string[], signal: AbortSignal): AsyncGenerator<wire.SubmissionUpdate> {
    const body = { transactions, until: "final" };
    while (!(await this.#acquireSlot(url, signal)) && !signal.aborted) {
      const controller = new AbortController();
      let updateCount = 0;
      for await (const update of this.pool.readUpdates(url, body, AbortSignal.any([signal, controller.signal]))) {
        yield { ...update, next_update_ms: 2 * POLL_INTERVAL_MS };
        // The first update may precede the ledger's answer.
        if (++updateCount > 1 || !update.transactions?.some(({ stage }) => stage === "queued")) break;
      }
      controller.abort();
      await waitForDelay(POLL_INTERVAL_MS, signal);
    }
    yield* this.pool.readUpdates(url, body, signal);
  }

  /** Takes a slot for long requests to url, until signal aborts. Resolves to false if other tabs hold them all. */
  async #acquireSlot(url: string, signal: AbortSignal): Promise<boolean> {
    if (this.openRequestsMax > 1 || !("navigator" in globalThis && navigator.locks)) return true;
    const released = new Promise((resolve) => signal.addEventListener("abort", resolve));
    for (let index = 0; index < SLOT_COUNT && !signal.aborted; index++) {
      const isAcquired = await new Promise<boolean>((resolve) => {
        const holdLock = (lock: Lock | null): Promise<unknown> | null => {
          resolve(lock !== null);
          return lock && released;
        };
        // A browser that denies storage denies locks too.
        const name = `kaldera.connection.${url}.${index}`;
        navigator.locks.request(name, { ifAvailable: true }, holdLock).catch(() => resolve(false));
      });
      if (isAcquired) return true;
    }
    return false;
  }
}
