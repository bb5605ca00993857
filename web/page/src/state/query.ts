import { useCallback, useEffect, useState } from "preact/hooks";
import { formatError } from "../format";
import { createCoalescedTask } from "./coalesce";
import { isLive, revision } from "./node";

const RETRY_DELAY_MS = 2000;

/** After a failed refresh both fields are set: data is then the last successful result. */
export interface Query<T> {
  data?: T;
  error?: string;
}

/**
 * Loads data now and after every block. Views never patch what they hold, so a fork or a missed
 * message needs no special case. A result for earlier dependencies is never returned.
 */
export function useQuery<T>(loadData: () => Promise<T>, dependencies: unknown[]): Query<T> {
  // eslint-disable-next-line react-hooks/exhaustive-deps -- The rule checks the callers of useQuery instead.
  const loader = useCallback(loadData, dependencies);
  const [state, setState] = useState<Query<T> & { loader?: unknown }>({});
  useEffect(() => {
    let isCurrent = true;
    let retryTimer: number | undefined;
    const reloadData = async (): Promise<void> => {
      clearTimeout(retryTimer);
      const result = await loader().then(
        (data) => ({ data, error: undefined }),
        (error: unknown) => ({ error: formatError(error) }),
      );
      if (!isCurrent) return;
      // A node that becomes live again raises the revision.
      if (result.error && isLive.value) retryTimer = window.setTimeout(requestReload, RETRY_DELAY_MS);
      setState((previous) => ({ ...(previous.loader === loader && previous), ...result, loader }));
    };
    const requestReload = createCoalescedTask(reloadData);
    const unsubscribe = revision.subscribe(requestReload);
    return () => {
      isCurrent = false;
      clearTimeout(retryTimer);
      unsubscribe();
    };
  }, [loader]);
  return state.loader === loader ? state : {};
}
