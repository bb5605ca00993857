import { buildOrder, type OrderArguments, type TradingClient } from "@kaldera/client";
import { expect, test } from "vitest";
import { openPage, openPageWithKey, TradingPage } from "./browser.js";
import { buildAsks, registerDevnet } from "./devnet.js";

const devnet = registerDevnet();

async function openWithOrders(
  traderIndex: number,
  orders: OrderArguments[],
): Promise<{ app: TradingPage; client: TradingClient }> {
  const key = devnet.deriveTraderKey(traderIndex);
  const client = devnet.createClient(key);
  await devnet.stepUntilSettled(
    Promise.all([client.createOrders(orders), client.deposit("COIN", "1000", null, { allowStalled: true })]),
  );
  const app = await openPageWithKey(devnet.nodeUrl, key);
  await app.openMarket(orders[0].symbol);
  return { app, client };
}

test("a distant price needs a confirmation without a book, without asks, and against a stray ask", async () => {
  const { key, client } = await devnet.createFundedAccount();
  const app = await openPageWithKey(devnet.nodeUrl, key);
  const declineOrder = async (): Promise<void> => {
    expect(await app.readDialog()).toContain("10.000 COIN, which is 900% above the reference price, 1.000 COIN");
    await app.findButton("Close").click();
  };
  let withholdsBook = true;
  await app.reloadWithEditedStream((message) => !withholdsBook || !message.book);
  await app.openMarket("ASH/COIN");
  await app.fillFields({ Price: "10", Amount: "2" });
  await app.findButton("Buy ASH").click();
  await app.saveScreenshot("distant-price");
  await declineOrder();
  withholdsBook = false;
  await app.openMarket("ORE/COIN");
  await app.openMarket("ASH/COIN");
  await app.submitOrder("Buy ASH", {});
  await declineOrder();

  const maker = devnet.createClient(devnet.deriveTraderKey(0));
  await devnet.stepUntilSettled(maker.createOrder("ASH/COIN", "limit", "sell", "5", "10"));
  await app.selectOption("Market");
  await app.submitOrder("Buy ASH", {});
  await declineOrder();
  expect((await client.api.getLedgerAccount(key.address)).pending_sequences).toEqual([1, 0, 0, 0]);
});

test("a market order does not follow the book to a stray ask after it was sent", async () => {
  const { key, client } = await devnet.createFundedAccount();
  const maker = devnet.createClient(devnet.deriveTraderKey(1));
  const [fairAsk] = await devnet.stepUntilSettled(
    maker.createOrders([...buildAsks("KAL/COIN", 1, 4), ...buildAsks("KAL/COIN", 1, 40)]),
  );
  const app = await openPageWithKey(devnet.nodeUrl, key);
  await devnet.setHold(key.address, true);
  await app.selectOption("Market");
  await app.submitOrder("Buy KAL", { Amount: "2" });
  await app.waitForSubmission("Buy 2.000 KAL at market");
  await devnet.stepUntilSettled(maker.cancelOrder(fairAsk.id));
  await devnet.setHold(key.address, false);
  await devnet.stepUntilSettled(app.waitForText("with 0.000 filled"));
  expect((await client.fetchBalance()).total.COIN).toBe("100.000");
});

test("crossing an own order needs a confirmation, and cancels that order", async () => {
  const { app } = await openWithOrders(2, buildAsks("KAL/COIN", 1, 4));
  await app.submitOrder("Buy KAL", { Price: "4", Amount: "3" });
  expect(await app.readDialog()).toContain("crosses 1 order of your own, for 10.000 KAL. The exchange cancels");
  await app.waitForText("Fills at once0.000 KAL");
  await app.findButton("Buy 3.000 KAL at 4.000 COIN").click();
  await app.selectOption("Closed orders");
  await devnet.stepUntilSettled(app.waitForText("Cancelled: crossed your own order"));
});

