import type { VNode } from "preact";
import { useEffect, useState } from "preact/hooks";
import { BalancesPanel } from "../account/BalancesPanel";
import { useHoldings, useWallet } from "../account/portfolio";
import { TransfersPanel } from "../account/TransfersPanel";
import { View } from "../components/Layout";
import { Panel } from "../components/Panel";
import { RadioGroup } from "../components/RadioGroup";
import { accountAddress } from "../keys/session";
import { getCatalog } from "../state/node";
import { useRetainedState } from "../state/retained";
import { ClaimNotices } from "../wallet/Claims";
import { wallet as connectedWallet } from "../wallet/connection";
import { DepositForm } from "./DepositForm";
import { IssueForm } from "./IssueForm";
import { PaymentForm } from "./PaymentForm";
import { WalletPanel } from "./WalletPanel";

const ACTION_LABELS = { deposit: "Deposit", withdraw: "Withdraw", transfer: "Send tokens" };

export function FundsView(): VNode {
  const address = accountAddress.value;
  const holdings = useHoldings(address);
  const [awaitsTransfer, setAwaitsTransfer] = useState(false);
  const wallet = useWallet(address, awaitsTransfer);
  const walletBalances = wallet.data?.exists ? JSON.stringify(wallet.data.balances) : wallet.data && "none";
  useEffect(() => setAwaitsTransfer(walletBalances === "none"), [walletBalances]);
  const [selectedAction, setAction] = useRetainedState<string>("funds tab", "deposit");
  const issuedTokens = getCatalog().assets.filter(({ issuer }) => issuer && issuer === address);
  const actionLabels: Record<string, string> = { ...ACTION_LABELS, ...(issuedTokens.length > 0 && { issue: "Issue" }) };
  const action = selectedAction in actionLabels ? selectedAction : "deposit";
  return (
    <View
      title="Funds"
      description="Move coins between your wallet on the base ledger and the exchange. Tokens exist only on the exchange."
    >
      <div class="funds-layout">
        <div class="stack">
          {connectedWallet.value && <ClaimNotices address={connectedWallet.value.address} />}
          <BalancesPanel query={holdings} />
          {address && <WalletPanel key={address} query={wallet} onFundsRequested={() => setAwaitsTransfer(true)} />}
        </div>
        <Panel
          title="Move funds"
          header={
            <RadioGroup label="Action" appearance="tabs" options={actionLabels} value={action} onChange={setAction} />
          }
        >
          {action === "deposit" ? (
            <DepositForm key={address} address={address} wallet={wallet.data} />
          ) : action === "issue" && address ? (
            <IssueForm key={address} address={address} tokens={issuedTokens} />
          ) : (
            <PaymentForm
              key={`${address}/${action}`}
              isWithdrawal={action === "withdraw"}
              address={address}
              holdings={holdings.data}
            />
          )}
        </Panel>
      </div>
      {address && <TransfersPanel address={address} />}
    </View>
  );
}
