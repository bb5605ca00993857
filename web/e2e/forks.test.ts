import { buildOrder, type Operation, type wire } from "@kaldera/client";
import { expect, test, vi } from "vitest";
import { openPage, openPageWithKey } from "./browser.js";
import { registerDevnet, WAIT_OPTIONS } from "./devnet.js";

const devnet = registerDevnet();

test("a fill of a final order is marked until it is final, and a drop fork removes it", async () => {
  const key = devnet.deriveTraderKey(0);
  const { client: taker } = await devnet.createFundedAccount();
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/trade/ORE-COIN`, key);
  const readOrder = async (): Promise<string> => (await app.readRows("Open orders"))[0];
  await app.selectOption("Sell");
  await app.submitOrder("Sell ORE", { Price: "2", Amount: "5" });
  const transactionId = await app.waitForSubmission("Sell 5.000");
  await devnet.produceBlocks(2);
  await devnet.submitOrder(taker, "ORE/COIN", { side: "buy", type: "limit", amount: "2", price: "2" });
  const finalNotice = app
    .findActivity("Sell 5.000")
    .filter({ hasText: /^Final/ })
    .innerText();
  await devnet.produceBlock();
  expect(await finalNotice).toMatch(/The order was placed in block \d+\.\n/);
  await expect.poll(readOrder).toContain("5.000 | 3.000Fill, not yet final");
  await app.saveScreenshot("provisional-fill");
  await app.page.goto(`${devnet.nodeUrl}/#/lookup/${transactionId}`);
  await app.waitForText("2.000 of 5.000 Fill, not yet final");
  await app.waitForText(/with 2.000 filled. Its last fill is in block \d+ \(not yet final\)/);
  await app.openView("Trade");
  await expect.poll(() => app.readRows("Recent trades")).toHaveLength(1);
  await app.waitForText("Close2.000");

  await devnet.setHold(taker.address, true);
  await devnet.forkChain(1);
  await expect.poll(readOrder).toContain("5.000 | 5.000 | —");
  await expect.poll(() => app.page.getByText("No trades yet.").count()).toBe(2);

  await devnet.setHold(taker.address, false);
  await devnet.stepUntil(async () => (await readOrder()).includes("5.000 | 3.000 | 2.000"));
  expect(await taker.fetchMyTrades()).toMatchObject([{ amount: "2.000", final: true }]);
});

test("a final notice has the average price of the final block although the page has seen no fork", async () => {
  const maker = devnet.createClient(devnet.deriveTraderKey(2));
  await devnet.stepUntilSettled(maker.createOrder("KAL/COIN", "limit", "sell", "2", "4"));
  const app = await openPageWithKey(devnet.nodeUrl, (await devnet.createFundedAccount()).key);
  await app.page.route("**/orders/*?details=true*", async (route) => {
    const lookup = await (await route.fetch()).json();
    await route.fulfill({ json: { ...lookup, order: { ...lookup.order, average_price: "3.900" } } });
  });
  await app.submitOrder("Buy KAL", { Price: "4", Amount: "2" });
  await app.waitForSubmission("Buy 2.000");
  await devnet.produceBlock();
  await app.waitForText("average price of 3.900");
  await app.page.unrouteAll({ behavior: "wait" });
  const finalNotice = app
    .findActivity("Buy 2.000")
    .filter({ hasText: /^Final.*average price/ })
    .innerText();
  await devnet.produceBlocks(2);
  expect(await finalNotice).toContain("average price of 4.000");
});