test("crossing an own order that no block holds yet needs a confirmation, also in another tab", async () => {
  const { key } = await devnet.createFundedAccount();
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/trade/KAL-COIN`, key);
  const sender = devnet.createClient(devnet.deriveTraderKey(2));
  await devnet.stepUntilSettled(sender.transfer("KAL", "10", sender.address, key.address));
  const otherTab = new TradingPage(await app.page.context().newPage());
  await otherTab.page.goto(app.page.url());
  await otherTab.selectOption("Sell");
  await otherTab.fillFields({ Price: "1", Amount: "3" });
  await app.submitOrder("Buy KAL", { Price: "1", Amount: "5" });
  await app.waitForSubmission("Buy 5.000");
  await otherTab.waitForText("may cross 1 pending order of your own");
  await app.selectOption("Sell");
  await app.submitOrder("Sell KAL", { Price: "1", Amount: "3" });
  expect(await app.readDialog()).toContain("may cross 1 pending order of your own");
  await devnet.stepUntilSettled(devnet.createClient(key).cancelAllOrders());
  await devnet.stepUntilSettled(otherTab.page.getByText("of your own").waitFor({ state: "detached" }));
});

test("changing a price keeps the fills, and partial fills show their average price and fee", async () => {
  const { key, client: taker } = await devnet.createFundedAccount();
  const { app } = await openWithOrders(3, [{ ...buildAsks("ORE/COIN", 1, 2)[0], params: { expiryHeight: 9000 } }]);
  await devnet.stepUntilSettled(taker.createOrder("ORE/COIN", "limit", "buy", "4", "2"));
  await devnet.produceBlocks(2);
  await expect
    .poll(() => app.readRows("Open orders"))
    .toEqual([
      expect.stringMatching(
        /^\w{3} \d+ \d\d:\d\d \| ORE\/COIN \| Sell \| 2.000 \| 10.000 \| 6.000 \| 2.000 \| 0.008 COIN \| Block 9,000/,
      ),
    ]);
  await app.findButton(/^Change order/).click();
  await app.fillFields({ "New price": "0.21" });
  await app.waitForText("89.5% below");
  await app.saveScreenshot("change-price");
  await app.findField("Use this price anyway").click({ trial: true });
  expect(await app.findButton("Change price").isDisabled()).toBe(true);
  await app.fillFields({ "New price": "2,1" });
  await devnet.stepUntilSettled(taker.createOrder("ORE/COIN", "limit", "buy", "1", "2"));
  await app.findButton("Change price").click();
  await app.waitForSubmission("Change order");
  await devnet.produceBlock();
  await app.waitForText("Fill, not yet final");
  await devnet.produceBlocks(2);
  await expect
    .poll(() => app.readRows("Open orders"))
    .toEqual([expect.stringMatching(/Sell \| 2.100 \| 10.000 \| 5.000 \| 2.000 \| 0.010 COIN \| Block 9,000/)]);

  await devnet.stepUntilSettled(taker.createOrder("ORE/COIN", "limit", "buy", "8", "2.2", { timeInForce: "IOC" }));
  await app.page.goto(`${devnet.nodeUrl}/#/lookup/${key.address}`);
  await app.page.getByRole("search").waitFor();
  await app.selectOption("Closed orders");
  await expect
    .poll(() => app.readRows("Closed orders"))
    .toContainEqual(expect.stringContaining("8.000 | 5.000 | 2.100 | 0.010 ORE | Partly filled, rest cancelled"));
});

