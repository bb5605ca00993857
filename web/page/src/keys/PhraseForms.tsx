import { decodePhrase, type PrivateKey } from "@kaldera/client";
import type { VNode } from "preact";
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

export function UncheckedBackupNotice(): VNode | null {
  if (!isDisconnected.value) return null;
  return <Notice tone="warning">Without its node, the page cannot check whether this key has been replaced.</Notice>;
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
  const decryptKey = async (fields: FormData): Promise<void> =>
    setKey(await loadBackupKey(address, fields.get("passphrase") as string));
  return (
    <KeyForm submitLabel="Show the words" staysOpen onSubmit={decryptKey}>
      <UncheckedBackupNotice />
      <PassphraseField address={address} />
    </KeyForm>
  );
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
