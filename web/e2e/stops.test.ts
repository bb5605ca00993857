import { InvalidOrder, OrderNotFillable } from "@kaldera/client";
import { expect, test } from "vitest";
import { openPage, openPageWithKey, PHONE_OPTIONS } from "./browser.js";
import { registerDevnet } from "./devnet.js";

const devnet = registerDevnet();

test("a stop waits through a fork and a restart, and its offline owner finds what it did", async () => {
  const maker = devnet.createClient(devnet.deriveTraderKey(1));
  await devnet.stepUntilSettled(maker.deposit("COIN", "100", null, { allowStalled: true }));
  await devnet.stepUntilSettled(maker.replaceLadder("KAL/COIN", [["3.75", "4"]], [["4.1", "1"]]));
  const app = await openPageWithKey(devnet.nodeUrl, devnet.deriveTraderKey(0));
  const waitForOrders = (...parts: string[]): Promise<void> =>
    devnet.stepUntil(async () => {
      const rows = await app.readRows("Open orders");
      return rows.length === parts.length && parts.every((part, index) => rows[index].includes(part));
    });
  await app.selectOption("Sell");
  await app.selectOption("Stop");
  await app.fillFields({ "Trigger price": "4.2", "Stop limit price": "4.1", Amount: "2" });
  await app.waitForText("this stop would trigger at once");
  await app.submitOrder("Sell KAL on a stop", { "Trigger price": "3", "Stop limit price": "2.9" });
  await app.waitForSubmission("Sell 2.000");
  await app.selectOption("OCO");
  await app.submitOrder("Sell KAL on a stop", {
    Price: "5",
    "Trigger price": "3.7",
    "Stop limit price": "3.7",
    Amount: "5",
  });
  await waitForOrders("5.000or 3.700 on stop ≤ 3.700", "2.900on stop ≤ 3.000");
  await app
    .findButton(/^Change order/)
    .first()
    .click();
  await app.page.getByRole("dialog").getByLabel("Trigger price").fill("3.8");
  await app.findButton("Change stop").click();
  await waitForOrders("5.000or 3.700 on stop ≤ 3.800", "2.900on stop ≤ 3.000");
  await devnet.produceBlocks(2);
  await app.saveScreenshot("stop-orders");

  // A fork removes the ask and the trigger.
  await devnet.submitOrder(maker, "KAL/COIN", { side: "sell", type: "limit", amount: "1", price: "3.8" });
  await devnet.produceBlocks(2);
  await expect.poll(async () => (await app.readRows("Open orders"))[0]).toContain("Triggered at 3.800");
  await devnet.setHold(maker.address, true);
  await devnet.forkChain(2);
  await waitForOrders("5.000or 3.700 on stop ≤ 3.800", "2.900on stop ≤ 3.000");

  await app.page.goto("about:blank");
  await devnet.killNode(0);
  devnet.startNode(0);
  await devnet.setHold(maker.address, false);
  const owner = devnet.createClient(devnet.deriveTraderKey(0));
  await devnet.stepUntil(async () => (await owner.fetchMyTrades()).some(({ final }) => final));
  await app.page.goto(devnet.nodeUrl);
  await app.waitForText("1 stop triggered in KAL/COIN");
  await waitForOrders("3.700Triggered at 3.800 | 5.000 | 1.000 | 3.750", "2.900on stop ≤ 3.000");
  await app.saveScreenshot("triggered-stop");
  expect(await owner.fetchOpenOrders()).toMatchObject([
    { type: "limit", triggerPrice: "3.800", isTriggered: true, filled: "4.000" },
    { type: "limit", triggerPrice: "3.000", isTriggered: false },
  ]);
});

