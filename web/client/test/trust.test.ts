// What a node can and cannot change by lying about its network, its height or the time.

import { concatBytes } from "@noble/hashes/utils.js";
import { base64, hex } from "@scure/base";
import { expect, onTestFinished, test, vi } from "vitest";
import { generateKey, parseAddress, type PrivateKey, TradingClient, type TradingClientOptions } from "../src/index.js";
import { ByteReader, computeDigest, encodeBytes, encodeUint } from "../src/ledger/codec.js";
import { CHAIN_ID, FakeLedger } from "./fake-ledger.js";
import { CATALOG, createErrorBody, CUSTODY_ADDRESS, MARKET } from "./fake-node.js";

const NOW_MS = 1_800_000_000_000;
const DAY_MS = 86_400_000;
const [producer, signer] = [generateKey(), generateKey()];
const DESCRIPTOR = concatBytes(
  encodeBytes(CHAIN_ID),
  producer.publicKey,
  parseAddress(CUSTODY_ADDRESS),
  new Uint8Array(1 + 32), // The start height and the genesis hash.
  ...[2, "COIN", 3, 1, 1000, "KAL", 2, 0, 0, 1, 1, 0, 4, 5, 10, 1000, 4000, 1].map((field) =>
    typeof field === "string" ? encodeBytes(field) : encodeUint(field),
  ),
);
const NETWORK_ID = hex.encode(computeDigest("kaldera/network", "", DESCRIPTOR));

/** An intervalMs of 0 selects version 1. */
function signHeader(height: number, timestampMs = NOW_MS, intervalMs = 3000, key: PrivateKey = producer): string {
  const hash = new Uint8Array(32);
  const fields = [timestampMs, 0, ...(intervalMs ? [intervalMs] : [])].map(encodeUint);
  const header = concatBytes(Uint8Array.of(intervalMs ? 2 : 1), encodeUint(height), hash, ...fields, hash);
  return base64.encode(concatBytes(header, key.signDigest(computeDigest("ledger/block", CHAIN_ID, header))));
}

/** Answers every request of the test in place of fetch. It claims height 1e9, and includes each transaction in it. */
class LyingNode {
  inclusionHeight = 1e9;
  head: string | undefined = signHeader(100);
  /** The head on the lines of a submission. */
  lineHead: string | undefined;
  readonly network = {
    chain_id: "other",
    custody_address: CUSTODY_ADDRESS,
    catalog: { ...CATALOG, assets: CATALOG.assets.map((asset) => ({ ...asset, decimals: 9 })) },
    network_id: NETWORK_ID,
    descriptor: base64.encode(DESCRIPTOR),
    parameters: { rules_version: "5" },
    height: 1e9,
    block_interval_ms: 1,
  };
  receipt: object = {};
  /** Replaces fields of each operation's outcome. */
  operation: object = {};
  readonly readHeights: number[] = [];
  readonly submitted: string[] = [];

  constructor() {
    vi.useFakeTimers({ toFake: ["Date"], now: NOW_MS });
    vi.stubGlobal("fetch", async (target: string, init?: RequestInit) => {
      const body = await this.#answerRequest(new URL(target), init?.body as string | undefined);
      const headers: Record<string, string> = this.head ? { "Kaldera-Head": this.head } : {};
      return new Response(`${JSON.stringify(body)}\n`, { headers, status: (body as Response).status ?? 200 });
    });
    onTestFinished(() => void vi.useRealTimers().unstubAllGlobals());
  }

  createClient(options: Partial<TradingClientOptions> = { networkId: NETWORK_ID }): TradingClient {
    const client = new TradingClient({ urls: ["https://node.example"], signer, pollIntervalMs: 1, ...options });
    onTestFinished(() => client.close());
    return client;
  }

  /** Decodes the last transaction, which must have no anchor, up to its first payload. */
  decodeSubmitted(): { expiryHeight: number; expiryTimeMs?: number; payload: Uint8Array } {
    const reader = new ByteReader(base64.decode(this.submitted.at(-1) as string));
    reader.readFixed(2 + CHAIN_ID.length + 20 + 3);
    const expiryHeight = reader.readNumber();
    const expiryTimeMs = reader.readByte() === 2 ? reader.readNumber() : undefined;
    reader.readFixed(2);
    return { expiryHeight, expiryTimeMs, payload: reader.readBytes() };
  }

