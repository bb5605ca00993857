import { TransactionFailed } from "@kaldera/client";
import type { VNode } from "preact";
import { Field, SelectField } from "../components/Field";
import { UNIT_DURATIONS_MS } from "../format";
import { fetchBlockIntervalMs, fetchCurrentHeight, getNetwork } from "../state/node";
import { useRetainedFields } from "../state/retained";
import { parseCount, type Parsed, parseField } from "../validation";

const UNIT_COUNT_MAX = 99_999;
const UNIT_LABELS = { minute: "Minutes", hour: "Hours", day: "Days", block: "Blocks" };

interface DurationInput {
  text: string;
  unit: keyof typeof UNIT_LABELS;
}

interface Duration extends DurationInput {
  blockCount: Parsed<number>;
  /** Returns the height at which the duration ends if it starts now. The block interval may have changed since blockCount. */
  fetchEndHeight: () => Promise<number>;
  updateInput: (changes: Partial<DurationInput>) => void;
}

/** The state of DurationFields. A ledger without a fixed interval has only blocks as a unit. */
export function useDuration(key: string, initialInput: DurationInput): Duration {
  const intervalMs = getNetwork().block_interval_ms;
  const [input, updateInput] = useRetainedFields(key, initialInput);
  const unit = intervalMs === 0 ? "block" : input.unit;
  const countBlocks = (text: string, blockMs: number): number => {
    const count = parseCount(text, UNIT_COUNT_MAX, `${unit}s`);
    if (unit === "block") return count;
    if (blockMs === 0) {
      throw new TransactionFailed("the node does not know the block interval; enter the period in blocks", "stale");
    }
    return Math.ceil((count * UNIT_DURATIONS_MS[unit]) / blockMs);
  };
  const blockCount = parseField(input.text, (text) => countBlocks(text, intervalMs));
  const fetchEndHeight = async (): Promise<number> => {
    const currentCount = countBlocks(input.text, unit === "block" ? 0 : await fetchBlockIntervalMs());
    return (await fetchCurrentHeight()) + currentCount;
  };
  return { text: input.text, unit, blockCount, fetchEndHeight, updateInput };
}

export function DurationFields({ label, duration }: { label: string; duration: Duration }): VNode {
  const { updateInput } = duration;
  const options = getNetwork().block_interval_ms === 0 ? { block: UNIT_LABELS.block } : UNIT_LABELS;
  return (
    <div class="field-row">
      <Field
        label={label}
        inputMode="numeric"
        value={duration.text}
        error={duration.blockCount.error}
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
