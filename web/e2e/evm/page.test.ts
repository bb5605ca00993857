import AxeBuilder from "@axe-core/playwright";
import { generateKey } from "@kaldera/client";
import type { Address, Hex } from "viem";
import { expect, test } from "vitest";
import { openPage, PASSPHRASE, PHONE_OPTIONS, type TradingPage } from "../browser.js";
import { EvmDevnet } from "./devnet.js";
import type { TestWallet } from "./wallet.js";

const devnet = new EvmDevnet();

/** Opens the page with wallet as an extension injects it: as window.ethereum, or announced by EIP-6963. */
async function openPageWithWallet(wallet: TestWallet, isAnnounced: boolean, options = {}): Promise<TradingPage> {
  const app = await openPage(devnet.nodeUrl, options);
  await app.page.exposeFunction("callWallet", (request: { method: string }) =>
    wallet.request(request).then(
      (result) => ({ result }),
      ({ code, message }) => ({ error: { code, message } }),
    ),
  );
  await app.page.addInitScript(`{
    const provider = {
      request: (request) => callWallet(request).then(({ result, error }) => (error ? Promise.reject(error) : result)),
      on: (event, listener) => addEventListener(event, ({ detail }) => listener(detail)),
    };
    const detail = { info: { rdns: "test.wallet", name: "Test wallet" }, provider };
    const announce = () => dispatchEvent(new CustomEvent("eip6963:announceProvider", { detail }));
    if (${isAnnounced}) addEventListener("eip6963:requestProvider", announce);
    else window.ethereum = provider;
  }`);
  await app.page.reload();
  await app.findButton("Connect a wallet").click();
  await app.saveScreenshot(`evm-connect-${isAnnounced ? "announced" : "injected"}`);
  await app.findButton(isAnnounced ? "Test wallet" : "Browser wallet").click();
  await app.page.getByRole("dialog").waitFor({ state: "detached" });
  return app;
}

function waitForLabel(app: TradingPage, title: string, label: string): Promise<void> {
  return app.findActivity(title).getByText(label, { exact: true }).waitFor();
}

async function submitDeposit(app: TradingPage, amount: string): Promise<void> {
  await app.openView("Funds");
  await app.findField("Asset").selectOption("USD");
  await app.fillFields({ Amount: amount });
  await app.findButton("Deposit USD").click();
}

async function submitWithdrawal(app: TradingPage, amount: string): Promise<string> {
  const title = `Withdraw ${amount}.000000 USD`;
  await app.selectOption("Withdraw");
  await app.findField("Asset").selectOption("USD");
  await app.fillFields({ Amount: amount });
  await app.findButton("Review withdrawal").click();
  await app.findButton(title).click();
  return title;
}

test("a wallet deposits, enables trading, trades without a prompt, withdraws and proves its balance", async () => {
  const wallet = devnet.takeWallet();
  const [app, initialUsd] = [await openPageWithWallet(wallet, false), await devnet.readUsd(wallet, wallet.address)];
  wallet.intercept = ({ method }) => (method === "eth_getTransactionReceipt" ? null : undefined);
  await submitDeposit(app, "100");
  await waitForLabel(app, "Deposit 100.000000 USD", "Sent");
  await app.page.reload();
  wallet.intercept = () => undefined;
  await app.waitForText(`The deposit of 100.000000 USD was credited to ${wallet.address}`);
  await app.saveScreenshot("evm-funds");
  expect((await new AxeBuilder({ page: app.page }).analyze()).violations).toEqual([]);

  await app.openView("Trade");
  await app.openMarket("KAL/USD");
  await app.findButton("Enable trading").click();
  await app.fillFields({ Passphrase: PASSPHRASE, "Repeat passphrase": PASSPHRASE });
  await app.saveScreenshot("evm-enable-trading");
  await app.findButton("Create key and open wallet").click();
  await app.waitForText("may trade for the account");
  const promptCount = wallet.prompts.length;
  await app.submitOrder("Buy KAL", { Price: "0.9", Amount: "10" });
  await app.findButton(/^Cancel order/).waitFor();
  await app.saveScreenshot("evm-trade");
  await app.findButton(/^Cancel order/).click();
  await app.waitForText("No open orders.");
  expect(wallet.prompts).toHaveLength(promptCount);

  await app.openView("Funds");
  await app.selectOption("Withdraw");
  await app.fillFields({ Recipient: generateKey().address });
  await app.waitForText("does not start with 0x");
  await app.fillFields({ Recipient: wallet.address });
  await waitForLabel(app, await submitWithdrawal(app, "40"), "Final");
  expect(await devnet.readUsd(wallet, wallet.address)).toBe(initialUsd - 60_000_000n);

  await app.openView("Account");
  await app.page.getByRole("cell", { name: "10,000", exact: true }).waitFor();
  await app.fillFields({ "Grant id or key address": generateKey().address, "Fee allowance": "250" });
  await app.findButton("Review grant").click();
  await app.findButton("Let this key trade").click();
  await app.page.getByRole("cell", { name: "250", exact: true }).waitFor();
  await app.saveScreenshot("evm-trade-keys");
  await app
    .findButton(/^Revoke/)
    .last()
    .click();
  await app.page.getByRole("cell", { name: "250", exact: true }).waitFor({ state: "detached" });
  await app.findButton(/^Revoke/).click();
  await app.waitForText("No other key can trade for this account.");
  await app.findButton("Verify balances").click();
  await app.waitForText("The proof holds for block");
  await app.saveScreenshot("evm-account");
  await app.openView("Trade");
  await app.findButton("Enable trading").waitFor();
});

