import { type Deadline, DEADLINE_RULES_VERSION, type TradingClient, TransactionFailed } from "@kaldera/client";
import type { VNode } from "preact";
import { Field, SelectField } from "../components/Field";
import { FutureBlock } from "../components/Text";
import { UNIT_DURATIONS_MS } from "../format";
import { fetchCurrentHeight, getNetwork } from "../state/node";
import { useRetainedFields } from "../state/retained";
import { parseCount, type Parsed, parseField } from "../validation";

const UNIT_COUNT_MAX = 99_999;
const UNIT_LABELS = { minute: "Minutes", hour: "Hours", day: "Days", block: "Blocks" };

interface DurationInput {
  text: string;
  unit: keyof typeof UNIT_LABELS;
}

interface Duration extends DurationInput {
  count: Parsed<number>;
  /** Returns the end of the duration if it starts now: a deadline, or its last height. */
  fetchEnd: (trader: TradingClient) => Promise<Deadline | number>;
  updateInput: (changes: Partial<DurationInput>) => void;
}

function hasDeadlines(): boolean {
  return Number(getNetwork().parameters.rules_version) >= DEADLINE_RULES_VERSION;
}

/** Rules without deadlines convert a time to blocks, which a ledger without a fixed interval does not allow. */
function hasTimeUnits(): boolean {
  return hasDeadlines() || getNetwork().block_interval_ms > 0;
}

/** Returns the end of a time that starts now. The block interval may have changed since the page loaded. */
export async function fetchTimeEnd(trader: TradingClient, durationMs: number): Promise<Deadline | number> {
  if (hasDeadlines()) return trader.createDeadline(durationMs);
  const intervalMs = (await trader.api.getNetwork()).block_interval_ms;
  if (intervalMs === 0) {
    throw new TransactionFailed("the node does not know the block interval; enter the period in blocks", "stale");
  }
  return (await fetchCurrentHeight()) + Math.ceil(durationMs / intervalMs);
}

/** The state of DurationFields. */
export function useDuration(key: string, initialInput: DurationInput): Duration {
  const [input, updateInput] = useRetainedFields(key, initialInput);
  const unit = hasTimeUnits() ? input.unit : "block";
  const count = parseField(input.text, (text) => parseCount(text, UNIT_COUNT_MAX, `${unit}s`));
  const { value = 0 } = count;
  const fetchEnd = async (trader: TradingClient): Promise<Deadline | number> =>
    unit === "block" ? (await fetchCurrentHeight()) + value : fetchTimeEnd(trader, value * UNIT_DURATIONS_MS[unit]);
  return { text: input.text, unit, count, fetchEnd, updateInput };
}

/** Shows when duration would end if it started now. blockOffset is added to an end in blocks. */
export function DurationEnd({ duration, blockOffset = 0 }: { duration: Duration; blockOffset?: number }): VNode {
  const {
    unit,
    count: { value = 0 },
  } = duration;
  const timeMs = unit === "block" ? undefined : Date.now() + value * UNIT_DURATIONS_MS[unit];
  return <FutureBlock height={getNetwork().height + value + blockOffset} timeMs={timeMs} />;
}

export function DurationFields({ label, duration }: { label: string; duration: Duration }): VNode {
  const { updateInput } = duration;
  const options = hasTimeUnits() ? UNIT_LABELS : { block: UNIT_LABELS.block };
  return (
    <div class="field-row">
      <Field
        label={label}
        inputMode="numeric"
        value={duration.text}
        error={duration.count.error}
        onChange={(text) => updateInput({ text })}
      />
      <SelectField
        label={`${label} unit`}
        options={options}
        value={duration.unit}
        onChange={(unit) => updateInput({ unit })}
      />
    </div>
  );
}
