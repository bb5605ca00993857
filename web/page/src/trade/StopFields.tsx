import type { VNode } from "preact";
import { Field } from "../components/Field";
import type { ParsedStop, StopInput } from "./stop-input";

interface StopFieldsProps {
  input: StopInput;
  parsed: ParsedStop;
  unit: string;
  onChange: (changes: Partial<StopInput>) => void;
}

export function StopFields({ input, parsed, unit, onChange }: StopFieldsProps): VNode {
  const common = { inputMode: "decimal", unit } as const;
  return (
    <>
      {input.stopType === "oco" && (
        <Field
          {...common}
          label="Price"
          value={input.priceText}
          error={parsed.linked.error}
          onChange={(priceText) => onChange({ priceText })}
        />
      )}
      <Field
        {...common}
        label="Trigger price"
        value={input.triggerText}
        error={parsed.trigger.error}
        onChange={(triggerText) => onChange({ triggerText })}
      />
      <Field
        {...common}
        label="Stop limit price"
        value={input.stopLimitText}
        error={parsed.stopLimit.error}
        onChange={(stopLimitText) => onChange({ stopLimitText })}
      />
    </>
  );
}

export function StopExplanation({ side, stopType }: Pick<StopInput, "side" | "stopType">): VNode {
  const condition = side === "sell" ? "asks at or below" : "bids at or above";
  return (
    <p class="hint">
      {stopType === "oco" && "The order rests at its price. "}
      Once {condition} the trigger price have stood for 3 s,{" "}
      {stopType === "oco" ? "what remains moves to" : "the order is placed at"} the stop limit price.
    </p>
  );
}
