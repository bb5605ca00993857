/** A browser has six HTTP/1.1 connections to a node for all its tabs. The others stay free for short requests. */
const SLOT_COUNT = 3;

/** Takes one of the slots for long requests to url, until signal aborts. Resolves to false if other tabs hold them all. */
export async function acquireConnectionSlot(locks: LockManager, url: string, signal: AbortSignal): Promise<boolean> {
  const released = new Promise((resolve) => signal.addEventListener("abort", resolve));
  for (let index = 0; index < SLOT_COUNT && !signal.aborted; index++) {
    const isAcquired = await new Promise<boolean>((resolve) => {
      const holdLock = (lock: Lock | null): Promise<unknown> | null => {
        resolve(lock !== null);
        return lock && released;
      };
      // A browser that denies storage denies locks too.
      locks.request(`kaldera.connection.${url}.${index}`, { ifAvailable: true }, holdLock).catch(() => resolve(false));
    });
    if (isAcquired) return true;
  }
  return false;
}