test("a declined deposit sends nothing, a refused payment is claimed, and the page follows the wallet's account", async () => {
  const [wallet, issuer] = [devnet.takeWallet(), devnet.takeWallet()];
  const app = await openPageWithWallet(wallet, true, PHONE_OPTIONS);
  const refusal = { code: 4001, message: "User rejected the request." };
  wallet.intercept = ({ method }) => (method === "eth_sendTransaction" ? Promise.reject(refusal) : undefined);
  await submitDeposit(app, "10");
  await waitForLabel(app, "Deposit 10.000000 USD", "Not executed");
  await app.findButton("Dismiss").click();
  wallet.intercept = () => undefined;
  await app.findButton("Deposit USD").click();
  await app.waitForText("The deposit of 10.000000 USD was credited");

  await devnet.setBlocked(issuer, wallet.address, true);
  const [title, initialUsd] = [await submitWithdrawal(app, "7"), await devnet.readUsd(wallet, wallet.address)];
  await waitForLabel(app, title, "Claimable");
  await app.waitForText("7.000000 USD is claimable.");
  await app.saveScreenshot("evm-claimable");
  await devnet.setBlocked(issuer, wallet.address, false);
  await app
    .findActivity(title)
    .getByRole("button", { name: /^Claim/ })
    .click();
  await app.page.getByText("7.000000 USD is claimable.").waitFor({ state: "detached" });
  expect(await devnet.readUsd(wallet, wallet.address)).toBe(initialUsd + 7_000_000n);

  await app.page.evaluate(`dispatchEvent(new CustomEvent("accountsChanged", { detail: ["${issuer.address}"] }))`);
  await app.findButton(new RegExp(issuer.address.slice(-6))).waitFor();
});

test("a withdrawal is final and paid once behind a wallet that changes it, speeds it up and caches blocks", async () => {
  const wallet = devnet.takeWallet();
  const [app, initialUsd] = [await openPageWithWallet(wallet, false), await devnet.readUsd(wallet, wallet.address)];
  await submitDeposit(app, "10");
  await app.waitForText("The deposit of 10.000000 USD was credited");

  let stuckCall: { to: Address; data: Hex; gas: bigint; nonce: number } | undefined;
  let cachedBlock: Promise<unknown> | undefined;
  wallet.intercept = async (request) => {
    // Like MetaMask, it keeps the finalized block until it is asked for the latest number.
    if (request.method === "eth_blockNumber") cachedBlock = undefined;
    if (request.params?.[0] === "finalized") return (cachedBlock ??= wallet.viem.request(request as never));
    if (request.method !== "eth_sendTransaction") return undefined;
    const { to, data, gas } = request.params?.[0] as { to: Address; data: Hex; gas: Hex };
    stuckCall = { to, data, gas: BigInt(gas), nonce: await wallet.viem.getTransactionCount(wallet) };
    // A fee below the base fee keeps it in the mempool.
    return wallet.viem.sendTransaction({ ...stuckCall, maxFeePerGas: 1n, maxPriorityFeePerGas: 1n });
  };
  const title = await submitWithdrawal(app, "4");
  await waitForLabel(app, title, "Sent");
  await wallet.viem.sendTransaction({ ...stuckCall, data: `${stuckCall?.data as Hex}8021` });
  await waitForLabel(app, title, "Final");
  expect(cachedBlock).toBeDefined();
  expect(await devnet.readUsd(wallet, wallet.address)).toBe(initialUsd - 6_000_000n);
});
