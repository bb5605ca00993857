import { expect, onTestFinished, test, vi } from "vitest";
import { BadRequest, ClientClosed, computePayoutId, generateKey, NetworkError, PublicClient } from "../src/index.js";
import { CHAIN_ID, FakeLedger } from "./fake-ledger.js";
import {
  controlLongTimeouts,
  createClient,
  createErrorBody,
  LONG_TIMEOUT_MS,
  type RequestHandler,
  startFakeNode,
} from "./fake-node.js";
import { Fixture } from "./submission-fixture.js";

test.each<[string, RequestHandler]>([
  ["is syncing", () => createErrorBody(503, "syncing")],
  ["is stale", () => ({ height: 3, stale: true })],
  ["limits the rate", () => createErrorBody(429, "rate_limited")],
  ["is behind a misconfigured proxy", () => ({ status: 404 })],
  ["never answers", () => new Promise(() => undefined)],
])("reads move to the next node, and stay there, if the first %s", async (description, handleRequest) => {
  const expireTimeouts = controlLongTimeouts();
  const nodes = [
    await startFakeNode((url, body) => {
      if (description === "never answers" && url.pathname === "/v1/limit") expireTimeouts();
      return handleRequest(url, body);
    }),
    // No probe may end a slow read: either both nodes pass it, or neither does.
    await startFakeNode(({ pathname }) =>
      pathname !== "/v1/status" ? { height: 7 } : description === "limits the rate" ? { state: "live" } : {},
    ),
  ];
  const { api } = createClient(nodes, { timeoutMs: LONG_TIMEOUT_MS });
  expect([await api.getLimit(), await api.getLimit()]).toEqual([{ height: 7 }, { height: 7 }]);
  const readCounts = nodes.map(({ requests }) => requests.filter(({ pathname }) => pathname === "/v1/limit").length);
  expect(readCounts).toEqual([1, 2]);
});

test("a stale response is returned, with its flag, if no node has a current one", async () => {
  const staleResponse = { height: 3, stale: true };
  const nodes = [await startFakeNode(() => staleResponse), await startFakeNode(() => createErrorBody(503, "syncing"))];
  expect(await createClient(nodes).api.getStatus()).toEqual(staleResponse);
});

test("an invalid request is not repeated on another node", async () => {
  const nodes = [await startFakeNode(() => createErrorBody(400, "invalid_request")), await startFakeNode()];
  await expect(createClient(nodes).api.getLimit()).rejects.toMatchObject({ status: 400, code: "invalid_request" });
  expect(nodes[1].requests.filter(({ pathname }) => pathname !== "/v1/status")).toEqual([]);
});

test("if every node fails, the error has the cause of each", async () => {
  const nodes = await Promise.all(["syncing", "behind"].map((code) => startFakeNode(() => createErrorBody(503, code))));
  const result = createClient(nodes).api.getLimit();
  await expect(result).rejects.toThrow(NetworkError);
  await expect(result).rejects.toThrow(/detail of syncing.*detail of behind/);
});

test("an id stays one path segment", async () => {
  const node = await startFakeNode(() => createErrorBody(404, "not_found"));
  expect(await createClient([node]).api.findPayout("../status?x#")).toBeUndefined();
  expect(node.requests[0].pathname).toBe("/v1/payouts/..%2Fstatus%3Fx%23");
});

test("a node that reports another custody address than the pinned one gets no deposit", async () => {
  const node = await startFakeNode();
  const client = createClient([node], { custodyAddress: generateKey().address });
  await expect(client.deposit("COIN", "1")).rejects.toThrow(/reports custody address/);
  expect(node.requests).toEqual([]);
});

test("no read is answered by a node that contradicts the pinned custody address", async () => {
  const nodes = [await startFakeNode(() => ({ height: 3 })), await startFakeNode(() => ({ height: 7 }))];
  const custodyAddress = (nodes[1].network.custody_address = generateKey().address);
  await expect(createClient([nodes[0]], { custodyAddress }).api.getLimit()).rejects.toThrow(BadRequest);
  expect(await createClient(nodes, { custodyAddress }).api.getLimit()).toEqual({ height: 7 });
});

test("a period that a node has pruned is read from the next node, or refused", async () => {
  const pruned = await startFakeNode(() => ({ items: [], history: { pruned_until_ms: 50 } }));
  const complete = await startFakeNode(() => ({ items: [{ id: "1", timestamp_ms: 50 }], history: {} }));
  await expect(createClient([pruned]).fetchMyTrades(null, 50)).rejects.toThrow("has pruned");
  await expect(createClient([pruned]).fetchMyTrades(null, null, null, { until: 60 })).rejects.toThrow("has pruned");
  expect(await createClient([pruned]).fetchMyTrades(null, 51)).toEqual([]);
  expect(await createClient([pruned, complete]).fetchMyTrades(null, 50)).toHaveLength(1);
});

