import { once } from "node:events";
import { expect, onTestFinished, test, vi } from "vitest";
import {
  controlLongTimeouts,
  createClient,
  createErrorBody,
  CUSTODY_ADDRESS,
  type FakeNode,
  LONG_TIMEOUT_MS,
  type ReceivedRequest,
  startFakeNode,
} from "./fake-node.js";

const trade = { id: "1", market: "KAL/COIN", timestamp_ms: 0, price: "4.000", quantity: "1.00" };

async function readNext<T>(iterator: AsyncIterator<T>): Promise<T> {
  return (await iterator.next()).value;
}

test.each<[string, (subscription: ReceivedRequest) => void]>([
  ["disconnects", ({ socket }) => socket.terminate()],
  ["starts to sync", ({ sendMessage }) => sendMessage("error", 0, { error: createErrorBody(503, "syncing") })],
  ["skips blocks", ({ sendMessage }) => sendMessage("error", 0, { error: createErrorBody(410, "cursor_expired") })],
  ["sends text that is not JSON", ({ socket }) => socket.send("<html>")],
  ["becomes silent", () => undefined],
])("a stream resumes from its cursor on the next node if the first %s", async (description, injectFault) => {
  const expireTimeouts = controlLongTimeouts();
  const nodes = [await startFakeNode(), await startFakeNode()];
  const events = createClient(nodes, { streamIdleTimeoutMs: LONG_TIMEOUT_MS }).watchTrades("kal/coin");
  const firstEvent = readNext(events);
  const first = await nodes[0].receiveStreamRequest();
  first.sendMessage("update", 8, { trades: [trade] });
  expect(await firstEvent).toMatchObject({ type: "update", height: 8, items: [{ id: "1", amount: "1.00" }] });

  injectFault(first);
  if (description === "becomes silent") expireTimeouts();
  const second = await nodes[1].receiveStreamRequest();
  expect(second.request).toEqual({ type: "subscribe", topic: "trades:KAL/COIN", cursor: "8:hash" });
  second.sendMessage("snapshot", 8, { topic: "status", status: { state: "live" } });
  second.sendMessage("rollback", 7);
  expect(await readNext(events)).toEqual({ type: "rollback", items: [], height: 7, finalHeight: 5, cursor: "7:hash" });
});

test("a stream is connecting until its first message", async () => {
  const node = await startFakeNode();
  const { stream } = createClient([node]);
  const firstMessage = readNext(stream.followTopic("blocks"));
  const { sendMessage } = await node.receiveStreamRequest();
  expect(stream.isConnecting).toBe(true);
  sendMessage("subscribed", 1);
  await firstMessage;
  expect(stream.isConnecting).toBe(false);
});

test("a subscription above the rate limit of the only node is repeated on the same connection", async () => {
  const node = await startFakeNode();
  const firstMessage = readNext(createClient([node]).stream.followTopic("blocks"));
  const refused = await node.receiveStreamRequest();
  refused.sendMessage("error", 0, { error: createErrorBody(429, "rate_limited") });
  const repeated = await node.receiveStreamRequest();
  expect(repeated.request).toEqual(refused.request);
  expect(repeated.socket).toBe(refused.socket);
  repeated.sendMessage("subscribed", 1);
  expect(await firstMessage).toMatchObject({ type: "subscribed" });
});

test("with several nodes, a topic that exceeds the rate limit does not close a connection that has others", async () => {
  const nodes = [await startFakeNode(), await startFakeNode()];
  const { stream } = createClient(nodes);
  const messages = ["blocks", "rules"].map((topic) => stream.followTopic(topic).next());
  const [accepted, refused] = [await nodes[0].receiveStreamRequest(), await nodes[0].receiveStreamRequest()];
  accepted.sendMessage("subscribed", 1);
  refused.sendMessage("error", 0, { error: createErrorBody(429, "rate_limited") });
  const repeated = await Promise.race(nodes.map((node) => node.receiveStreamRequest()));
  expect(repeated.socket === refused.socket).toBe(true);
  repeated.sendMessage("subscribed", 1);
  await Promise.all(messages);
});

