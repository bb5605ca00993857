// Checks the EVM verifier against the vectors that the Go package proof pins, and the address forms.

import { readFileSync } from "node:fs";
import fc from "fast-check";
import { encodeFunctionData, getAddress, parseAbi, toHex } from "viem";
import { expect, onTestFinished, test, vi } from "vitest";
import { decodeTrailingBytes, encodeCall, encodeValues } from "../src/evm/abi.js";
import { EvmEndpoint, type EvmLog } from "../src/evm/endpoint.js";
import { addTag, InclusionWatcher } from "../src/evm/inclusion.js";
import { BadRequest, EvmUnavailable, formatAddress, formatEvmAddress, InvalidProof } from "../src/index.js";
import { openNetwork, parseAddress, type ProvenPayment, validateRecipient, type wire } from "../src/index.js";
import { EvmVerifier } from "../src/proof/evm.js";
import type { EvmParameters } from "../src/proof/genesis.js";

interface ReceiptCase {
  name: string;
  id: string;
  sender: string;
  lane: number;
  sequence: number;
  operation: number;
  receipt: wire.Receipt;
  expected?: { failures?: { reason?: string }[] };
}

const vectors = JSON.parse(readFileSync(new URL("../../../proof/testdata/evm_receipts.json", import.meta.url), "utf8"));
const cases: ReceiptCase[] = vectors.cases;
const network = openNetwork(vectors.network_id, vectors.descriptor);

function createVerifier({
  finalizedNumber = vectors.finalized_number,
  chainIds = ["0x539"],
  logsHeadNumber = Infinity,
  omitsLogs = false,
  omitsFilteredLogs = false,
  hasForeignLogs = false,
  needsAddress = false,
}): EvmVerifier {
  const request = async ({ method, params: [argument] }: { method: string; params: never[] }): Promise<unknown> => {
    if (method === "eth_chainId") return chainIds.length > 1 ? chainIds.shift() : chainIds[0];
    if (method === "eth_blockNumber") return finalizedNumber;
    const logs: EvmLog[] = vectors.logs;
    if (method === "eth_getBlockByNumber") {
      const logsBloom = hasForeignLogs || logs.some(({ blockNumber }) => +blockNumber === +argument) ? "0x01" : "0x00";
      return { number: argument === "finalized" ? finalizedNumber : argument, hash: argument, logsBloom };
    }
    // The hash of a block is its number here. The backend for logs may lag.
    const { address, blockHash, fromBlock = blockHash, toBlock = blockHash } = argument as Record<string, string>;
    if (+blockHash > logsHeadNumber) throw new Error("unknown block");
    if (!address && needsAddress) throw new Error("address is missing");
    if (omitsLogs || (address && omitsFilteredLogs)) return [];
    if (!address && hasForeignLogs) {
      const [first] = logs as [EvmLog];
      return [
        { ...first, address: formatEvmAddress(new Uint8Array(20)) },
        { ...first, topics: [] },
      ];
    }
    return logs.filter(
      ({ blockNumber }) => +fromBlock <= +blockNumber && +blockNumber <= Math.min(+toBlock, logsHeadNumber),
    );
  };
  return new EvmVerifier({ ...network, evm: network.evm as EvmParameters }, new EvmEndpoint({ request }));
}

function describePayment(payment?: ProvenPayment): object | undefined {
  if (!payment) return undefined;
  const { batch, payoutKind: kind, to, coin, amount } = payment;
  return { height: batch.header.height, kind, to: formatAddress(parseAddress(to)), coin, amount: String(amount) };
}

/** Returns the result in the form of the vectors. The client has no names for reasons. */
async function verifyCase({ id, operation, receipt, ...slot }: ReceiptCase, options = {}): Promise<object> {
  const proven = await createVerifier(options).verifyReceipt({ id, slot, operationIndex: operation }, receipt);
  return {
    height: proven.transaction?.header.height,
    conflict_id: proven.conflict?.id,
    failures: proven.failures?.map(({ operationIndex: operation, isRefunded }) => ({
      operation,
      is_refunded: isRefunded,
    })),
    payment: describePayment(proven.payment),
    refusal: describePayment(proven.refusal),
  };
}

