import { ExchangeError, NetworkError, type wire } from "../src/index.js";
import type { RecordContent } from "../src/delivery/record.js";
import type { Link, LinkHandler, Transport } from "../src/delivery/link.js";
import { RequestLink } from "../src/delivery/request-link.js";
import type { NodeSelection } from "../src/delivery/tracker.js";
import type { FakeLedger } from "./fake-ledger.js";

/**
 * How a gateway fails. A request is lost before or after it reaches the ledger. A withholding gateway claims to have
 * forwarded it, and one that falsely refuses it, or calls the request invalid, has forwarded it.
 * A lagging one reports an old block without it. A pausing one is overloaded, and asks its clients to pause orders.
 * A repeated request has reached the ledger, and only its repetition is answered, with status 503. A false success
 * is reported without forwarding.
 */
export type GatewayFault =
  | "lost_request"
  | "lost_reply"
  | "overloaded"
  | "pausing"
  | "announcing_pause"
  | "withholding"
  | "false_refusal"
  | "false_error"
  | "repeated_request"
  | "false_success"
  | "no_history"
  | "stale"
  | "lagging";

export const OPEN_REQUESTS_MAX = 4;

/** Gateways in front of one ledger, without sockets. */
export class FakeGateways implements NodeSelection, Transport {
  readonly closeController = new AbortController();
  readonly closeSignal = this.closeController.signal;
  readonly faults: (GatewayFault | undefined)[] = [];
  /** What each gateway adds to the height of its updates. */
  readonly heightOffsets: number[] = [];
  /** The transactions of each request. */
  readonly requests: string[][] = [];
  /** An overloaded gateway takes a request that ends with one of these: an urgent one, or one that it holds. */
  readonly exemptTransactions = new Set<string>();
  /** A request with one of these gets status 502. */
  readonly unansweredTransactions = new Set<string>();
  readonly #requestSignals: AbortSignal[] = [];
  currentIndex = 0;

  constructor(
    readonly ledger: FakeLedger,
    readonly nodeCount: number,
  ) {}

  countOpenRequests(): number {
    return this.#requestSignals.filter(({ aborted }) => !aborted).length;
  }

  /** No gateway can forge a receipt, so this asks the ledger. */
  async checkClaim(_node: number, { id, sequence }: RecordContent, hasFailed: boolean): Promise<void> {
    const finalId = this.ledger.findFinalId(sequence);
    if (!finalId || (finalId !== id) !== hasFailed) throw new Error("no receipt shows the claim");
  }

  createLink(node: number, handler: LinkHandler): Link {
    return new RequestLink(
      (encoded, signal) => this.#submitTransactions(node, encoded, signal),
      OPEN_REQUESTS_MAX,
      handler,
    );
  }

  async *#submitTransactions(
    node: number,
    transactions: string[],
    signal: AbortSignal,
  ): AsyncGenerator<wire.SubmissionUpdate> {
    const fault = this.faults[node];
    this.requests.push(transactions);
    this.#requestSignals.push(signal);
    if (fault === "lost_request") throw new NetworkError("the request was lost");
    if (
      (fault === "overloaded" || fault === "pausing") &&
      !this.exemptTransactions.has(transactions.at(-1) as string)
    ) {
      throw new NetworkError("overloaded", {
        cause: new ExchangeError("busy", 503, "overloaded"),
        retryAfterMs: 5000,
        pausesOrders: fault === "pausing",
      });
    }
    if (transactions.some((encoded) => this.unansweredTransactions.has(encoded))) {
      throw new NetworkError("no answer", { cause: new ExchangeError("no answer", 502, "ledger_unavailable") });
    }
    if (fault === "no_history") {
      const cause = new ExchangeError("history_unavailable: the wait failed", 502, "ledger_unavailable");
      throw new NetworkError(cause.message, { cause });
    }
    const forwards = fault !== "withholding" && fault !== "lagging" && fault !== "false_success";
    for await (const update of this.ledger.submitAndWait(transactions, signal, forwards)) {
      if (this.faults[node]?.startsWith("lost")) throw new NetworkError("the reply was lost");
      if (fault === "false_error") throw new ExchangeError("the body is malformed", 400, "invalid_request");
      if (fault === "repeated_request")
        throw new NetworkError("overloaded", { retryAfterMs: 1000, pausesOrders: true });
      const buildOutcome = (height: number) => ({ height, inclusion: { height, final: true }, operations: [] });
      const replaceProgress = (fields: object) => update.transactions?.map(({ id }) => ({ id, ...fields }));
      const changes = {
        announcing_pause: { pause_orders_ms: 5000 },
        withholding: { transactions: replaceProgress({ stage: "mempool" }) },
        false_refusal: {
          transactions: replaceProgress({ stage: "refused", refusal: { code: "sequence_consumed", final: true } }),
        },
        false_success: { transactions: replaceProgress({ stage: "final", outcome: buildOutcome(99) }) },
        stale: { stale: true, height: 0 },
        lagging: { height: 0, transactions: replaceProgress({ stage: "queued" }) },
      }[String(fault)];
      const height = update.height + (this.heightOffsets[node] ?? 0);
      yield { ...update, height, ...changes } as wire.SubmissionUpdate;
      while (fault === "lagging") {
        await new Promise((resolve) => setTimeout(resolve, 2000));
        signal.throwIfAborted();
        yield { height: 0, next_update_ms: 2000 } as wire.SubmissionUpdate;
      }
    }
  }
}
