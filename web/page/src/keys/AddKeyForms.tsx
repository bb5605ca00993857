import { generateKey, validateAccountForm } from "@kaldera/client";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { Field } from "../components/Field";
import { Notice } from "../components/Notice";
import { client } from "../state/node";
import { isEvm } from "../wallet/connection";
import { downloadKeyFile, readKeyFile } from "./key-file";
import { KeyForm } from "./KeyForm";
import { addAccount, openKeyDialog } from "./session";
import { PASSPHRASE_LENGTH_MIN } from "./vault";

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
          Anyone who has this file controls your funds, and nobody can recover them without it. Keep a private copy away
          from this device.
        </p>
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
    if (fields.get("passphrase") !== fields.get("confirmation")) throw new Error("the two passphrases differ");
    const account = ((fields.get("account") ?? "") as string).trim();
    if (account) await requireGrant(account, key.address);
    await addAccount(account ? key.bindAccount(account) : key, fields.get("passphrase") as string);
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
      <Field
        label="Passphrase"
        name="passphrase"
        type="password"
        autocomplete="new-password"
        required
        hint={`At least ${PASSPHRASE_LENGTH_MIN} characters. It encrypts the copy in this browser.`}
      />
      <Field label="Repeat passphrase" name="confirmation" type="password" autocomplete="new-password" required />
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