test("the client places, moves and cancels a stop", async () => {
  const client = devnet.createClient(devnet.deriveTraderKey(2));
  const params = { triggerPrice: "1.8", stopLimitPrice: "1.7" };
  const { id } = await devnet.stepUntilSettled(client.createOrder("ORE/USD", "limit", "sell", "5", "3", params));
  const edit = client.editOrder(id, "ORE/USD", "limit", "sell", null, null, { triggerPrice: "1.9" });
  expect(await devnet.stepUntilSettled(edit)).toMatchObject({
    price: "3.000",
    triggerPrice: "1.900",
    stopLimitPrice: "1.700",
  });
  expect(await devnet.stepUntilSettled(client.reduceOrder(id, "4"))).toMatchObject({
    amount: "4.000",
    triggerPrice: "1.900",
  });
  expect(await devnet.stepUntilSettled(client.cancelOrder(id))).toMatchObject({
    status: "canceled",
    triggerPrice: "1.900",
  });
});

test("a swap shows its quote, and executes once across a fork", async () => {
  const maker = devnet.createClient(devnet.deriveTraderKey(3));
  await devnet.stepUntilSettled(maker.deposit("COIN", "200", null, { allowStalled: true }));
  await devnet.stepUntilSettled(
    maker.replaceLadder(
      "ORE/COIN",
      [
        ["2", "20"],
        ["1", "20"],
      ],
      [],
    ),
  );
  await devnet.stepUntilSettled(maker.createOrder("ASH/COIN", "limit", "sell", "100", "1.003"));
  const key = devnet.deriveTraderKey(4);
  const client = devnet.createClient(key);
  await expect(client.createSwap("ORE", "ASH", "10", { minimum: "20" })).rejects.toThrow(OrderNotFillable);
  await expect(client.createSwap("ORE", "ASH", "40")).rejects.toThrow(InvalidOrder);
  expect(await devnet.stepUntilSettled(client.createSwap("ORE", "ASH", "10"))).toMatchObject({
    markets: ["ORE/COIN", "ASH/COIN"],
    spent: "10.000",
    received: "19.861",
  });

  const app = await openPageWithKey(`${devnet.nodeUrl}/#/swap`, key);
  await app.findField("Asset").selectOption("ORE");
  await app.findField("Receive").selectOption("ASH");
  await app.fillFields({ Amount: "500" });
  await app.waitForText("too little quantity");
  await app.fillFields({ Amount: "30" });
  await app.waitForText(/This swap receives .* less than at the reference prices/);
  await app.fillFields({ Amount: "5" });
  await app.waitForText("9.930");
  await app.page.getByText("cannot fully check").waitFor({ state: "detached" });
  await app.saveScreenshot("swap");
  await app.findButton("Swap ORE for ASH").click();
  await app.waitForSubmission("Swap 5.000 ORE for at least 9.881 ASH");
  await devnet.produceBlock();
  await app.waitForText("5.000 ORE was swapped for 9.930 ASH");
  await devnet.forkChain(1);
  await devnet.stepUntil(async () => (await client.fetchMyTrades()).filter(({ final }) => final).length === 4);
  expect(await client.fetchMyTrades()).toHaveLength(4);
  await app.page.setViewportSize(PHONE_OPTIONS.viewport);
  await app.saveScreenshot("swap-phone");
});

test("a swap or a stop that reaches an own bid needs a confirmation, and the cancelled bid has a notice", async () => {
  const [key, maker] = [devnet.deriveTraderKey(5), devnet.createClient(devnet.deriveTraderKey(6))];
  for (const [client, price] of [
    [maker, "0.99"],
    [devnet.createClient(key), "1"],
  ] as const) {
    await devnet.stepUntilSettled(client.deposit("USD", "50", null, { allowStalled: true }));
    await devnet.stepUntilSettled(client.createOrder("KAL/USD", "limit", "buy", "20", price));
  }
  const app = await openPageWithKey(devnet.nodeUrl, key);
  await app.openMarket("KAL/USD");
  await app.selectOption("Sell");
  await app.selectOption("Stop");
  await app.fillFields({ "Trigger price": "1", "Stop limit price": "0.98", Amount: "2" });
  await app.waitForText("After its trigger, this order may cross 1 order of your own");

  await app.openView("Swap");
  await app.findField("Asset").selectOption("KAL");
  await app.findField("Receive").selectOption("USD");
  await app.fillFields({ Amount: "0.001" });
  await app.waitForText("minimum value: 0.001 USD");
  await app.fillFields({ Amount: "5", Slippage: "" });
  await app.waitForText("Enter a slippage");
  await app.fillFields({ Slippage: "1" });
  await app.waitForText("crosses 1 order of your own");
  await app.findButton("Swap KAL for USD").click();
  await app.findButton(/^Swap 5.000 KAL/).click();
  await devnet.stepUntil(async () => (await app.page.getByText("1 order cancelled in KAL/USD").count()) === 1);
  await app.waitForText("never trades with itself");
});

