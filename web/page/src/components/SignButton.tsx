import type { VNode } from "preact";
import { isTradeOnly, openKeyDialog, selectedAddress } from "../keys/session";
import { useSigningRefusal } from "../keys/signing";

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
  if (!selectedAddress.value) {
    return (
      <button type="button" class="button large primary" onClick={() => openKeyDialog("connect")}>
        Add a key to continue
      </button>
    );
  }
  if (isTradeOnly.value && !isDelegable) {
    return (
      <button class="button large" disabled>
        Needs the account’s own key
      </button>
    );
  }
  return (
    <button class={`button large ${appearance}`} disabled={!isEnabled || refusal !== undefined}>
      {refusal ?? label}
    </button>
  );
}
