import { buildOrder, type Submission, type TradingClient } from "@kaldera/client";
import { expect, test } from "vitest";
import { openPageWithKey } from "./browser.js";
import { registerDevnet } from "./devnet.js";

const devnet = registerDevnet();

async function submitAsk(client: TradingClient): Promise<Submission> {
  const market = (await client.loadNetwork()).catalog.getMarket("KAL/COIN");
  const order = buildOrder(market, { side: "sell", type: "limit", amount: "1", price: "5" });
  return client.submitOperations({ kind: "place_order", order });
}

async function waitForOutcome(submission: Submission): Promise<string | undefined> {
  await devnet.stepUntilSettled(submission.waitUntilFinal());
  const [outcome] = submission.progress.outcome?.operations ?? [];
  return outcome.reason?.code ?? outcome.status;
}

test("an order that is delayed beyond its dead-man switch does not rest", async () => {
  const client = devnet.createClient(devnet.deriveTraderKey(0));
  const height = (await client.api.getStatus()).height + 10;
  const arming = await client.submitOperations({ kind: "schedule_cancel_all", height });
  await devnet.stepUntilSettled(arming.waitUntilIncluded());
  await devnet.setHold(client.address, true);
  const order = await submitAsk(client);
  await devnet.produceBlocks(11);
  await devnet.setHold(client.address, false);
  expect(["switch_not_set", "placement_late"]).toContain(await waitForOutcome(order));
  expect(await client.fetchOpenOrders()).toEqual([]);
});

// This test comes last, because it moves the ledger's time ahead of the clock.
test("late orders of the client and the page are rejected, and the cancel behind them executes", async () => {
  const client = devnet.createClient(devnet.deriveTraderKey(1));
  const app = await openPageWithKey(devnet.nodeUrl, devnet.deriveTraderKey(2));
  expect(await waitForOutcome(await submitAsk(client))).toBe("applied");
  await app.selectOption("Sell");
  await app.submitOrder("Sell KAL", { Price: "4.1", Amount: "1" });
  await app.waitForSubmission("Sell 1.000 KAL");
  const [order, cancel] = [await submitAsk(client), await client.submitOperations({ kind: "cancel_all", market: 0 })];
  await devnet.produceBlock(Date.now() + 25_000);
  expect([await waitForOutcome(order), await waitForOutcome(cancel)]).toEqual(["placement_late", "applied"]);
  expect(await client.fetchOpenOrders()).toEqual([]);
  await app.waitForText("The transaction was delayed");
});
