import { generateKey, validateAccountForm } from "@kaldera/client";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { Field } from "../components/Field";
import { Notice } from "../components/Notice";
import { client } from "../state/node";
import { isEvm } from "../wallet/connection";
import { downloadKeyFile, readKeyFile } from "./key-file";
import { KeyForm } from "./KeyForm";
import { NewPassphraseFields, readNewPassphrase } from "./PassphraseFields";
import { PhraseWords } from "./PhraseForms";
import { addAccount, openKeyDialog } from "./session";

export function ConnectOptions(): VNode {
  if (!isSecureContext) {
    return (
      <div class="form">
        <Notice tone="negative">
          This connection is not encrypted, so anyone on the network could alter the page and take a key. Open the page
          over HTTPS or on localhost.
        </Notice>
      </div>
    );
  }
  return (
    <div class="form">
      <p>Your account is a key. It signs transactions in this browser and is never sent to a node.</p>
      <button class="button large primary" autofocus onClick={() => openKeyDialog("create")}>
        Create a new key
      </button>
      <button class="button large" onClick={() => openKeyDialog("import")}>
        Import a key file
      </button>
      <button class="button large" onClick={() => openKeyDialog("recover")}>
        Recover from a phrase
      </button>
      <p class="hint">
        The operator of {location.host} controls the code of this page. Use a key only on a node that you run or trust.
      </p>
    </div>
  );
}

/** A new key is stored only by importing its file, so no address can be funded before a readable backup exists. */
export function CreateKeyForm(): VNode {
  const [key] = useState(generateKey);
  const [isDownloaded, setIsDownloaded] = useState(false);
  const downloadKey = (): void => {
    downloadKeyFile(key);
    setIsDownloaded(true);
  };
  return (
    <>
      <div class="form">
        <h3>1. Save your key file</h3>
        <p class="muted">
          Anyone who has this file controls your funds, and nobody can recover them without it or its recovery phrase.
          Keep a private copy away from this device.
        </p>
        <details>
          <summary>Recovery phrase</summary>
          <PhraseWords secretKey={key} />
        </details>
        <button class={`button large ${isDownloaded ? "" : "primary"}`} autofocus onClick={downloadKey}>
          Download key file
        </button>
      </div>
      {isDownloaded && <ImportKeyForm expectedAddress={key.address} />}
    </>
  );
}

export function ImportKeyForm({ expectedAddress }: { expectedAddress?: string }): VNode {
  async function importKey(fields: FormData): Promise<void> {
    const key = await readKeyFile(fields.get("file") as File);
    if (expectedAddress && key.address !== expectedAddress) {
      throw new Error("this file holds a different key; select the file that you just downloaded");
    }
    const passphrase = readNewPassphrase(fields);
    const account = ((fields.get("account") ?? "") as string).trim();
    if (account) await requireGrant(account, key.address);
    await addAccount(account ? key.bindAccount(account) : key, passphrase);
  }

  return (
    <KeyForm submitLabel={expectedAddress ? "Create account" : "Import key"} onSubmit={importKey}>
      {expectedAddress && <h3>2. Verify the file and set a passphrase</h3>}
      <Field
        label="Key file"
        name="file"
        type="file"
        required
        autofocus
        hint={expectedAddress ? "Select the file that you just saved." : "From this page, or from “kaldera key new”."}
      />
      {!expectedAddress && (
        <Field
          label="Trade for account"
          name="account"
          placeholder="Optional"
          hint="Only for a trade-only key whose file does not name its account."
        />
      )}
      <NewPassphraseFields />
    </KeyForm>
  );
}

async function requireGrant(account: string, keyAddress: string): Promise<void> {
  validateAccountForm(isEvm.value, account);
  const { trade_keys: grants } = await client.api.getControls(account);
  if (!grants.some(({ key }) => key === keyAddress)) {
    throw new Error("that account has not granted this key, or the grant has ended");
  }
}
