import type { wire } from "@kaldera/client";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { Field } from "../components/Field";
import { Notice } from "../components/Notice";
import { Panel } from "../components/Panel";
import { downloadFile } from "../download";
import { formatDate, UNIT_DURATIONS_MS } from "../format";
import { getTradingClient } from "../state/traders";
import { useRetainedFields } from "../state/retained";
import { useTask } from "./task";

export function StatementPanel({ address }: { address: string }): VNode {
  const today = formatDate(Date.now());
  const [{ firstDay, lastDay }, updatePeriod] = useRetainedFields("statement form", {
    firstDay: `${today.slice(0, 8)}01`,
    lastDay: today,
  });
  const [progress, setProgress] = useState<wire.StatementProgress>();
  const [{ isRunning, error }, startTask] = useTask<undefined>();
  const periodError = lastDay && lastDay < firstDay ? "The last day is before the first day." : undefined;

  function submitForm(event: SubmitEvent): void {
    event.preventDefault();
    setProgress(undefined);
    startTask(async (signal) => {
      const untilMs = Date.parse(lastDay) + UNIT_DURATIONS_MS.day - 1;
      const text = await getTradingClient(address).fetchStatement(Date.parse(firstDay), untilMs, {
        signal,
        onProgress: setProgress,
      });
      downloadFile(`kaldera-statement-${address.slice(-6)}-${firstDay}-${lastDay}.csv`, "text/csv", text);
      return undefined;
    });
  }

  return (
    <Panel title="Statement">
      <form class="form" onSubmit={submitForm}>
        <p class="muted">
          Every final fill, fee and transfer of whole UTC days as CSV, with opening and closing balances.
        </p>
        <div class="field-row">
          <Field
            label="First day"
            type="date"
            required
            value={firstDay}
            onChange={(day) => updatePeriod({ firstDay: day })}
          />
          <Field
            label="Last day"
            type="date"
            required
            value={lastDay}
            error={periodError}
            onChange={(day) => updatePeriod({ lastDay: day })}
          />
        </div>
        <button class="button large" disabled={isRunning || periodError !== undefined}>
          {isRunning ? "Preparing…" : "Download statement"}
        </button>
        {isRunning && progress && (
          <progress aria-label="Replayed blocks" max={progress.final_height} value={progress.replayed_height} />
        )}
        {error && (
          <Notice tone="negative">
            {error.includes("from_ms") ? "No block of the first day is final yet." : error}
          </Notice>
        )}
      </form>
    </Panel>
  );
}
