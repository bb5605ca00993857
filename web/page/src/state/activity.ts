// The user's transactions, from signing until they and their payouts are final.

import {
  type OrderFields,
  parseAddress,
  type Submission,
  type SubmissionRecord,
  type TradingClient,
  WalletOutcomeUnknown,
  type wire,
} from "@kaldera/client";
import { effect, signal, untracked } from "@preact/signals";
import { decodeUnits, formatError } from "../format";
import { getTradedAccount, lacksTradeKey, requestUnlock } from "../keys/session";
import { wallet } from "../wallet/connection";
import { client, forkRevision, getNetwork, raiseHeightMin } from "./node";
import { convertFailure, convertSubmission, isFinished, needsAttention, type Progress } from "./progress";
import { getTradingClient, submitWithKey } from "./traders";

const SUCCESS_DISPLAY_MS = 4000;

export interface Activity extends Progress {
  id: number;
  title: string;
  transactionId?: string;
  /** The id that the nodes know. A wallet's call has none until its block is finalized. */
  lookupId?: string;
  /** Whether the page is still preparing it. Nothing is signed yet, and nothing continues after a failure. */
  isUnsigned?: boolean;
  /** Whether a fork has removed the transaction from a block. */
  wasRolledBack?: boolean;
  /** Whether the user has hidden it until it is finished. It is still followed, and still counts as in progress. */
  isHidden?: boolean;
}

/** A new or repriced order that can rest in the book. id and price are decimal integers, because JSON has no bigint. */
export type PendingOrder = Pick<OrderFields, "market" | "side"> & { account: string; id: string; price: string };

interface StoredActivity {
  title: string;
  address: string;
  record: SubmissionRecord;
  order?: PendingOrder;
  isHidden?: boolean;
}

export const activities = signal<Activity[]>([]);
let nextActivityId = 0;
/** Increases when another tab changes the storage. */
const storageRevision = signal(0);
addEventListener("storage", () => storageRevision.value++);

/** Unlocks the key, submits a transaction and shows its progress. Resolves to whether it was submitted. */
export async function submitActivity(
  title: string,
  submit: (trader: TradingClient) => Promise<Submission>,
  order?: OrderFields,
): Promise<boolean> {
  if (lacksTradeKey.value) return submitOwnerActivity(title, submit);
  const address = await requestUnlock();
  if (address === undefined) return false;
  const id = addActivity(title);
  let transactionId = "";
  updateActivity(id, { isUnsigned: true });
  try {
    // The record is stored first, so that a tab that closes while it sends still leaves a trace.
    const submission = await submitWithKey(address, submit, (record) => {
      transactionId = record.id;
      updateActivity(id, { isUnsigned: false });
      saveActivity({ title, address, record, order: order && convertPendingOrder(getTradedAccount(address), order) });
    });
    followSubmission(id, address, submission);
    return true;
  } catch (error) {
    const progress: Progress = transactionId ? convertFailure(error) : { stage: "failed", summary: formatError(error) };
    if (isFinished(progress)) localStorage.removeItem(formatStorageKey(transactionId));
    updateActivity(id, progress);
    return false;
  }
}

/** Like submitActivity, for what only the account's owner may send. On an EVM chain that is the wallet. */
export async function submitOwnerActivity(
  title: string,
  submit: (trader: TradingClient) => Promise<Submission>,
): Promise<boolean> {
  const address = wallet.value?.address;
  if (address === undefined) return submitActivity(title, submit);
  const id = addActivity(title);
  updateActivity(id, { stage: "wallet" });
  try {
    const submission = await submit(getTradingClient(address));
    saveActivity({ title, address, record: submission.record });
    followSubmission(id, address, submission);
    return true;
  } catch (error) {
    const isUnknown = error instanceof WalletOutcomeUnknown;
    updateActivity(id, { stage: isUnknown ? "unknown" : "failed", summary: formatError(error) });
    return isUnknown;
  }
}

/** Continues with transactions that were not final when the page was closed, which a fork may have dropped since. */
export function resumeStoredActivities(): void {
  resumeActivities(({ record }) => !record.evm);
  // A wallet's call is followed through that wallet's provider.
  effect(() => {
    const walletAddress = wallet.value?.address;
    const isShown = (id: string): boolean => activities.value.some(({ transactionId }) => transactionId === id);
    untracked(() => resumeActivities(({ address, record }) => address === walletAddress && !isShown(record.id)));
  });
}

function resumeActivities(isSelected: (activity: StoredActivity) => boolean): void {
  for (const { title, address, record, isHidden } of loadActivities().filter(isSelected)) {
    const id = addActivity(title, isHidden);
    try {
      followSubmission(id, address, getTradingClient(address).resumeSubmission(record));
    } catch (error) {
      // No reload can resume a damaged record, so it is reported once.
      localStorage.removeItem(formatStorageKey(record.id));
      updateActivity(id, { transactionId: record.id, lookupId: record.id, isHidden: false, ...convertFailure(error) });
    }
  }
}

export function dismissActivity(id: number): void {
  activities.value = activities.value.filter((activity) => activity.id !== id);
}

export function hideActivity({ id, transactionId }: Activity): void {
  updateActivity(id, { isHidden: true });
  const stored = loadActivities().find(({ record }) => record.id === transactionId);
  if (stored) saveActivity({ ...stored, isHidden: true });
}