test("watchBalance reads above an orphaned block, and corrects a value from the other branch of a split", async () => {
  let total = "1";
  const node = await startFakeNode(() => ({ balances: [{ asset: "KAL", total }] }));
  const balances = createClient([node]).watchBalance();
  const first = readNext(balances);
  const { sendMessage } = await node.receiveStreamRequest();
  sendMessage("update", 10);
  await first;
  sendMessage("rollback", 9);
  await readNext(balances);
  expect(node.requests.at(-1)?.search).toBe("?min_height=11");
  total = "2";
  sendMessage("progress", 14);
  expect(await readNext(balances)).toMatchObject({ total: { KAL: "2" } });
});

test("watchBalance yields a change for which the topic has no update", async () => {
  let readCount = 0;
  const node = await startFakeNode(() => ({ balances: [{ asset: "KAL", total: ++readCount < 3 ? "1" : "2" }] }));
  const balances = createClient([node]).watchBalance();
  const first = readNext(balances);
  const { sendMessage } = await node.receiveStreamRequest();
  sendMessage("subscribed", 10);
  await first;
  for (const height of [14, 18]) sendMessage("progress", height);
  expect(await readNext(balances)).toMatchObject({ total: { KAL: "2" } });
});

test("a cursor that every node refuses ends the stream with an error instead of skipping blocks", async () => {
  const nodes = [await startFakeNode(), await startFakeNode()];
  const result = readNext(createClient(nodes).watchBlocks({ cursor: "1:hash" }));
  for (const node of nodes) {
    (await node.receiveStreamRequest()).sendMessage("error", 0, { error: createErrorBody(410, "cursor_expired") });
  }
  await expect(result).rejects.toMatchObject({ code: "cursor_expired" });
});

test.each([1, 3])("a cursor far above the head of %i current nodes ends the stream", async (nodeCount) => {
  const nodes = await Promise.all(
    Array.from({ length: nodeCount }, () => startFakeNode(() => ({ state: "live", height: 100 }))),
  );
  const result = readNext(createClient(nodes).watchBlocks({ cursor: "121:hash" }));
  for (const node of nodes) {
    (await node.receiveStreamRequest(true)).sendMessage("snapshot", 100, { status: { state: "live", height: 100 } });
    (await node.receiveStreamRequest()).sendMessage("error", 0, { error: createErrorBody(503, "behind") });
  }
  await expect(result).rejects.toMatchObject({ code: "cursor_expired" });
});

test.each([
  [120, false],
  [1000, true],
])("cursor %i is kept if the node at block 100 is stale: %s", async (height, stale) => {
  const node = await startFakeNode(() => ({ state: "live", height: 100, stale }));
  const result = readNext(createClient([node]).watchTrades("kal/coin", { cursor: `${height}:hash` }));
  for (let index = 0; index < 2; index++) {
    const status = { state: "live", height: 100, stale };
    (await node.receiveStreamRequest(true)).sendMessage("snapshot", 100, { status });
    (await node.receiveStreamRequest()).sendMessage("error", 0, { error: createErrorBody(503, "behind") });
  }
  const { request, sendMessage } = await node.receiveStreamRequest();
  sendMessage("update", height + 1, { trades: [trade] });
  expect([request.cursor, (await result).height]).toEqual([`${height}:hash`, height + 1]);
});

test("a book applies updates in numeric price order and is replaced after a rollback", async () => {
  const node = await startFakeNode();
  const books = createClient([node]).watchOrderBook("KAL/COIN");
  const snapshot = readNext(books);
  const { sendMessage } = await node.receiveStreamRequest();
  const parseLevels = (text: string): string[][] => text.split(" ").map((level) => level.split("x"));
  const parseBook = (bids: string, asks: string): object => ({ bids: parseLevels(bids), asks: parseLevels(asks) });
  sendMessage("snapshot", 5, { book: parseBook("9.000x1.00 8.000x2.00", "100.000x3.00") });
  sendMessage("update", 6, { book: parseBook("8.000x0.00 10.000x4.00", "100.000x0.10 20.000x5.00") });
  sendMessage("rollback", 5);
  sendMessage("snapshot", 7, { book: parseBook("7.000x1.00", "30.000x1.00") });

  expect(await snapshot).toMatchObject({ nonce: 5, ...parseBook("9.000x1.00 8.000x2.00", "100.000x3.00") });
  expect(await readNext(books)).toMatchObject(parseBook("10.000x4.00 9.000x1.00", "20.000x5.00 100.000x0.10"));
  expect(await readNext(books)).toMatchObject({ nonce: 7, ...parseBook("7.000x1.00", "30.000x1.00") });
});

