import { base64, hex } from "@scure/base";
import fc from "fast-check";
import { afterEach, beforeEach, describe, expect, test, vi } from "vitest";
import { NetworkError, OfflineClient, type Operation, PrivateKey, TradingClient } from "../src/index.js";
import { ByteReader, encodeUint } from "../src/ledger/codec.js";
import { readEnvelope } from "../src/ledger/transaction-reader.js";
import { waitForDelay } from "../src/node/retry.js";
import { encodeOperation } from "../src/protocol/operation.js";
import { CHAIN_ID } from "./fake-ledger.js";
import { CATALOG, CUSTODY_ADDRESS, MARKET } from "./fake-node.js";

const HEAD = 1000;
const INTERVAL_MS = 200;
const BLOCK_HASH = "ab".repeat(32);
const PERIOD_BLOCKS = 300;
const signer = new PrivateKey(new Uint8Array(32));

/** How a node differs from an honest, current one that answers at once. */
interface NodeBehavior {
  heightOffset?: number;
  /** Overrides heightOffset in /v1/status. */
  statusOffset?: number;
  /** Overrides heightOffset in a fresh read of a ledger account. */
  ledgerOffset?: number;
  refusesLedger?: boolean;
  /** Like release 4d932fe, it has no genesis_hash in its status, and every read of an account is fresh. */
  isOldRelease?: boolean;
  /** Replaces fields of every answer. */
  fields?: object;
  delayMs?: number;
  isDown?: boolean;
  refusesNetwork?: boolean;
}

const LIARS: NodeBehavior[] = [
  { heightOffset: 1e6 },
  { heightOffset: -55 },
  { heightOffset: 1e6, statusOffset: 0 },
  { heightOffset: 1e6, statusOffset: 999_900 },
  { heightOffset: 1e6, fields: { genesis_hash: "false" } },
  { fields: { block_interval_ms: 2 } },
  { fields: { block_interval_ms: 1e6 } },
  { fields: { block_interval_ms: 0 } },
  { fields: { height: String(HEAD), block_interval_ms: -1 } },
];
const SILENT = { delayMs: 1e9 };
const ABSTAINERS: NodeBehavior[] = [
  SILENT,
  { isDown: true },
  { heightOffset: -500, fields: { stale: true } },
  { heightOffset: -500, fields: { state: "syncing" } },
];
const FOREIGN = { heightOffset: -900, fields: { chain_id: "other", genesis_hash: "other", block_interval_ms: 7 } };
const USES = ["expiry", "switch", "grant", "withdrawal file", "cancel file"] as const;
type Use = (typeof USES)[number];

beforeEach(() => void vi.useFakeTimers({ toFake: ["setTimeout", "clearTimeout", "Date", "performance"] }));
afterEach(() => vi.useRealTimers().unstubAllGlobals());

/** Clients of nodes without sockets, on a chain that grows with the fake time. Node 0 is the selected one. */
class ClockFixture {
  statusCount = 0;
  /** The last measured transaction. */
  envelope: (ReturnType<typeof readEnvelope> & { hex: string }) | undefined;
  readonly client: TradingClient;
  readonly #offlineClient: OfflineClient;
  readonly #startMs = Date.now();

  constructor(
    readonly nodes: NodeBehavior[],
    custodyAddress?: string,
    readonly intervalMs = INTERVAL_MS,
  ) {
    vi.stubGlobal("fetch", (target: string, { signal }: { signal: AbortSignal }) =>
      this.#answerRequest(new URL(target), signal),
    );
    const options = { urls: nodes.map((_, index) => `http://n${index}`), custodyAddress };
    this.client = new TradingClient({ ...options, signer, beforeSubmit: ({ encoded }) => Promise.reject(encoded) });
    this.#offlineClient = new OfflineClient({ ...options, address: signer.address });
  }

  /** Returns by how many blocks the deadline of use is too late, or "refused", and how long the call took. */
  async measureDeadline(use: Use): Promise<{ offset: number | "refused"; durationMs: number }> {
    const startMs = Date.now();
    let isDone = false;
    const result = this.#computeStartHeight(use)
      .then(
        (height) => height - this.#getHead(),
        (error: unknown) => (error instanceof NetworkError ? ("refused" as const) : Promise.reject(error)),
      )
      .then((offset) => ({ offset, durationMs: Date.now() - startMs }));
    void Promise.allSettled([result]).then(() => (isDone = true));
    await vi.advanceTimersByTimeAsync(0);
    while (!isDone) await vi.advanceTimersToNextTimerAsync();
    return result;
  }

