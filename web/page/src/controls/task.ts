import { useEffect, useRef, useState } from "preact/hooks";
import { formatError } from "../format";

interface TaskState<T> {
  isRunning?: boolean;
  result?: T;
  error?: string;
}

/** Runs a task on request. Starting another, or leaving the view, aborts it and discards its result. */
export function useTask<T>(): [TaskState<T>, (task: (signal: AbortSignal) => Promise<T>) => void] {
  const [state, setState] = useState<TaskState<T>>({});
  const controllerRef = useRef<AbortController>(null);
  useEffect(() => () => controllerRef.current?.abort(), []);

  function startTask(task: (signal: AbortSignal) => Promise<T>): void {
    controllerRef.current?.abort();
    controllerRef.current = new AbortController();
    const { signal } = controllerRef.current;
    setState({ isRunning: true });
    task(signal).then(
      (result) => signal.aborted || setState({ result }),
      (error: unknown) => signal.aborted || setState({ error: formatError(error) }),
    );
  }

  return [state, startTask];
}
