import { generateSuccessorKey, type PrivateKey } from "@kaldera/client";
import { hex } from "@scure/base";
import type { VNode } from "preact";
import { useEffect, useState } from "preact/hooks";
import { Field } from "../components/Field";
import { Notice } from "../components/Notice";
import { downloadKeyFile, formatKeyFileName, readKeyFile } from "./key-file";
import { KeyForm } from "./KeyForm";
import { PassphraseField } from "./PassphraseFields";
import { PhraseWords } from "./PhraseForms";
import { setShownSuccessor, startRotation } from "./rotation";
import { requireCurrentKey, selectedRotation, setUnlockedKey } from "./session";
import { loadKey, loadSuccessor } from "./vault";

interface Attempt {
  replacedKey: PrivateKey;
  successor: PrivateKey;
  passphrase: string;
}

/** It shows a new key only if the stored one can install it, or an earlier attempt has already chosen it. */
export function RotateKeyForm({ address }: { address: string }): VNode {
  const [attempt, setAttempt] = useState<Attempt>();
  const rotation = selectedRotation.value;
  if (attempt) return <SuccessorSteps {...attempt} />;

  async function prepareAttempt(fields: FormData): Promise<void> {
    const passphrase = fields.get("passphrase") as string;
    // With the successor first, an installation between the two reads gives the same key twice, which ends the attempt.
    const stored = await loadSuccessor(localStorage, address, passphrase);
    const replacedKey = await loadKey(localStorage, address, passphrase);
    if (!stored) await requireCurrentKey(replacedKey);
    // The user has asked to finish a rotation, which has ended meanwhile.
    const successor = stored ?? (rotation?.record ? replacedKey : generateSuccessorKey(address));
    setAttempt({ replacedKey, successor, passphrase });
  }

  const fileName = formatKeyFileName({ address }, rotation?.publicKey);
  return (
    <KeyForm submitLabel="Continue" staysOpen onSubmit={prepareAttempt}>
      {rotation?.record && (
        <Notice tone="warning">This continues your unfinished replacement, whose new key is {fileName}.</Notice>
      )}
      {rotation && !rotation.record && (
        <Notice tone="positive">
          Your last replacement succeeded, and your key is now {fileName}. Continue only to replace that one too.
        </Notice>
      )}
      <p>
        If your key has leaked, give the account to a new one. The address and the balances stay. Every trade-only key
        is revoked, the dead-man switch ends, and every order is cancelled.
      </p>
      <PassphraseField address={address} />
    </KeyForm>
  );
}

/** Nothing is signed before the new file has been read back. */
function SuccessorSteps({ replacedKey, successor, passphrase }: Attempt): VNode {
  const [isDownloaded, setIsDownloaded] = useState(false);
  const [isSent, setIsSent] = useState(false);
  useEffect(() => {
    setShownSuccessor(successor);
    return () => setShownSuccessor(undefined);
  }, [successor]);
  const rotation = selectedRotation.value;
  const isStored = rotation?.publicKey === hex.encode(successor.publicKey);
  const downloadKey = (): void => {
    downloadKeyFile(successor);
    setIsDownloaded(true);
  };

  async function rotateKey(fields: FormData): Promise<void> {
    if ((await readKeyFile(fields.get("file") as File)).encodeKeyFile() !== successor.encodeKeyFile()) {
      throw new Error("this file holds a different key; select the file that you just downloaded");
    }
    if (!isStored) await requireCurrentKey(replacedKey);
    setUnlockedKey(replacedKey);
    await startRotation(successor, passphrase);
    setIsSent(true);
  }

  if (isStored && !rotation.record) {
    return (
      <div class="form">
        <Notice tone="positive">The account has the new key. The old file and its phrase can no longer sign.</Notice>
      </div>
    );
  }
  if (!isStored && rotation && rotation.publicKey !== hex.encode(replacedKey.publicKey)) {
    return (
      <div class="form">
        <Notice tone="negative">
          Another tab has chosen the new key {formatKeyFileName({ address: successor.address }, rotation.publicKey)}.
          The key that this dialog showed will never control the account.
        </Notice>
      </div>
    );
  }
  if (isSent) {
    return (
      <div class="form">
        <Notice tone="warning">
          The replacement is sent. Keep both key files until it is final. The page continues if you close it and return.
        </Notice>
      </div>
    );
  }
  return (
    <>
      <div class="form">
        <h3>1. Save the new key file</h3>
        <p class="muted">
          It controls your funds only once the page says that the replacement has succeeded. Until then, also keep your
          old file or phrase.
        </p>
        <details>
          <summary>Recovery phrase</summary>
          <PhraseWords secretKey={successor} isPending />
        </details>
        <button class={`button large ${isDownloaded ? "" : "primary"}`} autofocus onClick={downloadKey}>
          Download key file
        </button>
        {isStored && (
          <button class="button large" onClick={() => downloadKeyFile(replacedKey)}>
            Download the old key file
          </button>
        )}
      </div>
      {(isDownloaded || isStored) && (
        <KeyForm submitLabel="Replace the key" staysOpen onSubmit={rotateKey}>
          <h3>2. Verify the file</h3>
          <Field label="Key file" name="file" type="file" required hint="Select the new file." />
        </KeyForm>
      )}
    </>
  );
}
