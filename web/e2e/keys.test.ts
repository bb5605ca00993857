import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { decodeKeyFile, generateKey, generateSuccessorKey } from "@kaldera/client";
import { expect, test } from "vitest";
import { openPage, PASSPHRASE, openPageWithKey, TradingPage } from "./browser.js";
import { registerDevnet, runCommand } from "./devnet.js";

const devnet = registerDevnet();

function readStorage(app: TradingPage): Promise<string> {
  return app.page.evaluate(() => JSON.stringify({ ...localStorage, ...sessionStorage }));
}

/** Opens a dialog of the account menu, and enters the passphrase. */
async function openProtectedDialog(app: TradingPage, buttonName: string): Promise<void> {
  await app.findButton(/^kal1/).click();
  await app.findButton(buttonName).click();
  await app.findField("Passphrase").pressSequentially(`${PASSPHRASE}\n`);
}

/** Takes the dialog of a rotation up to its last button, and returns the new key file. */
async function prepareRotation(app: TradingPage, buttonName = "Replace a leaked key"): Promise<string> {
  await openProtectedDialog(app, buttonName);
  await app.waitForText("Save the new key file");
  const keyFile = await app.downloadFile("Download key file");
  await app.selectKeyFile(keyFile);
  return keyFile;
}

test("a new key is stored only after its file is read back, and the CLI reads that file", async () => {
  const app = await openPage(devnet.nodeUrl);
  await app.findButton("Add a key").click();
  await app.findButton("Create a new key").click();
  const keyFile = await app.downloadFile("Download key file");
  await app.fillFields({ Passphrase: PASSPHRASE, "Repeat passphrase": PASSPHRASE });
  for (const [text, error] of [
    [keyFile.slice(0, 90), "Key file is not JSON"],
    ["x".repeat(1 << 20), "a key file has at most 4096"],
    [generateKey().encodeKeyFile(), "This file holds a different key"],
  ]) {
    await app.selectKeyFile(text);
    await app.findButton("Create account").click();
    await app.waitForText(error);
  }
  await app.saveScreenshot("create-key");
  expect(await readStorage(app)).toBe("{}");

  await app.selectKeyFile(keyFile);
  await app.findButton("Create account").click();
  await app.findButton(/^kal1/).waitFor();
  const { address, seed } = JSON.parse(keyFile);
  expect(await readStorage(app)).toContain(address);
  expect(await readStorage(app)).not.toContain(seed);
  const path = join(devnet.directory, "browser-key.json");
  await writeFile(path, keyFile, { mode: 0o600 });
  expect(await runCommand("key", "show", `--key=${path}`)).toMatchObject({ address });
});

test("a key from the CLI survives adding and removing another key, and exports unchanged", async () => {
  const path = join(devnet.directory, "cli-key.json");
  await runCommand("key", "new", `--key=${path}`);
  const [keyFile, otherKey] = [await readFile(path, "utf8"), generateKey()];
  const app = await openPage(devnet.nodeUrl);
  await app.importKey(decodeKeyFile(keyFile));
  await app.findButton(/^kal1/).click();
  await app.importKey(otherKey, "Add another key");

  await app.findButton(/^kal1/).click();
  await app.saveScreenshot("account");
  await app.findButton("Remove key").click();
  const confirmation = app.page.getByRole("dialog").getByRole("textbox");
  await confirmation.pressSequentially("yes\n");
  await app.waitForText("The confirmation must be");
  await confirmation.fill(otherKey.address.slice(-6));
  await app.findButton("Remove from this browser").click();
  await expect.poll(() => readStorage(app)).not.toContain(otherKey.address);

  await app.findButton(/^kal1/).click();
  await app.findButton("Export key file").click();
  await app.findField("Passphrase").pressSequentially("wrong\n");
  await app.waitForText("The passphrase is incorrect");
  await app.fillFields({ Passphrase: PASSPHRASE });
  expect(await app.downloadFile("Download key file")).toBe(keyFile);
});

