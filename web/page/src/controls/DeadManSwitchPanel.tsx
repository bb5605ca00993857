import type { wire } from "@kaldera/client";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { ConfirmDialog } from "../components/ConfirmDialog";
import { Notice } from "../components/Notice";
import { OperationButton } from "../components/OperationButton";
import { Panel } from "../components/Panel";
import { QueryResult } from "../components/QueryResult";
import { SignButton } from "../components/SignButton";
import { FutureBlock } from "../components/Text";
import { submitActivity } from "../state/activity";
import type { Query } from "../state/query";
import { DurationEnd, DurationFields, useDuration } from "./DurationFields";

export function DeadManSwitchPanel({ query }: { query: Query<wire.Portfolio> }): VNode {
  const timeout = useDuration("dead-man switch form", { text: "60", unit: "minute" });
  const [isReviewing, setIsReviewing] = useState(false);
  const scheduledHeight = query.data?.cancel_all_height;

  function openReview(event: SubmitEvent): void {
    event.preventDefault();
    setIsReviewing(true);
  }

  const scheduleCancel = (): void =>
    void submitActivity("Set the dead-man switch", async (trader) => {
      const end = await timeout.fetchEnd(trader);
      // The switch triggers before the operations of its block.
      const bound = typeof end === "number" ? { height: end + 1 } : { height: 0, deadline: end };
      return trader.submitOperations({ kind: "schedule_cancel_all", ...bound });
    });

  return (
    <Panel
      title="Dead-man switch"
      aside={
        scheduledHeight && (
          <OperationButton
            label="Turn off"
            title="Turn off the dead-man switch"
            operation={{ kind: "schedule_cancel_all", height: 0 }}
          />
        )
      }
    >
      <form class="form" onSubmit={openReview}>
        <QueryResult query={query}>
          {() =>
            scheduledHeight ? (
              <Notice tone="warning">
                <strong>On.</strong> All your orders are cancelled at{" "}
                <FutureBlock height={scheduledHeight} timeMs={query.data?.cancel_all_time_ms} />.
              </Notice>
            ) : (
              <p class="muted">Off. Once set, it cancels all your orders unless you renew it before the timeout.</p>
            )
          }
        </QueryResult>
        <DurationFields label="Timeout" duration={timeout} />
        <SignButton
          isDelegable
          label={scheduledHeight ? "Review renewal" : "Review switch"}
          isEnabled={timeout.count.value !== undefined}
        />
      </form>
      {isReviewing && (
        <ConfirmDialog
          title="Review switch"
          confirmLabel="Set the switch"
          onConfirm={scheduleCancel}
          onClose={() => setIsReviewing(false)}
        >
          <p>
            Your orders in every market will be cancelled at <DurationEnd duration={timeout} blockOffset={1} />.
          </p>
          <p class="hint">
            This page does not renew the switch by itself, even while it is open. The account has one switch, so this
            replaces a timeout that a bot has set.
          </p>
        </ConfirmDialog>
      )}
    </Panel>
  );
}