/** Reports whether a transaction with this title may still execute. */
export function isAwaitingBlock(title: string): boolean {
  return activities.value.some((activity) => activity.title === title && !activity.outcome && !isFinished(activity));
}

/** Reports whether this tab or another has sent a transaction with this title that is not finished. */
export function isInProgress(title: string): boolean {
  const isShown = activities.value.some((activity) => activity.title === title && !isFinished(activity));
  return isShown || loadActivities().some((activity) => activity.title === title);
}

/** Returns the orders of account in all tabs' unfinished transactions, except those that a block has rejected or closed. */
export function listPendingOrders(account: string | undefined, market: number): PendingOrder[] {
  void storageRevision.value; // The read subscribes the caller.
  const closed = activities.value.filter(({ outcome }) => outcome && outcome.order?.status !== "open");
  return loadActivities().flatMap(({ order, record }) => {
    const isClosed = closed.some(({ transactionId }) => transactionId === record.id);
    return order && order.account === account && order.market === market && !isClosed ? [order] : [];
  });
}

function convertPendingOrder(
  account: string,
  { id, market, side, price, timeInForce, triggerPrice, stopLimitPrice }: OrderFields,
): PendingOrder | undefined {
  if (timeInForce === "IOC" || timeInForce === "FOK" || (triggerPrice && !stopLimitPrice)) return undefined;
  return { account, market, side, id: String(id), price: String(price) };
}

function followSubmission(id: number, keyAddress: string, submission: Submission): void {
  const account = getTradedAccount(keyAddress);
  let wasIncluded = false;
  /** A fork can change the price without changing the height of the inclusion, and a polling page sees no fork. */
  let execution: { version?: string; averagePrice?: string } = {};
  const showProgress = (): void => {
    const { inclusion, operations } = submission.progress.outcome ?? {};
    const version =
      inclusion && [inclusion.height, inclusion.final, operations?.[0]?.order?.filled, forkRevision.value].join();
    if (version !== execution.version) {
      const current: typeof execution = (execution = { version });
      if (inclusion) raiseHeightMin(inclusion.height);
      void fetchAveragePrice(account, operations?.[0]?.order).then((averagePrice) => {
        current.averagePrice = averagePrice;
        if (averagePrice) showProgress();
      });
    }
    const progress = convertSubmission(submission, execution.averagePrice);
    wasIncluded ||= inclusion !== undefined;
    const wasRolledBack = wasIncluded && !inclusion && !isFinished(progress);
    updateActivity(id, {
      transactionId: submission.id,
      lookupId: submission.record.evm ? inclusion?.transaction_id : submission.id,
      outcome: undefined,
      summary: undefined,
      ...progress,
      wasRolledBack,
    });
    if (!isFinished(progress)) return;
    localStorage.removeItem(formatStorageKey(submission.id));
    if (!needsAttention(progress.outcome)) setTimeout(() => dismissActivity(id), SUCCESS_DISPLAY_MS);
  };
  submission.subscribe(showProgress);
  // A signal calls a new subscriber at once.
  const unsubscribe = forkRevision.subscribe(showProgress);
  submission.waitUntilFinal().then(() => setTimeout(unsubscribe, SUCCESS_DISPLAY_MS), unsubscribe);
}

/** Returns undefined if the order has no fill, if it has changed since, or if the node gives no answer. */
async function fetchAveragePrice(account: string, order: wire.Order | undefined): Promise<string | undefined> {
  if (!order || decodeUnits(order.filled) === 0n) return undefined;
  const current = (await client.api.findOrder(account, order.id, { details: true }).catch(() => undefined))?.order;
  return current?.filled === order.filled && current.price === order.price ? current.average_price : undefined;
}

function loadActivities(): StoredActivity[] {
  return Object.entries<string>(localStorage).flatMap(([storageKey, text]) => {
    if (!storageKey.startsWith(formatStorageKey(""))) return [];
    try {
      const activity = JSON.parse(text) as StoredActivity;
      parseAddress(activity.address);
      if (!/^\d+$/.test(activity.order?.price ?? "")) delete activity.order;
      const { id, encoded, evm } = activity.record;
      return storageKey === formatStorageKey(id) && (evm ?? encoded) ? [activity] : [];
    } catch (error) {
      console.warn(`the stored transaction ${storageKey} is unreadable`, error);
      return [];
    }
  });
}

function saveActivity(activity: StoredActivity): void {
  try {
    localStorage.setItem(formatStorageKey(activity.record.id), JSON.stringify(activity));
  } catch (error) {
    // A full storage must not prevent a cancel or a withdrawal.
    console.warn("the transaction is tracked only until the page is closed", error);
  }
}

function formatStorageKey(transactionId: string): string {
  return `kaldera.pending.v1.${getNetwork().genesis_hash}.${transactionId}`;
}

function addActivity(title: string, isHidden?: boolean): number {
  activities.value = [...activities.value, { id: nextActivityId, title, isHidden, stage: "sending" }];
  return nextActivityId++;
}

function updateActivity(id: number, changes: Partial<Activity>): void {
  activities.value = activities.value.map((activity) => (activity.id === id ? { ...activity, ...changes } : activity));
}
