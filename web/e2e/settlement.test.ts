import { join } from "node:path";
import { expect, test } from "vitest";
import { openPage, openPageWithKey } from "./browser.js";
import { registerDevnet, runCommand } from "./devnet.js";

const devnet = registerDevnet(5);

async function voteOnMarket(...flags: string[]): Promise<void> {
  const { height } = await (await fetch(`${devnet.nodeUrl}/v1/status`)).json();
  const votes = devnet.manifest.nodes.map(({ directory }) =>
    runCommand(
      "operator",
      "vote-market",
      ...flags,
      `--activation-height=${height + 10}`,
      "--wait=submitted",
      `--key=${join(directory, "owner.key")}`,
      `--node=${devnet.nodeUrl}`,
    ),
  );
  await Promise.all(votes);
}

test("an open page follows votes that halt a market and change its tick", async () => {
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/trade/ORE-USD`, devnet.deriveTraderKey(0));
  await app.selectOption("Sell");
  await app.submitOrder("Sell ORE", { Price: "0.505", Amount: "2" });
  await app.waitForSubmission("Sell 2.000 ORE");
  await app.fillFields({ Amount: "3" });
  await voteOnMarket("ORE/USD", "--halt");
  await devnet.stepUntilSettled(app.waitForText("The operators have halted ORE/USD"));
  expect(await app.findButton("This market is halted").isDisabled()).toBe(true);
  await app.saveScreenshot("market-halted");
  await app.findButton(/^Cancel order/).click();
  await devnet.stepUntilSettled(app.waitForText("No open orders."));
  await voteOnMarket("ORE/USD", "--resume", "--tick-size=0.01");
  await devnet.stepUntilSettled(app.waitForText("not a positive multiple of 0.010 USD"));
});

test("an open proposal shows its unit, its deadline and who has yet to vote, and a custody cap is shown", async () => {
  const app = await openPage(`${devnet.nodeUrl}/#/operators`);
  const { height } = await (await fetch(`${devnet.nodeUrl}/v1/status`)).json();
  const [first, ...others] = devnet.manifest.nodes.map(({ directory }) => `--key=${join(directory, "owner.key")}`);
  const flags = [`--activation-height=${height + 12}`, "--wait=submitted", `--node=${devnet.nodeUrl}`];
  const castVote = (keyFlag: string) => runCommand("operator", "vote", "custody_cap", "900000000", keyFlag, ...flags);
  await castVote(first);
  await devnet.produceBlock();
  const panel = app.page.getByRole("region", { name: "Open proposals" });
  expect(await panel.innerText()).toMatch(/“Custody cap” to 900,000.000 KAL.*% of the weight.*Deadline\s+block \d+/s);
  const owners = await Promise.all(others.map(async (keyFlag) => (await runCommand("key", "show", keyFlag)).address));
  const listedOwners = await panel
    .getByRole("link")
    .evaluateAll((links) => links.map((link) => link.getAttribute("title")));
  expect(listedOwners.sort()).toEqual(owners.sort());
  await app.saveScreenshot("proposal");
  await Promise.all(others.map(castVote));
  await devnet.produceBlocks(12);
  await panel.waitFor({ state: "detached" });
  await app.openView("Custody");
  await app.waitForText("Custody cap900,000.000 KAL");
});

