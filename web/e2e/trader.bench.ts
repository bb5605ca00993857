// Times an order and a withdrawal as a trader sees them, and counts their HTTP requests:
//   KALDERA_NODE=URL npm run bench -- trader
// The node needs timed blocks and a faucet, as in a devnet. KALDERA_CLIENT may name the module of another client.

import { setTimeout } from "node:timers/promises";
import { expect, test, vi } from "vitest";
import { openPageWithKey } from "./browser.js";
import { printSamples } from "./samples.js";

const SAMPLE_COUNT = 6;
const IDLE_BLOCK_COUNT = 20;

const nodeUrl = process.env.KALDERA_NODE ?? "";
const { generateKey, TradingClient }: typeof import("@kaldera/client") = await import(
  process.env.KALDERA_CLIENT ?? "@kaldera/client"
);

async function createTrader() {
  const key = generateKey();
  const client = new TradingClient({ urls: [nodeUrl], signer: key });
  await client.api.requestFunds(key.address);
  await vi.waitUntil(async () => (await client.api.getLedgerAccount(key.address)).exists, { timeout: 60_000 });
  await client.deposit("COIN", "100");
  await client.waitUntilFinal();
  return { key, client, blockIntervalMs: (await client.api.getNetwork()).block_interval_ms };
}

interface Action {
  prepare?: () => Promise<unknown>;
  /** Resolves when the trader sees the inclusion or the payment. */
  run: () => Promise<unknown>;
  waitUntilFinal: () => Promise<unknown>;
}

/** Each sample starts at another offset from a block, evenly spread, so that two runs are comparable. */
async function measureAction(
  name: string,
  blockIntervalMs: number,
  countRequests: () => number,
  action: Action,
): Promise<void> {
  const samples = { durationsMs: [] as number[], requestCounts: [] as number[] };
  for (let index = 0; index < SAMPLE_COUNT; index++) {
    await action.prepare?.();
    const [block] = (await (await fetch(`${nodeUrl}/v1/blocks?limit=1`)).json()).items;
    const offsetMs = ((index + 0.5) * blockIntervalMs) / SAMPLE_COUNT;
    await setTimeout((block.timestamp_ms + offsetMs + 2 * blockIntervalMs - Date.now()) % blockIntervalMs);
    const [startMs, previousCount] = [performance.now(), countRequests()];
    await action.run();
    samples.durationsMs.push(performance.now() - startMs);
    await action.waitUntilFinal();
    samples.requestCounts.push(countRequests() - previousCount);
  }
  printSamples(`${name} (ms)`, samples.durationsMs);
  printSamples(`${name}, requests until final`, samples.requestCounts);
}

test.runIf(nodeUrl)("the client", async () => {
  const { client, blockIntervalMs } = await createTrader();
  const sendRequest = vi.spyOn(globalThis, "fetch");
  const countRequests = (): number => sendRequest.mock.calls.length;
  const waitUntilFinal = (): Promise<void> => client.waitUntilFinal();
  await measureAction("client, order included", blockIntervalMs, countRequests, {
    run: async () => expect((await client.createOrder("KAL/COIN", "limit", "buy", "1", "2")).status).toBe("open"),
    waitUntilFinal,
  });
  await measureAction("client, withdrawal's payment final", blockIntervalMs, countRequests, {
    run: async () => client.waitForWithdrawal((await client.withdraw("COIN", "1")).id),
    waitUntilFinal,
  });
  expect((await client.api.getLedgerAccount(client.address)).balances.COIN).toBe(`${900 + SAMPLE_COUNT}.000`);
  client.close();
});

test.runIf(nodeUrl)("the page", async () => {
  const { key, client, blockIntervalMs } = await createTrader();
  const app = await openPageWithKey(nodeUrl, key);
  let requestCount = 0;
  app.page.on("request", () => requestCount++);
  // A locator polls at growing intervals, which would add up to half a second.
  const waitForLabel = (label: string): Promise<unknown> =>
    app.page.waitForFunction((text) => document.querySelector("article .badge")?.textContent === text, label);
  await setTimeout(IDLE_BLOCK_COUNT * blockIntervalMs);
  console.log(`page, idle trade view: ${requestCount} requests in ${IDLE_BLOCK_COUNT} blocks`);
  await measureAction("page, order included", blockIntervalMs, () => requestCount, {
    prepare: () => app.fillFields({ Price: "2", Amount: "1" }),
    run: () =>
      app
        .findButton("Buy KAL")
        .click()
        .then(() => waitForLabel("Included, not yet final")),
    waitUntilFinal: () => waitForLabel("Final"),
  });
  await app.openView("Funds");
  await app.selectOption("Withdraw");
  await measureAction("page, withdrawal paid", blockIntervalMs, () => requestCount, {
    prepare: async () => {
      await app.fillFields({ Amount: "1" });
      await app.findButton("Review withdrawal").click();
      await app.findButton("Withdraw 1.000 COIN").click({ trial: true });
    },
    run: () =>
      app
        .findButton("Withdraw 1.000 COIN")
        .click()
        .then(() => waitForLabel("Paid, not yet final")),
    waitUntilFinal: () => waitForLabel("Final"),
  });
  expect((await client.api.getLedgerAccount(client.address)).balances.COIN).toBe(`${900 + SAMPLE_COUNT}.000`);
  client.close();
});
