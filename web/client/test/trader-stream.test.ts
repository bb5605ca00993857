import { EventEmitter } from "node:events";
import { readFileSync } from "node:fs";
import { concatBytes } from "@noble/hashes/utils.js";
import { base64, hex } from "@scure/base";
import fc from "fast-check";
import { beforeEach, expect, onTestFinished, test, vi } from "vitest";
import { decodeGreeting, decodeUpdate, encodeRequests } from "../src/delivery/stream-codec.js";
import { PrivateKey, type Submission, TradingClient } from "../src/index.js";
import { ByteReader, encodeBytes, encodeUint } from "../src/ledger/codec.js";
import { computeExchangeId } from "../src/protocol/conditions.js";
import { CHAIN_ID, FakeLedger } from "./fake-ledger.js";
import { CATALOG, createErrorBody, CUSTODY_ADDRESS, MARKET } from "./fake-node.js";

const HEARTBEAT_MS = 400;
const [QUEUED, MEMPOOL, INCLUDED, DECLINED] = [1, 2, 3, 5];

interface Vector<T> {
  hex: string;
  decoded: T;
}

const vectors: {
  greetings: Vector<object>[];
  requests: Vector<{ Tag: number; Flags: number; Transaction: string | null }[]>[];
  updates: Vector<{ Height: number; CreditLimitBytes: number; Statements: { Tag: number }[] | null }>[];
} = JSON.parse(readFileSync(new URL("../../../api/traderstream/testdata/vectors.json", import.meta.url), "utf8"));

/** A socket whose node is the test. */
class FakeSocket {
  onmessage?: (event: { data: ArrayBuffer }) => void;
  onclose?: () => void;
  /** The tag of each submission. */
  readonly tags: number[] = [];
  isClosed = false;
  /** The JSON in each update, or an empty string. */
  status = "";

  constructor(readonly url: string) {}

  send(message: Uint8Array): void {
    const reader = new ByteReader(message);
    const [, kind, tag] = [reader.readUint(), reader.readByte(), reader.readNumber()];
    if (kind === 1) this.tags.push(tag);
  }

  close(): void {
    this.isClosed = true;
  }

  sendGreeting(custodyAddress = CUSTODY_ADDRESS): void {
    const greeting = { version: 1, custody_address: custodyAddress, heartbeat_ms: HEARTBEAT_MS };
    this.#deliver(Uint8Array.of(1), encodeBytes(JSON.stringify({ ...greeting, block_interval_ms: 250 })));
  }

  /** Each statement is a list of integers. The update announces the silence of an idle connection. */
  sendUpdate(height: number, creditLimitBytes: number, ...statements: number[][]): void {
    this.#deliver(
      ...[2, 0, height, Math.max(0, height - 2)].map(encodeUint),
      new Uint8Array(32),
      ...[15_000, creditLimitBytes, 0, 0].map(encodeUint),
      encodeBytes(this.status),
      ...[0, statements.length, ...statements.flat()].map(encodeUint),
    );
  }

  #deliver(...parts: Uint8Array[]): void {
    this.onmessage?.({ data: concatBytes(...parts).buffer as ArrayBuffer });
  }
}

const { sockets, createSocket } = vi.hoisted(() => ({ sockets: [] as FakeSocket[], createSocket: vi.fn() }));
vi.mock("isows", () => ({ WebSocket: createSocket }));
vi.useFakeTimers();

let postedUrls: string[] = [];

beforeEach(() => {
  [sockets.length, postedUrls] = [0, []];
  createSocket.mockImplementation(function (url: string) {
    sockets.push(new FakeSocket(url));
    return sockets.at(-1);
  });
  vi.stubGlobal("fetch", async (url: string, init?: RequestInit) => {
    if (init?.method === "POST") {
      postedUrls.push(url);
      await EventEmitter.once(new EventEmitter(), "response", { signal: init.signal ?? undefined });
    }
    const network = { chain_id: CHAIN_ID, custody_address: CUSTODY_ADDRESS, catalog: CATALOG, items: [MARKET] };
    return Response.json(url.includes("/accounts/") ? await new FakeLedger().getLedgerAccount("") : network);
  });
});