  #getHead(): number {
    return HEAD + Math.floor((Date.now() - this.#startMs) / this.intervalMs);
  }

  /** Returns the deadline in the encoded transaction, minus the period that the call asked for. */
  async #computeStartHeight(use: Use): Promise<number> {
    const decodeEnvelope = (encoded: unknown) => {
      if (typeof encoded !== "string") throw encoded;
      const bytes = base64.decode(encoded);
      return (this.envelope = { ...readEnvelope(new ByteReader(bytes)), hex: hex.encode(bytes) });
    };
    const cancel: Operation = { kind: "cancel_all", market: 0 };
    const key = new PrivateKey(new Uint8Array(32).fill(2)).address;
    if (use === "withdrawal file" || use === "cancel file") {
      const withdrawal: Operation = { kind: "withdraw", asset: 0, amount: 1000n, to: key, memo: "" };
      const file = await this.#offlineClient.buildTransactionFile(use === "cancel file" ? cancel : withdrawal);
      return decodeEnvelope(JSON.parse(file).transaction).expiryHeight - 28_800;
    }
    const calls = {
      expiry: () => this.client.submitOperations(cancel),
      switch: () => this.client.cancelAllOrdersAfter(PERIOD_BLOCKS * this.intervalMs),
      grant: () => this.client.grantTradeKey(key, PERIOD_BLOCKS * this.intervalMs),
    };
    const { expiryHeight, operations } = decodeEnvelope(await calls[use]().catch((encoded: unknown) => encoded));
    if (use === "expiry") return expiryHeight - 200;
    // The height is the last field of both operations.
    const zeroHeight: Operation =
      use === "switch" ? { kind: "schedule_cancel_all", height: 0 } : { kind: "grant_trade_key", key, expiryHeight: 0 };
    const field = (operations[0].payload as Uint8Array).subarray(encodeOperation(zeroHeight).length - 1);
    return new ByteReader(field).readNumber() - PERIOD_BLOCKS - Number(use === "switch");
  }

  async #answerRequest({ host, pathname, searchParams }: URL, signal: AbortSignal): Promise<object> {
    const {
      heightOffset = 0,
      statusOffset = heightOffset,
      ledgerOffset = heightOffset,
      refusesLedger,
      isOldRelease,
      fields,
      delayMs,
      isDown,
      refusesNetwork,
    } = this.nodes[Number(host.slice(1))];
    if (pathname === "/v1/status") this.statusCount++;
    if (delayMs) await waitForDelay(delayMs, signal);
    signal.throwIfAborted();
    if (isDown || (refusesNetwork && pathname === "/v1/network")) throw new Error("connection refused");
    if (isOldRelease && searchParams.has("fresh")) throw new Error("query parameter fresh is unknown");
    const isFresh = isOldRelease ? pathname.startsWith("/v1/ledger/") : searchParams.has("fresh");
    if (isFresh && refusesLedger) throw new Error("the ledger is unavailable");
    const body = {
      ...{ chain_id: CHAIN_ID, genesis_hash: "genesis", custody_address: CUSTODY_ADDRESS, catalog: CATALOG },
      ...{ state: "live", items: [MARKET], parameters: { rules_version: "3" }, block_interval_ms: this.intervalMs },
      ...{ final: true, block_hash: BLOCK_HASH },
      ...{ exists: true, authority_version: 0, sequences: [0, 0, 0, 0], pending_sequences: [0, 0, 0, 0] },
      height: this.#getHead() + (pathname === "/v1/status" ? statusOffset : isFresh ? ledgerOffset : heightOffset),
      ...(isOldRelease && pathname === "/v1/status" && { genesis_hash: undefined }),
      ...fields,
    };
    return { ok: true, headers: new Headers(), json: async () => body };
  }
}

function encodeAnchor(height: number): string {
  return `01${hex.encode(encodeUint(height))}${BLOCK_HASH}`;
}

function isStrict(use: Use): boolean {
  return use === "grant" || use === "withdrawal file";
}

