import type { FunctionComponent, VNode } from "preact";
import { Dialog } from "../components/Dialog";
import { ConnectOptions, CreateKeyForm, ImportKeyForm } from "./AddKeyForms";
import { closeKeyDialog, keyDialog, type KeyDialogName, selectedAddress } from "./session";
import { AccountMenu, ExportKeyForm, RemoveKeyForm, UnlockKeyForm } from "./StoredKeyForms";

const DIALOGS: Record<KeyDialogName, { title: string; Content: FunctionComponent<{ address: string }> }> = {
  connect: { title: "Add a key", Content: ConnectOptions },
  create: { title: "Create a key", Content: CreateKeyForm },
  import: { title: "Import a key", Content: () => <ImportKeyForm /> },
  unlock: { title: "Unlock your key", Content: UnlockKeyForm },
  account: { title: "Account", Content: AccountMenu },
  export: { title: "Export your key", Content: ExportKeyForm },
  remove: { title: "Remove this key", Content: RemoveKeyForm },
};

export function KeyDialog(): VNode | null {
  if (!keyDialog.value) return null;
  const { title, Content } = DIALOGS[keyDialog.value];
  return (
    <Dialog title={title} onClose={closeKeyDialog}>
      <Content address={selectedAddress.value ?? ""} />
    </Dialog>
  );
}
