// Makes the calls of internal/dev/clientcases and of tools/promisecheck with the TypeScript client.
// It prints its URL, and ends with its standard input.

import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { toHex } from "viem";
import { connectWallet, OfflineClient, PrivateKey, type SubmissionRecord, TradingClient } from "../client/src/index.js";
import { classifyError } from "./endings.js";
import { createViemClient, TestWallet } from "./evm/wallet.js";

const SYMBOL = "KAL/USD";

interface Call {
  clientId: string;
  /** One URL, or several with commas between them. */
  nodeUrl: string;
  evmUrl?: string;
  networkId: string;
  returnsAtInclusion: boolean;
  timeoutMs?: number;
  isDelegated: boolean;
  ownerSecret: string;
  signerSeed: string;
  request: Record<"kind" | "id" | "amount" | "price" | "memo" | "recipient" | "file", string> & {
    side: "buy" | "sell";
    expiryHeight?: number;
    durationMs: number;
  };
}

const clients = new Map<string, Promise<TradingClient>>();
/** The transaction of each client's latest call, if that has signed one. */
const lastRecords = new Map<string, SubmissionRecord>();

async function connectClient(call: Call): Promise<TradingClient> {
  const secret = Buffer.from(call.ownerSecret, "base64");
  const wallet =
    call.evmUrl && call.isDelegated
      ? await connectWallet(new TestWallet(createViemClient(toHex(secret), call.evmUrl)))
      : undefined;
  return new TradingClient({
    urls: call.nodeUrl.split(","),
    networkId: call.networkId,
    signer: new PrivateKey(Buffer.from(call.signerSeed, "base64")),
    wallet,
    account: call.isDelegated && !wallet ? new PrivateKey(secret).address : undefined,
    confirmation: call.returnsAtInclusion ? "included" : "final",
    callTimeoutMs: call.timeoutMs,
    beforeSubmit: (record) => void (record.isNoOp || lastRecords.set(call.clientId, record)),
  });
}

async function submitFile(address: string, { nodeUrl, networkId, request }: Call): Promise<void> {
  const client = new OfflineClient({ urls: [nodeUrl], networkId, address });
  try {
    await (await client.submitTransactionFile(request.file)).waitUntilFinal();
  } finally {
    client.close();
  }
}

/** Returns the name of the ending, unless the call throws. */
async function sendRequest(client: TradingClient, call: Call): Promise<string> {
  const { kind, id, side, amount, price, expiryHeight, memo, recipient, durationMs } = call.request;
  if (kind === "settle") {
    const submission = client.resumeSubmission(lastRecords.get(call.clientId) as SubmissionRecord);
    await submission.waitUntilFinal();
    return submission.progress.outcome?.operations[0].status === "rejected" ? "rejected" : "accepted";
  }
  lastRecords.delete(call.clientId);
  if (kind.endsWith("deposit")) {
    const { info } = await client.deposit("USD", amount, memo, { allowStalled: true });
    if (info.status === "refunded") return "rejected";
    return info.reason ? "partially_executed" : "accepted";
  }
  const methods: Record<string, () => unknown> = {
    order: () => client.createOrder(SYMBOL, "limit", side, amount, price, { clientOrderId: id, expiryHeight }),
    reduce: () => client.reduceOrder(id, amount),
    cancel: () => client.cancelOrder(id),
    cancel_all: () => client.cancelAllOrders(),
    switch: () => client.cancelAllOrdersAfter(durationMs),
    withdraw: () => client.withdraw("USD", amount, recipient),
    submit_file: () => submitFile(client.address, call),
    wait_final: () => client.waitUntilFinal(),
    close: () => client.close(),
  };
  await methods[kind]();
  return "accepted";
}

const server = createServer(async (request, response) => {
  const call = (await json(request)) as Call;
  const connection = clients.get(call.clientId) ?? connectClient(call);
  clients.set(call.clientId, connection);
  const ending = await connection.then((client) => sendRequest(client, call)).then((name) => ({ name }), classifyError);
  response.end(JSON.stringify({ ...ending, transactionId: lastRecords.get(call.clientId)?.id }));
});
server.keepAliveTimeout = 0;
server.listen(0, "127.0.0.1", () => console.log(`http://127.0.0.1:${(server.address() as AddressInfo).port}`));
process.stdin.resume().on("end", () => process.exit());
