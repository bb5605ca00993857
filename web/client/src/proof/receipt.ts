// Mirrors receipt.go of the Go package proof, whose test vectors it shares.

import { concatBytes } from "@noble/hashes/utils.js";
import { base64, hex } from "@scure/base";
import { getErrorMessage, InvalidProof } from "../errors.js";
import { parseAddress } from "../ledger/address.js";
import { ByteReader, computeDigest, encodeUint, isEqualBytes } from "../ledger/codec.js";
import { computeTransactionId, type LedgerTransfer } from "../ledger/transaction.js";
import { readTransaction, type Slot, type TransactionSummary } from "../ledger/transaction-reader.js";
import { computePayoutId } from "../protocol/operation.js";
import type * as wire from "../wire/index.js";
import { decodeHash, decodeSignedHeader, FINALITY_DEPTH, foldMerklePath, type Header } from "./header.js";
import { verifyDescendants } from "./header.js";
import { encodeCheckpoint } from "./certificate.js";
import { decodeField, openState } from "./listing.js";
import type { NetworkDescriptor } from "./network.js";

/** The format version and the kind of custody's data operation. */
const COMMITMENT_PREFIX = Uint8Array.of(1, 65);
const PAGE_TRANSACTION_COUNT = 256;
const LINK_COUNT_MAX = 4096;

export interface ReceiptQuery {
  id: string;
  /** Without it, a conflict is invalid. */
  slot?: Slot;
  /** The operation whose payout the receipt may show. */
  operationIndex?: number;
  /** The number of final handovers that were known when the transaction was signed. No earlier key can have included it. */
  handoverCount?: number;
}

export type BlockTime = Pick<Header, "height" | "timestampMs">;

export interface IncludedTransaction<Block extends BlockTime = BlockTime> extends TransactionSummary {
  id: string;
  header: Block;
  /** Its index in the block. */
  index: number;
}

export interface ProvenPayment<Block extends BlockTime = BlockTime> extends LedgerTransfer {
  payoutKind: string;
  /** On an EVM chain, its header is that of the payment, which may follow the batch's. */
  batch: IncludedTransaction<Block>;
  /** Its index among the transfers of batch. */
  transferIndex: number;
  evmTransactionHash?: string;
}

/** What a receipt proves. An absent part proves nothing. */
export interface ProvenReceipt {
  transaction?: IncludedTransaction;
  /** Another final transaction in the slot. It is the only proof of a failure. */
  conflict?: IncludedTransaction;
  /** The operations of transaction that the exchange rejected. */
  failures?: { operationIndex: number; reason: number; isRefunded: boolean }[];
  payment?: ProvenPayment;
  /** A payment that an EVM token has refused. It may have been claimed since. */
  refusal?: ProvenPayment;
}

/** Throws InvalidProof if any part of receipt is invalid. */
export function verifyReceipt(network: NetworkDescriptor, query: ReceiptQuery, receipt: wire.Receipt): ProvenReceipt {
  const { id, operationIndex = 0, handoverCount = 0 } = query;
  const proven: ProvenReceipt = {};
  try {
    const included = receipt.transaction && findQueried(openInclusion(network, receipt.transaction), query, false);
    if (included) proven.transaction = included;
    const conflict = receipt.conflict && findQueried(openInclusion(network, receipt.conflict), query, true);
    if (conflict) proven.conflict = conflict;
    const header = (included ?? conflict)?.header;
    if (header) requireHandovers(header, handoverCount);
    if (receipt.outcome) {
      if (!included) throw new Error("it has an outcome without a transaction");
      verifyOutcome(network, included.header, receipt.outcome);
      proven.failures = readFailures(receipt.outcome.page, included.index);
    }
    if (receipt.payment) {
      const payoutId = computePayoutId(network.chainId, id, operationIndex);
      const payment = (proven.payment = findPayment(network, openInclusion(network, receipt.payment), payoutId));
      if (!payment) throw new Error(`its leaf has no payment of payout ${payoutId}`);
      requireHandovers(payment.batch.header, header?.handovers.length ?? handoverCount);
    }
  } catch (error) {
    throw new InvalidProof(`invalid receipt: ${getErrorMessage(error)}`, { cause: error });
  }
  return proven;
}