test("a book subscribes again when the node skips blocks", async () => {
  const node = await startFakeNode();
  void createClient([node]).watchOrderBook("KAL/COIN").next();
  (await node.receiveStreamRequest()).sendMessage("error", 0, { error: createErrorBody(410, "cursor_expired") });
  expect((await node.receiveStreamRequest()).request).toEqual({ type: "subscribe", topic: "book:KAL/COIN" });
});

test("different topics share a socket, and two readers of one topic do not", async () => {
  const node = await startFakeNode();
  const client = createClient([node]);
  const subscriptions: ReceivedRequest[] = [];
  for (const events of [client.watchBlocks(), client.watchOrders(), client.watchMyTrades()]) {
    void events.next();
    subscriptions.push(await node.receiveStreamRequest());
  }
  expect(subscriptions.map(({ socket }) => socket === subscriptions[0].socket)).toEqual([true, true, false]);
});

test.each(["abort", "close"])("%s ends a waiting iteration and closes the socket", async (action) => {
  const node = await startFakeNode();
  const [client, controller] = [createClient([node]), new AbortController()];
  const result = client.watchBlocks({ signal: controller.signal }).next();
  const { socket } = await node.receiveStreamRequest();
  if (action === "abort") controller.abort();
  else client.close();
  expect(await result).toEqual({ done: true });
  await once(socket, "close");
});

test("a reader that falls behind gets the buffered events and then an error", async () => {
  const node = await startFakeNode();
  const events = createClient([node]).watchBlocks();
  void events.next();
  const { sendMessage, socket } = await node.receiveStreamRequest();
  for (let height = 0; height < 5000; height++) sendMessage("update", height);
  await once(socket, "close");
  const heights: number[] = [];
  const readAll = async (): Promise<void> => {
    for await (const event of events) heights.push(event.height);
  };
  await expect(readAll()).rejects.toThrow(/4096 unread messages/);
  expect(heights.length).toBeGreaterThan(4000);
  expect(heights).toEqual(heights.map((_, index) => index + 1));
});

test("a stream subscribes on no node that contradicts custodyAddress, also if an earlier check has passed", async () => {
  const nodes = [await startFakeNode(), await startFakeNode()];
  const client = createClient(nodes, { custodyAddress: CUSTODY_ADDRESS });
  await client.loadNetwork();
  nodes[0].network.custody_address = "other";
  const result = readNext(client.watchBlocks());
  const requests = nodes.map(async (node, index) => ({ index, ...(await node.receiveStreamRequest()) }));
  const { index, socket } = await Promise.race(requests);
  expect(index).toBe(1);
  nodes[1].network.custody_address = "other";
  socket.terminate();
  await expect(result).rejects.toMatchObject({ name: "BadRequest" });
});

test("a stream subscribes on no stale node while another is current", async () => {
  const nodes = [await startFakeNode(), await startFakeNode()];
  // These answers cannot miss the timeout of a probe.
  const spy = vi
    .spyOn(globalThis, "fetch")
    .mockImplementation(async (url) =>
      Response.json({ state: "live", stale: String(url).startsWith(`${nodes[0].url}/`) }),
    );
  onTestFinished(() => spy.mockRestore());
  void createClient(nodes).watchBlocks().next();
  expect(await Promise.race(nodes.map((node, index) => node.receiveStreamRequest().then(() => index)))).toBe(1);
});

test.each([1, 2])("with %i listed nodes, a book is stale for as long as its node is", async (nodeCount) => {
  const nodes = [await startFakeNode(() => ({ state: "live", stale: true })), await startFakeNode()];
  const books = createClient(nodes.slice(0, nodeCount)).watchOrderBook("KAL/COIN");
  const first = readNext(books);
  const status = await nodes[0].receiveStreamRequest(true);
  const { sendMessage } = await nodes[0].receiveStreamRequest();
  // A node can send the book before the status.
  sendMessage("snapshot", 5, { book: { bids: [], asks: [["2.000", "1.00"]] } });
  expect(await first).toMatchObject({ nonce: 5, stale: true });
  sendMessage("progress", 30);
  status.sendMessage("snapshot", 30, { status: { state: "live" } });
  const { asks, nonce, stale } = await readNext(books);
  expect([asks, nonce, stale]).toEqual([[["2.000", "1.00"]], 30, undefined]);
  status.sendMessage("snapshot", 30, { status: { state: "live", stale: true } });
  expect(await readNext(books)).toMatchObject({ nonce: 30, stale: true });
});

