import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { BalancesPanel } from "../account/BalancesPanel";
import { useHoldings } from "../account/portfolio";
import { OrdersPanel } from "../account/OrdersPanel";
import { TransfersPanel } from "../account/TransfersPanel";
import { Field } from "../components/Field";
import { View } from "../components/Layout";
import { Panel } from "../components/Panel";
import { ReservesPanel } from "../custody/ReservesPanel";
import { accountAddress } from "../keys/session";
import { getNetwork } from "../state/node";
import { formatLookupUrl } from "../state/route";
import { type Parsed, parseField } from "../validation";
import { type LookupQuery, parseLookupQuery } from "./lookup-query";
import { LookupResult } from "./LookupResult";

export function LookupView({ argument }: { argument: string }): VNode {
  const text = argument || (accountAddress.value ?? "");
  const query = parseText(text).value;
  return (
    <View
      title="Where is my money?"
      description="Follow any deposit, order, withdrawal or refund from its request to the ledger transaction that settled it."
    >
      <SearchForm key={text} initialText={text} />
      {query?.kind === "account" ? (
        query.address === getNetwork().custody_address ? (
          <CustodySummary />
        ) : (
          <AccountSummary address={query.address} />
        )
      ) : (
        query && <LookupResult key={`result ${text}`} {...query} />
      )}
    </View>
  );
}

function SearchForm({ initialText }: { initialText: string }): VNode {
  const [text, setText] = useState(initialText);
  const [submittedText, setSubmittedText] = useState(initialText);

  function submitForm(event: SubmitEvent): void {
    event.preventDefault();
    setSubmittedText(text);
    if (parseText(text).value) location.hash = formatLookupUrl(text.trim());
  }

  return (
    <form class="search-form" role="search" onSubmit={submitForm}>
      <Field
        label="Transaction id, payout id, order id or address"
        value={text}
        error={text === submittedText ? parseText(text).error : undefined}
        onChange={setText}
      />
      <button class="button primary">Look up</button>
    </form>
  );
}

/** Custody has no account on the exchange, so its balances there would all be zero. */
function CustodySummary(): VNode {
  return (
    <>
      <Panel title="Answer">
        <p class="lookup-summary">This is the custody account. It holds every trader’s coins on the ledger.</p>
      </Panel>
      <ReservesPanel />
    </>
  );
}

function AccountSummary({ address }: { address: string }): VNode {
  return (
    <>
      <BalancesPanel query={useHoldings(address)} />
      <TransfersPanel address={address} />
      <OrdersPanel address={address} />
    </>
  );
}

function parseText(text: string): Parsed<LookupQuery> {
  return parseField(text, (trimmed) => parseLookupQuery(trimmed, accountAddress.value));
}
