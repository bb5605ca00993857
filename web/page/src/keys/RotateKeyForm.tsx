import { generateSuccessorKey } from "@kaldera/client";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { Field } from "../components/Field";
import { Notice } from "../components/Notice";
import { submitWithKey } from "../state/traders";
import { downloadKeyFile, readKeyFile } from "./key-file";
import { KeyForm } from "./KeyForm";
import { PassphraseField } from "./PassphraseFields";
import { PhraseWords } from "./PhraseForms";
import { storeKey, unlockKey } from "./session";

/**
 * Either key may be the only valid one until the rotation is final. So nothing is signed before the new file has been
 * read back, and the browser keeps the old key until then.
 */
export function RotateKeyForm({ address }: { address: string }): VNode {
  const [successor] = useState(() => generateSuccessorKey(address));
  const [isDownloaded, setIsDownloaded] = useState(false);
  const [isFinal, setIsFinal] = useState(false);
  const downloadKey = (): void => {
    downloadKeyFile(successor);
    setIsDownloaded(true);
  };

  async function rotateKey(fields: FormData): Promise<void> {
    if ((await readKeyFile(fields.get("file") as File)).encodeKeyFile() !== successor.encodeKeyFile()) {
      throw new Error("this file holds a different key; select the file that you just downloaded");
    }
    const passphrase = fields.get("passphrase") as string;
    await unlockKey(address, passphrase);
    const submission = await submitWithKey(
      address,
      (trader) => trader.submitKeyRotation(successor),
      () => undefined,
    );
    await submission.waitUntilFinal();
    await storeKey(successor, passphrase);
    setIsFinal(true);
  }

  if (isFinal) {
    return (
      <div class="form">
        <Notice tone="positive">The account has the new key. The old file and its phrase can no longer sign.</Notice>
      </div>
    );
  }
  return (
    <>
      <div class="form">
        <p>
          If your key has leaked, give the account to a new one. The address and the balances stay. Every trade-only key
          is revoked, the dead-man switch ends, and every order is cancelled.
        </p>
        <h3>1. Save the new key file</h3>
        <details>
          <summary>Recovery phrase</summary>
          <PhraseWords secretKey={successor} />
        </details>
        <button class={`button large ${isDownloaded ? "" : "primary"}`} autofocus onClick={downloadKey}>
          Download key file
        </button>
      </div>
      {isDownloaded && (
        <KeyForm submitLabel="Replace the key" staysOpen onSubmit={rotateKey}>
          <h3>2. Verify the file</h3>
          <Field label="Key file" name="file" type="file" required hint="Select the file that you just saved." />
          <PassphraseField address={address} />
          <p class="hint">
            This waits until the change is final. If you close the page before that, keep both files, and import the new
            file afterwards.
          </p>
        </KeyForm>
      )}
    </>
  );
}
