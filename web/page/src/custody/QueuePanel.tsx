import type { VNode } from "preact";
import { PAYOUT_COLUMNS } from "../account/TransfersPanel";
import { Detail } from "../components/Layout";
import { Panel } from "../components/Panel";
import { QueryResult } from "../components/QueryResult";
import { Table } from "../components/Table";
import { formatInteger, MISSING_VALUE } from "../format";
import { client, formatBlockDuration, isCurrent, isLedgerIdle } from "../state/node";
import { FOREGROUND_SCHEDULE, useQuery } from "../state/query";
import { stallReason } from "../state/settlement";

const PAYOUTS_SHOWN_MAX = 10;

export function QueuePanel(): VNode {
  const query = useQuery(() => client.api.getQueue(PAYOUTS_SHOWN_MAX), [], FOREGROUND_SCHEDULE);
  return (
    <Panel title="Refund and withdrawal queue" aside={<span class="hint">Limit refunds are paid first</span>}>
      <QueryResult query={query}>
        {({ batches: [oldestBatch], ...queue }) => (
          <>
            <dl class="statistics">
              <Detail label="Payouts in batches">{formatInteger(queue.sealed_count)}</Detail>
              <Detail label="Refunds awaiting a batch">{formatInteger(queue.limit_refund_count)}</Detail>
              <Detail label="Withdrawals awaiting a batch">{formatInteger(queue.withdrawal_count)}</Detail>
              <Detail label="Age of oldest batch">
                {oldestBatch ? formatBlockDuration(queue.height - oldestBatch.sealed_height) : MISSING_VALUE}
              </Detail>
              <Detail label="Time to pay all">{describeDrainTime(queue.drain_blocks)}</Detail>
            </dl>
            <Table
              label="Next payouts"
              columns={PAYOUT_COLUMNS}
              rows={queue.next}
              emptyText="Every payout has been paid."
            />
          </>
        )}
      </QueryResult>
    </Panel>
  );
}

function describeDrainTime(blockCount: number): string {
  if (stallReason.value) return "Unknown: stalled";
  return isCurrent.value && !isLedgerIdle.value ? formatBlockDuration(blockCount) : "Unknown";
}
