import type { wire } from "@kaldera/client";
import type { VNode } from "preact";
import { Notice, type Tone } from "../components/Notice";
import { formatInteger, formatSentence } from "../format";
import {
  isDisconnected,
  isLedgerIdle,
  isPolling,
  isPollPostponed,
  isStreamSilent,
  isUnresponsive,
  proxyWarning,
  status,
} from "../state/node";
import { formatLookupUrl } from "../state/route";
import { isCustodyFrozen, isPriceStale, stallReason } from "../state/settlement";

/** Returns the most serious condition. "Live" means that there is none. */
function describeCondition(): [label: string, tone: Tone] {
  if (isDisconnected.value) return ["Disconnected", "negative"];
  if (!status.value) return ["Connecting", "neutral"];
  if (status.value.state === "halted") return ["Halted", "negative"];
  if (status.value.state !== "live") return ["Syncing", "warning"];
  if (status.value.stale) return ["Stale", "warning"];
  if (isCustodyFrozen.value) return ["Frozen", "negative"];
  if (stallReason.value) return ["Stalled", "negative"];
  if (isUnresponsive.value || isPollPostponed.value) return ["No answer", "warning"];
  if (isLedgerIdle.value) return ["No blocks", "warning"];
  if (isPriceStale.value) return ["Stale price", "warning"];
  if (isPolling.value) return ["Polling", "warning"];
  return isStreamSilent.value ? ["Connecting", "warning"] : ["Live", "positive"];
}

export function NodeIndicator(): VNode {
  const [label, tone] = describeCondition();
  return (
    <div class="node-indicator" data-tone={tone} role="group" aria-label="Node status">
      <strong>{label}</strong>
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
        {current.ledger_height > current.height && ` of ${formatInteger(current.ledger_height)}`}. Any data shown is
        outdated until it has caught up. {current.detail && formatSentence(current.detail)}
      </Notice>
    );
  }
  if (current && (current.stale || isPollPostponed.value)) {
    return (
      <Notice tone="warning">
        <strong>Prices and balances may be outdated.</strong> {current.detail && formatSentence(current.detail)} Wait,
        or use another node.
      </Notice>
    );
  }
  if (isLedgerIdle.value) {
    return (
      <Notice tone="warning">
        <strong>No new block has arrived.</strong> Orders, cancels and payouts wait until the ledger continues.
      </Notice>
    );
  }
  return null;
}

/** It covers the portfolio, the overview and the candles, which lack blocks only while the node's status says so. */
export function HistoryBanner(): VNode | null {
  if (status.value?.history.complete !== false || status.value.state === "syncing") return null;
  return (
    <Notice tone="warning">
      <strong>History is incomplete.</strong> This node is still indexing or keeps no trades, so last prices,
      statistics, charts, lists, lookups and notices of closed orders may lack records. Balances, open orders and books
      are complete.
    </Notice>
  );
}

/** Says what the reverse proxy in front of the node lacks. The page works without either. */
export function ProxyNotice(): VNode | null {
  const warning = proxyWarning.value;
  if (!isPolling.value && !warning) return null;
  return (
    <Notice tone="neutral">
      {isPolling.value &&
        "No updates arrive over WebSocket, so the page polls every 2 seconds. A proxy must forward the Upgrade header. "}
      {warning && formatSentence(warning)}
    </Notice>
  );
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
              Transaction:{" "}
              <a href={formatLookupUrl(halt.transaction_id)}>
                <code>{halt.transaction_id}</code>
              </a>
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
