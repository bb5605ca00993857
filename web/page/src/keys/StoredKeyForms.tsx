import type { VNode } from "preact";
import { CopyField } from "../components/CopyField";
import { Field, SelectField } from "../components/Field";
import { Notice } from "../components/Notice";
import { abbreviateId } from "../format";
import { isEvm } from "../wallet/connection";
import { downloadKeyFile } from "./key-file";
import { KeyForm } from "./KeyForm";
import { PassphraseField } from "./PassphraseFields";
import { BackupForm } from "./PhraseForms";
import {
  getTradedAccount,
  IDLE_LOCK_MINUTES,
  isUnlocked,
  lockKeyInAllTabs,
  openKeyDialog,
  removeAccount,
  selectAccount,
  selectedRotation,
  storedAddresses,
  unlockKey,
} from "./session";

interface AccountProps {
  address: string;
}

export function AccountMenu({ address }: AccountProps): VNode {
  const accountLabels = Object.fromEntries(storedAddresses.value.map((stored) => [stored, abbreviateId(stored)]));
  const [account, isRotating] = [getTradedAccount(address), selectedRotation.value?.record !== undefined];
  return (
    <div class="form">
      {storedAddresses.value.length > 1 && (
        <SelectField label="Selected account" options={accountLabels} value={address} onChange={selectAccount} />
      )}
      <CopyField label={account === address ? "Address" : "Trade-only key"} value={address} />
      {account !== address && <CopyField label="Trades for" value={account} />}
      <p class="muted">
        {isUnlocked.value
          ? `The key is unlocked in this tab. It locks on reload and after ${IDLE_LOCK_MINUTES} idle minutes.`
          : "The key is locked. Signing a transaction asks for the passphrase."}
      </p>
      <div class="field-row">
        {isUnlocked.value ? (
          <button class="button" onClick={lockKeyInAllTabs}>
            Lock
          </button>
        ) : (
          <button class="button" onClick={() => openKeyDialog("unlock")}>
            Unlock
          </button>
        )}
        {isRotating ? (
          <button class="button primary" onClick={() => openKeyDialog("rotate")}>
            Finish replacing the key
          </button>
        ) : (
          <button class="button" onClick={() => openKeyDialog("export")}>
            Export key file
          </button>
        )}
        {account === address && !isRotating && (
          <>
            {" "}
            <button class="button" onClick={() => openKeyDialog("phrase")}>
              Show recovery phrase
            </button>
            <button class="button" onClick={() => openKeyDialog("rotate")}>
              Replace a leaked key
            </button>
          </>
        )}
        <button class="button" onClick={() => openKeyDialog("connect")}>
          {isEvm.value ? "Add a wallet or key" : "Add another key"}
        </button>
        <button class="button negative" onClick={() => openKeyDialog("remove")}>
          Remove key
        </button>
      </div>
    </div>
  );
}

export function UnlockKeyForm({ address }: AccountProps): VNode {
  return (
    <KeyForm submitLabel="Unlock" onSubmit={(fields) => unlockKey(address, fields.get("passphrase") as string)}>
      <PassphraseField address={address} />
    </KeyForm>
  );
}

/** Exporting asks for the passphrase even while the key is unlocked. */
export function ExportKeyForm({ address }: AccountProps): VNode {
  return (
    <BackupForm address={address} submitLabel="Download key file" onKey={downloadKeyFile}>
      <Notice tone="warning">
        The file is not encrypted: anyone who has it controls your funds. Run chmod 600 on it to use it with the kaldera
        command.
      </Notice>
    </BackupForm>
  );
}

export function RemoveKeyForm({ address }: AccountProps): VNode {
  const expected = address.slice(-6);
  const removeKey = (fields: FormData): void => {
    if (fields.get("confirmation") !== expected) throw new Error(`the confirmation must be ${expected}`);
    removeAccount(address);
  };
  return (
    <KeyForm submitLabel="Remove from this browser" isDestructive onSubmit={removeKey}>
      <Notice tone="warning">
        {getTradedAccount(address) === address
          ? `Afterwards only the key file or its recovery phrase can reach the funds of ${abbreviateId(address)}. If you have neither, export the file first.`
          : "This does not end the key’s grant. The account’s owner can revoke it under Account."}
      </Notice>
      {selectedRotation.value?.record && (
        <Notice tone="negative">This also removes the new key of your unfinished replacement. Keep both files.</Notice>
      )}
      <Field label={`Type ${expected} to confirm`} name="confirmation" required autofocus />
    </KeyForm>
  );
}