test("a list without a period says so if it would continue into pruned records", async () => {
  const fill = { id: "1", market: "KAL/COIN", side: "buy", quantity: "1", value: "4", height: 9, timestamp_ms: 60 };
  const node = await startFakeNode(({ pathname }) => ({
    height: 9,
    items: pathname.endsWith("/fills") ? [fill] : [],
    history: { pruned_until_ms: 50 },
  }));
  const client = createClient([node]);
  const lists = [client.fetchMyTrades(), client.fetchMyTrades(null, null, 2, { until: 70 }), client.fetchLedger("KAL")];
  lists.push(client.fetchClosedOrders() as never, client.fetchTrades("KAL/COIN") as never);
  for (const list of await Promise.all(lists)) expect(list.prunedUntil).toBe(50);
  for (const list of [
    await client.fetchMyTrades(null, null, 1),
    await client.fetchMyTrades(null, 51),
    await client.fetchLedger("KAL", null, 1),
  ]) {
    expect([list.length, list.prunedUntil]).toEqual([1, undefined]);
  }
  expect((await client.fetchMyTrades(null, null, 1)).truncated).toBe(true);
  expect((await client.fetchMyTrades(null, 51)).truncated).toBeUndefined();
});

test.each([true, undefined])("every read passes on the mark stale=%s", async (stale) => {
  const ticker = { market: "KAL/COIN", timestamp_ms: 1 };
  const order = { id: "1", market: "KAL/COIN", filled: "0" };
  const node = await startFakeNode(({ pathname }) => {
    return { stale, items: pathname === "/v1/tickers" ? [ticker] : [], balances: [], order };
  });
  const client = createClient([node]);
  const results = await Promise.all([
    client.fetchBalance(),
    client.fetchOrderBook("KAL/COIN"),
    client.fetchTicker("KAL/COIN"),
    client.fetchTrades("KAL/COIN"),
    client.fetchOHLCV("KAL/COIN"),
    client.fetchOrder("1"),
    client.fetchOpenOrders(),
    client.fetchClosedOrders(),
    client.fetchMyTrades(),
    client.fetchDeposits(),
    client.fetchWithdrawals(),
    client.fetchLedger(),
  ]);
  expect(results.map((result) => result.stale)).toEqual(results.map(() => stale));
});

test("a ticker says that its node lacks blocks", async () => {
  const page = { items: [{ market: "KAL/COIN", timestamp_ms: 1 }], history: { complete: false } };
  const client = createClient([await startFakeNode(() => page)]);
  expect((await client.fetchTicker("KAL/COIN")).incomplete).toBe(true);
  page.history.complete = true;
  expect(await client.fetchTicker("KAL/COIN")).not.toHaveProperty("incomplete");
});

test("fetchOpenOrders has an order that was replaced between two pages", async () => {
  let requestCount = 0;
  const node = await startFakeNode(({ searchParams }) => {
    const ids = requestCount++ === 0 ? ["2", "1"] : ["1", "2"];
    const isFirstPage = !searchParams.has("cursor");
    const items = requestCount === 2 ? [] : [{ id: ids[isFirstPage ? 0 : 1] }];
    return { items, block_hash: ids.join(), next_cursor: isFirstPage ? "next" : undefined };
  });
  expect(await createClient([node]).fetchOpenOrders()).toMatchObject([{ id: "1" }, { id: "2" }]);
});

test("waitForWithdrawal throws if a final block has rejected the withdrawal", async () => {
  const rejection = {
    final: true,
    transaction_id: "ab".repeat(32),
    operation_index: 0,
    reason: { code: "insufficient_balance" },
  };
  const node = await startFakeNode(({ pathname }) =>
    pathname.endsWith("/rejections") ? { items: [rejection] } : createErrorBody(404, "not_found"),
  );
  const id = computePayoutId(CHAIN_ID, rejection.transaction_id, 0);
  await expect(createClient([node]).waitForWithdrawal(id)).rejects.toMatchObject({ code: "insufficient_balance" });
});

test("a record without a custody address is not resumed on another chain", async () => {
  const { record } = await new Fixture().signPayment();
  const node = await startFakeNode();
  Object.assign(node.network, { chain_id: "other" });
  await expect(createClient([node]).resumeSubmission(record).waitUntilFinal()).rejects.toThrow("has chain other");
  expect(node.requests).toEqual([]);
});

