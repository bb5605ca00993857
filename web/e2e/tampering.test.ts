// The client has the network id and one node, whose answers a proxy alters.

import "../client/test/cached-signatures.js";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { generateKey, type Operation, type PrivateKey, type Submission, TradingClient } from "@kaldera/client";
import { expect, onTestFinished, test, vi } from "vitest";
import { readLines } from "../client/src/node/lines.js";
import { registerDevnet, WAIT_OPTIONS } from "./devnet.js";

const devnet = registerDevnet();
/** receipt.test.ts alters every byte of a receipt. Here each attempt costs several requests. */
const BYTE_STRIDE = 61;

type Json = Record<string, unknown>;

class TamperingProxy {
  /** Returns what the client gets instead of a JSON body, or of one line of it. */
  alterBody: (path: string, body: Json) => unknown = (_path, body) => body;
  submissionCount = 0;

  /** Returns a client whose only node is this proxy. */
  async connectClient(signer: PrivateKey): Promise<TradingClient> {
    const server = createServer(async (request, response) => {
      const { url: path = "", method } = request;
      const controller = new AbortController();
      response.on("close", () => controller.abort());
      if (path === "/v1/submissions") this.submissionCount++;
      try {
        const body = method === "POST" ? await text(request) : undefined;
        const headers = { "Content-Type": "application/json" };
        const target = devnet.nodeUrl + path.replace(/timeout_ms=\d+/, "timeout_ms=50");
        const upstream = await fetch(target, { method, headers, body, signal: controller.signal });
        response.writeHead(upstream.status, { "Kaldera-Head": upstream.headers.get("Kaldera-Head") ?? "" });
        const lines = path === "/v1/submissions" && upstream.body ? readLines(upstream.body) : [await upstream.text()];
        for await (const line of lines) response.write(`${JSON.stringify(this.alterBody(path, JSON.parse(line)))}\n`);
        response.end();
      } catch {
        response.destroy();
      }
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    const urls = [`http://127.0.0.1:${(server.address() as AddressInfo).port}`];
    const client = new TradingClient({ urls, signer, networkId: devnet.manifest.network_id, pollIntervalMs: 0.1 });
    onTestFinished(() => {
      client.close();
      server.close().closeAllConnections();
    });
    return client;
  }
}

const OPPOSITES: Record<string, string> = { applied: "rejected", rejected: "applied", refused: "final" };
Object.assign(OPPOSITES, { credited: "refunded", refunded: "credited" });

/** Returns copies of value that each differ in one number, flag, word or byte, or by one field or item. */
function listAlterations(value: unknown, name = ""): unknown[] {
  if (typeof value === "number") return [value + 1];
  if (typeof value === "boolean") return [!value];
  if (typeof value === "string" && !["headers", "leaf", "page"].includes(name)) {
    return [OPPOSITES[value] ?? value.slice(0, -1) + (value.endsWith("1") ? "2" : "1")];
  }
  if (typeof value === "string") {
    const bytes = Buffer.from(value, "base64");
    const offsets = [...bytes.keys()].filter((offset) => name === "page" || offset % BYTE_STRIDE === 0);
    return offsets.map((offset) => Buffer.from(bytes.with(offset, bytes[offset] ^ 1)).toString("base64"));
  }
  if (Array.isArray(value)) {
    const inserted =
      name === "operations" ? [{ index: -1, status: "rejected" }, ...value] : [...value, value[0] ?? null];
    return [
      inserted,
      ...value.flatMap((item, index) => listAlterations(item, name).map((altered) => value.with(index, altered))),
    ];
  }
  return Object.entries(value ?? {}).flatMap(([field, item]) =>
    [...listAlterations(item, field), undefined].map((altered) => ({ ...(value as Json), [field]: altered })),
  );
}

/** Returns what a caller learns of the money once submission has ended. */
function describeEnd({ state, progress }: Submission): unknown {
  if (state.status !== "final") return state.status === "failed" ? state.error.name : state.status;
  const results = progress.outcome?.operations
    .slice(0, 1)
    .map(({ status, deposit, payout, token_transfer: transfer }) => [
      [status, deposit?.status, deposit?.asset, deposit?.amount, deposit?.final],
      [deposit?.from, deposit?.beneficiary, payout?.memo],
      [payout?.id, payout?.to, payout?.asset, payout?.amount, payout?.payment],
      [transfer?.to, transfer?.asset, transfer?.amount, transfer?.final],
    ]);
  return [progress.outcome?.inclusion, results];
}

const recipient = generateKey().address;
const buildWithdrawal = (amount: bigint): Operation => ({
  kind: "withdraw",
  asset: 0,
  amount,
  to: recipient,
  memo: "",
});
const submitTransfer = async (client: TradingClient, amount: bigint): Promise<Submission> => {
  const asset = (await client.loadNetwork()).catalog.getAsset("ORE").id;
  return client.submitOperations({ kind: "transfer_token", asset, amount, to: recipient });
};

test.each<[string, string, (client: TradingClient) => Promise<unknown>]>([
  ["paid withdrawal", "applied", (client) => client.submitOperations(buildWithdrawal(5000n))],
  ["rejected withdrawal", "rejected", (client) => client.submitOperations(buildWithdrawal(10n ** 15n))],
  ["credited deposit", "credited", (client) => client.submitDeposit("COIN", "5")],
  ["deposit for another", "credited", (client) => client.submitDeposit("COIN", "5", `Deposit ${recipient}`)],
  ["refunded deposit", "refunded", (client) => client.submitDeposit("COIN", "5", "not a command")],
  ["deposit whose memo withdraws", "credited", (client) => client.submitDeposit("COIN", "5", " Withdraw  2 COIN")],
  ["token transfer", "applied", (client) => submitTransfer(client, 5000n)],
  ["rejected token transfer", "rejected", (client) => submitTransfer(client, 10n ** 15n)],
  ["deposit that the ledger refused", "TransactionFailed", (client) => client.submitDeposit("COIN", "999999999")],
])("no alteration changes the outcome of a %s", async (_description, expectedWord, submit) => {
  const signer = devnet.deriveTraderKey(1);
  await devnet.stepUntilSettled(devnet.createClient(signer).deposit("COIN", "5"));
  const records: Submission["record"][] = [];
  const direct = devnet.createClient(signer, undefined, { beforeSubmit: (record) => void records.push(record) });
  await devnet.stepUntilSettled(submit(direct).then(() => direct.waitUntilFinal(), String));
  const proxy = new TamperingProxy();
  const client = await proxy.connectClient(signer);
  const resumeRecord = async (): Promise<unknown> => {
    const submission = client.resumeSubmission(records[0]);
    await submission.waitUntilFinal().catch(String);
    return describeEnd(submission);
  };
  const alterations: [string, unknown][] = [];
  proxy.alterBody = (path, body) => {
    if (/submissions|receipt/.test(path))
      for (const altered of listAlterations(body)) alterations.push([path, altered]);
    return body;
  };
  const expected = await resumeRecord();
  expect(JSON.stringify(expected)).toContain(expectedWord);

  // Each alteration is served once. The client ends with the honest outcome, at once or after a repeated request.
  const previousCount = proxy.submissionCount;
  for (const [alteredPath, altered] of alterations) {
    let isServed = false;
    proxy.alterBody = (path, body) => (path === alteredPath && !isServed && (isServed = true) ? altered : body);
    expect(await resumeRecord(), JSON.stringify(altered)).toEqual(expected);
  }
  expect(proxy.submissionCount - previousCount, "the number of submissions").toBeGreaterThan(alterations.length);
});

test("false heights and times move no deadline, and leave a withdrawal pending until they end", async () => {
  const { key, client: direct } = await devnet.createFundedAccount();
  const proxy = new TamperingProxy();
  const inflateNumber = (name: string, value: unknown): unknown =>
    typeof value === "number" && /height$|timestamp_ms|interval_ms/.test(name) ? value + 1e9 : value;
  proxy.alterBody = (_path, body) => JSON.parse(JSON.stringify(body, inflateNumber));
  const client = await proxy.connectClient(key);
  const startMs = Date.now();
  await devnet.stepUntilSettled(client.cancelAllOrdersAfter(3_600_000));
  const { cancel_all_time_ms: timeMs = 0 } = await client.fetchControls();
  // A devnet's blocks may be dated ahead of the clock.
  const [{ timestamp_ms: blockTimeMs }] = (await (await fetch(`${devnet.nodeUrl}/v1/blocks?limit=1`)).json()).items;
  expect(timeMs - 3_600_000).toBeGreaterThanOrEqual(startMs);
  expect(timeMs - 3_600_000).toBeLessThanOrEqual(Math.max(Date.now(), blockTimeMs));

  const { id } = await devnet.stepUntilSettled(client.withdraw("COIN", "5"));
  await devnet.stepUntilSettled(direct.waitForWithdrawal(id));
  await expect(client.waitForWithdrawal(id)).rejects.toMatchObject({ name: "InvalidProof" });
  proxy.alterBody = (_path, body) => body;
  await client.waitUntilFinal();
  expect(await client.waitForWithdrawal(id)).toMatchObject({ status: "ok", amount: "5.000" });
});

test.each([{ code: "expired" }, { code: "sequence_consumed", final: true }])(
  "a withdrawal that has executed does not fail while its node hides it behind the refusal %j",
  async (refusal) => {
    const { key, client: direct } = await devnet.createFundedAccount();
    const { record } = await direct.submitOperations(buildWithdrawal(5000n));
    await devnet.stepUntilSettled(direct.waitUntilFinal());
    const proxy = new TamperingProxy();
    const outcome = { inclusion: { height: 1e9, final: true }, operations: [] };
    proxy.alterBody = (path, body) => {
      // The node offers the withdrawal itself as the conflict, and reports each no-op as final.
      if (path.includes("receipt")) return { conflict: body.transaction };
      const transactions = (body.transactions as Json[] | undefined)?.map(({ id }) =>
        id === record.id ? { id, stage: "refused", refusal } : { id, stage: "final", outcome },
      );
      return { ...body, height: 1e9, transactions };
    };
    const submission = (await proxy.connectClient(key)).resumeSubmission(record);
    await vi.waitUntil(() => proxy.submissionCount > 10, WAIT_OPTIONS);
    expect(submission.state.status).toBe("pending");
    proxy.alterBody = (_path, body) => body;
    await submission.waitUntilFinal();
  },
);
