import type { ComponentChildren, VNode } from "preact";
import { Badge } from "../components/Badge";
import type { Tone } from "../components/Notice";
import { activities, type Activity, dismissActivity, hideActivity } from "../state/activity";
import { isCurrent, status } from "../state/node";
import { isFinished, needsAttention } from "../state/progress";
import { formatLookupUrl } from "../state/route";
import { stallReason } from "../state/settlement";
import { ClaimButton } from "../wallet/Claims";
import { isEvm } from "../wallet/connection";

const UNKNOWN_OUTCOME = {
  tone: "warning",
  label: "Unknown",
  text: "Outcome unknown; do not repeat it. The page keeps resubmitting, and it can execute only once.",
} as const;

interface Description {
  tone: Tone;
  label: string;
  text?: string;
}

export function ActivityList({ children }: { children: ComponentChildren }): VNode {
  return (
    <aside class="activities" aria-label="Your transactions" aria-live="polite">
      {children}
      {activities.value
        .filter((activity) => !activity.isHidden || isFinished(activity))
        .toReversed()
        .map((activity) => (
          <ActivityItem key={activity.id} {...activity} />
        ))}
    </aside>
  );
}

function ActivityItem(activity: Activity): VNode {
  const { tone, label, text = activity.summary } = describeActivity(activity);
  const payout = activity.outcome?.payout;
  return (
    <article aria-label={activity.title}>
      <Badge tone={tone}>{label}</Badge>
      <strong>{activity.title}</strong>
      <p class="hint">{text}</p>
      <div class="inline">
        {activity.lookupId && activity.stage !== "failed" && <a href={formatLookupUrl(activity.lookupId)}>Details</a>}
        {payout?.status === "refused" && <ClaimButton asset={payout.asset} recipient={payout.to} />}
        {activity.outcome?.deposit?.reason?.code === "custody_cap" && <a href="#/custody">Custody cap</a>}
        {isFinished(activity) || (activity.stage === "unknown" && !activity.transactionId) ? (
          <button class="icon-button" aria-label="Dismiss" onClick={() => dismissActivity(activity.id)}>
            ×
          </button>
        ) : (
          activity.transactionId && (
            <button
              class="icon-button"
              aria-label="Hide until it ends"
              title="Hide until it ends"
              onClick={() => hideActivity(activity)}
            >
              ×
            </button>
          )
        )}
      </div>
    </article>
  );
}

/** The client sends a deposit again only while the node is live and current, so these texts promise no resubmission. */
function describeUnreported({ stage, isFinal }: Activity): Description {
  const halt = status.value?.halt;
  const cause = halt?.transaction_id
    ? "The exchange has halted after a theft from custody."
    : halt
      ? "This node has halted, so look it up on another."
      : "The node is not current, and the page continues once it is.";
  const fact = stage === "unpaid" && isFinal ? "It has executed, but no payment is known" : "Outcome unknown";
  return { ...UNKNOWN_OUTCOME, text: `${fact}; do not repeat it. ${cause}` };
}

function describeActivity(activity: Activity): Description {
  const { stage, outcome, wasRolledBack } = activity;
  const isRejected = outcome?.status === "rejected";
  // A summary in this stage is the error that has ended the tracking.
  const isFollowed = !activity.isUnsigned && !(stage === "unknown" && activity.summary);
  if (isFollowed && !isFinished(activity) && !isCurrent.value) return describeUnreported(activity);
  if (wasRolledBack) {
    return {
      tone: "warning",
      label: "Rolled back",
      text: "A fork removed it from its block. It is resubmitted and can execute only once.",
    };
  }
  switch (stage) {
    case "wallet":
      return { tone: "neutral", label: "Confirm in your wallet" };
    case "sending":
    case "busy":
      return { tone: "neutral", label: "Sending" };
    case "unknown":
      // A summary is the error that has ended the resubmissions.
      if (!activity.summary) return UNKNOWN_OUTCOME;
      return { ...UNKNOWN_OUTCOME, text: `Outcome unknown; do not repeat it. ${activity.summary}` };
    case "queued":
      return { tone: "neutral", label: "Queued", text: "Only this node has it so far. Waiting for the ledger." };
    case "mempool":
      if (!activity.lookupId) return { tone: "neutral", label: "Sent", text: "Waiting for a finalized block." };
      return { tone: "neutral", label: "In the mempool", text: "The ledger has it. Waiting for a block." };
    case "unpaid":
      return {
        tone: "warning",
        label: "Not yet paid",
        text: `Waiting: ${stallReason.value ?? "it is in the payout queue"}.`,
      };
    case "included":
    case "paid":
      return {
        tone: "warning",
        label: `${isRejected ? "Rejected" : stage === "paid" ? "Paid" : "Included"}, not yet final`,
      };
    case "final":
      if (outcome?.payout?.status === "refused") return { tone: "warning", label: "Claimable" };
      if (isRejected && outcome.deposit?.status === "credited") return { tone: "warning", label: "Credited only" };
      if (outcome?.reason?.code === "deposit_lost") return { tone: "negative", label: "Sent, not credited" };
      if (isRejected) return { tone: "negative", label: "Rejected" };
      if (!outcome && isEvm.value) return { tone: "positive", label: "Final" }; // A claim has no outcome on the exchange.
      return { tone: needsAttention(outcome) ? "warning" : "positive", label: "Final" };
    case "failed":
      return { tone: "negative", label: "Not executed" };
  }
}