test("displaced and evicted bids are announced with their cause until dismissed", async () => {
  const traders = [1, 2, 3, 4, 5].map((index) => devnet.createClient(devnet.deriveTraderKey(index)));
  // At the reference price of 4 COIN, four bids of this many COIN fill the limit.
  const bidValue = Number((await traders[0].api.getLimit()).account_limit) * 4;
  const placeBid = async (index: number, price: number, value: number): Promise<void> => {
    await traders[index].deposit("COIN", String(value), null, { allowStalled: true });
    await traders[index].createOrder("KAL/COIN", "limit", "buy", String(value / price), String(price));
  };
  await devnet.stepUntilSettled(
    Promise.all([
      placeBid(0, 0.5, 100),
      placeBid(0, 1, bidValue - 100),
      ...[1, 2, 3].map((index) => placeBid(index, 2, bidValue)),
    ]),
  );
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/custody`, devnet.deriveTraderKey(1));
  const owed = `${(4 * bidValue).toLocaleString("en-US")}.000`;
  await devnet.stepUntil(async () => (await app.readRows("Reserves")).includes(`COIN | ${owed} | ${owed} | None`));
  await devnet.stepUntilSettled(placeBid(4, 4, 40));
  await app.waitForText(/1 bid displaced in KAL\/COIN.* back in your exchange balance/);

  for (const { directory } of devnet.manifest.nodes)
    await runCommand("operator", "set-price", "KAL/COIN", "3.5", `--dir=${directory}`);
  await devnet.stepUntilSettled(
    app.waitForText(/1 bid evicted .* KAL\/COIN fell from 4.000 to 3.500.* ledger wallet.* COIN was paid\./),
  );
  await app.saveScreenshot("evicted");
  await app.page.reload();
  await app.waitForText("1 bid displaced");
  await app.findButton("Dismiss notice").click();
  await app.page.getByText("1 bid evicted").waitFor({ state: "detached" });
});

test("without a threshold, every view says why payouts wait, and a deposit needs an override", async () => {
  const { key, client } = await devnet.createFundedAccount();
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/funds`, key);
  for (const index of [3, 4]) await devnet.killNode(index);
  await app.submitWithdrawal("5.000");
  await devnet.produceBlocks(3);
  const withdrawal = app.findActivity("Withdraw 5.000 COIN");
  await withdrawal.getByText(/Waiting: [\d.]+% of the weight signs, over 70% is needed/).waitFor();
  expect(await app.readNodeStatus()).toBe("Stalled");
  await devnet.stepUntilSettled(withdrawal.getByText(/Waiting: 60[\d.]*% of the weight signs/).waitFor());
  const namedSigners = app.page.getByRole("alert").filter({ hasText: "Payouts are stalled" }).getByRole("link");
  const owners = [3, 4].map((index) =>
    runCommand("key", "show", `--key=${join(devnet.manifest.nodes[index].directory, "owner.key")}`),
  );
  expect(await namedSigners.evaluateAll((links) => links.map((link) => link.getAttribute("title")).sort())).toEqual(
    (await Promise.all(owners)).map(({ address }) => address).sort(),
  );

  await app.selectOption("Deposit");
  await app.fillFields({ Amount: "7" });
  expect(await app.findButton("Deposit COIN").isDisabled()).toBe(true);
  expect(await app.page.getByText("Custody address").count()).toBe(0);
  await app.saveScreenshot("stalled");
  await app.findField("Deposit anyway").check();
  await app.findButton("Deposit COIN").click();
  await app.waitForSubmission("Deposit 7.000 COIN");
  await expect.poll(() => app.findField("Deposit anyway").isChecked()).toBe(false);
  await app.openView("Custody");
  await app.waitForText("Time to pay allUnknown: stalled");
  await app.openView("Operators");
  await app.waitForText(/Healthy weight60\.\d\d%/);
  expect((await app.readRows("Bonded operators")).filter((row) => row.includes("Not signing"))).toHaveLength(2);
  await devnet.stepUntilSettled(app.waitForText("The reference price is stale"));
  await app.saveScreenshot("stalled-operators");

  await app.page.reload();
  await withdrawal.getByText("Not yet paid").waitFor();
  for (const index of [3, 4]) devnet.startNode(index);
  await devnet.stepUntilSettled(withdrawal.getByText("was paid by").waitFor());
  await devnet.stepUntil(async () => (await app.readNodeStatus()) === "Live");
  expect((await client.api.getLedgerAccount(key.address)).balances.COIN).toBe("898.000");
});

// No setting makes a node withhold its signatures, so the test edits the node's status.
test("a withholding signer is named in the banner and among the operators", async () => {
  const [{ owner }] = (await (await fetch(`${devnet.nodeUrl}/v1/signers`)).json()).operators;
  const status = await (await fetch(`${devnet.nodeUrl}/v1/status`)).json();
  Object.assign(status.settlement, { state: "stalled", missing_signers: [owner], withholding_signers: [owner] });
  const app = await openPage(`${devnet.nodeUrl}/#/operators`);
  await app.page.route("**/v1/status", (route) => route.fulfill({ json: status }));
  await app.reloadWithEditedStream((message) => (message.status &&= status));
  await app.waitForText(`withholding signatures: ${owner.slice(0, 8)}`);
  await expect
    .poll(() => app.readRows("Bonded operators"))
    .toContainEqual(expect.stringMatching(`${owner.slice(-6)}.* Withholding`));
});

test("the page shows a pause after a halt, and a region whose loss would stop payouts", async () => {
  const status = await (await fetch(`${devnet.nodeUrl}/v1/status`)).json();
  const concentrations = [{ kind: "region", name: "eu-west", basis_points: 3_600 }];
  Object.assign(status.settlement, { matching_paused: true, concentrations });
  const app = await openPage(`${devnet.nodeUrl}/#/operators`);
  await app.page.route("**/v1/status", (route) => route.fulfill({ json: status }));
  await app.reloadWithEditedStream((message) => (message.status &&= status));
  await app.waitForText("Trading is paused");
  await app.waitForText("36% of the weight have declared the region eu-west");
});