  async #answerRequest({ pathname, searchParams }: URL, body?: string): Promise<object> {
    if (pathname === "/v1/network") return this.network;
    if (pathname === "/v1/markets") return { items: [MARKET] };
    if (pathname.endsWith("/receipt")) return this.receipt;
    if (pathname.startsWith("/v1/ledger/")) return { ...(await new FakeLedger().getLedgerAccount("")), height: 1e9 };
    if (pathname.startsWith("/v1/accounts/")) this.readHeights.push(Number(searchParams.get("min_height")));
    if (!body) return { state: "live", height: 100 };
    const { transactions } = JSON.parse(body);
    this.submitted.push(...transactions);
    const [{ id }] = (await new FakeLedger().submitAndWait(transactions).next()).value.transactions;
    const payout = { id: "aa", cause: { timestamp_ms: 1 }, status: "paid", payment: { final: true } };
    const operations = [{ index: 0, status: "applied", order: { id: "1" }, payout, ...this.operation }];
    const outcome = { inclusion: { height: this.inclusionHeight, final: true }, operations };
    return { height: 1e9, head: this.lineHead, transactions: [{ id, stage: "final", done: true, outcome }] };
  }
}

type Call = (client: TradingClient) => Promise<unknown>;
const placeOrder: Call = (client) => client.createOrder("KAL/COIN", "limit", "buy", "1", "4");

test.each<[string, () => string | undefined, object]>([
  ["is honest", () => signHeader(100), { expiryHeight: 0, expiryTimeMs: NOW_MS + 600_000 }],
  ["is old", () => signHeader(1, NOW_MS - DAY_MS), { expiryHeight: 0, expiryTimeMs: NOW_MS + 600_000 }],
  ["is withheld", () => undefined, { expiryHeight: 0, expiryTimeMs: NOW_MS + 600_000 }],
  ["is forged", () => signHeader(1e9, NOW_MS + DAY_MS, 1, signer), { expiryHeight: 0, expiryTimeMs: NOW_MS + 600_000 }],
  [
    "is a day ahead",
    () => signHeader(100, NOW_MS + DAY_MS),
    { expiryHeight: 300, expiryTimeMs: NOW_MS + DAY_MS + 600_000 },
  ],
  ["has version 1", () => signHeader(100, NOW_MS, 0), { expiryHeight: 300, expiryTimeMs: undefined }],
])("a false height does not move an order's expiry if the head %s", async (_description, getHead, expected) => {
  const node = new LyingNode();
  node.head = getHead();
  await placeOrder(node.createClient());
  expect(node.decodeSubmitted()).toMatchObject(expected);
});

test.each<Call>([(client) => client.cancelOrder("1"), (client) => client.cancelAllOrders()])(
  "a cancel never expires (%#)",
  async (call) => {
    const node = new LyingNode();
    await call(node.createClient());
    expect(node.decodeSubmitted()).toMatchObject({ expiryHeight: 0, expiryTimeMs: undefined });
  },
);

test.each<[string, () => string, number]>([
  ["is a day ahead", () => signHeader(100, NOW_MS + DAY_MS), NOW_MS + DAY_MS + 5000],
  ["is old", () => signHeader(1, NOW_MS - DAY_MS), NOW_MS],
  ["is forged", () => signHeader(100, NOW_MS + DAY_MS, 3000, signer), NOW_MS],
])("a placement counts from the later of the clock and a signed head that %s", async (_name, getHead, startMs) => {
  const [node, readClock] = [new LyingNode(), vi.spyOn(performance, "now").mockReturnValue(0)];
  onTestFinished(() => readClock.mockRestore());
  [node.head, node.network.parameters.rules_version, node.network.block_interval_ms] = [getHead(), "6", 15_000];
  const client = node.createClient();
  await placeOrder(client);
  readClock.mockReturnValue(5000);
  await placeOrder(client);
  const suffix = concatBytes(encodeUint(startMs + 24_000), encodeUint(24_000));
  expect(hex.encode(node.decodeSubmitted().payload.slice(-suffix.length))).toBe(hex.encode(suffix));
});

const DEADLINE_CALLS: [string, Call][] = [
  ["switch", (client) => client.cancelAllOrdersAfter(60_000)],
  ["grant", (client) => client.grantTradeKey(producer.address, 60_000)],
  ["order", (client) => client.createOrder("KAL/COIN", "limit", "buy", "1", "4", { expiryTimeMs: NOW_MS + 60_000 })],
];