test.each(cases)("EVM receipt: $name", async (receiptCase) => {
  const { expected } = receiptCase;
  if (!expected) return expect(verifyCase(receiptCase)).rejects.toThrow(InvalidProof);
  const failures = expected.failures?.map((failure) => ({ ...failure, reason: undefined }));
  expect(await verifyCase(receiptCase)).toEqual({ ...expected, failures });
});

test.each([{ finalizedNumber: "0x9" }, { chainIds: ["0x1"] }, { chainIds: ["0x539", "0x1"] }, { logsHeadNumber: 0 }])(
  "a payment is unproved, and no node's fault, with the endpoint %j",
  (options) => expect(verifyCase(cases[0], options)).rejects.toThrow(EvmUnavailable),
);

test("DUST-801: empty logs that contradict the bloom filter are no node's fault", () =>
  expect(verifyCase(cases[0], { omitsLogs: true })).rejects.toThrow(EvmUnavailable));

test("GAS-800: empty logs that another backend contradicts are no node's fault", () =>
  expect(verifyCase(cases[0], { omitsFilteredLogs: true })).rejects.toThrow(EvmUnavailable));

test.each([{}, { hasForeignLogs: true }, { hasForeignLogs: true, needsAddress: true }])(
  "a certificate for a height without custody's logs is invalid with the endpoint %j",
  (options) => {
    const claim = { batch: { batch_id: cases[0].id, height: 2 }, height: 2 };
    return expect(createVerifier(options).verifyPayment(cases[0].id, claim)).rejects.toThrow(InvalidProof);
  },
);

test("addresses and calls have the encoding of viem", () => {
  const abi = parseAbi(["function depositWithMemo(address, uint256, bytes)"]);
  const amounts = fc.bigInt(0n, 2n ** 256n - 1n);
  fc.assert(
    fc.property(
      fc.uint8Array({ minLength: 20, maxLength: 20 }),
      amounts,
      fc.uint8Array({ size: "large" }),
      (bytes, amount, memo) => {
        const address = getAddress(toHex(bytes));
        expect([formatEvmAddress(bytes), parseAddress(address)]).toEqual([address, bytes]);
        const expected = encodeFunctionData({ abi, args: [address, amount, toHex(memo)] });
        expect(encodeCall("depositWithMemo(address,uint256,bytes)", [address, amount], memo)).toBe(expected);
        expect(decodeTrailingBytes(encodeValues([amount], memo), 1)).toEqual(memo);
      },
    ),
  );
});

test("a recipient needs the form of the network's ledger", () => {
  const [custody, recipient] = [1, 2].map((byte) => new Uint8Array(20).fill(byte));
  expect(() => validateRecipient(formatAddress(custody), formatEvmAddress(recipient))).toThrow(BadRequest);
  expect(() => validateRecipient(formatEvmAddress(custody), formatAddress(recipient))).toThrow(BadRequest);
});

test("a switch of chains during the search for a replacement skips no block", async () => {
  const sent = { from: "0xa", to: "0xb", data: "0xc", hash: "0x1", blockNumber: 10, nonce: 0 };
  const replacement = { from: sent.from, to: sent.to, input: sent.data, hash: "0x2", nonce: "0x0" };
  const receipt = { transactionHash: replacement.hash, blockNumber: "0xb", blockHash: "0xd", status: "0x1" };
  let isOnOtherChain = true;
  const request = async ({ method, params: [argument] }: { method: string; params: string[] }): Promise<unknown> => {
    if (method === "eth_chainId") return isOnOtherChain ? "0x1" : "0x539";
    if (method === "eth_getTransactionCount") return "0x1";
    if (method === "eth_getTransactionReceipt") return argument === replacement.hash ? receipt : null;
    const transactions = !isOnOtherChain && argument === receipt.blockNumber ? [replacement] : [];
    return { number: "0x14", hash: receipt.blockHash, transactions };
  };
  const watcher = new InclusionWatcher(new EvmEndpoint({ request }), network.chainId, sent);
  await watcher.poll().catch(() => undefined);
  isOnOtherChain = false;
  expect(await watcher.poll()).toEqual({ receipt, isFinalized: true });
});