test("a new price must fit the balance, and the row of the replaced order opens that order", async () => {
  const { key, client } = await devnet.createFundedAccount();
  await devnet.stepUntilSettled(client.createOrder("ORE/COIN", "limit", "buy", "100", "0.9"));
  const app = await openPageWithKey(devnet.nodeUrl, key, { locale: "de-DE" });
  await app.findButton(/^Change order/).click();
  expect(await app.findField("New price").inputValue()).toBe("0,900");
  for (const [price, error] of [
    ["1.001", "is ambiguous"],
    ["1,001", "needs another 10,100 COIN"],
  ]) {
    await app.fillFields({ "New price": price });
    await app.waitForText(error);
    expect(await app.findButton("Change price").isDisabled()).toBe(true);
  }
  await app.fillFields({ "New price": "1" });
  await app.findButton("Change price").click();
  await app.selectOption("Closed orders");
  await devnet.stepUntilSettled(app.page.getByRole("table", { name: "Closed orders" }).getByRole("button").click());
  expect(await app.readDialog()).toMatch(/Replaced.*Limit price\s+0,900/s);
  await app.saveScreenshot("replaced-order");
  expect(await client.fetchOpenOrders()).toMatchObject([{ price: "1.000" }]);
});

test("the price of an order whose expiry exceeds 2^53 can be changed", async () => {
  const { key, client } = await devnet.createFundedAccount();
  const market = (await client.loadNetwork()).catalog.getMarket("ORE/COIN");
  const order = buildOrder(market, { type: "limit", side: "buy", amount: "10", price: "0.9" });
  // The Go client can send this height.
  await client.submitOperations({ kind: "place_order", order: { ...order, expiryHeight: (2n ** 64n - 1n) as never } });
  await devnet.stepUntilSettled(client.waitUntilFinal());
  const app = await openPageWithKey(devnet.nodeUrl, key);
  await app.findButton(/^Change order/).click();
  await app.fillFields({ "New price": "0.95" });
  await app.findButton("Change price").click();
  const notice = app.findActivity("Change order").filter({ hasText: /^(Included|Final|Not executed)/ });
  expect(await devnet.stepUntilSettled(notice.innerText())).not.toMatch(/^Not executed/);
  expect(await client.fetchOpenOrders()).toMatchObject([{ price: "0.950" }]);
});

test("each order type keeps its time in force", async () => {
  const app = await openPage(devnet.nodeUrl);
  await app.findField("Time in force").selectOption("POST_ONLY");
  await app.selectOption("Market");
  await expect.poll(() => app.findField("Time in force").inputValue()).toBe("IOC");
  await app.selectOption("Limit");
  await expect.poll(() => app.findField("Time in force").inputValue()).toBe("POST_ONLY");
});

test("an emptied page of open orders gives way to the previous one, which lists a new order", async () => {
  const { app } = await openWithOrders(4, buildAsks("ASH/USD", 26, 0.3));
  await app.findButton("Next").click();
  await app.waitForText("1 of 26 · Page 2");
  await app.findButton(/^Cancel order/).click();
  await devnet.stepUntilSettled(app.waitForText("25 of 25 · Page 1"));
  await app.selectOption("Sell");
  await app.submitOrder("Sell ASH", { Price: "0.29", Amount: "7" });
  await devnet.stepUntil(async () => (await app.readRows("Open orders"))[0].includes("Sell | 0.290 | 7.000"));
});

test("hundreds of orders can be filtered, found in the book, left and cancelled by market", async () => {
  const { app, client } = await openWithOrders(5, [
    ...buildAsks("ORE/USD", 300, 0.501),
    ...buildAsks("KAL/USD", 100, 1.1),
  ]);
  await app.waitForText("Open orders (400)");
  const ownLevels = app.page.getByRole("img", { name: /^Yours/ });
  await app.findButton("Show more").click();
  await expect.poll(() => ownLevels.count()).toBe(80);
  await app.findField("Price grouping").selectOption({ label: "0.100" });
  await expect
    .poll(() => app.readRows("Order book"))
    .toEqual([
      "0.600 | 1,000.000 | 1,000.000",
      "0.700 | 1,000.000 | 2,000.000",
      "0.800 | 1,000.000 | 3,000.000",
      "No bids",
    ]);

  await app.findField("Market filter").selectOption("ORE/USD");
  await app.waitForText("25 of 300");
  await app.findButton("Next").click();
  await app.fillFields({ Price: "0.4", Amount: "12" });
  await app.openView("Funds");
  await app.openView("Trade");
  await app.page.getByRole("heading", { name: "ORE/USD" }).waitFor();
  await app.waitForText("25 of 300 · Page 2");
  expect(await app.findField("Amount").inputValue()).toBe("12");

  await app.findField("Market filter").selectOption("");
  await app.findButton("Cancel all…").dblclick();
  await app.waitForText("All markets: 400 orders");
  await app.saveScreenshot("cancel-all");
  await app.findButton("Cancel 300 orders in ORE/USD").click();
  await devnet.stepUntilSettled(app.waitForText("Open orders (100)"));
  expect(await client.fetchOpenOrders("KAL/USD")).toHaveLength(100);
});