class Fixture {
  readonly submissions: Submission[] = [];
  readonly #client: TradingClient = new TradingClient({
    urls: ["http://a", "http://b"],
    signer: new PrivateKey(new Uint8Array(32)),
    beforeSubmit: (record) => void setTimeout(() => this.submissions.push(this.#client.resumeSubmission(record))),
  });

  constructor() {
    onTestFinished(() => this.#client.close());
  }

  async startCall(kind: "order" | "cancel"): Promise<void> {
    const call =
      kind === "order" ? this.#client.createOrder("KAL/COIN", "limit", "buy", "1", "4") : this.#client.cancelOrder("1");
    call.catch(() => undefined); // The client is closed after the test.
    await vi.advanceTimersByTimeAsync(10);
  }

  /** Returns the first socket, which has had a first order. */
  async connect(creditLimitBytes = 1e6): Promise<FakeSocket> {
    await this.startCall("order");
    sockets[0].sendGreeting();
    sockets[0].sendUpdate(5, creditLimitBytes);
    return sockets[0];
  }
}

/** An order and its nonce have been applied. */
function createInclusion(tag: number, height: number): number[] {
  return [tag, INCLUDED, height, 0, 2, 0, 0, 0, 0];
}

test("the codec agrees with the vectors of Go", () => {
  for (const vector of vectors.greetings) expect(decodeGreeting(hex.decode(vector.hex))).toEqual(vector.decoded);
  for (const vector of vectors.requests) {
    const requests = vector.decoded.map(({ Tag, Flags, Transaction }) => ({
      tag: Tag,
      flags: Flags,
      transaction: Transaction ? base64.decode(Transaction) : undefined,
    }));
    expect(hex.encode(encodeRequests(requests))).toBe(vector.hex);
  }
  for (const { hex: encoded, decoded } of vectors.updates) {
    const { asOf, creditLimitBytes, statements } = decodeUpdate(hex.decode(encoded));
    expect([asOf.height, creditLimitBytes]).toEqual([decoded.Height, decoded.CreditLimitBytes]);
    expect(statements.map(({ tag }) => tag)).toEqual((decoded.Statements ?? []).map(({ Tag }) => Tag));
  }
});

test("an altered update is decoded, or refused as malformed", () => {
  const original = hex.decode(vectors.updates.at(-1)?.hex ?? "");
  const property = fc.property(fc.nat(original.length - 1), fc.uint8Array({ maxLength: 12 }), (offset, inserted) => {
    try {
      decodeUpdate(concatBytes(original.subarray(0, offset), inserted, original.subarray(offset + 1)));
    } catch (error) {
      expect(error instanceof RangeError || error instanceof SyntaxError).toBe(true);
    }
  });
  fc.assert(property, { seed: 1, numRuns: 2000 });
});

test("the final height makes an inclusion final unless the same update revokes it, and an idle stream closes", async () => {
  const fixture = new Fixture();
  const socket = await fixture.connect();
  const listStages = (): string[] => fixture.submissions.map(({ progress }) => progress.stage);
  await fixture.startCall("cancel");
  socket.sendUpdate(6, 1e6, createInclusion(1, 6), createInclusion(2, 6));
  expect(listStages()).toEqual(["included", "included"]);
  socket.sendUpdate(8, 1e6, [2, QUEUED]);
  expect(listStages()).toEqual(["final", "queued"]);
  socket.sendUpdate(11, 1e6, createInclusion(2, 9));
  expect(fixture.submissions[1].state).toEqual({ status: "final", height: 9 });
  await vi.advanceTimersByTimeAsync(4000);
  expect([socket.isClosed, postedUrls, vi.getTimerCount()]).toEqual([true, [], 0]);
});

test("a final outcome with an open order names the block that left the order open", async () => {
  const fixture = new Fixture();
  const socket = await fixture.connect();
  const openOrder = [1, 1, 0, 0, 0, 0, 0, 0, 0, 4, 1, 1, 0, 0, 0];
  socket.sendUpdate(6, 1e6, [1, INCLUDED, 6, 0, 2, 0, ...openOrder, 0, 0]);
  const { block_hash } = fixture.submissions[0].progress.outcome ?? {};
  socket.sendUpdate(8, 1e6);
  expect(fixture.submissions[0].progress).toMatchObject({
    stage: "final",
    outcome: { height: 6, final_height: 6, final: true, block_hash, operations: [{ order: { status: "open" } }, {}] },
  });
});

test("a node is left only after the heartbeat of its status, while that has one", async () => {
  const fixture = new Fixture();
  const socket = await fixture.connect();
  socket.status = JSON.stringify({ state: "live", heartbeat_ms: 2000 });
  socket.sendUpdate(8, 1e6, createInclusion(1, 6));
  await fixture.startCall("cancel");
  await vi.advanceTimersByTimeAsync(2400);
  expect(sockets).toHaveLength(1);
  socket.status = JSON.stringify({ state: "live" });
  socket.sendUpdate(9, 1e6);
  await fixture.startCall("cancel");
  await vi.advanceTimersByTimeAsync(1000);
  expect(sockets).toHaveLength(2);
});

test("an order waits for credit without a sequence number, and a cancel overtakes it", async () => {
  const fixture = new Fixture();
  const socket = await fixture.connect(1);
  await fixture.startCall("order");
  await fixture.startCall("cancel");
  expect(socket.tags).toEqual([1, 2]);
  socket.sendUpdate(5, 1e6, [1, MEMPOOL]);
  await vi.advanceTimersByTimeAsync(10);
  expect([socket.tags, fixture.submissions.map(({ record }) => record.sequence)]).toEqual([
    [1, 2, 3],
    [0, 1, 2],
  ]);
});

test.each<[string, (socket: FakeSocket) => unknown]>([
  ["is cut off", () => undefined],
  ["closes", (socket) => socket.onclose?.()],
  ["declines it", (socket) => socket.sendUpdate(5, 1e6, [1, DECLINED, 0, 0, 0])],
  ["sends a malformed outcome", (socket) => socket.sendUpdate(5, 1e6, [1, INCLUDED, 5, 0, 0])],
])("a transaction whose stream %s is on the next node within a second", async (_description, fail) => {
  fail(await new Fixture().connect());
  await vi.advanceTimersByTimeAsync(950);
  sockets[1].sendGreeting();
  expect([sockets[1].url, sockets[1].tags]).toEqual(["ws://b/v1/trader-stream", [1]]);
});

test("a transaction uses HTTP on the same node if the stream is refused", async () => {
  await new Fixture().startCall("order");
  sockets[0].onclose?.();
  await vi.advanceTimersByTimeAsync(10);
  expect([postedUrls, sockets[0].tags]).toEqual([["http://a/v1/submissions"], []]);
});

test("nothing is sent to nodes whose streams name another exchange, and the call ends as unconfirmed", async () => {
  const fixture = new Fixture();
  await fixture.startCall("order");
  for (let index = 0; index < 4; index++) {
    expect(fixture.submissions[0].unconfirmedCause === undefined).toBe(index < 3);
    sockets[index].sendGreeting("kal1other");
    await vi.advanceTimersByTimeAsync(1000);
  }
  expect([postedUrls, sockets.flatMap(({ tags }) => tags)]).toEqual([[], []]);
  expect(fixture.submissions[0].unconfirmedCause).toContain("another exchange");
});

test.each([undefined, { origin: "http://page" }])(
  "over HTTP, a relaunched exchange gets no transaction from the location %j",
  async (location) => {
    if (location) vi.stubGlobal("location", location);
    onTestFinished(() => void vi.unstubAllGlobals());
    const [fetchFromNode, network] = [fetch, { genesis_hash: "aa" }];
    vi.stubGlobal("fetch", async (url: string, init?: RequestInit) => {
      const expected = new Headers(init?.headers).get("Kaldera-Genesis-Hash") ?? network.genesis_hash;
      if (expected !== network.genesis_hash)
        return Response.json(createErrorBody(409, "other_exchange"), { status: 409 });
      return Response.json({ ...(await (await fetchFromNode(url, init)).json()), ...network });
    });
    const fixture = new Fixture();
    await fixture.startCall("order");
    network.genesis_hash = "bb";
    for (let count = 0; count < 20; count++) {
      sockets.at(-1)?.onclose?.();
      await vi.advanceTimersByTimeAsync(100);
    }
    expect([postedUrls, fixture.submissions[0].unconfirmedCause]).toEqual([
      [],
      expect.stringContaining("another exchange"),
    ]);
  },
);

test("the status of a live stream activates the conditions of rules version 6", async () => {
  const fixture = new Fixture();
  const socket = await fixture.connect();
  await fixture.startCall("cancel");
  socket.status = JSON.stringify({ state: "live", rules_version: 6 });
  socket.sendUpdate(6, 1e6);
  await fixture.startCall("cancel");
  const exchangeId = hex.encode(computeExchangeId(CUSTODY_ADDRESS) as Uint8Array);
  const cancels = fixture.submissions.slice(1).map(({ record }) => hex.encode(base64.decode(record.encoded)));
  expect(cancels.map((encoded) => encoded.includes(exchangeId))).toEqual([false, true]);
});

/** Makes the nodes a and b report statuses, and returns the URLs of the requests for those. */
function stubStatuses(...statuses: object[]): string[] {
  const [fetchOther, urls] = [fetch, [] as string[]];
  vi.stubGlobal("fetch", (url: string, init?: RequestInit) => {
    if (!url.endsWith("/v1/status")) return fetchOther(url, init);
    urls.push(url);
    return Response.json({ state: "live", height: 5, ...statuses[Number(url.startsWith("http://b"))] });
  });
  return urls;
}

async function requestComparison(socket: FakeSocket): Promise<void> {
  socket.status = JSON.stringify({ state: "live", slow: true });
  socket.sendUpdate(5, 1e6);
  socket.status = "";
  await vi.advanceTimersByTimeAsync(10);
}

test("a slow node keeps its transactions, and loses later calls once a faster one has connected", async () => {
  stubStatuses({ block_delay_ms: 300 }, { block_delay_ms: 20 });
  const fixture = new Fixture();
  const slow = await fixture.connect();
  await requestComparison(slow);
  await fixture.startCall("order");
  sockets[1].sendGreeting();
  sockets[1].sendUpdate(5, 1e6);
  await vi.advanceTimersByTimeAsync(100);
  await fixture.startCall("cancel");
  slow.sendUpdate(6, 1e6, createInclusion(1, 6), createInclusion(2, 6));
  expect([slow.tags, sockets[1].tags, slow.isClosed]).toEqual([[1, 2], [1], false]);
  slow.sendUpdate(8, 1e6);
  expect(sockets.map(({ isClosed }) => isClosed)).toEqual([true, false]);
  expect(fixture.submissions.map(({ state }) => state.status)).toEqual(["final", "final", "pending"]);
});

test.each([
  ["is as late", { block_delay_ms: 700 }],
  ["is a whole interval late", { block_delay_ms: 250 }],
  ["claims nothing", {}],
  ["is stale", { block_delay_ms: 0, stale: true }],
  ["invents a height", { block_delay_ms: 900, height: 1000 }],
  ["serves another exchange", { block_delay_ms: 0, genesis_hash: "00" }],
])("a slow node stays selected if the other %s, and a repeated request costs nothing", async (_name, status) => {
  const urls = stubStatuses({ block_delay_ms: 900 }, status);
  const slow = await new Fixture().connect();
  await requestComparison(slow);
  await requestComparison(slow);
  expect([sockets.length, urls.length]).toEqual([1, 4]);
});
