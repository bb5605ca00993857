import { type Signal, signal } from "@preact/signals";

const ENTRY_COUNT_MAX = 500;

const signalsByKey = new Map<string, Signal<unknown>>();

/** Like useState, but the value belongs to key and outlives the component, so navigation keeps it. */
export function useRetainedState<T>(key: string, initialValue: T): [T, (value: T) => void] {
  const retained = getRetainedSignal(key, initialValue);
  return [retained.value, (value) => (retained.value = value)];
}

/** Applies changes, and returns a function that undoes them unless the user has edited any field since. */
export type ResetFields<T> = (changes: Partial<T>) => () => void;

/** Like useRetainedState, for the fields of a form. */
export function useRetainedFields<T extends object>(
  key: string,
  initialFields: T,
): [fields: T, updateFields: (changes: Partial<T>) => void, resetFields: ResetFields<T>] {
  const retained = getRetainedSignal(key, initialFields);
  const updateFields = (changes: Partial<T>): T => (retained.value = { ...retained.value, ...changes });
  const resetFields: ResetFields<T> = (changes) => {
    const [previous, reset] = [retained.value, updateFields(changes)];
    return () => {
      if (retained.value === reset) retained.value = previous;
    };
  };
  return [retained.value, updateFields, resetFields];
}

export function getRetainedSignal<T>(key: string, initialValue: T): Signal<T> {
  const retained = (signalsByKey.get(key) ?? signal(initialValue)) as Signal<T>;
  // The map is in order of last use.
  signalsByKey.delete(key);
  signalsByKey.set(key, retained);
  if (signalsByKey.size > ENTRY_COUNT_MAX) signalsByKey.delete(signalsByKey.keys().next().value ?? "");
  return retained;
}