test("a closed client refuses calls", async () => {
  const client = createClient([await startFakeNode()]);
  client.close();
  await expect(client.fetchBalance()).rejects.toThrow(ClientClosed);
});

test.each([[[]], [["localhost:8700"]], [["http://"]]])("the node URLs %j are refused", (urls) => {
  expect(() => new PublicClient({ urls })).toThrow(BadRequest);
});

test("a read leaves paused nodes for a live one without waiting for its timeout", async () => {
  const startPausedNode = () => startFakeNode(() => new Promise(() => undefined));
  const nodes = [await startPausedNode(), await startPausedNode(), await startFakeNode(() => ({ state: "live" }))];
  expect(await createClient(nodes, { timeoutMs: 3_600_000 }).api.getLimit()).toEqual({ state: "live" });
  expect(nodes[1].requests.filter(({ pathname }) => pathname !== "/v1/status")).toEqual([]);
});

test("a slow read stays with a node that answers its probes", async () => {
  let finishRead = (): void => undefined;
  const slowNode = await startFakeNode(({ pathname }) => {
    if (pathname === "/v1/limit") return new Promise((resolve) => (finishRead = () => resolve({ height: 1 })));
    if (slowNode.requests.length > 2) finishRead();
    return { state: "live" };
  });
  const nodes = [slowNode, await startFakeNode(() => ({ state: "live" }))];
  expect(await createClient(nodes).api.getLimit()).toEqual({ height: 1 });
});

test("concurrent reads of busy nodes have one unanswered probe of each", async () => {
  let finishReads = (): void => undefined;
  const finished = new Promise<void>((resolve) => (finishReads = resolve));
  const startBusyNode = () => startFakeNode(() => finished.then(() => ({ state: "live" })));
  const nodes = [await startBusyNode(), await startBusyNode()];
  const countProbes = () =>
    nodes.map(({ requests }) => requests.filter(({ pathname }) => pathname === "/v1/status").length);
  const { api } = createClient(nodes, { timeoutMs: LONG_TIMEOUT_MS });
  const reads = [api.getLimit(), api.getLimit(), api.getLimit()];
  await vi.waitUntil(() => countProbes()[1] > 0, { timeout: 20_000 });
  expect(countProbes()).toEqual([1, 1]);
  finishReads();
  await Promise.all(reads);
});

test("a stream leaves a paused node without waiting for its idle timeout", async () => {
  const nodes = [
    await startFakeNode(() => new Promise(() => undefined)),
    await startFakeNode(() => ({ state: "live" })),
  ];
  void createClient(nodes, { streamIdleTimeoutMs: 3_600_000 }).watchBlocks({ cursor: "5:hash" }).next();
  expect((await nodes[1].receiveStreamRequest()).request.cursor).toBe("5:hash");
});

test("a stream does not probe a node that pushes a live status with each block", async () => {
  const nodes = [await startFakeNode(), await startFakeNode()];
  vi.useFakeTimers({ toFake: ["setTimeout", "clearTimeout"] });
  onTestFinished(() => void vi.useRealTimers());
  const sendRequest = vi.spyOn(globalThis, "fetch");
  const messages = createClient(nodes).stream.followTopic("status");
  let message = messages.next();
  const { sendMessage } = await nodes[0].receiveStreamRequest(true);
  sendRequest.mockClear(); // The node is checked once before the subscription.
  for (const [height, stale] of [false, false, false, true].entries()) {
    expect(sendRequest).not.toHaveBeenCalled();
    sendMessage("snapshot", height, { status: { state: "live", stale } });
    await message;
    message = messages.next();
    vi.advanceTimersByTime(3000);
  }
  expect(sendRequest).toHaveBeenCalledOnce();
});

test("fetchStatement repeats a request that a busy node declines", async () => {
  const node = await startFakeNode(() =>
    node.requests.length < 3 ? createErrorBody(503, "overloaded") : { height: 1 },
  );
  const controller = new AbortController();
  const options = {
    signal: controller.signal,
    onProgress: () => controller.abort(new Error("the replay has started")),
  };
  await expect(createClient([node]).fetchStatement(0, 1, options)).rejects.toThrow("the replay has started");
});

