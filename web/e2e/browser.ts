import { readFile } from "node:fs/promises";
import { join } from "node:path";
import type { PrivateKey, wire } from "@kaldera/client";
import { DifferenceDecoder } from "../client/src/node/difference-decoder.js";
import { type BrowserContextOptions, chromium, type Locator, type Page } from "playwright-core";
import { expect, onTestFinished } from "vitest";
import which from "which";
import { WAIT_OPTIONS } from "./devnet.js";

export const PASSPHRASE = "correct horse battery";
export const PHONE_OPTIONS = { viewport: { width: 360, height: 740 }, hasTouch: true, isMobile: true };

/** The page in a browser. Elements are found by role and label, as assistive technology finds them. */
export class TradingPage {
  constructor(readonly page: Page) {}

  findButton(name: string | RegExp): Locator {
    return this.page.getByRole("button", { name, exact: true });
  }

  findField(label: string): Locator {
    return this.page.getByLabel(label, { exact: true });
  }

  /** Finds the progress notice of a transaction. */
  findActivity(title: string): Locator {
    return this.page.getByRole("article", { name: title });
  }

  async openView(name: string): Promise<void> {
    await this.page.getByRole("navigation", { name: "Main" }).getByRole("link", { name }).click();
    await expect.poll(() => this.page.title()).toContain(name);
  }

  async selectOption(name: string | RegExp): Promise<void> {
    await this.page.getByRole("radio", { name, exact: true }).check();
  }

  async fillFields(valuesByLabel: Record<string, string>): Promise<void> {
    for (const [label, value] of Object.entries(valuesByLabel)) await this.findField(label).fill(value);
  }

  async waitForText(text: string | RegExp): Promise<void> {
    await this.page.getByText(text).first().waitFor();
  }

  /** Returns each body row of a table as the texts of its cells, joined by " | ". */
  async readRows(tableName: string): Promise<string[]> {
    const rows = this.page.getByRole("table", { name: tableName }).locator("tbody tr");
    return rows.evaluateAll((elements) =>
      elements.map((row) => [...row.children].map((cell) => cell.textContent.trim()).join(" | ")),
    );
  }

  readNodeStatus(): Promise<string> {
    return this.page.getByRole("group", { name: "Node status" }).locator("strong").innerText();
  }

  readDialog(): Promise<string> {
    return this.page.getByRole("dialog").innerText();
  }

  async openMarket(symbol: string): Promise<void> {
    await this.page.getByRole("navigation", { name: "Markets" }).getByRole("link", { name: symbol }).click();
    await this.page.getByRole("heading", { name: symbol }).waitFor();
  }

  /** Fills the order form, and submits it once the page has the data to check it. */
  async submitOrder(buttonName: string, valuesByLabel: Record<string, string>): Promise<void> {
    await this.fillFields(valuesByLabel);
    await this.findButton(buttonName).click({ trial: true });
    await this.page.getByText("cannot fully check").waitFor({ state: "detached" });
    await this.findButton(buttonName).click();
  }

  /** Waits until the transaction with this title has left the node's queue, and returns its id. */
  async waitForSubmission(title: string): Promise<string> {
    const url = await this.findActivity(title)
      .filter({ hasNotText: /^Queued/ })
      .getByRole("link")
      .getAttribute("href");
    return url?.split("/").at(-1) ?? "";
  }

  /** Presses a button and returns the text of the file that it downloads. */
  async downloadFile(buttonName: string): Promise<string> {
    const [download] = await Promise.all([this.page.waitForEvent("download"), this.findButton(buttonName).click()]);
    return readFile(await download.path(), "utf8");
  }

  async selectKeyFile(text: string): Promise<void> {
    await this.findField("Key file").setInputFiles({
      name: "key.json",
      mimeType: "text/plain",
      buffer: Buffer.from(text),
    });
  }