test("an event of the only node is stale if that node is", async () => {
  const node = await startFakeNode(() => ({ state: "live", stale: true }));
  const first = readNext(createClient([node]).watchTrades("KAL/COIN"));
  (await node.receiveStreamRequest()).sendMessage("update", 8, { trades: [trade] });
  expect(await first).toMatchObject({ height: 8, stale: true });
});

test.each([createErrorBody(410, "cursor_expired"), createErrorBody(503, "overloaded")])(
  "after $code from a live node, a stream passes a stale node and reaches the third",
  async (error) => {
    const nodes = [await startFakeNode(), await startFakeNode(), await startFakeNode()];
    // The first node is the only replacement that a probe finds, until the stream has left the second.
    const probeCounts = [0, 0, 0];
    const spy = vi.spyOn(globalThis, "fetch").mockImplementation(async (url) => {
      const index = nodes.findIndex((node) => String(url).startsWith(`${node.url}/`));
      probeCounts[index]++;
      return Response.json({ state: "live", stale: index > 0 && probeCounts[index] <= probeCounts[1] });
    });
    onTestFinished(() => spy.mockRestore());
    void createClient(nodes).watchBlocks({ cursor: "1:hash" }).next();
    (await nodes[0].receiveStreamRequest()).sendMessage("error", 0, { error });
    expect(await Promise.race(nodes.map((node, index) => node.receiveStreamRequest().then(() => index)))).toBe(2);
  },
);

/** Answers the status requests of the first node with status 429, without a socket that could miss a probe's timeout. */
function limitStatusRate(nodes: FakeNode[], otherStatus: object = { state: "live" }): void {
  const fetchFromNode = fetch;
  const spy = vi.spyOn(globalThis, "fetch").mockImplementation(async (url, init) => {
    if (!String(url).endsWith("/v1/status")) return fetchFromNode(url, init);
    if (!String(url).startsWith(`${nodes[0].url}/`)) return Response.json(otherStatus);
    return Response.json(createErrorBody(429, "rate_limited"), { status: 429 });
  });
  onTestFinished(() => spy.mockRestore());
}

test.each([1, 2])("with %i listed nodes, a book is stale until a rate-limited node sends its status", async (count) => {
  const nodes = [await startFakeNode(), await startFakeNode()];
  limitStatusRate(nodes, { state: "live", stale: true });
  const books = createClient(nodes.slice(0, count)).watchOrderBook("KAL/COIN");
  const first = readNext(books);
  const status = await nodes[0].receiveStreamRequest(true);
  (await nodes[0].receiveStreamRequest()).sendMessage("snapshot", 5, { book: { bids: [], asks: [] } });
  expect(await first).toMatchObject({ nonce: 5, stale: true });
  status.sendMessage("snapshot", 5, { status: { state: "live" } });
  expect((await readNext(books)).stale).toBeUndefined();
});

test("a stream subscribes on no node that rate limits its status while another is current", async () => {
  const nodes = [await startFakeNode(), await startFakeNode()];
  limitStatusRate(nodes);
  void createClient(nodes).watchBlocks().next();
  expect(await Promise.race(nodes.map((node, index) => node.receiveStreamRequest().then(() => index)))).toBe(1);
});

test.each(["reconnection", "cursor_expired"])("a book from before a %s is not yielded as current", async (cause) => {
  const node = await startFakeNode(() => ({ state: "live", stale: true }));
  const books = createClient([node]).watchOrderBook("KAL/COIN");
  const first = readNext(books);
  let status = await node.receiveStreamRequest(true);
  const { sendMessage, socket } = await node.receiveStreamRequest();
  sendMessage("snapshot", 5, { book: { bids: [], asks: [["2.000", "1.00"]] } });
  expect(await first).toMatchObject({ nonce: 5, stale: true });
  if (cause === "reconnection") {
    socket.terminate();
    status = await node.receiveStreamRequest(true);
  } else {
    sendMessage("error", 0, { error: createErrorBody(410, cause) });
  }
  const repeated = await node.receiveStreamRequest();
  status.sendMessage("snapshot", 30, { status: { state: "live" } });
  repeated.sendMessage("subscribed", 30);
  repeated.sendMessage("snapshot", 30, { book: { bids: [], asks: [] } });
  expect(await readNext(books)).toMatchObject({ nonce: 30, asks: [] });
});
