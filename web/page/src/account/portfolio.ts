import type { wire } from "@kaldera/client";
import { useMemo } from "preact/hooks";
import { client, isCurrent } from "../state/node";
import { BACKGROUND_SCHEDULE, type Query, useQuery } from "../state/query";
import { type TopicSource, useTopic } from "../state/topic";
import { recordSwitchState } from "../state/traders";

/** An account's funds on the exchange. */
export type Holdings = Pick<wire.Portfolio, "balances">;
export type Wallet = wire.Wallet & { address: string };

export function usePortfolio(address: string | undefined): Query<wire.Portfolio> {
  return useTopic(useMemo(() => (address ? createPortfolioSource(address) : undefined), [address]));
}

/** Without an address the result has no balances. */
export function useHoldings(address: string | undefined): Query<Holdings> {
  const portfolio = usePortfolio(address);
  return address ? portfolio : { data: { balances: [] } };
}

/** Reads the wallet only while the node cannot supply it from its own blocks, and in each block if it awaits a transfer. */
export function useWallet(address: string | undefined, awaitsTransfer: boolean): Query<Wallet | undefined> {
  const { data: portfolio, error } = usePortfolio(address);
  const readAddress = !isCurrent.value || (portfolio && !portfolio.wallet) ? address : undefined;
  const query = useQuery(
    async () => (readAddress ? client.api.getLedgerAccount(readAddress) : undefined),
    [readAddress],
    readAddress ? { account: readAddress, intervalMs: awaitsTransfer ? 0 : BACKGROUND_SCHEDULE.intervalMs } : {},
  );
  return readAddress || !address ? query : { data: portfolio?.wallet && { ...portfolio.wallet, address }, error };
}

export function findAvailable(holdings: Holdings | undefined, asset: string): string | undefined {
  // An account's balances omit the listed tokens that it lacks. Without an account there are none.
  return (
    holdings?.balances.find((balance) => balance.asset === asset)?.available ??
    (holdings?.balances.length ? "0" : undefined)
  );
}

function createPortfolioSource(address: string): TopicSource<wire.Portfolio> {
  return {
    topic: `portfolio:${address}`,
    applyMessage: ({ portfolio, height = 0 }) => {
      if (portfolio) recordSwitchState(address, portfolio, height);
      return portfolio;
    },
    isAccountData: true,
    loadValue: async () => {
      const portfolio = await client.api.getPortfolio(address);
      recordSwitchState(address, portfolio, portfolio.height);
      return portfolio;
    },
  };
}
