import type { VNode } from "preact";
import { usePortfolio } from "../account/portfolio";
import { View } from "../components/Layout";
import { accountAddress } from "../keys/session";
import { connectLabel } from "../wallet/connection";
import { DeadManSwitchPanel } from "./DeadManSwitchPanel";
import { ProofPanel } from "./ProofPanel";
import { StatementPanel } from "./StatementPanel";
import { TradeKeysPanel } from "./TradeKeysPanel";

export function AccountView(): VNode {
  const address = accountAddress.value;
  return (
    <View
      title="Account"
      description="Check your balances against the ledger, download statements, and limit what a bot can do."
    >
      {address ? (
        <AccountPanels key={address} address={address} />
      ) : (
        <p class="panel placeholder">{connectLabel.value} to manage its account.</p>
      )}
    </View>
  );
}

function AccountPanels({ address }: { address: string }): VNode {
  const controls = usePortfolio(address);
  return (
    <div class="account-layout">
      <div class="stack">
        <ProofPanel address={address} />
        <StatementPanel address={address} />
      </div>
      <div class="stack">
        <TradeKeysPanel address={address} query={controls} />
        <DeadManSwitchPanel query={controls} />
      </div>
    </div>
  );
}