test("the key locks when idle, and declining to unlock it signs nothing", async () => {
  const key = devnet.deriveTraderKey(0);
  const app = await openPage(devnet.nodeUrl);
  await app.page.clock.install();
  await app.page.goto(devnet.nodeUrl);
  await app.importKey(key);
  await app.openView("Funds");
  await app.fillFields({ Amount: "1" });
  await app.page.clock.fastForward("15:10");
  await app.waitForText("Locked");

  await app.findButton("Deposit COIN").click();
  await app.findField("Passphrase").press("Escape");
  await expect.poll(() => app.findButton("Deposit COIN").isEnabled()).toBe(true);
  expect(await app.findField("Amount").inputValue()).toBe("1");
  expect((await devnet.createClient(key).api.getLedgerAccount(key.address)).pending_sequences).toEqual([0, 0, 0, 0]);
});

test("locking or removing a key in one tab does so in the others", async () => {
  const key = devnet.deriveTraderKey(1);
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/funds`, key);
  const otherTab = new TradingPage(await app.page.context().newPage());
  await otherTab.page.goto(devnet.nodeUrl);
  const unlockKey = async (tab: TradingPage): Promise<void> => {
    await tab.findButton(/^kal1/).click();
    await tab.findButton("Unlock").click();
    await tab.findField("Passphrase").pressSequentially(`${PASSPHRASE}\n`);
    await tab.page.getByRole("dialog").waitFor({ state: "detached" });
  };
  await unlockKey(otherTab);
  await otherTab.findButton(/^kal1/).click();
  await otherTab.findButton("Lock").click();
  await app.waitForText("Locked");

  await unlockKey(app);
  await app.selectOption("Send tokens");
  await app.fillFields({ Amount: "1", Recipient: generateKey().address });
  await app.findButton("Review transfer").click();
  await otherTab.findButton("Remove key").click();
  await otherTab.page
    .getByRole("dialog")
    .getByRole("textbox")
    .pressSequentially(`${key.address.slice(-6)}\n`);
  await app.findButton("Add a key to continue").waitFor();
  expect(await app.page.getByRole("dialog").count()).toBe(0);
});

test("the page and the CLI show the same phrase, and the page recovers the key from it", async () => {
  const path = join(devnet.directory, "phrase-key.json");
  const { address } = await runCommand("key", "new", `--key=${path}`);
  const words = ((await runCommand("key", "phrase", `--key=${path}`)).phrase as string).split(" ");
  const app = await openPage(devnet.nodeUrl);
  await app.findButton("Add a key").click();
  await app.findButton("Recover from a phrase").click();
  await app.fillFields({ Passphrase: PASSPHRASE, "Repeat passphrase": PASSPHRASE });
  await app.findField("Recovery phrase").fill(words.with(2, "xyzzy").join(" "));
  await app.findButton("Recover key").click();
  await app.waitForText('Word 3 of the recovery phrase, "xyzzy"');
  await app.saveScreenshot("recover-key");
  await app.findField("Recovery phrase").fill(words.map((word, index) => `${index + 1}. ${word}`).join("\n"));
  await app.findButton("Recover key").click();
  await app.findButton(/^kal1/).click();
  expect(await readStorage(app)).toContain(address);

  await app.findButton("Show recovery phrase").click();
  await app.findField("Passphrase").pressSequentially(`${PASSPHRASE}\n`);
  const items = app.page.getByRole("list", { name: "Recovery phrase" }).getByRole("listitem");
  await expect.poll(() => items.allTextContents()).toEqual(words);
  await app.saveScreenshot("phrase");
});

test("the page replaces a key across a fork, after which only the new key signs", async () => {
  const { key, client } = await devnet.createFundedAccount();
  const tradeKey = generateKey(key.address);
  await devnet.stepUntilSettled(client.grantTradeKey(tradeKey.address, 3_600_000));
  const app = await openPageWithKey(`${devnet.nodeUrl}/#/funds`, key);
  const keyFile = await prepareRotation(app);
  await app.saveScreenshot("rotate-key");
  await app.findButton("Replace the key").click();
  const countGrants = async (): Promise<number> => (await client.fetchControls()).trade_keys.length;
  await devnet.stepUntil(async () => (await countGrants()) === 0);
  await devnet.setHold(key.address, true);
  await devnet.forkChain(1);
  expect(await countGrants()).toBe(1);
  await devnet.setHold(key.address, false);
  await devnet.stepUntil(async () => (await app.page.getByText("The account has the new key").count()) === 1);
  await app.page.keyboard.press("Escape");
  expect(await countGrants()).toBe(0);
  await expect(client.withdraw("COIN", "5")).rejects.toThrow("has replaced this key");

  await app.submitWithdrawal("5.000");
  await devnet.stepUntil(async () => /^Final/.test(await app.findActivity("Withdraw 5.000").innerText()));
  const path = join(devnet.directory, "rotated-key.json");
  await writeFile(path, keyFile, { mode: 0o600 });
  const { phrase } = await runCommand("key", "phrase", `--key=${path}`);

  await app.findButton(/^kal1/).click();
  await app.findButton("Add another key").click();
  await app.findButton("Recover from a phrase").click();
  await app.fillFields({ Passphrase: PASSPHRASE, "Repeat passphrase": PASSPHRASE });
  for (const [text, error] of [
    [key.encodePhrase(), "This key does not control its account"],
    [phrase as string, "needs the address of its account"],
  ]) {
    await app.findField("Recovery phrase").fill(text);
    await app.findButton("Recover key").click();
    await app.waitForText(error);
  }
  await app.fillFields({ "Account address": key.address });
  await app.findButton("Recover key").click();
  await app.page.getByRole("dialog").waitFor({ state: "detached" });
});

