// Replaces the key of an account. Until a final block has the rotation, either key may be the only valid one. So the
// browser stores the new key before anything is signed, every attempt uses that same key, and only the ledger decides
// when it takes the old one's position. Any tab can finish, without a passphrase.

import type { PrivateKey } from "@kaldera/client";
import { hex } from "@scure/base";
import { abbreviateId } from "../format";
import { activities, submitActivity } from "../state/activity";
import { client, status } from "../state/node";
import { isFinished } from "../state/progress";
import { lockKeyInAllTabs, reloadRotation, setUnlockedKey } from "./session";
import { installSuccessor, loadRotation, saveRotation, saveSuccessor } from "./vault";

/** By the public key of a successor, the height since which every read has shown it on the ledger. */
const firstSeenHeights = new Map<string, number>();
/** The successor of the open dialog, which stays unlocked once it is installed. */
let shownSuccessor: PrivateKey | undefined;

export function setShownSuccessor(successor: PrivateKey | undefined): void {
  shownSuccessor = successor;
}

/** Reports whether this tab follows a rotation of address that is on its way to a final block. */
export function isRotationInFlight(address: string): boolean {
  return activities.value.some(
    (activity) => activity.title === formatTitle(address) && !isFinished(activity) && activity.stage !== "unknown",
  );
}

/** Stores successor, and sends its rotation unless an earlier attempt has. The replaced key must be unlocked. */
export async function startRotation(successor: PrivateKey, passphrase: string): Promise<void> {
  const [{ address }, publicKey] = [successor, hex.encode(successor.publicKey)];
  await saveSuccessor(localStorage, successor, passphrase);
  reloadRotation();
  const { keys } = await client.api.getLedgerAccount(address, { fresh: true });
  if (keys?.includes(publicKey) || isRotationInFlight(address)) return;
  let failure: unknown = new Error("the key is locked, so nothing was sent");
  const isSubmitted = await submitActivity(formatTitle(address), async (trader) => {
    const submission = await trader.submitKeyRotation(successor).catch((error: unknown) => {
      throw (failure = error);
    });
    const stored = loadRotation(localStorage, address);
    if (stored?.record) saveRotation(localStorage, address, { ...stored, transactionId: submission.id });
    return submission;
  });
  if (!isSubmitted) throw failure;
}

/** Installs the stored successor of address if its rotation is final. Resolves to whether the ledger's head has it. */
export async function advanceRotation(address: string): Promise<boolean> {
  const { publicKey = "", record, transactionId } = loadRotation(localStorage, address) ?? {};
  if (!record) return false;
  const finalHeight = status.peek()?.final_height ?? 0;
  const { keys, height } = await client.api.getLedgerAccount(address, { fresh: true });
  if (!keys?.includes(publicKey)) {
    firstSeenHeights.delete(publicKey);
    return false;
  }
  if (!firstSeenHeights.has(publicKey)) firstSeenHeights.set(publicKey, height);
  // A fork between two reads can move the rotation to a later block, so the heights count only without its transaction.
  const transaction = transactionId ? await client.api.getLedgerTransaction(transactionId) : undefined;
  const isFinal =
    transaction && transaction.status !== "unknown"
      ? transaction.final
      : finalHeight >= (firstSeenHeights.get(publicKey) ?? height);
  if (!isFinal) return true;
  installSuccessor(localStorage, address, publicKey);
  lockKeyInAllTabs(); // They may hold the replaced key.
  if (shownSuccessor && hex.encode(shownSuccessor.publicKey) === publicKey) setUnlockedKey(shownSuccessor);
  reloadRotation();
  return true;
}

function formatTitle(address: string): string {
  return `Replace the key of ${abbreviateId(address)}`;
}
