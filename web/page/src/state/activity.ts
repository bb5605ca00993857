// The user's transactions, from signing until they are final.

import { NetworkError, type Submission, type SubmissionRecord, type TradingClient, type wire } from "@kaldera/client";
import { signal } from "@preact/signals";
import { formatError } from "../format";
import { getTradingClient, requestUnlock } from "../keys/session";
import { client, getNetwork } from "./node";

const POLL_INTERVAL_MS = 500;
const SUCCESS_DISPLAY_MS = 4000;

export interface Activity {
  id: number;
  title: string;
  stage: "pending" | "included" | "final" | "failed";
  transactionId?: string;
  /** Set while a block includes the transaction. */
  outcome?: wire.OperationOutcome;
  /** Whether a fork has removed the transaction from a block. */
  wasRolledBack?: boolean;
  /** The outcome or the error, as a sentence. */
  summary?: string;
}

interface StoredActivity {
  title: string;
  address: string;
  record: SubmissionRecord;
}

export const activities = signal<Activity[]>([]);
let nextActivityId = 0;

/** Unlocks the key, submits a transaction and shows its progress. Resolves to whether it was submitted. */
export async function submitActivity(
  title: string,
  submit: (trader: TradingClient) => Promise<Submission>,
): Promise<boolean> {
  const address = await requestUnlock();
  if (address === undefined) return false;
  const id = addActivity(title);
  try {
    const submission = await submit(getTradingClient(address));
    saveActivity({ title, address, record: submission.record });
    void followSubmission(id, submission);
    return true;
  } catch (error) {
    updateActivity(id, { stage: "failed", summary: formatError(error) });
    return false;
  }
}

/** Continues with transactions that were not final when the page was closed, which a fork may have dropped since. */
export function resumeStoredActivities(): void {
  for (const [storageKey, text] of Object.entries<string>(localStorage)) {
    if (!storageKey.startsWith(formatStorageKey(""))) continue;
    const { title, address, record } = JSON.parse(text) as StoredActivity;
    void followSubmission(addActivity(title), getTradingClient(address).resumeSubmission(record));
  }
}

export function dismissActivity(id: number): void {
  activities.value = activities.value.filter((activity) => activity.id !== id);
}

async function followSubmission(id: number, submission: Submission): Promise<void> {
  let wasIncluded = false;
  let progress: Partial<Activity> = {};
  updateActivity(id, { transactionId: submission.id });
  while (progress.stage !== "final" && progress.stage !== "failed") {
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    progress = (await fetchProgress(submission)) ?? progress;
    wasIncluded ||= progress.stage === "included";
    const wasRolledBack = wasIncluded && progress.stage === "pending";
    updateActivity(id, { outcome: undefined, summary: undefined, ...progress, wasRolledBack });
  }
  localStorage.removeItem(formatStorageKey(submission.id));
  if (!needsAttention(progress.outcome)) setTimeout(() => dismissActivity(id), SUCCESS_DISPLAY_MS);
}

/** Reports whether an operation did less than the user asked for. Such a notice stays until it is dismissed. */
export function needsAttention(outcome: wire.OperationOutcome | undefined): boolean {
  if (!outcome) return true;
  const { status, deposit, order } = outcome;
  const isClosedByExchange = order?.status === "cancelled" && order.reason?.code !== "cancelled";
  return status === "rejected" || deposit?.status === "refunded" || isClosedByExchange;
}

/** Returns undefined while the node cannot tell the outcome. */
async function fetchProgress({ id, state }: Submission): Promise<Partial<Activity> | undefined> {
  if (state.status === "pending") return { stage: "pending" };
  if (state.status === "failed") return { stage: "failed", summary: formatError(state.error) };
  try {
    const lookup = await client.api.findTransaction(id);
    if (!lookup?.inclusion) return undefined;
    const [outcome] = lookup.operations;
    return { stage: lookup.inclusion.final ? "final" : "included", outcome, summary: (outcome ?? lookup).summary };
  } catch (error) {
    if (error instanceof NetworkError) return undefined;
    throw error;
  }
}

function saveActivity(activity: StoredActivity): void {
  try {
    localStorage.setItem(formatStorageKey(activity.record.id), JSON.stringify(activity));
  } catch (error) {
    // The transaction is submitted, so a full storage must not be reported as its failure.
    console.warn("the transaction is tracked only until the page is closed", error);
  }
}

function formatStorageKey(transactionId: string): string {
  return `kaldera.pending.v1.${getNetwork().genesis_hash}.${transactionId}`;
}

function addActivity(title: string): number {
  activities.value = [...activities.value, { id: nextActivityId, title, stage: "pending" }];
  return nextActivityId++;
}

function updateActivity(id: number, changes: Partial<Activity>): void {
  activities.value = activities.value.map((activity) => (activity.id === id ? { ...activity, ...changes } : activity));
}