test.each(["before it is sent", "in the mempool", "in a block that is not final"])(
  "a rotation that is reloaded %s and repeated installs the first new key",
  async (step) => {
    const { key, client } = await devnet.createFundedAccount();
    const app = await openPageWithKey(`${devnet.nodeUrl}/#/funds`, key);
    const keyFile = await prepareRotation(app);
    // Every call reads the network's status or rules before it signs.
    const blockedRead = /\/v1\/network$/;
    if (step === "before it is sent") await app.page.route(blockedRead, () => undefined);
    await app.findButton("Replace the key").click();
    await app.waitForText(step === "before it is sent" ? "is not finished" : "The replacement is sent");
    const fetchVersion = async () =>
      (await client.api.getLedgerAccount(key.address, { fresh: true })).authority_version;
    const firstVersion = await fetchVersion();
    if (step === "in a block that is not final")
      await devnet.stepUntil(async () => (await fetchVersion()) > firstVersion);
    await app.page.goto("about:blank");
    await app.page.unroute(blockedRead);
    await app.page.goto(`${devnet.nodeUrl}/#/funds`);

    await app.waitForText("The replacement of your key is not finished");
    await app.findButton(/^kal1/).click();
    expect(await app.readDialog()).not.toMatch(/Export key file|Show recovery phrase/);
    await app.page.keyboard.press("Escape");
    expect(await prepareRotation(app, "Finish replacing the key")).toBe(keyFile);
    await app.findButton("Replace the key").click();
    await app.waitForText("The replacement is sent");
    await app.page.reload();
    await devnet.stepUntil(async () => (await app.page.getByText("Your key has been replaced").count()) === 1);
    expect(await fetchVersion()).toBe(firstVersion + 1);

    await app.findButton(/^kal1/).click();
    await app.findButton("Replace a leaked key").click();
    await app.waitForText("Your last replacement succeeded");
    await app.page.keyboard.press("Escape");
    await app.findButton(/^kal1/).click();
    await app.findButton("Export key file").click();
    await app.fillFields({ Passphrase: PASSPHRASE });
    expect(await app.downloadFile("Download key file")).toBe(keyFile);
    await devnet.stepUntilSettled(devnet.createClient(decodeKeyFile(keyFile)).withdraw("COIN", "5"));
  },
);

