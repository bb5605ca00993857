import type { wire } from "@kaldera/client";
import type { VNode } from "preact";
import { Notice, type Tone } from "../components/Notice";
import { capitalizeText, formatInteger, formatSentence } from "../format";
import { isDisconnected, status } from "../state/node";

const STATE_TONES = {
  connecting: "neutral",
  disconnected: "negative",
  syncing: "warning",
  stale: "warning",
  live: "positive",
  halted: "negative",
} satisfies Record<string, Tone>;

export function NodeIndicator(): VNode {
  const reportedState = status.value?.stale ? "stale" : status.value?.state;
  const state = isDisconnected.value ? "disconnected" : (reportedState ?? "connecting");
  return (
    <div class="node-indicator" data-tone={STATE_TONES[state]} role="group" aria-label="Node status">
      <strong>{capitalizeText(state)}</strong>
      {status.value && (
        <span>
          Block {formatInteger(status.value.height)} · Final {formatInteger(status.value.final_height)}
        </span>
      )}
    </div>
  );
}

/** Explains the most serious condition that limits what the page can show or do. */
export function NodeBanner(): VNode | null {
  const current = status.value;
  if (isDisconnected.value) {
    return (
      <Notice tone="negative">
        <strong>Disconnected from the node.</strong>{" "}
        {current && `The data shown is from block ${formatInteger(current.height)}. `}
        Your open orders stay active. Reconnecting…
      </Notice>
    );
  }
  if (current?.state === "halted") return <HaltNotice status={current} />;
  if (current?.state === "syncing") {
    return (
      <Notice tone="warning">
        <strong>This node is syncing.</strong> It is at block {formatInteger(current.height)}
        {current.ledger_height > current.height && ` of ${formatInteger(current.ledger_height)}`} . Any data shown is
        outdated until it has caught up. {current.detail && formatSentence(current.detail)}
      </Notice>
    );
  }
  if (current?.stale) {
    return (
      <Notice tone="warning">
        <strong>Prices and balances may be outdated.</strong> {current.detail && formatSentence(current.detail)} Wait,
        or use another node.
      </Notice>
    );
  }
  if (current?.history.complete === false) {
    return (
      <Notice tone="warning">
        <strong>History is incomplete.</strong> This node is still indexing earlier blocks, so charts, lists and lookups
        may lack records. Balances, open orders and books are complete.
      </Notice>
    );
  }
  return null;
}

function HaltNotice({ status: { halt, height, detail } }: { status: wire.Status }): VNode {
  const cause = halt?.detail ?? detail;
  return (
    <Notice tone="negative">
      <strong>This node halted at block {formatInteger(halt?.height ?? height)}. Do not deposit.</strong> The state
      shown is frozen. {cause && formatSentence(cause)}
      {halt?.signers && (
        <details>
          <summary>Evidence</summary>
          {halt.transaction_id && (
            <p>
              Transaction: <code>{halt.transaction_id}</code>
            </p>
          )}
          <p>
            Signed by: <code>{halt.signers.join(", ")}</code>
          </p>
        </details>
      )}
    </Notice>
  );
}
