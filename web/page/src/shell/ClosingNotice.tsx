import type { VNode } from "preact";
import { Notice } from "../components/Notice";
import { formatInteger } from "../format";
import { status } from "../state/node";

/** Announces a closing of the exchange, and says what happens to the trader's funds. */
export function ClosingNotice(): VNode | null {
  const closing = status.value?.settlement?.closing;
  if (!closing) return null;
  const height = formatInteger(closing.height);
  if (closing.stage === "scheduled") {
    return (
      <Notice tone="warning">
        <strong>The exchange closes in block {height}.</strong> Your orders then close, and your coins go to your ledger
        wallet. Tokens can be carried to a successor, but cannot be withdrawn.
      </Notice>
    );
  }
  return (
    <Notice tone="negative">
      <strong>The exchange closed in block {height}.</strong> Send no deposit. Your coins{" "}
      {closing.stage === "closed" ? "have been" : "are being"} paid to your ledger wallet.
    </Notice>
  );
}
