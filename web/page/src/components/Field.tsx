import type { ComponentChildren, InputHTMLAttributes, VNode } from "preact";
import { useId } from "preact/hooks";

type InputAttribute =
  "name" | "value" | "required" | "disabled" | "autofocus" | "autocomplete" | "placeholder" | "inputMode" | "step";

interface FieldProps extends Pick<InputHTMLAttributes, InputAttribute> {
  label: string;
  type?: "text" | "password" | "file" | "date" | "time";
  unit?: string;
  /** A control at the end of the label's line. */
  action?: ComponentChildren;
  hint?: string;
  error?: string;
  onChange?: (value: string) => void;
}

export function Field({ label, unit, action, hint, error, onChange, ...attributes }: FieldProps): VNode {
  const id = useId();
  const message = error ?? hint;
  return (
    <div class="field">
      <div class="field-label">
        <label for={id}>{label}</label>
        {action}
      </div>
      <div class="field-control">
        <input
          id={id}
          autocomplete="off"
          autocapitalize="off"
          spellcheck={false}
          aria-invalid={error !== undefined}
          aria-describedby={message && `${id}-message`}
          onInput={(event) => onChange?.(event.currentTarget.value)}
          {...(attributes as InputHTMLAttributes<HTMLInputElement>)}
        />
        {unit && <span class="field-unit">{unit}</span>}
      </div>
      {message && (
        <p id={`${id}-message`} class={error ? "hint negative" : "hint"} role={error ? "alert" : undefined}>
          {message}
        </p>
      )}
    </div>
  );
}

export interface ChoiceProps<T extends string> {
  label: string;
  /** The label of each value, in display order. */
  options: Partial<Record<T, string>>;
  value: T;
  onChange: (value: NoInfer<T>) => void;
}

export function SelectField<T extends string>({ label, options, value, onChange }: ChoiceProps<T>): VNode {
  const id = useId();
  return (
    <div class="field">
      <label class="field-label" for={id}>
        {label}
      </label>
      <div class="field-control">
        <select id={id} value={value} onChange={(event) => onChange(event.currentTarget.value as T)}>
          {renderOptions(options)}
        </select>
      </div>
    </div>
  );
}

/** A selector for a panel's header. Its label is not visible. */
export function CompactSelect<T extends string>({ label, options, value, onChange }: ChoiceProps<T>): VNode {
  return (
    <select
      class="button small"
      aria-label={label}
      value={value}
      onChange={(event) => onChange(event.currentTarget.value as T)}
    >
      {renderOptions(options)}
    </select>
  );
}

interface CheckboxProps {
  label: string;
  isChecked: boolean;
  onChange: (isChecked: boolean) => void;
}

export function Checkbox({ label, isChecked, onChange }: CheckboxProps): VNode {
  return (
    <label class="checkbox">
      <input type="checkbox" checked={isChecked} onChange={(event) => onChange(event.currentTarget.checked)} />
      {label}
    </label>
  );
}

function renderOptions(options: Partial<Record<string, string>>): VNode[] {
  return Object.entries(options).map(([value, label]) => (
    <option key={value} value={value}>
      {label}
    </option>
  ));
}
