import { MarketClosed } from "@kaldera/client";
import { join } from "node:path";
import { expect, test } from "vitest";
import { openPageWithKey } from "./browser.js";
import { isReachable, registerDevnet, runCommand } from "./devnet.js";

const devnet = registerDevnet(2);

/** Casts a vote as every owner. The first one opens the proposal. */
async function passVote(...voteArguments: string[]): Promise<void> {
  for (const [index, { directory }] of devnet.manifest.nodes.entries()) {
    const flags = [`--node=${devnet.nodeUrl}`, `--key=${join(directory, "owner.key")}`];
    if (index === 0) flags.push("--activation-in=40");
    await devnet.stepUntilSettled(runCommand("operator", ...voteArguments, ...flags));
  }
}

test("an open page and a running client follow a listing and a delisting through a fork and a restart", async () => {
  const issuerKey = devnet.deriveTraderKey(0);
  const buyer = devnet.createClient(devnet.deriveTraderKey(1));
  await devnet.stepUntilSettled(buyer.deposit("USD", "100", null, { allowStalled: true }));
  await buyer.loadMarkets();
  const issuer = devnet.createClient(issuerKey);
  const listedAsset = (await issuer.loadNetwork()).catalog.assets.length;
  const app = await openPageWithKey(devnet.nodeUrl, issuerKey);
  const stepUntilText = (text: string): Promise<void> =>
    devnet.stepUntil(() => app.page.getByText(text).first().isVisible());

  const terms = [`--issuer=${issuerKey.address}`, "--supply-max=1000", "--initial-supply=600", "--price=USD=0.5"];
  await passVote("vote-listing", "GEM", ...terms);
  const marketSelect = app.page.getByLabel("Listed markets");
  await devnet.stepUntil(() => marketSelect.isVisible());
  await marketSelect.selectOption("GEM/USD");
  await app.waitForText("The operators have listed GEM/USD");
  await app.saveScreenshot("scheduled-market");
  await devnet.stepUntil(() => app.page.getByText("The operators have listed").isHidden());
  await devnet.forkChain(2);

  await app.selectOption("Sell");
  await app.submitOrder("Sell GEM", { Price: "0.5", Amount: "30" });
  await devnet.stepUntil(async () => (await app.readRows("Open orders")).length === 1);
  expect(await devnet.stepUntilSettled(buyer.createOrder("GEM/USD", "limit", "buy", "10", "0.5"))).toMatchObject({
    status: "closed",
  });
  await devnet.killNode(0);
  devnet.startNode(0);
  await devnet.stepUntil(async () => (await app.readRows("Open orders"))[0]?.includes("20.000"));
  await app.saveScreenshot("listed-market");

  await devnet.stepUntil(() => isReachable(`${devnet.nodeUrl}/readyz`));
  await passVote("vote-delisting", "GEM/USD");
  await stepUntilText("have voted to delist GEM/USD");
  await stepUntilText("The operators have delisted GEM/USD");
  await devnet.stepUntil(async () => (await app.readRows("Open orders")).length === 0);
  await app.saveScreenshot("delisted-market");
  await expect(devnet.stepUntilSettled(buyer.createOrder("GEM/USD", "limit", "buy", "10", "0.5"))).rejects.toThrow(
    MarketClosed,
  );

  await app.openView("Funds");
  await app.selectOption("Issue");
  await app.fillFields({ Amount: "100" });
  await app.findButton("Review issuance").click();
  await app.findButton("Issue 100.000 GEM").click();
  await stepUntilText("690.000");
  await app.saveScreenshot("issued-token");

  // This client's catalog is older than the token, and the check of the receipt needs its symbol.
  const transfer = await issuer.submitOperations({
    kind: "transfer_token",
    asset: listedAsset,
    amount: 1n,
    to: buyer.address,
  });
  await devnet.stepUntilSettled(transfer.waitUntilFinal());

  await app.openView("Operators");
  await stepUntilText("1 token");
  await app.saveScreenshot("earned-fees");
});