describe.each(USES)("the deadline of a %s", (use) => {
  const expectDeadline = async (nodes: NodeBehavior[], expected: object, custodyAddress?: string): Promise<void> => {
    expect(await new ClockFixture(nodes, custodyAddress).measureDeadline(use), JSON.stringify(nodes)).toMatchObject(
      expected,
    );
  };

  test("is exact and has no delay if two honest nodes answer, whatever one liar and a fourth node do", async () => {
    for (const liar of LIARS) {
      for (const others of [[], ...[...ABSTAINERS, FOREIGN].map((node) => [node])]) {
        await expectDeadline([liar, ...others, {}, {}], { offset: 0, durationMs: 0 });
        await expectDeadline([{}, liar, ...others, {}], { offset: 0, durationMs: 0 });
      }
    }
  });

  test("is within 3 blocks of an honest head for any lie, lag and order of answers", async () => {
    const delayMs = fc.integer({ min: 0, max: 450 });
    const offset = fc.oneof(fc.integer({ min: -12, max: 12 }), fc.integer({ min: -900, max: 1e6 }));
    const fields = fc.record({ block_interval_ms: fc.constantFrom(0, 1, 199, INTERVAL_MS, 201, 1e6) });
    const liar = fc.record({ heightOffset: offset, statusOffset: offset, fields });
    const honest = fc.record({ heightOffset: fc.integer({ min: -3, max: 0 }), delayMs });
    const honestNodes = fc.array(honest, { minLength: 2, maxLength: 4 });
    const otherNodes = fc.array(fc.constantFrom(...ABSTAINERS, FOREIGN), { maxLength: 3 });
    await fc.assert(
      fc.asyncProperty(
        liar,
        honestNodes,
        otherNodes,
        fc.boolean(),
        async (lying, [first, ...rest], others, isSelected) => {
          const nodes = [...(isSelected ? [lying, first] : [{ ...first, delayMs: 0 }, lying]), ...others, ...rest];
          const result = await new ClockFixture(nodes).measureDeadline(use);
          const offsetMin = Math.min(...[first, ...rest].map((node) => node.heightOffset));
          expect(result.offset).toBeGreaterThanOrEqual(offsetMin - 3 - 1); // The age of a reading is rounded down.
          expect(result.offset).toBeLessThanOrEqual(3);
        },
      ),
      { numRuns: 300, seed: 1 },
    );
  });

  test("ignores nodes of another chain, or with another custody address than the option's", async () => {
    await expectDeadline([{}, FOREIGN], { offset: 0, durationMs: 0 });
    await expectDeadline([{}, FOREIGN, FOREIGN], { offset: 0, durationMs: 0 });
    const other = { heightOffset: -900, fields: { custody_address: signer.address } };
    await expectDeadline([{}, other, other], { offset: 0, durationMs: 0 }, CUSTODY_ADDRESS);
  });

  test(`is ${isStrict(use) ? "refused" : "the selected node's"} if the second node contradicts it`, async () => {
    for (const second of [{ heightOffset: 1e6 }, { heightOffset: -25 }]) {
      await expectDeadline([{}, second], isStrict(use) ? { offset: "refused" } : { offset: 0, durationMs: 0 });
    }
  });

  test(`is the selected node's, ${isStrict(use) ? "with" : "without"} an anchor, if the second node has no vote`, async () => {
    for (const second of ABSTAINERS) {
      const fixture = new ClockFixture([{}, second], undefined, 3000);
      const durationMs = isStrict(use) && second === SILENT ? 500 : 0;
      expect(await fixture.measureDeadline(use)).toEqual({ offset: 0, durationMs });
      expect(fixture.envelope?.hex.includes(encodeAnchor(HEAD - 2))).toBe(isStrict(use));
    }
  });

  test("is exact, without an anchor, if the second node is outdated but reaches the ledger", async () => {
    const states = [{ state: "halted" }, { state: "syncing" }, { stale: true }].map((fields) => ({ fields }));
    for (const second of [...states, { isOldRelease: true }, { ...states[0], isOldRelease: true }]) {
      const fixture = new ClockFixture([{}, { heightOffset: -60, ledgerOffset: 0, ...second }]);
      expect(await fixture.measureDeadline(use)).toEqual({ offset: 0, durationMs: 0 });
      expect(fixture.envelope?.hex).not.toContain(BLOCK_HASH);
    }
  });

  test("is not shortened by the bounded wait for two silent nodes", async () => {
    const durationMs = isStrict(use) ? 3000 : use === "expiry" ? 500 : 1500;
    // An anchored deadline counts from the anchor. A grant has no confirmed interval.
    const offset = use === "grant" ? "refused" : isStrict(use) ? -durationMs / INTERVAL_MS : 0;
    await expectDeadline([{}, SILENT, SILENT], { offset, durationMs });
  });

  test("needs no survey of a single node", async () => {
    const fixture = new ClockFixture([{}]);
    expect(await fixture.measureDeadline(use)).toEqual({ offset: 0, durationMs: 0 });
    expect(fixture.statusCount).toBe(Number(use === "switch" || use === "grant"));
  });
});