test.each(DEADLINE_CALLS)("no false height or interval moves the deadline of a %s", async (_name, call) => {
  const node = new LyingNode();
  node.head = signHeader(1e9, NOW_MS + DAY_MS, 1, signer);
  await call(node.createClient({ urls: ["https://node.example", "https://second.example"] }));
  const expected = concatBytes(...[1, 13, NOW_MS + 60_000, 60_000].map(encodeUint));
  expect(node.decodeSubmitted().payload.subarray(0, expected.length)).toEqual(expected);
});

test.each(DEADLINE_CALLS)("a %s with a deadline names the rules version that it needs", async (_name, call) => {
  const node = new LyingNode();
  node.network.parameters.rules_version = "4";
  await expect(call(node.createClient())).rejects.toThrow("needs rules version 5, but the network has 4");
  expect(node.submitted).toEqual([]);
});

test.each([
  ["a header of version 2", {}, () => signHeader(100), "NotSupported"],
  ["an old header of version 1", {}, () => signHeader(100, NOW_MS - DAY_MS, 0), "NotSupported"],
  ["a recent header of version 1", {}, () => signHeader(100, NOW_MS, 0), "OrderNotFound"],
  ["the option trustNodes", { trustNodes: true }, () => signHeader(100), "OrderNotFound"],
])(
  "editOrder reads the terms from a node only if its old rules are credible: %s",
  async (_name, options, getHead, name) => {
    const node = new LyingNode();
    [node.network.parameters.rules_version, node.head] = ["4", getHead()];
    const client = node.createClient({ networkId: NETWORK_ID, ...options });
    await expect(client.editOrder("7", "KAL/COIN", "limit", "buy", "1")).rejects.toMatchObject({ name });
  },
);

test("the longest duration ends at the latest time that a deadline holds", async () => {
  const durationMs = Number.MAX_SAFE_INTEGER;
  expect(await new LyingNode().createClient().createDeadline(durationMs)).toEqual({ timeMs: durationMs, durationMs });
});

test("a deadline counts from the ledger's time if the client's clock is behind", async () => {
  const [node, readClock] = [new LyingNode(), vi.spyOn(performance, "now").mockReturnValue(0)];
  onTestFinished(() => readClock.mockRestore());
  node.head = signHeader(100, NOW_MS + DAY_MS);
  const client = node.createClient();
  expect(await client.createDeadline(5)).toEqual({ timeMs: NOW_MS + DAY_MS + 5, durationMs: 5 });
  readClock.mockReturnValue(60_000);
  expect(await client.createDeadline(5)).toEqual({ timeMs: NOW_MS + DAY_MS + 60_005, durationMs: 5 });
});

test.each([
  ["signed", () => signHeader(101), 101],
  ["forged", () => signHeader(1e9, NOW_MS, 3000, signer), 100],
])("after an inclusion whose head is %s, min_height is that of a verified header", async (_name, getHead, expected) => {
  const node = new LyingNode();
  node.lineHead = getHead();
  const client = node.createClient();
  await client.api.getStatus();
  await placeOrder(client);
  await client.fetchControls();
  expect(node.readHeights).toEqual([expected]);
});

test("after a final call, min_height is above every branch that its block has replaced", async () => {
  const node = new LyingNode();
  [node.lineHead, node.inclusionHeight] = [signHeader(101), 101];
  const client = node.createClient();
  await placeOrder(client);
  await client.fetchControls();
  expect(node.readHeights).toEqual([103]);
});

test("a read is repeated if its response proves a claimed height that its content lacks", async () => {
  const node = new LyingNode();
  const client = node.createClient();
  await client.loadNetwork();
  [client.api.heightMin, node.head] = [101, signHeader(101)];
  await client.fetchControls();
  expect(node.readHeights).toEqual([100, 101]);
});

test.each([
  ["a header proves rules version 4", {}, 0, 0],
  ["only its node claims rules version 4", {}, 3000, 1],
  ["its nodes are trusted under rules version 4", { trustNodes: true }, 0, 1],
])("a payment is sent only if it can be confirmed: %s", async (_name, options, intervalMs, sentCount) => {
  const node = new LyingNode();
  [node.network.parameters.rules_version, node.head] = ["4", signHeader(100, NOW_MS, intervalMs)];
  const client = node.createClient({ networkId: NETWORK_ID, ...options });
  const withdrawal = client.submitOperations({
    kind: "withdraw",
    asset: 0,
    amount: 1000n,
    to: client.address,
    memo: "",
  });
  await (sentCount > 0 ? withdrawal : expect(withdrawal).rejects.toThrow("needs rules version 5"));
  expect(new Set(node.submitted).size).toBe(sentCount);
});