test("an own order that is replaced between two pages of the list is not crossed without a confirmation", async () => {
  const key = devnet.deriveTraderKey(9);
  const client = devnet.createClient(key);
  const [oldest] = await devnet.stepUntilSettled(client.createOrders(buildAsks("ASH/USD", 501, 0.25)));
  await devnet.stepUntilSettled(client.deposit("USD", "10", null, { allowStalled: true }));
  const app = await openPageWithKey(devnet.nodeUrl, key);
  let hasReplaced = false;
  const isOrderList = (url: URL): boolean => url.searchParams.get("limit") === "500" && url.search.includes("ASH");
  await app.page.route(isOrderList, async (route) => {
    // The next read of the list stays unanswered, as on a slow link.
    if (hasReplaced) return;
    if (route.request().url().includes("cursor=")) {
      await devnet.stepUntilSettled(client.editOrder(oldest.id, "ASH/USD", "limit", "sell", "11", "0.25"));
      hasReplaced = true;
    }
    await route.continue();
  });
  const nextRead = app.page.waitForRequest((request) => hasReplaced && isOrderList(new URL(request.url())));
  await app.openMarket("ASH/USD");
  await nextRead;
  await app.fillFields({ Price: "0.25", Amount: "4" });
  await app.findButton("Buy ASH").click();
  await app.page.getByRole("dialog").or(app.findActivity("Buy 4.000 ASH")).waitFor();
  expect(await app.page.getByRole("dialog", { name: "Check this order" }).count()).toBe(1);
});

test("a list of own orders whose pages kept spanning blocks is read again without a change of the account", async () => {
  const key = devnet.deriveTraderKey(8);
  const client = devnet.createClient(key);
  await devnet.stepUntilSettled(client.createOrders(buildAsks("ORE/USD", 501, 0.501)));
  await devnet.stepUntilSettled(client.deposit("USD", "10", null, { allowStalled: true }));
  await devnet.stepUntilSettled(client.waitUntilFinal());
  const app = await openPageWithKey(devnet.nodeUrl, key);
  let [spansBlocks, passCount] = [true, 0];
  const isSecondPage = (url: URL): boolean => url.searchParams.has("cursor") && /ORE.+USD/.test(url.search);
  await app.page.route(isSecondPage, async (route) => {
    if (!spansBlocks) return route.continue();
    spansBlocks = ++passCount < 3;
    await route.fulfill({ json: { ...(await (await route.fetch()).json()), block_hash: "0".repeat(64) } });
  });
  await app.openMarket("ORE/USD");
  await expect.poll(() => passCount).toBe(3);
  await app.fillFields({ Price: "0.5", Amount: "4" });
  // Without blocks the page stops being current, which causes the same warning.
  const warning = app.page.getByText("cannot fully check");
  await expect.poll(() => devnet.produceBlock().then(() => warning.count()), { interval: 1000 }).toBe(0);
  await app.findButton("Buy ORE").click();
  await app.page.getByRole("dialog").or(app.findActivity("Buy 4.000 ORE")).waitFor();
  expect(await app.page.getByRole("dialog").count()).toBe(0);
});