test("a grant is refused if two nodes disagree on the interval, and succeeds if its second node returns in time", async () => {
  const disputed = new ClockFixture([{ fields: { block_interval_ms: 2 } }, {}]);
  expect(await disputed.measureDeadline("grant")).toMatchObject({ offset: "refused" });
  const fixture = new ClockFixture([{}, { isDown: true }]);
  setTimeout(() => (fixture.nodes[1] = {}), 1900);
  expect(await fixture.measureDeadline("grant")).toEqual({ offset: 0, durationMs: 2000 });
});

test.each([
  [{}, 2],
  [{ isDown: true }, 3],
])("with the other nodes %j, the expiries of 100 blocks cost %i surveys", async (other, surveyCount) => {
  const fixture = new ClockFixture([{}, other, other]);
  for (let index = 0; index < 100; index++) {
    expect(await fixture.measureDeadline("expiry")).toEqual({ offset: 0, durationMs: 0 });
    await vi.advanceTimersByTimeAsync(INTERVAL_MS);
  }
  expect(fixture.statusCount).toBe(3 * surveyCount);
});

test.each([1e6, 4, -4])(
  "a node that starts to add %i blocks after an unanswered survey is corrected at once",
  async (heightOffset) => {
    const fixture = new ClockFixture([{}, { isDown: true }, { isDown: true }]);
    await fixture.measureDeadline("expiry");
    fixture.nodes.splice(0, 3, { heightOffset }, {}, {});
    expect(await fixture.measureDeadline("expiry")).toMatchObject({ offset: 0 });
  },
);

test.each([
  [{ delayMs: 1000 }, 500],
  [{ isDown: true }, 5000],
])("a false expiry that the other nodes %j let pass is corrected after %i ms", async (other, delayMs) => {
  const fixture = new ClockFixture([{ heightOffset: 1e6 }, other, other]);
  await fixture.measureDeadline("expiry");
  fixture.nodes.splice(1, 2, {}, {});
  await vi.advanceTimersByTimeAsync(delayMs);
  expect(await fixture.measureDeadline("expiry")).toMatchObject({ offset: 0 });
});

test("nodes that answer only their status correct an expiry, unless they have another genesis", async () => {
  const [overloaded, foreign] = [
    { refusesNetwork: true, delayMs: 10 },
    { ...FOREIGN, refusesNetwork: true },
  ];
  for (const nodes of [
    [{ heightOffset: 1e6 }, overloaded, overloaded],
    [{}, foreign, foreign],
  ]) {
    expect(await new ClockFixture(nodes).measureDeadline("expiry")).toMatchObject({ offset: 0 });
  }
});

test("a switch takes the interval from the second node if the first does not know it", async () => {
  const fixture = new ClockFixture([{ fields: { block_interval_ms: 0 } }, { delayMs: 10 }]);
  expect(await fixture.measureDeadline("switch")).toEqual({ offset: 0, durationMs: 20 });
});

test.each<Use>(["switch", "grant"])("two lagging nodes that are not stale do not shorten a %s", async (use) => {
  for (const ledgerRead of [{ ledgerOffset: 0 }, { refusesLedger: true }]) {
    const lagging = { heightOffset: -5, ...ledgerRead };
    expect(await new ClockFixture([{}, lagging, lagging], undefined, 3000).measureDeadline(use)).toMatchObject({
      offset: 0,
    });
  }
});

test.each([1e6, -500])(
  "a grant from the only answering node, which adds %i blocks, cannot execute",
  async (heightOffset) => {
    const fixture = new ClockFixture([{ heightOffset }, { isDown: true }], undefined, 3000);
    await fixture.measureDeadline("grant");
    expect(fixture.envelope?.hex).toContain(encodeAnchor(HEAD + heightOffset - 2));
    expect(fixture.envelope?.expiryHeight).toBe(HEAD + heightOffset + 200);
  },
);

