// The user's transactions, from signing until they and their payouts are final.

import { KalderaError, type Submission, type SubmissionRecord, type TradingClient } from "@kaldera/client";
import { signal } from "@preact/signals";
import { formatError } from "../format";
import { getTradingClient, requestUnlock } from "../keys/session";
import { client, getNetwork, revision } from "./node";
import { convertLookup, isFinished, needsAttention, type Progress } from "./progress";

const POLL_INTERVAL_MS = 500;
const SUCCESS_DISPLAY_MS = 4000;

export interface Activity extends Progress {
  id: number;
  title: string;
  transactionId?: string;
  /** Whether a fork has removed the transaction from a block. */
  wasRolledBack?: boolean;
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
    try {
      const { title, address, record } = JSON.parse(text) as StoredActivity;
      const submission = getTradingClient(address).resumeSubmission(record);
      void followSubmission(addActivity(title), submission);
    } catch (error) {
      console.warn(`the stored transaction ${storageKey} is unreadable`, error);
    }
  }
}

export function dismissActivity(id: number): void {
  activities.value = activities.value.filter((activity) => activity.id !== id);
}

/** Reports whether a transaction with this title may still execute. */
export function isAwaitingBlock(title: string): boolean {
  return activities.value.some((activity) => activity.title === title && !activity.outcome && !isFinished(activity));
}

async function followSubmission(id: number, submission: Submission): Promise<void> {
  let progress: Progress = { stage: "sending" };
  let wasIncluded = false;
  let answeredVersion = "";
  updateActivity(id, { transactionId: submission.id });
  while (!isFinished(progress)) {
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
    // Once the ledger has the transaction, the answer changes only with a block.
    const version = `${revision.value}/${submission.state.status}`;
    if (version === answeredVersion && progress.stage !== "unknown") continue;
    answeredVersion = version;
    const answer = await fetchProgress(submission);
    // A failed request does not revoke an inclusion.
    progress = answer ?? (progress.outcome ? progress : { stage: "unknown" });
    if (!answer) answeredVersion = "";
    wasIncluded ||= progress.outcome !== undefined;
    const wasRolledBack = wasIncluded && !progress.outcome && !isFinished(progress);
    updateActivity(id, { outcome: undefined, summary: undefined, ...progress, wasRolledBack });
  }
  localStorage.removeItem(formatStorageKey(submission.id));
  if (!needsAttention(progress.outcome)) setTimeout(() => dismissActivity(id), SUCCESS_DISPLAY_MS);
}

/** Returns undefined if the node gives no answer. */
async function fetchProgress({ id, state }: Submission): Promise<Progress | undefined> {
  if (state.status === "failed") return { stage: "failed", summary: formatError(state.error) };
  try {
    const lookup = await client.api.findTransaction(id);
    if (!lookup && state.status === "final") {
      return { stage: "final", summary: `It is in block ${state.height}, but this node has deleted its outcome.` };
    }
    return convertLookup(lookup);
  } catch (error) {
    if (error instanceof KalderaError) return undefined;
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
  activities.value = [...activities.value, { id: nextActivityId, title, stage: "sending" }];
  return nextActivityId++;
}

function updateActivity(id: number, changes: Partial<Activity>): void {
  activities.value = activities.value.map((activity) => (activity.id === id ? { ...activity, ...changes } : activity));
}