test("waitForWithdrawal ends, and leaves its node, once that node has known no such payout for 202 blocks", async () => {
  let height = 1000;
  const first = await startFakeNode(({ pathname }) => {
    if (pathname === "/v1/status") return { state: "live" };
    if (!pathname.endsWith("/rejections")) return createErrorBody(404, "not_found");
    return height > 2000 ? createErrorBody(400, "endless_wait") : { items: [], height: (height += 101) };
  });
  const second = await startFakeNode(() => ({ state: "live" }));
  const client = createClient([first, second]);
  void (async () => {
    for (;;) (await first.receiveStreamRequest()).sendMessage("progress", height);
  })();
  await expect(client.waitForWithdrawal("aa")).rejects.toMatchObject({ name: "KalderaError" });
  await client.api.getLimit();
  const reads = second.requests.filter(({ pathname }) => pathname !== "/v1/status");
  expect([height, reads.at(-1)?.pathname]).toEqual([1303, "/v1/limit"]);
});

test.each([1, 3])("a call ends as unconfirmed if its %i nodes have halted on a theft", async (nodeCount) => {
  const handleRequest: RequestHandler = ({ pathname }, body) => {
    if (pathname === "/v1/status") return { state: "halted", stale: true, halt: { transaction_id: "aa" } };
    if (!body) return new FakeLedger().getLedgerAccount("");
    // This ends a call that would repeat its submission for ever.
    if (++submissionCount > 200) client.close();
    return (async function* () {
      yield { height: 5, stale: true };
    })();
  };
  let submissionCount = 0;
  const client = createClient(await Promise.all(Array.from({ length: nodeCount }, () => startFakeNode(handleRequest))));
  for (const call of [
    () => client.withdraw("COIN", "5"),
    () => client.cancelAllOrders(),
    () => client.waitUntilFinal(),
  ]) {
    await expect(call()).rejects.toMatchObject({ name: "OutcomeUnknown" });
  }
});

test("a node that cannot rule out a record stops neither a cancel nor the search for a rejection", async () => {
  const rejection = { final: true, transaction_id: "ab".repeat(32), operation_index: 0, reason: {} };
  const node = await startFakeNode(({ pathname }) => {
    if (pathname.startsWith("/v1/ledger/")) return new FakeLedger().getLedgerAccount("");
    if (pathname.endsWith("/rejections")) return { items: [rejection] };
    return node.requests.length > 20
      ? createErrorBody(400, "endless_wait")
      : createErrorBody(503, "history_unavailable");
  });
  const client = createClient([node], { beforeSubmit: () => Promise.reject(new Error("it is signed")) });
  await expect(client.cancelOrder("7", "KAL/COIN")).rejects.toThrow("it is signed");
  const id = computePayoutId(CHAIN_ID, rejection.transaction_id, 0);
  await expect(client.waitForWithdrawal(id)).rejects.toMatchObject({ name: "OperationRejected" });
});

test.each([
  [true, {}, { status: "canceled" }],
  [true, { order: { closed: { height: 50 } } }, { name: "OrderNotFound" }], // CLIENT-196
  [true, { stale: true }, { name: "OrderNotFound", message: expect.stringContaining("since block 50") }],
  [true, createErrorBody(404, "not_found"), { name: "OrderNotFound", message: expect.stringContaining("pruned") }],
  [false, {}, { name: "OrderNotFound" }],
])(
  "fetchOrder of an order that the first node lacks, pruned: %s, while the second adds %j",
  async (pruned, fields, expected) => {
    const closed = { height: 49, timestamp_ms: 1 };
    const order = { id: "7", market: "KAL/COIN", status: "cancelled", quantity: "1.00", filled: "0.00", closed };
    const first = await startFakeNode(({ pathname }) =>
      pathname === "/v1/status"
        ? { state: "live", history: { pruned, retained_from: 50 } }
        : createErrorBody(404, "not_found"),
    );
    const second = await startFakeNode(({ pathname }) =>
      pathname === "/v1/status" ? { state: "live" } : { order, ...fields },
    );
    expect(
      await createClient([first, second])
        .fetchOrder("7")
        .catch((error: unknown) => error),
    ).toMatchObject(expected);
  },
);

test.each([
  [1e9, false, true],
  [120, false, false],
  [1e9, true, false],
])("without signed headers, a claim of height %i beside stale=%s is dropped: %s", async (height, stale, isDropped) => {
  const node = await startFakeNode(({ pathname, searchParams }) => {
    if (pathname === "/v1/status") return { state: "live", height: 100, final_height: 98, stale };
    return Number(searchParams.get("min_height")) > 100 ? createErrorBody(503, "behind") : { height: 100 };
  });
  const { api } = createClient([node]);
  api.heightMin = api.finalCallHeight = height;
  const [{ status }] = await Promise.allSettled([api.getLimit()]);
  expect([status, api.heightMin]).toEqual(isDropped ? ["fulfilled", 100] : ["rejected", height]);
});