test("a swap needs a confirmation while the page lacks current data", async () => {
  const maker = devnet.createClient(devnet.deriveTraderKey(7));
  await devnet.stepUntilSettled(maker.deposit("USD", "50", null, { allowStalled: true }));
  await devnet.stepUntilSettled(maker.createOrder("KAL/USD", "limit", "buy", "20", "0.99"));
  const app = await openPage(`${devnet.nodeUrl}/#/swap`);
  await app.reloadWithEditedStream(({ status }) => status && Object.assign(status, { stale: true }));
  await app.importKey(devnet.deriveTraderKey(8));
  await app.findField("Asset").selectOption("KAL");
  await app.findField("Receive").selectOption("USD");
  await app.fillFields({ Amount: "5" });
  await app.findButton("Swap KAL for USD").click();
  await expect.poll(() => app.readDialog()).toContain("cannot fully check");
});

test("the dialog of a stop names the order, and refuses a change once the stop has triggered", async () => {
  const key = devnet.deriveTraderKey(9);
  const client = devnet.createClient(key);
  await devnet.stepUntilSettled(client.createOrder("ASH/USD", "limit", "sell", "20", "0.3", { triggerPrice: "0.3" }));
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/trade/ASH/USD`, key);
  await app.findButton(/^Change order/).click();
  await expect.poll(() => app.readDialog()).toMatch(/ASH\/USD\s+Sell 20.000 ASH/);
  await devnet.submitOrder(devnet.createClient(devnet.deriveTraderKey(10)), "ASH/USD", {
    side: "sell",
    type: "limit",
    amount: "20",
    price: "0.29",
  });
  await devnet.stepUntil(async () => (await app.findButton("This stop has triggered").count()) === 1);
  expect(await app.findButton("This stop has triggered").isDisabled()).toBe(true);
});

test("an average price stays within the limit although the fill's value is rounded up", async () => {
  const [maker, taker] = [11, 12].map((index) => devnet.createClient(devnet.deriveTraderKey(index)));
  await devnet.stepUntilSettled(taker.deposit("COIN", "10", null, { allowStalled: true }));
  await devnet.stepUntilSettled(maker.createOrder("KAL/COIN", "limit", "sell", "1", "3.637"));
  const { id } = await devnet.stepUntilSettled(taker.createOrder("KAL/COIN", "limit", "buy", "0.279", "3.637"));
  expect(await taker.fetchOrder(id)).toMatchObject({ cost: "1.015", average: "3.637000" });
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/lookup/${id}`, devnet.deriveTraderKey(11));
  await app.waitForText("no order with this id in your account");
  await app.page.goto(`${devnet.nodeUrl}/#/lookup/${taker.address}/${id}`);
  await expect.poll(() => app.page.getByRole("main").innerText()).toMatch(/Average price\s+3.637/);
});

test("a swap far below the best bid needs a confirmation although it gets the reference price", async () => {
  const maker = devnet.createClient(devnet.deriveTraderKey(13));
  await devnet.stepUntilSettled(maker.deposit("USD", "50", null, { allowStalled: true }));
  const bids: [string, string][] = [
    ["1.25", "1"],
    ["1", "20"],
  ];
  await devnet.stepUntilSettled(maker.replaceLadder("KAL/USD", bids, []));
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/swap`, devnet.deriveTraderKey(14));
  await app.findField("Asset").selectOption("KAL");
  await app.findField("Receive").selectOption("USD");
  await app.fillFields({ Amount: "10" });
  await app.waitForText("20% below the best bid");
  await app.findButton("Swap KAL for USD").click();
  expect(await app.readDialog()).not.toContain("reference prices");
});
