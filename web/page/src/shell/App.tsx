import type { FunctionComponent, VNode } from "preact";
import { useEffect, useErrorBoundary } from "preact/hooks";
import { ClosureNotice } from "../account/ClosureNotice";
import { RecordNotices } from "../account/RecordNotices";
import { Notice } from "../components/Notice";
import { AccountView } from "../controls/AccountView";
import { CustodyView } from "../custody/CustodyView";
import { abbreviateId, formatError } from "../format";
import { FundsView } from "../funds/FundsView";
import { KeyDialog } from "../keys/KeyDialog";
import { RotationNotice } from "../keys/RotationNotice";
import {
  accountAddress,
  isTradeOnly,
  isUnlocked,
  openKeyDialog,
  selectedAddress,
  selectedRotation,
} from "../keys/session";
import { useGrantWatcher } from "../keys/signing";
import { TradeKeyNotice } from "../keys/TradeKeyNotice";
import { LookupView } from "../lookup/LookupView";
import { OperatorsView } from "../operators/OperatorsView";
import { network, status } from "../state/node";
import { formatViewUrl, route } from "../state/route";
import { SwapView } from "../swap/SwapView";
import { TradeView } from "../trade/TradeView";
import { connectLabel, wallet } from "../wallet/connection";
import { ActivityList } from "./ActivityList";
import { HistoryBanner, NodeBanner, NodeIndicator, ProxyNotice } from "./NodeStatus";
import { SettlementBanner } from "./SettlementBanner";

const VIEWS: { name: string; label: string; Content: FunctionComponent<{ argument: string }> }[] = [
  { name: "trade", label: "Trade", Content: TradeView },
  { name: "swap", label: "Swap", Content: SwapView },
  { name: "funds", label: "Funds", Content: FundsView },
  { name: "account", label: "Account", Content: AccountView },
  { name: "lookup", label: "Lookup", Content: LookupView },
  { name: "custody", label: "Custody", Content: CustodyView },
  { name: "operators", label: "Operators", Content: OperatorsView },
];

export function App(): VNode {
  useGrantWatcher(wallet.value?.address);
  return (
    <>
      <header class="app-header">
        <a class="brand" href={formatViewUrl("trade")}>
          <img src="favicon.svg" alt="" width={24} height={24} />
          Kaldera
        </a>
        <nav aria-label="Main">
          {VIEWS.map(({ name, label }) => (
            <a key={name} href={formatViewUrl(name)} aria-current={name === route.value.view ? "page" : undefined}>
              {label}
            </a>
          ))}
        </nav>
        <NodeIndicator />
        <AccountButton />
      </header>
      <main>
        <div class="banners">
          <NodeBanner />
          <HistoryBanner />
          <SettlementBanner />
        </div>
        <ProxyNotice />
        {network.value && isTradeOnly.value && (
          <TradeKeyNotice keyAddress={selectedAddress.value ?? ""} account={accountAddress.value ?? ""} />
        )}
        {network.value && selectedRotation.value && (
          <RotationNotice address={selectedAddress.value ?? ""} rotation={selectedRotation.value} />
        )}
        <CurrentView key={route.value.view} />
      </main>
      <ActivityList>
        {network.value && accountAddress.value && (
          <ClosureNotice key={accountAddress.value} address={accountAddress.value} />
        )}
        {network.value && accountAddress.value && <RecordNotices address={accountAddress.value} />}
      </ActivityList>
      <Footer />
      <KeyDialog />
    </>
  );
}

function CurrentView(): VNode {
  const [error] = useErrorBoundary() as [unknown, unknown];
  const view = VIEWS.find(({ name }) => name === route.value.view);
  useEffect(() => {
    document.title = `${view?.label ?? "Not found"} · Kaldera Market`;
    scrollTo(0, 0);
  }, [view]);
  if (error) return <Notice tone="negative">This view failed to render; reload the page. {formatError(error)}</Notice>;
  if (!view) return <p class="placeholder">This page does not exist.</p>;
  if (!network.value) {
    return (
      <p class="placeholder" aria-busy>
        Connecting to the node…
      </p>
    );
  }
  return <view.Content argument={route.value.argument} />;
}

function AccountButton(): VNode {
  const address = wallet.value?.address ?? selectedAddress.value;
  return (
    <button
      class={address ? "button" : "button primary"}
      aria-haspopup="dialog"
      onClick={() => openKeyDialog(wallet.value ? "wallet" : address ? "account" : "connect")}
    >
      {address ? <span class="identifier">{abbreviateId(address)}</span> : connectLabel.value}
      {selectedAddress.value && !isUnlocked.value && <span class="unit">Locked</span>}
    </button>
  );
}

function Footer(): VNode {
  return (
    <footer class="app-footer">
      <span>
        {network.value &&
          `Chain ${network.value.chain_id} · Genesis ${abbreviateId(network.value.genesis_hash)} · Node ${status.value?.version} · `}
        Times in UTC
      </span>
      <a href="openapi.json">API</a>
      <a href="licenses.txt">Licenses</a>
      <a href="https://www.tradingview.com/" rel="noreferrer">
        TradingView Lightweight Charts™ © TradingView, Inc.
      </a>
    </footer>
  );
}
