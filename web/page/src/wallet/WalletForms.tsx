import { generateKey } from "@kaldera/client";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { CopyField } from "../components/CopyField";
import { Field } from "../components/Field";
import { Notice } from "../components/Notice";
import { formatError } from "../format";
import { KeyForm } from "../keys/KeyForm";
import { accountAddress, addAccount, closeKeyDialog, openKeyDialog, selectedAddress } from "../keys/session";
import { PASSPHRASE_LENGTH_MIN } from "../keys/vault";
import { submitOwnerActivity } from "../state/activity";
import { disconnectWallet, listWallets, selectWallet, wallet } from "./connection";

const GRANT_DAYS = 30;
const DAY_MS = 86_400_000;
export const GRANT_TITLE = "Enable trading";

export function WalletOptions(): VNode {
  const [error, setError] = useState<string>();
  const options = listWallets();
  return (
    <div class="form">
      <p>Your account is the address of your wallet. The wallet confirms each deposit, withdrawal and transfer.</p>
      {options.length === 0 && (
        <Notice tone="warning">This browser has no EVM wallet. Install one, and reload the page.</Notice>
      )}
      {options.map((option) => (
        <button
          key={option.id}
          class="button large primary"
          onClick={() => void selectWallet(option).then(closeKeyDialog, (cause) => setError(formatError(cause)))}
        >
          {option.name}
        </button>
      ))}
      {error && <Notice tone="negative">{error}</Notice>}
      <button class="button large" onClick={() => openKeyDialog("import")}>
        Import a trade-only key
      </button>
      <p class="hint">
        The operator of {location.host} controls the code of this page. Use a wallet only on a node that you run or
        trust.
      </p>
    </div>
  );
}

export function WalletMenu(): VNode {
  const disconnect = (): void => {
    disconnectWallet();
    closeKeyDialog();
  };
  return (
    <div class="form">
      <CopyField label="Wallet" value={wallet.value?.address ?? ""} />
      <div class="field-row">
        <button class="button" onClick={() => openKeyDialog(selectedAddress.value ? "account" : "enable")}>
          {selectedAddress.value ? "Trade-only key" : GRANT_TITLE}
        </button>
        <button class="button" onClick={disconnect}>
          Disconnect
        </button>
      </div>
    </div>
  );
}

/** The key needs no backup, because it owns nothing, and the wallet can grant another. A key whose grant has ended is never granted again. */
export function EnableTradingForm(): VNode {
  async function grantNewKey(fields: FormData): Promise<void> {
    if (fields.get("passphrase") !== fields.get("confirmation")) throw new Error("the two passphrases differ");
    const key = generateKey(accountAddress.value);
    await addAccount(key, fields.get("passphrase") as string);
    void submitOwnerActivity(GRANT_TITLE, async (trader) =>
      trader.submitTradeKeyGrant(key.address, await trader.createDeadline(GRANT_DAYS * DAY_MS)),
    );
  }

  return (
    <KeyForm submitLabel="Create key and open wallet" onSubmit={grantNewKey}>
      <p>
        Your wallet lets a new key in this browser trade for {GRANT_DAYS} days, so that orders need no confirmation. The
        key cannot withdraw, but a thief could lose your balance by trading with it.
      </p>
      <Field
        label="Passphrase"
        name="passphrase"
        type="password"
        autocomplete="new-password"
        required
        autofocus
        hint={`At least ${PASSPHRASE_LENGTH_MIN} characters. It encrypts the key. If you forget it, remove the key and enable trading again.`}
      />
      <Field label="Repeat passphrase" name="confirmation" type="password" autocomplete="new-password" required />
    </KeyForm>
  );
}