test("of two tabs that replace a key, the later one withdraws its new key", async () => {
  const { key } = await devnet.createFundedAccount();
  const app = await openPageWithKey(devnet.nodeUrl, key);
  const otherTab = new TradingPage(await app.page.context().newPage());
  await otherTab.page.goto(devnet.nodeUrl);
  await prepareRotation(otherTab);
  await prepareRotation(app);
  await app.findButton("Replace the key").click();
  await otherTab.waitForText("will never control the account");
  await devnet.stepUntil(async () => (await app.page.getByText("The account has the new key").count()) === 1);
  expect(await otherTab.readDialog()).toContain("will never control the account");
});

test("a key that another device has replaced is neither offered nor accepted as a backup", async () => {
  const { key, client } = await devnet.createFundedAccount();
  const app = await openPageWithKey(devnet.nodeUrl, key);
  await devnet.stepUntilSettled((await client.submitKeyRotation(generateSuccessorKey(key.address))).waitUntilFinal());
  for (const buttonName of ["Export key file", "Show recovery phrase", "Replace a leaked key"]) {
    await openProtectedDialog(app, buttonName);
    await app.waitForText("This key does not control its account");
    await app.page.keyboard.press("Escape");
  }
  const newBrowser = await openPage(devnet.nodeUrl);
  await newBrowser.findButton("Add a key").click();
  await newBrowser.findButton("Recover from a phrase").click();
  await newBrowser.fillFields({
    "Recovery phrase": key.encodePhrase(),
    Passphrase: PASSPHRASE,
    "Repeat passphrase": PASSPHRASE,
  });
  await newBrowser.findButton("Recover key").click();
  await newBrowser.waitForText("This key does not control its account");
});

test("a backup that the ledger cannot confirm is offered only after a warning", async () => {
  const key = generateKey();
  const app = await openPageWithKey(devnet.nodeUrl, key);
  await app.page.route(/\/v1\/ledger\/accounts\//, (route) => route.fulfill({ status: 502 }));
  await openProtectedDialog(app, "Export key file");
  await app.waitForText("cannot check whether this key has been replaced");
  expect(await app.downloadFile("Download key file")).toBe(key.encodeKeyFile());
});

test("a rotation ends the dead-man switch", async () => {
  const { key, client } = await devnet.createFundedAccount();
  await devnet.stepUntilSettled(client.cancelAllOrdersAfter(3_600_000));
  const fetchSwitchHeight = async () => (await client.api.getControls(key.address)).cancel_all_height;
  expect(await fetchSwitchHeight()).toBeGreaterThan(0);
  const submission = await client.submitKeyRotation(generateSuccessorKey(key.address));
  await devnet.stepUntilSettled(submission.waitUntilFinal());
  expect(await fetchSwitchHeight()).toBeUndefined();
});

test("a rotation succeeds although another program takes the next sequence number of orders", async () => {
  const { key, client: bot } = await devnet.createFundedAccount();
  const beforeSubmit = () =>
    devnet.submitOrder(bot, "KAL/COIN", { side: "buy", type: "limit", amount: "1", price: "3" });
  const owner = devnet.createClient(key, undefined, { beforeSubmit });
  const submission = await owner.submitKeyRotation(generateSuccessorKey(key.address));
  await devnet.stepUntilSettled(submission.waitUntilFinal());
  expect(await owner.fetchOpenOrders()).toEqual([]);
  await expect(bot.withdraw("COIN", "5")).rejects.toThrow("has replaced this key");
});
