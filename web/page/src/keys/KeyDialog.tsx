import type { FunctionComponent, VNode } from "preact";
import { Dialog } from "../components/Dialog";
import { isEvm } from "../wallet/connection";
import { EnableTradingForm, GRANT_TITLE, WalletMenu, WalletOptions } from "../wallet/WalletForms";
import { ConnectOptions, CreateKeyForm, ImportKeyForm } from "./AddKeyForms";
import { RecoverKeyForm, ShowPhraseForm } from "./PhraseForms";
import { RotateKeyForm } from "./RotateKeyForm";
import { closeKeyDialog, keyDialog, type KeyDialogName, selectedAddress } from "./session";
import { AccountMenu, ExportKeyForm, RemoveKeyForm, UnlockKeyForm } from "./StoredKeyForms";

const DIALOGS: Record<KeyDialogName, { title: string; Content: FunctionComponent<{ address: string }> }> = {
  connect: { title: "Add a key", Content: ConnectOptions },
  create: { title: "Create a key", Content: CreateKeyForm },
  import: { title: "Import a key", Content: () => <ImportKeyForm /> },
  recover: { title: "Recover a key", Content: RecoverKeyForm },
  phrase: { title: "Your recovery phrase", Content: ShowPhraseForm },
  rotate: { title: "Replace your key", Content: RotateKeyForm },
  unlock: { title: "Unlock your key", Content: UnlockKeyForm },
  account: { title: "Account", Content: AccountMenu },
  export: { title: "Export your key", Content: ExportKeyForm },
  remove: { title: "Remove this key", Content: RemoveKeyForm },
  wallet: { title: "Account", Content: WalletMenu },
  enable: { title: GRANT_TITLE, Content: EnableTradingForm },
};
const WALLET_DIALOG = { title: "Connect a wallet", Content: WalletOptions };

export function KeyDialog(): VNode | null {
  if (!keyDialog.value) return null;
  const { title, Content } =
    keyDialog.value === "connect" && isEvm.value && isSecureContext ? WALLET_DIALOG : DIALOGS[keyDialog.value];
  return (
    <Dialog title={title} onClose={closeKeyDialog}>
      <Content address={selectedAddress.value ?? ""} />
    </Dialog>
  );
}
