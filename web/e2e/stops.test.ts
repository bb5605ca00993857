import { InvalidOrder, OrderNotFillable } from "@kaldera/client";
import { expect, test } from "vitest";
import { openPageWithKey, PHONE_OPTIONS } from "./browser.js";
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
