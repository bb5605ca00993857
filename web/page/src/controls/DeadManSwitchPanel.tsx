import type { wire } from "@kaldera/client";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { ConfirmDialog } from "../components/ConfirmDialog";
import { Checkbox } from "../components/Field";
import { Notice } from "../components/Notice";
import { OperationButton } from "../components/OperationButton";
import { Panel } from "../components/Panel";
import { QueryResult } from "../components/QueryResult";
import { SignButton } from "../components/SignButton";
import { FutureBlock } from "../components/Text";
import { submitActivity } from "../state/activity";
import { client, getNetwork } from "../state/node";
import type { Query } from "../state/query";
import { useRetainedFields } from "../state/retained";
import { DurationFields, useDuration } from "./DurationFields";

export function DeadManSwitchPanel({ address, query }: { address: string; query: Query<wire.Portfolio> }): VNode {
  const timeout = useDuration("dead-man switch form", { text: "60", unit: "minute" });
  const [isReviewing, setIsReviewing] = useState(false);
  // Anyone can grant an address, so only its owner can tell an account without orders from a trade-only key.
  const [account, updateAccount] = useRetainedFields(`dead-man switch of ${address}`, {
    needsConfirmation: false,
    isConfirmed: false,
  });
  const scheduledHeight = query.data?.cancel_all_height;
  // The switch triggers before the operations of its block.
  const computeHeight = (endHeight = getNetwork().height + (timeout.blockCount.value ?? 0)): number => endHeight + 1;

  function openReview(event: SubmitEvent): void {
    event.preventDefault();
    setIsReviewing(true);
  }

  const scheduleCancel = (): void =>
    void submitActivity("Set the dead-man switch", async (trader) => {
      // The page always passes the option account, so the client does not make this check.
      const needsCheck = !query.data?.open_order_count && !(account.isConfirmed && trader.address === address);
      const doubt = needsCheck && (await findAccountDoubt(trader.address));
      if (doubt) {
        updateAccount({ needsConfirmation: true });
        throw new Error(`${doubt}; if it is your trading account, confirm that in the form`);
      }
      return trader.submitOperations({
        kind: "schedule_cancel_all",
        height: computeHeight(await timeout.fetchEndHeight()),
      });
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
                <strong>On.</strong> All your orders are cancelled at <FutureBlock height={scheduledHeight} />.
              </Notice>
            ) : (
              <p class="muted">Off. Once set, it cancels all your orders unless you renew it before the timeout.</p>
            )
          }
        </QueryResult>
        <DurationFields label="Timeout" duration={timeout} />
        {account.needsConfirmation && (
          <Checkbox
            label="This address is my trading account, not a trade-only key"
            isChecked={account.isConfirmed}
            onChange={(isConfirmed) => updateAccount({ isConfirmed })}
          />
        )}
        <SignButton
          isDelegable
          label={scheduledHeight ? "Review renewal" : "Review switch"}
          isEnabled={timeout.blockCount.value !== undefined}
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
            Your orders in every market will be cancelled at <FutureBlock height={computeHeight()} />.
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

/** Says why address may not be a trading account. A node that is backfilling its history cannot tell. */
async function findAccountDoubt(address: string): Promise<string | undefined> {
  try {
    if (!(await client.api.getControls(address, { usage: true })).is_unused) return undefined;
    return "the switch would protect no order: this address has never held funds, or is a trade-only key that was added without its account";
  } catch {
    return "the node does not say whether this address is a trade-only key that was added without its account";
  }
}