  /** Imports key through the dialog that the button named openerName opens. */
  async importKey(key: PrivateKey, openerName = "Add a key", account = ""): Promise<void> {
    await this.findButton(openerName).click();
    await this.findButton("Import a key file").click();
    await this.selectKeyFile(key.encodeKeyFile());
    await this.fillFields({ Passphrase: PASSPHRASE, "Repeat passphrase": PASSPHRASE });
    if (account) await this.fillFields({ "Trade for account": account });
    await this.findButton("Import key").click();
    await this.page.getByRole("dialog").waitFor({ state: "detached" });
  }

  /** Submits a withdrawal of COIN from the Funds view and returns its transaction id. */
  async submitWithdrawal(amount: string, memo = ""): Promise<string> {
    const title = `Withdraw ${amount} COIN`;
    await this.selectOption("Withdraw");
    await this.fillFields({ Amount: amount, Memo: memo });
    await this.findButton("Review withdrawal").click();
    await this.findButton(title).click();
    return this.waitForSubmission(title);
  }

  /** Reloads the page, which then schedules its reads as if the ledger had this block interval. */
  async reloadWithBlockInterval(intervalMs: number): Promise<void> {
    await this.page.route(/\/v1\/(network|status)$/, async (route) => {
      await route.fulfill({ json: { ...(await (await route.fetch()).json()), block_interval_ms: intervalMs } });
    });
    // The stream is edited in the browser, because a test may need its only WebSocket route.
    await this.page.addInitScript((replacement) => {
      const parseJson = JSON.parse;
      JSON.parse = (text) => parseJson(text, (key, value) => (key === "block_interval_ms" ? replacement : value));
    }, intervalMs);
    await this.page.reload();
  }

  /** Reloads the page, and lets editMessage change each message of its stream in place, or drop it by returning false. */
  async reloadWithEditedStream(editMessage: (message: wire.StreamMessage) => unknown): Promise<void> {
    await this.page.routeWebSocket("**/v1/stream", (socket) => {
      const decoder = new DifferenceDecoder();
      socket.connectToServer().onMessage((data) => {
        const message = JSON.parse(typeof data === "string" ? data : decoder.decodeMessage(data));
        if (editMessage(message) !== false) socket.send(JSON.stringify(message));
      });
    });
    await this.page.reload();
  }

  /** Saves a screenshot for people to review. No test compares it. */
  async saveScreenshot(name: string): Promise<void> {
    await this.page.screenshot({ path: join(import.meta.dirname, "screenshots", `${name}.png`), fullPage: true });
  }
}

/** Opens the page in a new browser. The test fails on a script error, a policy violation or an external request. */
export async function openPage(url: string, options?: BrowserContextOptions): Promise<TradingPage> {
  const { origin } = new URL(url);
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM_PATH ?? (await which("chromium")) });
  const context = await browser.newContext({ colorScheme: "dark", viewport: { width: 1440, height: 930 }, ...options });
  context.setDefaultTimeout(WAIT_OPTIONS.timeout);
  const problems: string[] = [];
  context.on("weberror", (error) => problems.push(String(error.error().stack)));
  context.on("console", (message) => /Content.Security.Policy/i.test(message.text()) && problems.push(message.text()));
  context.on("request", (request) => new URL(request.url()).origin !== origin && problems.push(request.url()));
  const app = new TradingPage(await context.newPage());
  onTestFinished(async ({ task }) => {
    if (task.result?.state === "fail") await app.saveScreenshot(`failed-${task.id}`);
    await browser.close();
    expect(problems).toEqual([]);
  });
  const response = await app.page.goto(url, { waitUntil: "commit" });
  expect(response?.headers()["content-security-policy"]).toContain("default-src 'none'");
  return app;
}

/** Opens the page in a new browser with key unlocked. */
export async function openPageWithKey(
  url: string,
  key: PrivateKey,
  options?: BrowserContextOptions,
): Promise<TradingPage> {
  const app = await openPage(url, options);
  await app.importKey(key);
  return app;
}
