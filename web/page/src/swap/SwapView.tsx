import { SWAP_RULES_VERSION } from "@kaldera/client";
import type { VNode } from "preact";
import { BalancesPanel } from "../account/BalancesPanel";
import { useHoldings } from "../account/portfolio";
import { View } from "../components/Layout";
import { Panel } from "../components/Panel";
import { accountAddress } from "../keys/session";
import { getNetwork } from "../state/node";
import { SwapForm } from "./SwapForm";

export function SwapView(): VNode {
  const address = accountAddress.value;
  const holdings = useHoldings(address);
  return (
    <View
      title="Swap"
      description="Exchange one asset for another through one or two markets. You receive at least the minimum, or nothing is traded."
    >
      <div class="swap-layout">
        <Panel title="New swap">
          {Number(getNetwork().parameters.rules_version) >= SWAP_RULES_VERSION ? (
            <SwapForm key={address} address={address} holdings={holdings.data} />
          ) : (
            <p class="placeholder">
              Swaps need rules version {SWAP_RULES_VERSION}, which this network does not run yet.
            </p>
          )}
        </Panel>
        <div class="stack">
          <BalancesPanel query={holdings} />
        </div>
      </div>
    </View>
  );
}
