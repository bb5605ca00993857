import type { wire } from "@kaldera/client";
import { useEffect } from "preact/hooks";
import { usePortfolio } from "../account/portfolio";
import { getNetwork, isLive } from "../state/node";
import { accountAddress, isTradeOnly, selectedAddress, ungrantedKey } from "./session";

/** Returns undefined if the grant of keyAddress has expired or was revoked. */
export function findGrant(portfolio: wire.Portfolio, keyAddress: string | undefined): wire.TradeKey | undefined {
  return portfolio.trade_keys.find(
    ({ key, expiry_height: height }) => key === keyAddress && height > getNetwork().height,
  );
}

/** Keeps ungrantedKey current for the connected wallet's account. */
export function useGrantWatcher(account: string | undefined): void {
  const [portfolio, key] = [usePortfolio(account).data, selectedAddress.value];
  const ungranted = portfolio && !findGrant(portfolio, key) ? key : undefined;
  useEffect(() => void (ungrantedKey.value = ungranted), [ungranted]);
}

/** Returns why no control may sign now, as the label of a disabled button. */
export function useSigningRefusal(): string | undefined {
  const portfolio = usePortfolio(isTradeOnly.value ? accountAddress.value : undefined).data;
  if (!isLive.value) return "The node is not live";
  return portfolio && !findGrant(portfolio, selectedAddress.value) ? "This key has no grant" : undefined;
}
