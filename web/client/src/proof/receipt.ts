// Mirrors receipt.go of the Go package proof, whose test vectors it shares.

import { concatBytes } from "@noble/hashes/utils.js";
import { base64, hex } from "@scure/base";
import { getErrorMessage, InvalidProof } from "../errors.js";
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

export interface IncludedTransaction extends TransactionSummary {
  id: string;
  header: Header;
  /** Its index in the block. */
  index: number;
}

export interface ProvenPayment extends LedgerTransfer {
  payoutKind: string;
  batch: IncludedTransaction;
}

/** What a receipt proves. An absent part proves nothing. */
export interface ProvenReceipt {
  transaction?: IncludedTransaction;
  /** Another final transaction in the slot. It is the only proof of a failure. */
  conflict?: IncludedTransaction;
  /** The operations of transaction that the exchange rejected. */
  failures?: { operationIndex: number; reason: number; isRefunded: boolean }[];
  payment?: ProvenPayment;
}

/** Throws InvalidProof if any part of receipt is invalid. */
export function verifyReceipt(network: NetworkDescriptor, query: ReceiptQuery, receipt: wire.Receipt): ProvenReceipt {
  const { id, slot, operationIndex = 0, handoverCount = 0 } = query;
  const proven: ProvenReceipt = {};
  try {
    if (receipt.transaction) {
      proven.transaction = openInclusion(network, receipt.transaction).find((entry) => entry.id === id);
      if (!proven.transaction) throw new Error(`its leaf lacks transaction ${id}`);
    }
    if (receipt.conflict) {
      const isInSlot = ({ sender, lane, sequence }: Slot): boolean =>
        sender === slot?.sender && lane === slot.lane && sequence === slot.sequence;
      proven.conflict = openInclusion(network, receipt.conflict).find((entry) => entry.id !== id && isInSlot(entry));
      if (!proven.conflict) throw new Error("its leaf has no other transaction with the sequence number");
    }
    const included = proven.transaction ?? proven.conflict;
    if (included) requireHandovers(included.header, handoverCount);
    if (receipt.outcome) {
      if (!proven.transaction) throw new Error("it has an outcome without a transaction");
      proven.failures = verifyOutcome(network, proven.transaction, receipt.outcome);
    }
    if (receipt.payment) {
      const payoutId = computePayoutId(network.chainId, id, operationIndex);
      proven.payment = findPayment(network, openInclusion(network, receipt.payment), payoutId);
      if (!proven.payment) throw new Error(`its leaf has no payment of payout ${payoutId}`);
      requireHandovers(proven.payment.batch.header, included?.header.handovers.length ?? handoverCount);
    }
  } catch (error) {
    throw new InvalidProof(`invalid receipt: ${getErrorMessage(error)}`, { cause: error });
  }
  return proven;
}

/** Returns the catalog with the listings that receipt proves, or throws InvalidProof. An old receipt can lack the newest. */
export function verifyListings(network: NetworkDescriptor, receipt: wire.ListingReceipt): wire.Catalog {
  try {
    const { batch, checkpoint, fields, listings } = receipt;
    if (!batch || !hasCustodyPayload(network, batch, encodeCheckpoint(checkpoint))) {
      throw new Error(`no custody transaction has the checkpoint of height ${checkpoint.height}`);
    }
    const listed = openState(network, checkpoint, fields.map(decodeField), listings);
    const { assets, markets, bond_asset } = network.catalog;
    return {
      assets: [...assets.filter((asset) => !asset.supply_max), ...listed.assets],
      markets: [...markets.filter((market) => !market.limit_basis_points), ...listed.markets],
      bond_asset,
    };
  } catch (error) {
    throw new InvalidProof(`invalid receipt of the listings: ${getErrorMessage(error)}`, { cause: error });
  }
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
  return transactions
    .flatMap(({ sender, operations }) => (sender === network.custodyAddress ? operations : []))
    .some((operation) => operation.kind === "data" && isEqualBytes(operation.payload, payload));
}

function requireHandovers({ handovers, height }: Header, countMin: number): void {
  if (handovers.length < countMin) throw new Error(`block ${height} is signed by a key that had already retired`);
}

/** Returns the transfer with which one of transactions pays the payout from custody. */
export function findPayment(
  { custodyAddress }: NetworkDescriptor,
  transactions: IncludedTransaction[],
  payoutId: string,
): ProvenPayment | undefined {
  for (const batch of transactions.filter(({ sender }) => sender === custodyAddress)) {
    for (const transfer of batch.operations.filter((operation) => operation.kind === "transfer")) {
      const [, payoutKind, id] = /^kaldera:(\w+):(\w+)(?: |$)/.exec(transfer.memo) ?? [];
      if (payoutKind && id === payoutId) return { ...transfer, payoutKind, batch };
    }
  }
  return undefined;
}

/** Returns the transactions of the leaf. It decodes them only once the producer's signature has vouched for them. */
function openInclusion(
  network: NetworkDescriptor,
  { headers, leaf, path }: wire.InclusionProof,
  descendantCount = FINALITY_DEPTH,
): IncludedTransaction[] {
  if (headers.length !== 1 + descendantCount) throw new Error(`a block needs ${descendantCount} descendants`);
  const [header, ...descendants] = headers.map((encoded) => decodeSignedHeader(network, encoded)) as [Header];
  verifyDescendants(header, descendants);
  // Up to the start block, one key may have controlled the custody account.
  if (header.height <= network.startHeight) throw new Error(`block ${header.height} precedes the exchange`);
  const reader = new ByteReader(base64.decode(leaf));
  if (!header.intervalMs || !isEqualBytes(foldMerklePath(reader.input, path), header.bodyHash)) {
    throw new Error(`a path does not lead to the body of block ${header.height}`);
  }
  const transactions: IncludedTransaction[] = [];
  for (let index = reader.readNumber(); reader.hasRemainder; index++) {
    const encoded = reader.readBytes();
    reader.readBytes(); // The signers.
    const id = hex.encode(computeTransactionId(network.chainId, encoded));
    try {
      transactions.push({ ...readTransaction(new ByteReader(encoded)), id, header, index });
    } catch {
      // A neighbour in the leaf may have an operation of a later release.
    }
  }
  return transactions;
}

/** The batch need not be final, because the threshold has signed a value about a block that already was. */
function verifyOutcome(
  network: NetworkDescriptor,
  { header, index }: IncludedTransaction,
  { page, path, previous, links, batch }: wire.OutcomeProof,
): ProvenReceipt["failures"] {
  const { chainId } = network;
  const [reader, laterLinks] = [new ByteReader(base64.decode(page)), links ?? []];
  if (laterLinks.length > LINK_COUNT_MAX) throw new Error(`it has more than ${LINK_COUNT_MAX} links`);
  const ownLink = computeDigest("kaldera/block-outcomes", chainId, header.hash, foldMerklePath(reader.input, path));
  const chain = [ownLink, ...laterLinks.map(decodeHash)].reduce(
    (value, link) => computeDigest("kaldera/outcome-chain", chainId, value, link),
    decodeHash(previous),
  );
  const commitment = concatBytes(COMMITMENT_PREFIX, encodeUint(header.height + laterLinks.length), chain);
  if (!batch) throw new Error("its outcome has no batch");
  if (!hasCustodyPayload(network, batch, commitment, header.handovers.length)) {
    throw new Error(`no custody transaction commits to these outcomes of block ${header.height}`);
  }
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
