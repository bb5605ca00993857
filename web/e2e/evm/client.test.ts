import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import {
  AccountClient,
  buildWithdrawal,
  decodeGenesis,
  encodeOperation,
  generateKey,
  InsufficientFunds,
  type Operation,
  OutcomeUnknown,
  PaymentRefused,
  PermissionDenied,
  TradingClient,
  TransactionFailed,
  WalletOutcomeUnknown,
  type wire,
} from "@kaldera/client";
import { type Address, erc20Abi, type Hex, toHex } from "viem";
import { generatePrivateKey, privateKeyToAddress } from "viem/accounts";
import { test, type TestContext } from "vitest";
import { CUSTODY_ABI, EvmDevnet } from "./devnet.js";
import { TestWallet } from "./wallet.js";

const devnet = new EvmDevnet();
const USD = 1_000_000n;
const DAY_MS = 86_400_000;

function generateAddress(): Address {
  return privateKeyToAddress(generatePrivateKey());
}

/** Returns the URL of a node whose answers alter replaces. */
async function startLyingNode(
  { onTestFinished }: TestContext,
  alter: (body: string, path: string) => string,
): Promise<string> {
  const server = createServer(async ({ url = "" }, response) => {
    const upstream = await fetch(devnet.nodeUrl + url).catch(() => Response.error());
    response.writeHead(upstream.status || 502).end(alter(await upstream.text(), url));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

test.concurrent("viem alone deposits, grants a key and withdraws", async ({ expect }) => {
  const [wallet, recipient] = [devnet.takeWallet(), generateAddress()];
  const [{ custody, coins }, key] = [devnet.manifest.evm, generateKey(wallet.address)];
  const sendOperation = async (operation: Operation, ...conditions: number[]): Promise<unknown> => {
    const call = {
      abi: CUSTODY_ABI,
      functionName: "sendOperation",
      args: [toHex(Uint8Array.of(...encodeOperation(operation), ...conditions))],
    } as const;
    return wallet.viem.waitForTransactionReceipt({
      hash: await wallet.viem.writeContract({ address: custody, ...call }),
    });
  };
  const bot = devnet.createClient({ signer: key, evmProvider: devnet.manifest.evm.rpc_url });
  const transfer = { abi: erc20Abi, functionName: "transfer", args: [custody, 100n * USD] } as const;
  await wallet.viem.writeContract({ address: coins.USD, ...transfer });
  await expect.poll(async () => (await bot.fetchBalance()).total.USD).toBe("100.000000");

  await sendOperation({ kind: "grant_trade_key", key: key.address, expiryHeight: 1_000_000 });
  await expect.poll(async () => (await bot.fetchControls()).trade_keys[0]?.key).toBe(key.address);
  const order = await bot.createOrder("KAL/USD", "limit", "buy", "10", "0.5");
  const cancellation = await bot.submitOperations({ kind: "cancel_order", id: BigInt(order.id) });
  await expect
    .poll(() => bot.api.findTransaction(cancellation.id))
    .toMatchObject({
      trade_key: key.address,
      operations: [{ account: wallet.address }], // A nonce would have no payer of its fee.
    });
  await expect(bot.withdraw("USD", "1")).rejects.toThrow(PermissionDenied);

  const asset = (await bot.loadNetwork()).catalog.getAsset("USD");
  const withdrawal = buildWithdrawal(custody, { asset, amount: "20", to: recipient });
  await sendOperation(withdrawal); // It is rejected, because it does not name its recipient as a wallet.
  await sendOperation(withdrawal, 8);
  await expect.poll(() => bot.fetchWithdrawals()).toHaveLength(1);
  const [{ id }] = await bot.fetchWithdrawals();
  expect(await bot.waitForWithdrawal(id)).toMatchObject({ status: "ok", address: recipient, addressFrom: custody });
  expect(await devnet.readUsd(wallet, recipient)).toBe(20n * USD);
});

test.concurrent(
  "a wallet deposits and grants, its key trades without a prompt, and it withdraws",
  async ({ expect }) => {
    const [wallet, recipient] = [devnet.takeWallet(), generateAddress()];
    const signer = generateKey(wallet.address.toLowerCase());
    const client = await devnet.connectClient(wallet, { signer });
    const events = client.watchOrders();
    const [deposit] = await Promise.all([
      client.deposit("USD", "50"),
      client.grantTradeKey(signer.address, DAY_MS, { feeAllowance: 300 }),
    ]);
    expect((await client.api.getControls(wallet.address)).trade_keys).toMatchObject([{ fee_allowance: 300 }]);
    expect(deposit).toMatchObject({ status: "pending", beneficiary: wallet.address });

    const [promptCount, firstEvent] = [wallet.prompts.length, events.next()];
    const order = await client.createOrder("KAL/USD", "limit", "buy", "10", "0.4");
    expect(await client.cancelOrder(order.id)).toMatchObject({ status: "canceled" });
    expect((await firstEvent).done).toBe(false);
    expect(wallet.prompts).toHaveLength(promptCount);

    const withdrawal = await client.withdraw("USD", "20", recipient.toLowerCase());
    expect(await client.waitForWithdrawal(withdrawal.id)).toMatchObject({ status: "ok", address: recipient });
    expect(await devnet.readUsd(wallet, recipient)).toBe(20n * USD);
    await Promise.all([client.transfer("KAL", "1", wallet.address, recipient), client.revokeTradeKey(signer.address)]);
    await expect(client.createOrder("KAL/USD", "limit", "buy", "10", "0.4")).rejects.toThrow(PermissionDenied);
    await client.waitUntilFinal();

    const genesis = decodeGenesis(await readFile(join(devnet.directory, "genesis.json"), "utf8"));
    expect(genesis.hash).toBe((await client.api.getNetwork()).genesis_hash);
    await expect.poll(async () => (await client.fetchVerifiedBalance(genesis)).total.USD).toBe("30.000000");
  },
);

test.concurrent("a deposit's memo credits another wallet, and its record resumes", async ({ expect }) => {
  const [wallet, beneficiary] = [devnet.takeWallet(), generateAddress()];
  const first = await devnet.connectClient(wallet);
  const { record } = await first.submitDeposit("COIN", "1.000000001", `deposit ${beneficiary}`);
  first.close();
  const submission = (await devnet.connectClient(wallet)).resumeSubmission(JSON.parse(JSON.stringify(record)));
  await submission.waitUntilFinal();
  const expected = { status: "credited", amount: "1.000000001", from: wallet.address, beneficiary, final: true };
  expect(submission.progress.outcome?.operations[0].deposit).toMatchObject(expected);
});

test.concurrent("a refused payment is claimable", async ({ expect }) => {
  const [wallet, recipient] = [devnet.takeWallet(), generateAddress()];
  const client = await devnet.connectClient(wallet);
  await devnet.setBlocked(wallet, recipient, true);
  await client.deposit("USD", "10");
  const { id } = await client.withdraw("USD", "7", recipient);
  await expect(client.waitForWithdrawal(id)).rejects.toThrow(PaymentRefused);
  expect(await client.fetchClaimable("USD", recipient)).toBe("7.000000");
  await expect(client.claimPayment("USD", recipient)).rejects.toThrow("the call would fail");
  await devnet.setBlocked(wallet, recipient, false);
  await client.claimPayment("USD", recipient);
  expect(await devnet.readUsd(wallet, recipient)).toBe(7n * USD);
  await expect.poll(async () => (await client.api.findPayout(id))?.payout?.status).toBe("paid");
  expect(await client.waitForWithdrawal(id)).toMatchObject({ status: "ok" });
});

test.concurrent("nothing is sent for an unsafe address, a remainder, or another chain", async ({ expect }) => {
  const [wallet, key] = [devnet.takeWallet(), generateKey()];
  const [client, mistyped] = [await devnet.connectClient(wallet), "0x5aaeb6053F3E94C9b9A09f33669435E7Ef1BeAed"];
  for (const [recipient, message] of [
    [key.address, "does not start with 0x"],
    [mistyped, "checksum"],
    [devnet.manifest.evm.coins.USD, "contract of a coin"],
    [devnet.manifest.evm.custody.toLowerCase(), "custody account"],
  ]) {
    await expect(client.withdraw("USD", "1", recipient)).rejects.toThrow(message);
    await expect(client.transfer("KAL", "1", wallet.address, recipient)).rejects.toThrow(message);
  }
  const withdrawal = { kind: "withdraw", asset: 1, amount: USD, to: key.address, memo: "" } as const;
  await expect(client.submitOperations(withdrawal)).rejects.toThrow("does not start with 0x");
  await expect(client.deposit("USD", "1", `deposit ${key.address}`)).rejects.toThrow("memo has a kal address");
  await expect(client.deposit("USD", "1", `deposit ${mistyped}`)).rejects.toThrow("checksum");
  const coinContract = devnet.manifest.evm.coins.USD.toLowerCase();
  for (const memo of [`deposit ${coinContract}`, `withdraw 1 USD to ${coinContract}`]) {
    await expect(client.deposit("USD", "1", memo)).rejects.toThrow("contract of a coin");
  }
  await expect(client.deposit("COIN", "1.0000000001")).rejects.toThrow("decimal");
  await expect(client.fetchDepositAddress("USD")).rejects.toThrow("credited to its sender");
  await expect(devnet.createClient({ signer: key }).cancelAllOrders()).rejects.toThrow("only the address of an EVM");
  const reader = new AccountClient({ urls: [devnet.nodeUrl], address: wallet.address });
  await expect(reader.waitForWithdrawal("0".repeat(32))).rejects.toThrow("needs the option evmProvider");
  wallet.intercept = ({ method }) => (method === "eth_chainId" ? "0x1" : undefined);
  await expect(client.deposit("USD", "1")).rejects.toThrow("serves chain 1,");
  expect(wallet.prompts).toEqual(["eth_requestAccounts"]);

  for (const [code, expected] of [
    [4001, TransactionFailed],
    [-32603, WalletOutcomeUnknown],
  ] as const) {
    wallet.intercept = ({ method }) => (method === "eth_sendTransaction" ? Promise.reject({ code }) : undefined);
    await expect(client.deposit("USD", "1")).rejects.toThrow(expected);
  }
});

test.concurrent("a wallet without a trade-only key places a stop and swaps", async ({ expect }) => {
  const [maker, taker] = await Promise.all([0, 1].map(() => devnet.connectClient(devnet.takeWallet())));
  const [stop] = await Promise.all([
    maker.createOrder("ORE/USD", "limit", "sell", "5", "0.1", { triggerPrice: "0.2" }),
    maker.createOrder("ASH/USD", "limit", "sell", "20", "0.25"),
    taker.deposit("USD", "1"),
  ]);
  expect(stop).toMatchObject({ status: "open", triggerPrice: "0.200000" });
  await taker.createSwap("USD", "ASH", "1", { minimum: "3.9" });
  await Promise.all([maker.waitUntilFinal(), taker.waitUntilFinal()]);
  expect(await taker.fetchMyTrades("ASH/USD")).toMatchObject([{ side: "buy", amount: "4.000" }]);
});

for (const isCancelled of [false, true]) {
  test.concurrent(`the wallet's user ${isCancelled ? "cancels" : "speeds up"} a deposit`, async ({ expect }) => {
    const wallet = devnet.takeWallet();
    const client = await devnet.connectClient(wallet);
    let call = { to: wallet.address, data: "0x" as Hex };
    wallet.intercept = ({ method, params = [] }) => {
      if (method !== "eth_sendTransaction") return undefined;
      const { to, data } = params[0] as typeof call;
      if (!isCancelled) call = { to, data };
      // A fee below the base fee keeps it in the mempool.
      return wallet.viem.sendTransaction({ to, data, gas: 100_000n, maxFeePerGas: 1n, maxPriorityFeePerGas: 1n });
    };
    const submission = await client.submitDeposit("USD", "5");
    await wallet.viem.sendTransaction({ to: call.to, data: `${call.data}8021`, nonce: 0 });
    if (isCancelled) await expect(submission.waitUntilFinal()).rejects.toThrow(TransactionFailed);
    else expect((await submission.waitUntilPaid()).operations[0].deposit?.status).toBe("credited");
  });
}

test.concurrent("a node that calls a refunded deposit credited is not believed", async (context) => {
  const alter = (body: string): string => body.replace('"rejected"', '"applied"').replace('"refunded"', '"credited"');
  const urls = [await startLyingNode(context, alter)];
  const client = await devnet.connectClient(devnet.takeWallet(), { urls, confirmation: "final" });
  await context.expect(client.deposit("USD", "5", "withdraw 900 USD")).rejects.toThrow(OutcomeUnknown);
});

test.concurrent("a node that calls a refused payment paid is not believed, and an honest one is", async (context) => {
  const [wallet, recipient] = [devnet.takeWallet(), generateAddress()];
  const alter = (body: string): string => {
    const lookup = JSON.parse(body) as wire.TransactionLookup;
    const payout = lookup.operations?.[0]?.payout;
    if (payout) Object.assign(payout, { status: "paid", payment: { ...payout.cause, final: true } });
    return JSON.stringify(lookup);
  };
  await devnet.setBlocked(wallet, recipient, true);
  const client = await devnet.connectClient(wallet, { urls: [await startLyingNode(context, alter), devnet.nodeUrl] });
  const submission = await client.submitDeposit("USD", "5", `withdraw 5 USD to ${recipient}`);
  await context.expect(submission.waitUntilPaid()).rejects.toThrow(PaymentRefused);
});

test.concurrent("without a provider, the error for a listed market names it", async ({ expect }) => {
  const options = { urls: [devnet.nodeUrl], networkId: devnet.manifest.network_id };
  const client = new TradingClient({ ...options, signer: generateKey(generateAddress()) });
  await expect(client.createOrder("GEM/USD", "limit", "buy", "1", "1")).rejects.toThrow("evmProvider");
  await client.close();
});

test.concurrent(
  "a node that denies a key's account has nothing paid to it, and a rejection is proved",
  async (context) => {
    const [wallet, key] = [devnet.takeWallet(), generateKey()];
    const urls = [await startLyingNode(context, (body) => body.replace('"exists":true', '"exists":false'))];
    const client = await devnet.connectClient(wallet, { urls });
    await client.grantTradeKey(key.address, DAY_MS);
    await context.expect(client.withdraw("USD", "5")).rejects.toThrow(InsufficientFunds);
    context.expect(wallet.prompts.filter((method) => method === "eth_sendTransaction")).toHaveLength(2);
  },
);

test.concurrent("of two equal deposits with one nonce, only the one that executes succeeds", async ({ expect }) => {
  const wallet = devnet.takeWallet();
  const client = await devnet.connectClient(wallet);
  // The first fee is below the base fee, so the second transaction replaces the first.
  const fees = [{ maxFeePerGas: 1n, maxPriorityFeePerGas: 1n }, {}];
  wallet.intercept = ({ method, params = [] }) => {
    if (method !== "eth_sendTransaction") return undefined;
    const { to, data } = params[0] as { to: Address; data: Hex };
    return wallet.viem.sendTransaction({ to, data, gas: 100_000n, nonce: 0, ...fees.shift() });
  };
  const [first, second] = [await client.submitDeposit("USD", "5"), await client.submitDeposit("USD", "5")];
  await expect(first.waitUntilFinal()).rejects.toThrow(TransactionFailed);
  expect((await second.waitUntilPaid()).operations[0].deposit?.status).toBe("credited");
});

test.concurrent("a wallet's calls follow the earlier calls of its trade-only key", async ({ expect }) => {
  const wallet = devnet.takeWallet();
  const signer = generateKey(wallet.address);
  const client = await devnet.connectClient(wallet, { signer });
  await Promise.all([client.deposit("USD", "10"), client.grantTradeKey(signer.address, DAY_MS)]);
  await client.createOrder("KAL/USD", "limit", "buy", "20", "0.4");
  const openOrderCounts: number[] = [];
  wallet.intercept = async ({ method }) => {
    if (method === "eth_sendTransaction") openOrderCounts.push((await client.fetchOpenOrders()).length);
  };
  const [cancellation] = await Promise.all([
    client.cancelAllOrders(),
    client.revokeTradeKey(signer.address),
    client.withdraw("USD", "9"),
  ]);
  expect([cancellation.orderCount, openOrderCounts]).toEqual([1, [0, 0]]);
});

test.concurrent("a key's order follows its wallet's earlier call, and its cancel does not wait", async ({ expect }) => {
  const wallet = devnet.takeWallet();
  const signer = generateKey(wallet.address);
  const signedKinds: string[] = [];
  const client = await devnet.connectClient(wallet, {
    signer,
    submitTimeoutMs: 600_000,
    beforeSubmit: ({ evm }) => void signedKinds.push(evm ? "wallet" : "key"),
  });
  await Promise.all([client.deposit("USD", "10"), client.grantTradeKey(signer.address, DAY_MS)]);
  const { id } = await client.createOrder("KAL/USD", "limit", "buy", "5", "0.4");
  signedKinds.length = 0;
  // The wallet's prompt stays open until the last call has ended.
  wallet.intercept = async ({ method }) => {
    if (method === "eth_sendTransaction") await cancellation;
  };
  const withdrawal = client.withdraw("USD", "9");
  const order = client.createOrder("KAL/USD", "limit", "buy", "20", "0.4");
  const cancellation = client.cancelOrder(id);
  await expect(order).rejects.toThrow(InsufficientFunds);
  expect((await withdrawal).amount).toBe("9.000000");
  expect(signedKinds).toEqual(["key", "wallet", "key"]);
});

test.concurrent("concurrent deposits with a memo each get their own allowance", async ({ expect }) => {
  const client = await devnet.connectClient(devnet.takeWallet());
  const deposits = await Promise.all([0, 1].map(() => client.deposit("USD", "5", "deposit")));
  expect(deposits.map(({ info }) => info.status)).toEqual(["credited", "credited"]);
});

// WALLET-3. The deriver replaces a memo that is no UTF-8 as it does a skipped one, and the wallet hides that change from the client.
test.concurrent("a deposit whose memo the deriver skips ends with its refund", async ({ expect }) => {
  const [wallet, memo] = [devnet.takeWallet(), "deposit     "];
  const [sentHex, invalidHex] = [toHex(memo).slice(2), "fe".repeat(memo.length)];
  const replaceHex = (value: unknown, original: string, replacement: string) =>
    JSON.parse(JSON.stringify(value).replaceAll(original, replacement));
  const upstream = new TestWallet(wallet.viem);
  wallet.intercept = async (request) =>
    replaceHex(await upstream.request(replaceHex(request, sentHex, invalidHex)), invalidHex, sentHex);
  const initialUsd = await devnet.readUsd(wallet, wallet.address);
  const submission = await (await devnet.connectClient(wallet)).submitDeposit("USD", "5", memo);
  await submission.waitUntilFinal();
  expect(submission.progress.outcome?.operations[0].deposit).toMatchObject({ status: "refunded", final: true });
  expect(await devnet.readUsd(wallet, wallet.address)).toBe(initialUsd);
});
