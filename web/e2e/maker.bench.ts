// Counts the quotes with outcomes, and the single orders, that one process completes in a second:
//   KALDERA_NODE=URL npm run bench -- maker
// The node needs timed blocks and a faucet, as in a devnet. KALDERA_CLIENT may name the module of another client.

import { expect, test, vi } from "vitest";

const QUOTE_COUNT = 200;
const DURATION_MS = 8000;

const nodeUrl = process.env.KALDERA_NODE ?? "";
const { generateKey, TradingClient }: typeof import("@kaldera/client") = await import(
  process.env.KALDERA_CLIENT ?? "@kaldera/client"
);
type Client = InstanceType<typeof TradingClient>;

async function createMaker(): Promise<Client> {
  const key = generateKey();
  const client = new TradingClient({ urls: [nodeUrl], signer: key });
  await client.api.requestFunds(key.address);
  await vi.waitUntil(async () => (await client.api.getLedgerAccount(key.address)).exists, { timeout: 60_000 });
  await client.deposit("COIN", "900");
  await client.waitUntilFinal();
  return client;
}

/** Keeps concurrency calls open. Each resolves to the number of its operations that had the expected outcome. */
async function measureRate(
  name: string,
  concurrency: number,
  call: (client: Client, index: number) => Promise<number>,
): Promise<void> {
  const client = await createMaker();
  const [startMs, startUsage] = [performance.now(), process.cpuUsage()];
  let [callCount, operationCount] = [0, 0];
  const repeatCall = async (): Promise<void> => {
    while (performance.now() - startMs < DURATION_MS) {
      const count = await call(client, callCount++);
      operationCount += count;
    }
  };
  await Promise.all(Array.from({ length: concurrency }, repeatCall));
  const [elapsedMs, { user, system }] = [performance.now() - startMs, process.cpuUsage(startUsage)];
  const cost = ((user + system) / operationCount).toFixed(1);
  console.log(
    `${name}: ${Math.round((1000 * operationCount) / elapsedMs)} a second, ${cost} µs of processor time each`,
  );
  await client.cancelAllOrders();
  client.close();
}

/** No price is one of the previous call, so each quote closes an order and places one. */
function formatPrice(callIndex: number, quoteIndex: number): string {
  return (2 + (2 * quoteIndex + (callIndex % 2)) / 1000).toFixed(3);
}

test.runIf(nodeUrl && "replaceLadder" in TradingClient.prototype)("ladders", () =>
  measureRate("quotes in ladders", 150, async (client, callIndex) => {
    const bids = Array.from({ length: QUOTE_COUNT }, (_, index) => [formatPrice(callIndex, index), "1"] as const);
    const { quotes } = await client.replaceLadder("KAL/COIN", bids, []);
    expect(quotes.filter(({ status }) => status === "placed")).toHaveLength(QUOTE_COUNT);
    return QUOTE_COUNT;
  }),
);

test.runIf(nodeUrl)("batches", () =>
  measureRate("quotes in batches of orders", 20, async (client, callIndex) => {
    const terms = {
      market: 0,
      side: "buy",
      type: "limit",
      timeInForce: "GTC",
      quantity: 1000n,
      expiryHeight: 0,
    } as const;
    const placements = Array.from({ length: QUOTE_COUNT }, (_, index) => ({
      kind: "place_order" as const,
      order: { ...terms, id: BigInt(callIndex * QUOTE_COUNT + index + 1), price: BigInt(2000 + index) },
    }));
    const submission = await client.submitOperations({ kind: "cancel_all", market: 0 }, ...placements);
    const { operations } = await submission.waitUntilPaid();
    expect(operations.filter(({ kind, status }) => kind === "place_order" && status === "applied")).toHaveLength(
      QUOTE_COUNT,
    );
    return QUOTE_COUNT;
  }),
);

test.runIf(nodeUrl)("single orders", () =>
  measureRate("single orders", 300, async (client) => {
    const order = await client.createOrder("KAL/COIN", "limit", "buy", "1", "2", { timeInForce: "IOC" });
    expect(order.filled).toBe("0.000");
    return 1;
  }),
);
