import { NetworkError } from "../errors.js";
import type * as wire from "../wire/index.js";
import type { Link, LinkHandler, LinkTransaction } from "./link.js";

const REQUEST_TRANSACTIONS_MAX = 100;
/** A node reads 512 KiB of a submission. The rest is for the JSON around the transactions. */
const REQUEST_CHARACTERS_MAX = 511 * 1024;
/** The number of transactions that may wait for a node's first answer. It stands in for a stream's credit. */
const REQUEST_CREDIT = 2 * REQUEST_TRANSACTIONS_MAX;
const FIRST_LINE_MS = 1000;
/** By how much a line may be later than a stream's heartbeat, because nodes write it less precisely. */
const LINE_MARGIN_MS = 750;

/** Makes one request, and yields its lines. */
export type RequestFunction = (encoded: string[], signal: AbortSignal) => AsyncIterable<wire.SubmissionUpdate>;

interface Request {
  /** By id, the transactions that it still follows. */
  transactions: Map<string, LinkTransaction>;
  controller: AbortController;
  isAnswered: boolean;
  /** When its next line is due. */
  dueMs: number;
}

/** The link that groups transactions into HTTP requests, each of which stays open until all of them have ended. */
export class RequestLink implements Link {
  readonly #queue = new Map<string, LinkTransaction>();
  readonly #requests = new Set<Request>();
  /** Whether a request has ended without an answer, and none has had one since. One transaction then tests the node. */
  #isFailing = false;

  constructor(
    private readonly sendRequest: RequestFunction,
    private readonly openRequestsMax: number,
    private readonly handler: LinkHandler,
  ) {}

  getResponseMs(): number {
    return FIRST_LINE_MS + LINE_MARGIN_MS;
  }

  hasCredit(): boolean {
    const unanswered = [...this.#requests].filter(({ isAnswered }) => !isAnswered);
    const count = unanswered.reduce((sum, { transactions }) => sum + transactions.size, this.#queue.size);
    return count < (this.#isFailing ? 1 : REQUEST_CREDIT);
  }

  /** The delay lets concurrent calls share a request. */
  send(transactions: LinkTransaction[]): void {
    if (this.#queue.size === 0) setTimeout(() => this.#openRequests());
    for (const transaction of transactions) this.#queue.set(transaction.content.id, transaction);
  }

  release(ids: string[]): void {
    for (const id of ids) this.#queue.delete(id);
    for (const request of this.#requests) {
      for (const id of ids) request.transactions.delete(id);
      if (request.transactions.size > 0) continue;
      this.#isFailing ||= !request.isAnswered;
      this.#closeRequest(request);
    }
    queueMicrotask(() => this.handler.handleCredit());
  }

  #closeRequest(request: Request): void {
    this.#requests.delete(request);
    request.controller.abort();
  }

  #openRequests(): void {
    const members = [...this.#queue.values()];
    this.#queue.clear();
    // At the limit, as many small requests as fit are merged. The newest would stay open longest.
    const isAtLimit = members.length > 0 && this.#requests.size >= this.openRequestsMax;
    const candidates = isAtLimit ? [...this.#requests].reverse() : [];
    for (const request of candidates.sort((left, right) => left.transactions.size - right.transactions.size)) {
      if (members.length + request.transactions.size > REQUEST_TRANSACTIONS_MAX) break;
      members.unshift(...request.transactions.values());
      this.#closeRequest(request);
    }
    while (members.length > 0) void this.#runRequest(members.splice(0, measureBatch(members, this.#isFailing)));
  }

  async #runRequest(batch: LinkTransaction[]): Promise<void> {
    const transactions = new Map(batch.map((transaction) => [transaction.content.id, transaction]));
    const controller = new AbortController();
    const request = { transactions, controller, isAnswered: false, dueMs: performance.now() + FIRST_LINE_MS };
    this.#requests.add(request);
    let failure: unknown = new NetworkError("the response has ended early");
    try {
      const encoded = batch.map((transaction) => transaction.encoded);
      for await (const update of this.sendRequest(encoded, controller.signal)) this.#reportUpdate(request, update);
    } catch (error) {
      failure = error;
    }
    const ids = this.#requests.has(request) ? [...transactions.keys()] : [];
    this.release(ids);
    controller.abort();
    if (ids.length > 0) this.handler.handleFailure(ids, failure);
  }

  /** Makes update announce the next line of any request. */
  #reportUpdate(request: Request, update: wire.SubmissionUpdate): void {
    if (!this.#requests.has(request)) return;
    const transactions = update.transactions?.filter(({ id }) => request.transactions.has(id)) ?? [];
    transactions.forEach(validateProgress);
    for (const { id, stage } of transactions) {
      if (stage === "final" || stage === "refused") request.transactions.delete(id);
    }
    // After the last line, reading to the end of the body lets the connection be reused.
    if (request.transactions.size === 0) this.#requests.delete(request);
    if (request.transactions.size === 0 && update.next_update_ms) request.controller.abort();
    this.#isFailing &&= request.isAnswered;
    [request.isAnswered, request.dueMs] = [true, performance.now() + (update.next_update_ms ?? 0)];
    const dueMs = Math.min(...[...this.#requests].map((open) => open.dueMs));
    this.handler.handleUpdate({
      ...update,
      transactions,
      next_update_ms: Math.max(0, dueMs - performance.now()) + LINE_MARGIN_MS,
    });
    this.handler.handleCredit();
  }
}

/** Throws unless progress has the fields that the client uses in its stage. */
export function validateProgress({ stage, outcome }: wire.TransactionProgress): void {
  // This also throws if operations is not a list of objects.
  const isMalformed = outcome ? outcome.operations.some(({ status }) => !status) : false;
  if (isMalformed || (stage === "final" && !outcome?.inclusion?.final)) {
    throw new NetworkError("an outcome is malformed");
  }
}

/**
 * Returns how many of members form the next request. An overloaded node takes one that ends with an urgent transaction,
 * or with one that it holds.
 */
function measureBatch(members: LinkTransaction[], isFailing: boolean): number {
  let characterCount = 0;
  const batch = members
    .slice(0, REQUEST_TRANSACTIONS_MAX)
    .filter(({ encoded }, index) => (characterCount += encoded.length) <= REQUEST_CHARACTERS_MAX || index === 0);
  const heldCount = isFailing ? batch.findLastIndex(({ mayBeHeld }) => mayBeHeld) + 1 : 0;
  return batch.findLastIndex(({ content }) => content.kind !== "other") + 1 || heldCount || batch.length;
}
