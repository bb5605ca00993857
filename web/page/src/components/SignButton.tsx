import type { VNode } from "preact";
import { accountAddress, isTradeOnly, lacksTradeKey, openKeyDialog } from "../keys/session";
import { useSigningRefusal } from "../keys/signing";
import { isInProgress } from "../state/activity";
import { connectLabel, isEvm } from "../wallet/connection";
import { GRANT_TITLE } from "../wallet/WalletForms";

interface SignButtonProps {
  label: string;
  appearance?: "primary" | "buy" | "sell";
  isEnabled: boolean;
  /** Whether a trade-only key may send the transaction. */
  isDelegable?: boolean;
}

/** The submit button of a form that signs a transaction. Without a key, its grant or a live node it says which is missing. */
export function SignButton({ label, appearance = "primary", isEnabled, isDelegable }: SignButtonProps): VNode {
  const refusal = useSigningRefusal();
  if (!accountAddress.value) {
    return (
      <button type="button" class="button large primary" onClick={() => openKeyDialog("connect")}>
        {connectLabel.value} to continue
      </button>
    );
  }
  if (isDelegable && lacksTradeKey.value) {
    const isGranting = isInProgress(GRANT_TITLE);
    return (
      <button type="button" class="button large primary" disabled={isGranting} onClick={() => openKeyDialog("enable")}>
        {isGranting ? "Waiting for the grant…" : GRANT_TITLE}
      </button>
    );
  }
  if (isTradeOnly.value && !isDelegable) {
    return (
      <button class="button large" disabled>
        Needs the account’s {isEvm.value ? "wallet" : "own key"}
      </button>
    );
  }
  return (
    <button class={`button large ${appearance}`} disabled={!isEnabled || refusal !== undefined}>
      {refusal ?? label}
    </button>
  );
}
