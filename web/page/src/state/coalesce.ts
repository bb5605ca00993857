/**
 * Returns a function that requests a run of task. Runs never overlap and are at least gapMs apart.
 * All requests made during a run cause one more run, so the last request is never lost.
 */
export function createCoalescedTask(task: () => Promise<void>, gapMs = 0): () => void {
  let isRunning = false;
  let isRequested = false;
  const requestRun = (): void => {
    isRequested = isRunning;
    if (isRunning) return;
    isRunning = true;
    void task().finally(() => setTimeout(finishRun, gapMs));
  };
  const finishRun = (): void => {
    isRunning = false;
    if (isRequested) requestRun();
  };
  return requestRun;
}
