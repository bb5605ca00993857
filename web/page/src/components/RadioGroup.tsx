import type { VNode } from "preact";
import { useId } from "preact/hooks";
import type { ChoiceProps } from "./Field";

interface RadioGroupProps<T extends string> extends ChoiceProps<T> {
  appearance: "segments" | "tabs" | "choices";
}

/** Native radio buttons, so that arrow keys and screen readers work without scripts. */
export function RadioGroup<T extends string>({
  label,
  options,
  value,
  onChange,
  appearance,
}: RadioGroupProps<T>): VNode {
  const name = useId();
  return (
    <div class={`radio-group ${appearance}`} role="radiogroup" aria-label={label}>
      {(Object.keys(options) as T[]).map((option) => (
        <label key={option} data-value={option}>
          <input type="radio" name={name} checked={option === value} onChange={() => onChange(option)} />
          {options[option]}
        </label>
      ))}
    </div>
  );
}
