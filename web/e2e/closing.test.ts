import { join } from "node:path";
import { expect, test } from "vitest";
import { openPageWithKey } from "./browser.js";
import { registerDevnet, runCommand } from "./devnet.js";

const devnet = registerDevnet(2);

test("an open page and a running client follow a closing", async () => {
  const key = devnet.deriveTraderKey(0);
  const trader = devnet.createClient(key);
  await devnet.stepUntilSettled(trader.deposit("USD", "100", null, { allowStalled: true }));
  await devnet.stepUntilSettled(trader.createOrder("KAL/USD", "limit", "buy", "10", "0.5"));
  const app = await openPageWithKey(devnet.nodeUrl, key);
  const stepUntilText = (text: string): Promise<void> =>
    devnet.stepUntil(() => app.page.getByText(text).first().isVisible());

  for (const [index, { directory }] of devnet.manifest.nodes.entries()) {
    const flags = [`--node=${devnet.nodeUrl}`, `--key=${join(directory, "owner.key")}`];
    if (index === 0) flags.push("--activation-in=40");
    await devnet.stepUntilSettled(runCommand("operator", "vote-closing", ...flags));
  }
  await stepUntilText("The exchange closes in block");
  await stepUntilText("have been paid to your ledger wallet");
  await stepUntilText("The operators closed the exchange");
  await app.saveScreenshot("closed-exchange");

  const payouts = await devnet.stepUntilSettled(trader.fetchWithdrawals("USD"));
  expect(payouts).toMatchObject([{ amount: "100.000", status: "ok", info: { kind: "closing_payout" } }]);
  await expect(trader.deposit("USD", "1", null, { allowStalled: true })).rejects.toThrow(
    "the exchange closed in block",
  );
  const recipient = devnet.deriveTraderKey(1).address;
  await expect(devnet.stepUntilSettled(trader.transfer("KAL", "1", key.address, recipient))).rejects.toThrow(
    "not sent, because the exchange closed",
  );
  await expect(devnet.stepUntilSettled(trader.cancelAllOrders())).rejects.toThrow(
    "not sent, because the exchange closed",
  );
  await app.openView("Funds");
  await app.selectOption("Send tokens");
  await app.fillFields({ Amount: "1", Recipient: recipient });
  await app.findButton("Review transfer").click();
  await app.findButton("Send 1.000 KAL").click();
  await app.waitForText("not sent, because the exchange closed");
});