/** Returns the catalog with the listings that receipt proves, or throws InvalidProof. An old receipt can lack the newest. */
export function verifyListings(network: NetworkDescriptor, receipt: wire.ListingReceipt): wire.Catalog {
  try {
    const { batch, checkpoint } = receipt;
    if (!batch || !hasCustodyPayload(network, batch, encodeCheckpoint(checkpoint))) {
      throw new Error(`no custody transaction has the checkpoint of height ${checkpoint.height}`);
    }
    return openListings(network, receipt);
  } catch (error) {
    throw new InvalidProof(`invalid receipt of the listings: ${getErrorMessage(error)}`, { cause: error });
  }
}

/** Like verifyListings, for a receipt whose checkpoint is verified. */
export function openListings(
  network: NetworkDescriptor,
  { checkpoint, fields, listings }: wire.ListingReceipt,
): wire.Catalog {
  const listed = openState(network, checkpoint, fields.map(decodeField), listings);
  const { assets, markets, bond_asset } = network.catalog;
  return {
    assets: [...assets.filter((asset) => !asset.supply_max), ...listed.assets],
    markets: [...markets.filter((market) => !market.limit_basis_points), ...listed.markets],
    bond_asset,
  };
}

/** Whether batch, which need not be final, has a data operation of custody with payload. */
function hasCustodyPayload(
  network: NetworkDescriptor,
  batch: wire.InclusionProof,
  payload: Uint8Array,
  handoverCountMin = 0,
): boolean {
  const transactions = openInclusion(network, batch, 0);
  for (const { header } of transactions) requireHandovers(header, handoverCountMin);
  return transactions.some(
    ({ sender, operations }) => sender === network.custodyAddress && hasPayload(operations, payload),
  );
}

/** Returns the transaction of query, or with isConflict another one in its slot. */
export function findQueried<T extends IncludedTransaction>(
  transactions: T[],
  { id, slot }: ReceiptQuery,
  isConflict: boolean,
): T {
  // A slot's sender may have either form.
  const isInSlot = ({ sender, lane, sequence }: Slot): boolean =>
    lane === slot?.lane && sequence === slot.sequence && isEqualBytes(parseAddress(sender), parseAddress(slot.sender));
  const found = transactions.find((entry) => (isConflict ? entry.id !== id && isInSlot(entry) : entry.id === id));
  if (found) return found;
  throw new Error(
    isConflict ? "its leaf has no other transaction with the sequence number" : `its leaf lacks transaction ${id}`,
  );
}

function requireHandovers({ handovers, height }: Header, countMin: number): void {
  if (handovers.length < countMin) throw new Error(`block ${height} is signed by a key that had already retired`);
}

/** Returns the transfer with which one of transactions pays the payout from custody. */
export function findPayment<Block extends BlockTime>(
  { custodyAddress }: Pick<NetworkDescriptor, "custodyAddress">,
  transactions: IncludedTransaction<Block>[],
  payoutId: string,
): ProvenPayment<Block> | undefined {
  for (const batch of transactions.filter(({ sender }) => sender === custodyAddress)) {
    for (const [transferIndex, transfer] of batch.operations
      .filter((operation) => operation.kind === "transfer")
      .entries()) {
      const [, payoutKind, id] = /^kaldera:(\w+):(\w+)(?: |$)/.exec(transfer.memo) ?? [];
      if (payoutKind && id === payoutId) return { ...transfer, payoutKind, batch, transferIndex };
    }
  }
  return undefined;
}

