// Times the page for a trader with 600 open orders, one of which fills in each block: npm run bench
// To time a running node instead, set KALDERA_NODE, and KALDERA_ADDRESS to include that account's orders.

import { setTimeout } from "node:timers/promises";
import { buildOrder, generateKey } from "@kaldera/client";
import type { BrowserContextOptions, Page } from "playwright-core";
import { beforeAll, test } from "vitest";
import { openPage, PASSPHRASE } from "./browser.js";
import { buildAsks, Devnet } from "./devnet.js";
import { printSamples } from "./samples.js";

const REPEAT_COUNT = 5;
const BLOCK_COUNT = 20;
const ORDER_COUNT = 600;
const BLOCK_INTERVAL_MS = 1000;

let nodeUrl = process.env.KALDERA_NODE ?? "";
let address = process.env.KALDERA_ADDRESS;

if (!nodeUrl) beforeAll(startMarket, 180_000);

/** Returns the function that stops the market. */
async function startMarket(): Promise<() => Promise<void>> {
  const devnet = new Devnet();
  await devnet.startProcesses(1);
  const [maker, taker] = [0, 1].map((index) => devnet.createClient(devnet.deriveTraderKey(index)));
  await devnet.stepUntilSettled(maker.createOrders(buildAsks("KAL/COIN", ORDER_COUNT, 4).reverse()));
  await devnet.stepUntilSettled(taker.deposit("COIN", "10000"));
  nodeUrl = devnet.nodeUrl;
  address = maker.address;
  let isRunning = true;
  const produceTrades = async (): Promise<void> => {
    const market = (await taker.loadNetwork()).catalog.getMarket("KAL/COIN");
    while (isRunning) {
      const order = buildOrder(market, { side: "buy", type: "market", amount: "1" });
      await taker.submitOperations({ kind: "place_order", order });
      await Promise.all([devnet.produceBlock(), setTimeout(BLOCK_INTERVAL_MS)]);
    }
  };
  const production = produceTrades();
  return () => {
    isRunning = false;
    return production.finally(() => devnet.stopProcesses());
  };
}

/** Viewing an account needs only the name of its storage entry. */
function buildAccountOptions(): BrowserContextOptions {
  const localStorage = address ? [{ name: `kaldera.key.${address}`, value: "" }] : [];
  return { storageState: { cookies: [], origins: [{ origin: nodeUrl, localStorage }] } };
}

/** Returns the milliseconds from the start of the navigation until every panel has its data. */
async function measureLoad(page: Page): Promise<number> {
  const result = await page.waitForFunction(
    () => document.querySelector("main section") && !document.querySelector('[aria-busy="true"]') && performance.now(),
  );
  return Number(await result.jsonValue());
}

test.each(["trade", "custody", "operators"])("load of the %s view", async (view) => {
  const samples = { cold: [] as number[], cached: [] as number[] };
  for (let index = 0; index < REPEAT_COUNT; index++) {
    const { page } = await openPage(`${nodeUrl}/#/${view}`, buildAccountOptions());
    samples.cold.push(await measureLoad(page));
    await page.reload({ waitUntil: "commit" });
    samples.cached.push(await measureLoad(page));
    await page.close();
  }
  printSamples(`${view}, new browser (ms)`, samples.cold);
  printSamples(`${view}, reload (ms)`, samples.cached);
});

test("update of the trade view", async () => {
  const { page } = await openPage(nodeUrl, buildAccountOptions());
  await page.addInitScript(instrumentWebSocket);
  await page.goto(nodeUrl);
  await measureLoad(page);
  const session = await page.context().newCDPSession(page);
  await session.send("Performance.enable", { timeDomain: "threadTicks" });
  const readMetric = async (name: string): Promise<number> =>
    (await session.send("Performance.getMetrics")).metrics.find((metric) => metric.name === name)?.value ?? NaN;
  const taskSecondsBefore = await readMetric("TaskDuration");
  printSamples("block message to last DOM change (ms)", await page.evaluate(measureUpdates, BLOCK_COUNT));
  const taskMs = ((await readMetric("TaskDuration")) - taskSecondsBefore) * 1000;
  await session.send("HeapProfiler.collectGarbage");
  const heapMiB = (await readMetric("JSHeapUsedSize")) / 2 ** 20;
  console.log(`main thread: ${(taskMs / BLOCK_COUNT).toFixed(1)} ms of CPU a block; heap: ${heapMiB.toFixed(1)} MiB`);
});

test("unlocking a key", async () => {
  const app = await openPage(nodeUrl);
  await app.importKey(generateKey());
  const samples: number[] = [];
  for (let index = 0; index < REPEAT_COUNT; index++) {
    await app.page.reload();
    await app.findButton(/^kal1/).click();
    await app.findButton("Unlock").click();
    await app.fillFields({ Passphrase: PASSPHRASE });
    const durationMs = await app.findButton("Unlock").evaluate(async (button: HTMLElement) => {
      const startMs = performance.now();
      button.click();
      while (button.isConnected) await new Promise(requestAnimationFrame);
      return performance.now() - startMs;
    });
    samples.push(durationMs);
  }
  printSamples("unlock (ms)", samples);
});

/** Runs in the browser. It dispatches a "block" event when the page receives its first message of a new height. */
function instrumentWebSocket(): void {
  let heightMax = 0;
  window.WebSocket = class extends WebSocket {
    constructor(url: string | URL) {
      super(url);
      this.addEventListener("message", (event) => {
        const { height } = JSON.parse(event.data);
        if (height > heightMax) dispatchEvent(new Event("block"));
        heightMax = Math.max(heightMax, height);
      });
    }
  };
}

/** Runs in the browser. */
function measureUpdates(blockCount: number): Promise<number[]> {
  const samples: number[] = [];
  let [blockMs, mutationMs] = [Infinity, 0];
  const observer = new MutationObserver(() => (mutationMs = performance.now()));
  observer.observe(document.body, { subtree: true, childList: true, characterData: true });
  return new Promise((resolve) => {
    addEventListener("block", () => {
      if (mutationMs > blockMs && samples.push(mutationMs - blockMs) === blockCount) resolve(samples);
      blockMs = performance.now();
    });
  });
}