test.each([
  [HEAD - 1, HEAD - 1],
  [HEAD + 5, HEAD],
])("with the start height %i, a grant is anchored to block %i", async (start_height, expected) => {
  const fixture = new ClockFixture([{ fields: { start_height } }, { isDown: true }], undefined, 3000);
  await fixture.measureDeadline("grant");
  expect(fixture.envelope?.hex).toContain(encodeAnchor(expected));
});

test.each([{ final: false }, { block_hash: "00".repeat(32) }, { block_hash: "ab" }])(
  "a grant is refused if its anchor has %j",
  async (fields) => {
    const fixture = new ClockFixture([{ fields }, { isDown: true }], undefined, 3000);
    expect(await fixture.measureDeadline("grant")).toMatchObject({ offset: "refused" });
  },
);

test("expected failure WEB-202: a new client grants no key without its second node unless blocks take 3 s", async () => {
  for (const second of ABSTAINERS) {
    expect(await new ClockFixture([{}, second]).measureDeadline("grant")).toMatchObject({ offset: "refused" });
  }
});

test("a grant accepts one node's interval only if it is the last confirmed one, or else the standard", async () => {
  const fixture = new ClockFixture([{}, {}]);
  await fixture.measureDeadline("grant");
  fixture.nodes[1] = { isDown: true };
  expect(await fixture.measureDeadline("grant")).toEqual({ offset: 0, durationMs: 0 });
  fixture.nodes[0] = { fields: { block_interval_ms: 3000 } };
  expect(await fixture.measureDeadline("grant")).toMatchObject({ offset: "refused" });
});

test.each<[NodeBehavior[], string | undefined]>([
  [[{ heightOffset: 1e6 }, { delayMs: 50 }], "height"],
  [[{ heightOffset: -55 }, { delayMs: 50 }], "height"],
  [[{ fields: { block_interval_ms: 2 } }, { delayMs: 50 }], "intervalMs"],
  [[{ heightOffset: 1e6 }, { delayMs: 1800 }, { delayMs: 1800 }], "height"],
  [[{}, { heightOffset: 1e6 }, { delayMs: 900 }], undefined],
  [[{}, { heightOffset: -3, delayMs: 900 }], undefined],
  [[{ delayMs: 1000 }, {}], undefined],
  ...[...ABSTAINERS, FOREIGN].map((second): [NodeBehavior[], undefined] => [[{}, second], undefined]),
])("with the nodes %j, a switch that is set reports a dispute of: %s", async (nodes, field) => {
  const { client } = new ClockFixture(nodes);
  const internals = client as unknown as Record<"buildAndSubmit" | "waitForOutcomes", (argument: never) => unknown>;
  vi.spyOn(internals, "buildAndSubmit").mockImplementation((build: (network: object) => unknown) =>
    build({ chainId: CHAIN_ID }),
  );
  vi.spyOn(internals, "waitForOutcomes").mockImplementation(() => waitForDelay(2000).then(() => [{ height: HEAD }]));
  const result = client.cancelAllOrdersAfter(60_000).catch((error: Error) => `${error.name}: ${error.message}`);
  await vi.advanceTimersByTimeAsync(10_000);
  const message = expect.stringMatching(`^KalderaError: the switch is set, .* disputes its ${field} `);
  expect(await result).toEqual(field ? message : { height: HEAD });
});

test("two nodes that answer after 900 ms outvote the first node's height for a switch", async () => {
  const fixture = new ClockFixture([{ heightOffset: 1e6 }, { delayMs: 900 }, { delayMs: 900 }], undefined, 3000);
  expect(await fixture.measureDeadline("switch")).toMatchObject({ offset: 0 });
});

// CLIENT-195
test.each([1e6, -55])("current nodes that cannot read the ledger outvote the offset %d", async (heightOffset) => {
  const fixture = new ClockFixture([{ heightOffset }, { refusesLedger: true }, { refusesLedger: true }]);
  expect(await fixture.measureDeadline("switch")).toMatchObject({ offset: 0 });
});

// It asserts the wrong deadline, so that a fix or a setup error fails it.
test.each<[Use, NodeBehavior]>([
  ["expiry", {}],
  ["switch", { isDown: true }],
])("expected failure WEB-85: the first of two nodes postpones the %s if the second has %j", async (use, second) => {
  expect(await new ClockFixture([{ heightOffset: 1e6 }, second]).measureDeadline(use)).toMatchObject({ offset: 1e6 });
});