/** Returns the transactions of the leaf. It decodes them only once the producer's signature has vouched for them. */
function openInclusion(
  network: NetworkDescriptor,
  inclusion: wire.InclusionProof,
  descendantCount = FINALITY_DEPTH,
): IncludedTransaction<Header>[] {
  const { headers } = inclusion;
  if (headers.length !== 1 + descendantCount) throw new Error(`a block needs ${descendantCount} descendants`);
  const [header, ...descendants] = headers.map((encoded) => decodeSignedHeader(network, encoded)) as [Header];
  verifyDescendants(header, descendants);
  return openLeaf(network, header, inclusion);
}

/** Returns the transactions of a leaf of the block with the verified header. */
export function openLeaf(
  network: Pick<NetworkDescriptor, "chainId" | "startHeight">,
  header: Header,
  { leaf, path }: wire.InclusionProof,
): IncludedTransaction<Header>[] {
  // Up to the start block, one key may have controlled the custody account.
  if (header.height <= network.startHeight) throw new Error(`block ${header.height} precedes the exchange`);
  const reader = new ByteReader(base64.decode(leaf));
  if (!header.intervalMs || !isEqualBytes(foldMerklePath(reader.input, path), header.bodyHash)) {
    throw new Error(`a path does not lead to the body of block ${header.height}`);
  }
  const transactions: IncludedTransaction<Header>[] = [];
  for (let index = reader.readNumber(); reader.hasRemainder; index++) {
    const encoded = reader.readBytes();
    reader.readBytes(); // The signers.
    const id = hex.encode(computeTransactionId(network.chainId, encoded));
    try {
      transactions.push({ ...readTransaction(new ByteReader(encoded), network.chainId), id, header, index });
    } catch {
      // A neighbour in the leaf may have an operation of a later release.
    }
  }
  return transactions;
}

/** The batch need not be final, because the threshold has signed a value about a block that already was. */
function verifyOutcome(network: NetworkDescriptor, header: Header, outcome: wire.OutcomeProof): void {
  if (
    outcome.batch &&
    hasCustodyPayload(
      network,
      outcome.batch,
      computeCommitment(network.chainId, header, outcome),
      header.handovers.length,
    )
  ) {
    return;
  }
  throw new Error(`no custody transaction commits to these outcomes of block ${header.height}`);
}

export function hasPayload(operations: TransactionSummary["operations"], payload: Uint8Array): boolean {
  return operations.some((operation) => operation.kind === "data" && isEqualBytes(operation.payload, payload));
}

/** Returns the payload that a batch has if outcome holds for the block of header. */
export function computeCommitment(
  chainId: string,
  header: Header,
  { page, path, previous, links }: wire.OutcomeProof,
): Uint8Array {
  const laterLinks = links ?? [];
  if (laterLinks.length > LINK_COUNT_MAX) throw new Error(`it has more than ${LINK_COUNT_MAX} links`);
  const ownLink = computeDigest(
    "kaldera/block-outcomes",
    chainId,
    header.hash,
    foldMerklePath(base64.decode(page), path),
  );
  const chain = [ownLink, ...laterLinks.map(decodeHash)].reduce(
    (value, link) => computeDigest("kaldera/outcome-chain", chainId, value, link),
    decodeHash(previous),
  );
  return concatBytes(COMMITMENT_PREFIX, encodeUint(header.height + laterLinks.length), chain);
}

/** Returns the failures that a verified page lists for the transaction at index. */
export function readFailures(page: string, index: number): ProvenReceipt["failures"] {
  const reader = new ByteReader(base64.decode(page));
  if (reader.readNumber() !== Math.floor(index / PAGE_TRANSACTION_COUNT)) {
    throw new Error(`its page lacks the transaction with index ${index}`);
  }
  const failures = reader.readList(() => {
    const [transactionIndex, operationIndex] = [reader.readNumber(), reader.readNumber()];
    const failure = { operationIndex, reason: reader.readByte(), isRefunded: reader.readByte() === 1 };
    return transactionIndex === index ? [failure] : [];
  });
  return failures.flat();
}
