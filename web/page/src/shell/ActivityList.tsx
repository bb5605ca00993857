import type { VNode } from "preact";
import { Badge } from "../components/Badge";
import { activities, type Activity, dismissActivity, needsAttention } from "../state/activity";
import { formatLookupUrl } from "../state/route";

export function ActivityList(): VNode {
  return (
    <aside class="activities" aria-label="Your transactions" aria-live="polite">
      {activities.value.toReversed().map((activity) => (
        <article key={activity.id} aria-label={activity.title}>
          <StageBadge {...activity} />
          <strong>{activity.title}</strong>
          <p class="hint">{describeProgress(activity)}</p>
          <div class="inline">
            {activity.transactionId && activity.stage !== "failed" && (
              <a href={formatLookupUrl(activity.transactionId)}>Details</a>
            )}
            {(activity.stage === "final" || activity.stage === "failed") && (
              <button class="icon-button" aria-label="Dismiss" onClick={() => dismissActivity(activity.id)}>
                ×
              </button>
            )}
          </div>
        </article>
      ))}
    </aside>
  );
}

function StageBadge({ stage, outcome }: Activity): VNode {
  const isRejected = outcome?.status === "rejected";
  switch (stage) {
    case "pending":
      return <Badge tone="neutral">Pending</Badge>;
    case "included":
      return <Badge tone="warning">{isRejected ? "Rejected" : "Included"}, not yet final</Badge>;
    case "final":
      if (isRejected) return <Badge tone="negative">Rejected</Badge>;
      return <Badge tone={needsAttention(outcome) ? "warning" : "positive"}>Final</Badge>;
    case "failed":
      return <Badge tone="negative">Not executed</Badge>;
  }
}

function describeProgress({ summary, wasRolledBack }: Activity): string {
  if (wasRolledBack) return "A fork removed it from its block. It is resubmitted and can execute only once.";
  return summary ?? "Waiting for the next block.";
}