test("pages on both branches of a split call neither fill final, and then agree with the ledger", async () => {
  const makerKey = devnet.deriveTraderKey(1);
  const maker = devnet.createClient(makerKey);
  const market = (await maker.loadNetwork()).catalog.getMarket("ASH/COIN");
  const { key, client } = await devnet.createFundedAccount();
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/trade/ASH-COIN`, key);
  await app.selectOption("Fills");
  await app.findField("Time in force").selectOption("IOC");
  const [urls, apps] = [[devnet.nodeUrl], [app]];
  const addViewer = async (url: string): Promise<void> => {
    const viewer = await openPage(`${url}/#/lookup/${key.address}`);
    await viewer.selectOption("Fills");
    urls.push(url);
    apps.push(viewer);
  };
  const signerUrls = devnet.manifest.nodes.map((node) => node.api_url);
  for (const url of [...signerUrls.slice(1), await devnet.startGateway(), await devnet.startGateway()]) {
    await addViewer(url);
  }
  /** The reads wait for the ledger's height, because a gateway or a history may lag behind the signers' status. */
  const fetchFillPages = async (nodeUrls: string[]): Promise<wire.Page<unknown>[]> => {
    const { head } = await (await fetch(`${devnet.manifest.ledger_url}/v1/info`)).json();
    const fetchPage = async (url: string): Promise<wire.Page<unknown>> => {
      const page = await (await fetch(`${url}/v1/accounts/${key.address}/fills`)).json();
      expect(page.height).toBe(head.height);
      return page;
    };
    return vi.waitFor(() => Promise.all(nodeUrls.map(fetchPage)), WAIT_OPTIONS);
  };
  const countBranches = async (nodeUrls: string[]): Promise<number> =>
    new Set((await fetchFillPages(nodeUrls)).map((page) => page.block_hash)).size;
  const fetchStateHash = async (url: string): Promise<string> =>
    (await (await fetch(`${url}/v1/status`)).json()).state_hash;
  let [splitCount, finalCount] = [0, 0];

  /** Lets the page's bid meet an operation of the maker in a split. Returns whether the branches differ in its fill. */
  const runSplit = async (kind: "anchored ask" | "anchored cancel" | "cancel"): Promise<boolean> => {
    const quantity = (1 + ++splitCount / 1000).toFixed(3);
    const title = `Buy ${quantity} ASH`;
    const order = buildOrder(market, { side: "sell", type: "limit", amount: quantity, price: "1" });
    const ask: Operation = { kind: "place_order", order };
    const cancel: Operation = { kind: "cancel_all", market: market.id };
    if (kind !== "anchored ask") await devnet.stepUntilSettled((await maker.submitOperations(ask)).waitUntilFinal());
    await devnet.startSplit(2);
    if (kind === "cancel") {
      const submission = await maker.submitOperations(cancel);
      await submission.waitForValue(() => submission.progress.stage === "mempool" || undefined);
    } else {
      await devnet.produceBlock();
      await devnet.submitAnchoredOperation(makerKey, kind === "anchored ask" ? ask : cancel);
    }
    await app.submitOrder("Buy ASH", { Price: "1", Amount: quantity });
    await app
      .findActivity(title)
      .filter({ hasText: /^In the mempool/ })
      .waitFor();
    await devnet.produceBlocks(kind === "cancel" ? 2 : 1);
    await expect.poll(() => countBranches(signerUrls)).toBe(1);
    await expect.poll(async () => new Set(await Promise.all(signerUrls.map(fetchStateHash))).size).toBe(1);
    // The first two gateways share a branch only if a block stream has reconnected.
    while ((await countBranches(urls)) === 1) await addViewer(await devnet.startGateway());
    const branchCounts = (await fetchFillPages(urls)).map(({ items }) => items.length);
    for (const [index, viewer] of apps.entries()) {
      const provisionalRows = Array(branchCounts[index] - finalCount).fill(expect.stringMatching(/not yet final$/));
      const finalRows = Array(finalCount).fill(expect.stringMatching(/Filled$/));
      await expect.poll(() => viewer.readRows("Fills")).toEqual([...provisionalRows, ...finalRows]);
    }
    const [unfilledText, filledText] = ["with 0.000 filled.", `with ${quantity} filled at an average price of 1.000.`];
    const readNotice = (label: string, pattern: string): Promise<string> =>
      app
        .findActivity(title)
        .filter({ hasText: new RegExp(`^${label}.*(${pattern})`) })
        .innerText();
    await readNotice("Included, not yet final", branchCounts[0] > finalCount ? filledText : unfilledText);

    // The notice of a success is dismissed after 4 s, so the wait precedes the blocks.
    const finalNotice = readNotice("Final", `${unfilledText}|${filledText}`);
    await devnet.produceBlocks(kind === "cancel" ? 1 : 2);
    const finalText = await finalNotice;
    await fetchFillPages(urls);
    const hasWon = (await client.fetchMyTrades()).length > finalCount;
    if (kind !== "cancel") expect(hasWon).toBe(kind === "anchored cancel");
    expect(finalText).toContain(hasWon ? filledText : unfilledText);
    finalCount += Number(hasWon);
    for (const viewer of apps) {
      await expect
        .poll(() => viewer.readRows("Fills"))
        .toEqual(Array(finalCount).fill(expect.stringMatching(/Filled$/)));
    }
    return branchCounts.includes(finalCount) && branchCounts.some((count) => count !== finalCount);
  };

  // Only the losing branch has an anchored operation, so its pages must first remove a fill, and then add one.
  expect(await runSplit("anchored ask")).toBe(true);
  expect(await runSplit("anchored cancel")).toBe(true);
  // The first block of a split becomes final with the rollback. Only the ledger's shuffle can change its result.
  while (!(await runSplit("cancel")));
});
