import type { VNode } from "preact";
import { Notice } from "../components/Notice";
import { abbreviateId, decodeUnits, formatDecimal } from "../format";
import { isInProgress, submitOwnerActivity } from "../state/activity";
import { getCatalog } from "../state/node";
import { useQuery } from "../state/query";
import { getTradingClient } from "../state/traders";
import { wallet } from "./connection";

/** Has custody repeat the payments of asset to recipient that its token has refused. Any wallet can. */
export function ClaimButton({ asset, recipient }: { asset: string; recipient: string }): VNode | null {
  if (!wallet.value) return null;
  const title = `Claim ${asset} for ${abbreviateId(recipient)}`;
  return (
    <button
      class="button small"
      aria-label={title}
      disabled={isInProgress(title)}
      onClick={() => void submitOwnerActivity(title, (trader) => trader.submitClaim(asset, recipient))}
    >
      Claim
    </button>
  );
}

/** Lists what custody holds for the wallet at address, by the wallet's own view of the chain. */
export function ClaimNotices({ address }: { address: string }): VNode {
  const { data = [] } = useQuery(
    () => {
      const coins = getCatalog().assets.filter(({ isCoin }) => isCoin);
      const trader = getTradingClient(address);
      return Promise.all(coins.map(async ({ symbol }) => ({ symbol, amount: await trader.fetchClaimable(symbol) })));
    },
    [address],
    { account: address },
  );
  return (
    <>
      {data
        .filter(({ amount }) => decodeUnits(amount) > 0n)
        .map(({ symbol, amount }) => (
          <Notice key={symbol} tone="warning">
            <strong>
              {formatDecimal(amount)} {symbol} is claimable.
            </strong>{" "}
            The token refused a payment to your wallet. Custody keeps it until a claim succeeds.{" "}
            <ClaimButton asset={symbol} recipient={address} />
          </Notice>
        ))}
    </>
  );
}