test("the chain id and the decimals come from the network id", async () => {
  const { chainId, catalog } = await new LyingNode().createClient().loadNetwork();
  expect([chainId, catalog.getAsset("COIN").decimals]).toEqual([CHAIN_ID, 3]);
});

test("a network on an EVM chain needs a network id, which fixes its tokens", async () => {
  const node = new LyingNode();
  Object.assign(node.network, { chain_id: `eip155-1337-${"ab".repeat(20)}`, network_id: undefined });
  await expect(node.createClient({}).loadNetwork()).rejects.toThrow("an EVM chain, but no network id");
});

test("a node with another descriptor than the network id's answers nothing", async () => {
  const node = new LyingNode();
  node.network.descriptor = base64.encode(DESCRIPTOR.with(40, DESCRIPTOR[40] ^ 1));
  await expect(node.createClient().fetchBalance()).rejects.toThrow(`expected ${NETWORK_ID}`);
});

test.each<Call>([
  (client) => client.withdraw("COIN", "5"),
  (client) => client.deposit("COIN", "5"),
  (client) => client.fetchDepositAddress("COIN"),
  (client) => client.transfer("KAL", "5", client.address, producer.address),
  (client) => client.submitOperations({ kind: "withdraw", asset: 0, amount: 1000n, to: client.address, memo: "" }),
  (client) => client.waitForWithdrawal("aa"),
])("a payment through a remote node needs the network id (%#)", async (call) => {
  const node = new LyingNode();
  for (const urls of [["https://node.example"], ["http://127.0.0.1:8700", "http://127.0.0.1.example"]]) {
    const client = node.createClient({ urls, custodyAddress: CUSTODY_ADDRESS });
    await expect(call(client)).rejects.toMatchObject({
      name: "BadRequest",
      message: expect.stringContaining("networkId"),
    });
  }
  expect(node.submitted).toEqual([]);
});

test("a withdrawal that a node invents is never final, and keeps its own payout id", async () => {
  const node = new LyingNode();
  const client = node.createClient();
  expect(await client.withdraw("COIN", "5")).toMatchObject({
    status: "pending",
    id: expect.stringMatching(/^\w{32}$/),
  });
  const waiting = client.waitUntilFinal();
  await vi.waitUntil(() => node.submitted.length > 2);
  client.close();
  await expect(waiting).rejects.toMatchObject({ name: "ClientClosed" });
});

test.each([
  [{ networkId: NETWORK_ID }, "receipts need rules version 5"],
  [{ networkId: NETWORK_ID, urls: ["http://127.0.0.1:8700"] }, "receipts need rules version 5"],
  [{ networkId: NETWORK_ID, trustNodes: true }, "final"],
  [{ urls: ["http://localhost:8700", "http://[::1]:8700"] }, "final"],
])("without receipts and with the options %j, a withdrawal is sent and ends as: %s", async (options, expected) => {
  const node = new LyingNode();
  node.receipt = createErrorBody(409, "no_receipt");
  const client = node.createClient(options);
  await client.withdraw("COIN", "5");
  const result = await client.waitUntilFinal().then(() => "final", String);
  expect([result, node.submitted.length]).toEqual([expect.stringContaining(expected), 1]);
});

test("a withdrawal's rejection needs a receipt although the node calls it an order's", async () => {
  const node = new LyingNode();
  node.operation = { kind: "place_order", status: "rejected", reason: { code: "insufficient_balance" } };
  node.receipt = createErrorBody(409, "no_receipt");
  await expect(node.createClient().withdraw("COIN", "5")).rejects.toThrow("may have executed");
});

test("a record for another custody account is not sent although the node names that account", async () => {
  const node = new LyingNode();
  const { record } = await node.createClient().submitOperations({ kind: "cancel_order", id: 1n });
  Object.assign(node.network, { chain_id: CHAIN_ID, custody_address: producer.address });
  const resumed = node.createClient().resumeSubmission({ ...record, custodyAddress: producer.address });
  await expect(resumed.waitUntilFinal()).rejects.toThrow("does not send it there");
});
