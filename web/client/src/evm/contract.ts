// The calls of the custody contract and its tokens, and the logs from which the ledger derives a wallet's transaction.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { BadRequest } from "../errors.js";
import { formatAddress, parseAddress } from "../ledger/address.js";
import type { LedgerOperation } from "../ledger/transaction.js";
import type { EvmCoin, EvmParameters } from "../proof/genesis.js";
import { computeTopic, decodeWord, encodeCall, encodeValues } from "./abi.js";
import type { EvmEndpoint, EvmLog } from "./endpoint.js";

const TRANSFER_TOPIC = computeTopic("Transfer(address,address,uint256)");
const OPERATION_TOPIC = computeTopic("OperationSent(address,bytes)");

/** The constants of a network on an EVM chain, from its verified descriptor or a genesis. */
export interface EvmNetwork {
  chainId: string;
  custodyAddress: string;
  evm: EvmParameters;
}

export interface EvmCall {
  to: string;
  data: string;
}

/** What the logs of a call must hold, in lower case. topics may be a prefix, and absent data matches any. */
export type ExpectedLog = Pick<EvmLog, "address" | "topics"> & { data?: string };

export function findEvmCoin({ evm }: EvmNetwork, symbol: string): EvmCoin {
  const coin = evm.coins.find((candidate) => candidate.symbol === symbol);
  if (!coin) throw new BadRequest(`${symbol} is no coin of the custody contract`);
  return coin;
}

/** Returns the memo that the ledger derives. It refuses the kal form, because no EVM key controls the address of an Ed25519 key. */
export function convertEvmMemo(memo: string): string {
  if (/kal1[0-9a-z]{38}/iu.test(memo)) {
    throw new BadRequest("memo has a kal address, but an EVM chain requires the 0x form");
  }
  return memo.replace(/\b0x[0-9a-fA-F]{40}\b/g, (address) => formatAddress(parseAddress(address)));
}

/** Returns the call with which sender executes operation, and the log whose position is the sequence number of the ledger's transaction. */
export function buildOperationCall(
  network: EvmNetwork,
  sender: string,
  operation: LedgerOperation,
): { call: EvmCall; log: ExpectedLog } {
  const custody = network.custodyAddress;
  if (operation.kind === "data") {
    const data = encodeValues([sender], operation.payload);
    return {
      call: { to: custody, data: encodeCall("sendOperation(bytes)", [], operation.payload) },
      log: { address: custody.toLowerCase(), topics: [OPERATION_TOPIC], data },
    };
  }
  const { token, scale } = findEvmCoin(network, operation.coin);
  const [amount, memo] = [operation.amount * BigInt(scale), utf8ToBytes(operation.memo)];
  const topics = [TRANSFER_TOPIC, encodeValues([sender]), encodeValues([custody])];
  return {
    call: operation.memo
      ? { to: custody, data: encodeCall("depositWithMemo(address,uint256,bytes)", [token, amount], memo) }
      : { to: token, data: encodeCall("transfer(address,uint256)", [custody, amount]) },
    log: { address: token.toLowerCase(), topics, data: encodeValues([amount]) },
  };
}

/**
 * Returns the approvals that must be in a block before the call of operation. Only a deposit with a memo has any.
 * The allowance that the deposits among pendingCalls may still use does not count.
 */
export async function listApprovals(
  network: EvmNetwork,
  endpoint: EvmEndpoint,
  sender: string,
  operation: LedgerOperation,
  pendingCalls: (EvmCall & { log: ExpectedLog })[],
): Promise<EvmCall[]> {
  if (operation.kind === "data" || !operation.memo) return [];
  const [{ token, scale }, custody] = [findEvmCoin(network, operation.coin), network.custodyAddress];
  const amount = operation.amount * BigInt(scale);
  const output = await endpoint.callContract(token, encodeCall("allowance(address,address)", [sender, custody]));
  const allowance = decodeWord(output, 0);
  const reservedAmount = pendingCalls
    .filter(({ to, log }) => to === custody && log.address === token.toLowerCase())
    .reduce((sum, { log }) => sum + BigInt(log.data ?? 0), 0n);
  // Some tokens refuse to change a nonzero allowance to another.
  const values = allowance >= reservedAmount + amount ? [] : allowance > 0n ? [0n, amount] : [amount];
  return values.map((value) => ({ to: token, data: encodeCall("approve(address,uint256)", [custody, value]) }));
}

export function buildClaimCall(
  network: EvmNetwork,
  symbol: string,
  recipient: string,
): { call: EvmCall; log: ExpectedLog } {
  const [{ token }, custody] = [findEvmCoin(network, symbol), network.custodyAddress];
  const topics = [TRANSFER_TOPIC, encodeValues([custody]), encodeValues([recipient])];
  return {
    call: { to: custody, data: encodeCall("claimPayment(address,address)", [token, recipient]) },
    log: { address: token.toLowerCase(), topics },
  };
}

export function matchesLog({ address, topics, data }: EvmLog, expected: ExpectedLog): boolean {
  return (
    address.toLowerCase() === expected.address &&
    expected.topics.every((topic, index) => topics[index]?.toLowerCase() === topic) &&
    data.toLowerCase() === (expected.data ?? data.toLowerCase())
  );
}

/** Returns the base units of the payments of a coin to recipient that its token has refused, and that nobody has claimed. */
export async function fetchClaimableAmount(
  network: EvmNetwork,
  endpoint: EvmEndpoint,
  symbol: string,
  recipient: string,
): Promise<bigint> {
  const { token, scale } = findEvmCoin(network, symbol);
  const data = encodeCall("claimable(address,address)", [token, recipient]);
  const output = await endpoint.readOnChain(network.chainId, () => endpoint.callContract(network.custodyAddress, data));
  return decodeWord(output, 0) / BigInt(scale);
}
