import { decodePhrase, NetworkError, type PrivateKey } from "@kaldera/client";
import type { ComponentChildren, VNode } from "preact";
import { useId, useState } from "preact/hooks";
import { CopyField } from "../components/CopyField";
import { Field } from "../components/Field";
import { Notice } from "../components/Notice";
import { isDisconnected } from "../state/node";
import { KeyForm } from "./KeyForm";
import { NewPassphraseFields, PassphraseField, readNewPassphrase } from "./PassphraseFields";
import { addAccount, loadBackupKey } from "./session";

/** isPending marks a key that has not yet replaced that of its account. */
export function PhraseWords({ secretKey, isPending }: { secretKey: PrivateKey; isPending?: boolean }): VNode {
  const words = secretKey.encodePhrase().split(" ");
  return (
    <>
      {/* A browser's translation would replace the words, and upload them. */}
      <ol class="phrase" aria-label="Recovery phrase" translate={false}>
        {words.map((word, index) => (
          <li key={index}>{word}</li>
        ))}
      </ol>
      {secretKey.isSuccessor && <CopyField label="Its recovery also needs this address" value={secretKey.address} />}
      <Notice tone="warning">
        {isPending ? "After the replacement, whoever" : "Whoever"} has these words controls your funds. Keep them
        offline. They are not an EVM wallet’s phrase: such a wallet derives an unrelated key from them.
      </Notice>
    </>
  );
}

interface BackupFormProps {
  address: string;
  submitLabel: string;
  staysOpen?: boolean;
  onKey: (key: PrivateKey) => void;
  children?: ComponentChildren;
}

/** Decrypts the stored key for a backup. If the ledger cannot confirm that key, onKey gets it only after a warning. */
export function BackupForm({ address, onKey, children, ...formProps }: BackupFormProps): VNode {
  const [hasFailedCheck, setHasFailedCheck] = useState(false);
  const isUnchecked = hasFailedCheck || isDisconnected.value;
  async function decryptKey(fields: FormData): Promise<void> {
    try {
      onKey(await loadBackupKey(address, fields.get("passphrase") as string, isUnchecked));
    } catch (error) {
      if (!(error instanceof NetworkError)) throw error;
      setHasFailedCheck(true);
      throw new Error("the check has failed; submit again to continue without it", { cause: error });
    }
  }
  return (
    <KeyForm {...formProps} onSubmit={decryptKey}>
      {children}
      {isUnchecked && (
        <Notice tone="warning">Without the ledger, the page cannot check whether this key has been replaced.</Notice>
      )}
      <PassphraseField address={address} />
    </KeyForm>
  );
}

/** It asks for the passphrase even while the key is unlocked. */
export function ShowPhraseForm({ address }: { address: string }): VNode {
  const [key, setKey] = useState<PrivateKey>();
  if (key) {
    return (
      <div class="form">
        <PhraseWords secretKey={key} />
      </div>
    );
  }
  return <BackupForm address={address} submitLabel="Show the words" staysOpen onKey={setKey} />;
}

export function RecoverKeyForm(): VNode {
  const id = useId();
  const recoverKey = (fields: FormData): Promise<void> => {
    const address = (fields.get("address") as string).trim() || undefined;
    return addAccount(decodePhrase(fields.get("phrase") as string, address), readNewPassphrase(fields));
  };
  return (
    <KeyForm submitLabel="Recover key" onSubmit={recoverKey}>
      <div class="field">
        <label class="field-label" for={id}>
          Recovery phrase
        </label>
        <textarea
          id={id}
          class="phrase-input"
          name="phrase"
          rows={5}
          autocomplete="off"
          autocapitalize="off"
          spellcheck={false}
          required
          autofocus
        />
        <p class="hint">
          The 24 words from this page or from “kaldera key phrase”. Never enter an EVM wallet’s phrase: it gives an
          unrelated, empty account.
        </p>
      </div>
      <Field
        label="Account address"
        name="address"
        placeholder="Optional"
        hint="Only for a key that has replaced another."
      />
      <NewPassphraseFields />
    </KeyForm>
  );
}