const CALL = { to: "0xb", data: "0xabcdef" };
const CALL_LOG = { address: "0xb", topics: ["0x7"], data: "0x8" };

test.each<[string, (data: string) => Partial<{ to: string; input: string }>, boolean, string]>([
  ["a speed-up", () => ({}), true, "adopted"],
  ["a speed-up with a suffix", (data) => ({ input: `${data}80218021` }), true, "adopted"],
  ["a speed-up in a wrapper", (data) => ({ to: "0xa", input: `0x1234${data.slice(2)}0000` }), true, "adopted"],
  ["a cancellation", () => ({ to: "0xa", input: "0x" }), false, "TransactionFailed"],
  ["another call with equal arguments", () => ({ input: addTag(CALL).data }), true, "TransactionFailed"],
  ["an equal call without a tag", () => ({ input: CALL.data }), true, "WalletOutcomeUnknown"],
  ["another input with the same effect", () => ({ to: "0xa", input: "0x1234" }), true, "WalletOutcomeUnknown"],
])("the call's nonce is consumed by %s", async (_description, replace, hasLog, expected) => {
  const sent = { ...addTag(CALL), from: "0xa", hash: "0x1", blockNumber: 10, nonce: 0, log: CALL_LOG };
  const found = { from: sent.from, to: sent.to, input: sent.data, hash: "0x2", nonce: "0x0", ...replace(sent.data) };
  const receipt = { blockNumber: "0xa", blockHash: "0xd", status: "0x1", logs: hasLog ? [CALL_LOG] : [] };
  const request = async ({ method, params: [argument] }: { method: string; params: string[] }): Promise<unknown> => {
    if (method === "eth_getTransactionCount") return "0x1";
    if (method === "eth_getTransactionReceipt") return argument === found.hash ? receipt : null;
    return { number: "0x14", hash: receipt.blockHash, transactions: [found] };
  };
  const ending = await new InclusionWatcher(new EvmEndpoint({ request }), network.chainId, sent).poll().then(
    (result) => result.receipt && "adopted",
    (error: Error) => error.name,
  );
  expect(ending).toBe(expected);
});

test("the finalized block advances behind a cache that only eth_blockNumber evicts", async () => {
  let finalizedNumber = 1;
  let cachedBlock: object | undefined;
  const request = async ({ method }: { method: string }): Promise<unknown> =>
    method === "eth_blockNumber" ? (cachedBlock = undefined) : (cachedBlock ??= { number: toHex(finalizedNumber) });
  const endpoint = new EvmEndpoint({ request });
  await endpoint.getBlock("finalized");
  finalizedNumber = 2;
  expect(await endpoint.getBlock("finalized")).toEqual({ number: "0x2" });
});

test("the credentials in an endpoint's URL are sent in a header, and no error quotes them", async () => {
  const requests: Request[] = [];
  vi.stubGlobal("fetch", async (url: URL, init: RequestInit) => {
    requests.push(new Request(url, init));
    return Response.json({ result: "0x1" });
  });
  onTestFinished(() => void vi.unstubAllGlobals());
  expect(await new EvmEndpoint("http://user:p%40ss@127.0.0.1:1/key").call("eth_chainId")).toBe("0x1");
  expect(requests.map(({ url, headers }) => [url, headers.get("Authorization")])).toEqual([
    ["http://127.0.0.1:1/key", `Basic ${btoa("user:p@ss")}`],
  ]);
  for (const url of ["http://user:secret@[/key", "http://user:secret%@127.0.0.1:1"]) {
    expect(() => new EvmEndpoint(url)).toThrow(/^(?!.*secret).*evmProvider/);
  }
});
