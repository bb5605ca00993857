import { expect, test } from "vitest";
import { openPageWithKey } from "./browser.js";
import { buildAsks, registerDevnet } from "./devnet.js";

// Each of 12 signers has less than the 10% of the weight that may be suspended.
const devnet = registerDevnet(12);

// The freeze takes 1,200 blocks, each with its own timeout. Their total duration depends on the machine's speed.
const FREEZE_TEST_OPTIONS = { timeout: 1_200_000 };

test("the page shows a suspended signer, and offers no trade once custody is frozen", FREEZE_TEST_OPTIONS, async () => {
  const { key, client } = await devnet.createFundedAccount();
  const maker = devnet.createClient(devnet.deriveTraderKey(0));
  await devnet.stepUntilSettled(maker.createOrders(buildAsks("KAL/COIN", 1, 4)));
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/operators`, key);
  for (const index of [9, 10, 11]) await devnet.killNode(index);
  await devnet.stepUntilSettled(app.waitForText("12 elected, 1 suspended"));
  expect(await app.readRows("Bonded operators")).toContainEqual(expect.stringContaining("KAL | Suspended"));

  for (const index of [7, 8]) await devnet.killNode(index);
  await devnet.produceBlocks(Number((await client.api.getNetwork()).parameters.freeze_blocks));
  await devnet.stepUntilSettled(app.waitForText("Payouts are frozen and trading has stopped"));
  await expect.poll(() => app.readNodeStatus()).toBe("Frozen");
  await app.openView("Trade");
  await app.fillFields({ Price: "4", Amount: "1" });
  expect(await app.findButton("Trading has stopped").isDisabled()).toBe(true);
  await app.saveScreenshot("frozen");
});
