import type { wire } from "@kaldera/client";
import { client } from "../state/node";
import { BACKGROUND_SCHEDULE, type Query, useQuery } from "../state/query";

/** An account's funds on the exchange. */
export type Holdings = Pick<wire.Balances, "balances">;

/** Without an address the result has no balances. */
export function useHoldings(address: string | undefined): Query<Holdings> {
  return useQuery(async () => (address ? client.api.getBalances(address) : { balances: [] }), [address], {
    account: address,
    // An operator's bond and fees are not in the account's topic.
    ...BACKGROUND_SCHEDULE,
  });
}

/** The account's topic lacks transfers between wallets, so a wallet that awaits one is read in each block. */
export function useWallet(address: string | undefined, awaitsTransfer: boolean): Query<wire.LedgerAccount | undefined> {
  return useQuery(async () => (address ? client.api.getLedgerAccount(address) : undefined), [address], {
    account: address,
    intervalBlocks: awaitsTransfer ? 0 : BACKGROUND_SCHEDULE.intervalBlocks,
  });
}

export function useControls(address: string, schedule = BACKGROUND_SCHEDULE): Query<wire.Controls> {
  return useQuery(() => client.api.getControls(address), [address], { account: address, ...schedule });
}

export function findAvailable(holdings: Holdings | undefined, asset: string): string | undefined {
  return holdings?.balances.find((balance) => balance.asset === asset)?.available;
}
