import type { wire } from "@kaldera/client";
import { client } from "../state/node";
import { type Query, useQuery } from "../state/query";

/** An account's funds on the exchange and on the base ledger. */
export interface Holdings {
  balances: wire.Balance[];
  /** Undefined while the node cannot reach the ledger. */
  wallet?: wire.LedgerAccount;
}

/** Without an address the result has no balances. */
export function useHoldings(address: string | undefined): Query<Holdings> {
  return useQuery<Holdings>(async () => {
    if (!address) return { balances: [] };
    const [{ balances }, wallet] = await Promise.all([
      client.api.getBalances(address),
      client.api.getLedgerAccount(address).catch(() => undefined),
    ]);
    return { balances, wallet };
  }, [address]);
}

export function findAvailable(holdings: Holdings | undefined, asset: string): string | undefined {
  return holdings?.balances.find((balance) => balance.asset === asset)?.available;
}
