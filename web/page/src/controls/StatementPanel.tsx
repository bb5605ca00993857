import type { wire } from "@kaldera/client";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { Field } from "../components/Field";
import { Notice } from "../components/Notice";
import { Panel } from "../components/Panel";
import { downloadFile } from "../download";
import { formatDate } from "../format";
import { getTradingClient } from "../state/traders";
import { useRetainedFields } from "../state/retained";
import { useTask } from "./task";

export function StatementPanel({ address }: { address: string }): VNode {
  const today = formatDate(Date.now());
  const [{ firstDay, firstTime, lastDay, lastTime }, updatePeriod] = useRetainedFields("statement form", {
    firstDay: `${today.slice(0, 8)}01`,
    firstTime: "00:00:00",
    lastDay: today,
    lastTime: "23:59:59",
  });
  const [progress, setProgress] = useState<wire.StatementProgress>();
  const [{ isRunning, error }, startTask] = useTask<undefined>();
  const sinceMs = Date.parse(`${firstDay}T${firstTime}Z`);
  // The period includes the whole of its last second.
  const untilMs = Date.parse(`${lastDay}T${lastTime}Z`) + 999;
  const periodError = untilMs < sinceMs ? "The period ends before it starts." : undefined;

  function submitForm(event: SubmitEvent): void {
    event.preventDefault();
    setProgress(undefined);
    startTask(async (signal) => {
      const text = await getTradingClient(address).fetchStatement(sinceMs, untilMs, {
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
        <p class="muted">Every final fill, fee and transfer of a period as CSV, with opening and closing balances.</p>
        <div class="field-row">
          <Field
            label="First day"
            type="date"
            required
            value={firstDay}
            onChange={(day) => updatePeriod({ firstDay: day })}
          />
          <Field
            label="From (UTC)"
            type="time"
            step={1}
            required
            value={firstTime}
            onChange={(time) => updatePeriod({ firstTime: time })}
          />
        </div>
        <div class="field-row">
          <Field
            label="Last day"
            type="date"
            required
            value={lastDay}
            error={periodError}
            onChange={(day) => updatePeriod({ lastDay: day })}
          />
          <Field
            label="Until (UTC)"
            type="time"
            step={1}
            required
            value={lastTime}
            onChange={(time) => updatePeriod({ lastTime: time })}
          />
        </div>
        <button class="button large" disabled={isRunning || periodError !== undefined}>
          {isRunning ? "Preparing…" : "Download statement"}
        </button>
        {isRunning && progress && (
          <progress aria-label="Replayed blocks" max={progress.final_height} value={progress.replayed_height} />
        )}
        {error && (
          <Notice tone="negative">{error.includes("from_ms") ? "No block of this period is final yet." : error}</Notice>
        )}
      </form>
    </Panel>
  );
}
