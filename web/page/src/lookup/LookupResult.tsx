import type { wire } from "@kaldera/client";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { Panel } from "../components/Panel";
import { CoverageNotice, QueryResult } from "../components/QueryResult";
import { abbreviateId, formatInteger, localizeDecimals } from "../format";
import { accountAddress } from "../keys/session";
import { TheftNotice } from "../operators/TheftNotice";
import { client, status } from "../state/node";
import { FOREGROUND_SCHEDULE, useQuery } from "../state/query";
import { formatLookupUrl } from "../state/route";
import { OrderDetails, OutcomeDetails, PayoutDetails, TransactionDetails, WalletTransfers } from "./RecordDetails";

/** A batch pays up to 500 payouts, each of which has its own lookup. */
const OPERATION_COUNT_STEP = 20;

type RecordLookup = wire.TransactionLookup | wire.PayoutLookup | wire.OrderLookup;

interface LookupResultProps {
  kind: "transaction" | "payout" | "order";
  id: string;
  owner?: string;
  /** Selects one payout of a transaction. */
  payoutId?: string;
}

export function LookupResult({ kind, id, owner, payoutId }: LookupResultProps): VNode {
  const query = useQuery(
    async () => ({ lookup: await findRecord({ kind, id, owner, payoutId }) }),
    [kind, id, owner, payoutId],
    { account: owner ?? accountAddress.value, ...FOREGROUND_SCHEDULE },
  );
  return (
    <QueryResult query={query}>
      {({ lookup }) => (
        <>
          <Panel title="Answer" aside={lookup && <span class="hint">As of block {formatInteger(lookup.height)}</span>}>
            <CoverageNotice coverage={lookup?.history ?? status.value?.history} />
            <p class="lookup-summary">
              {lookup
                ? localizeDecimals(lookup.summary)
                : `${describeAbsence(kind, owner)} The answer is refreshed as blocks arrive.`}
            </p>
            {payoutId && (
              <p class="panel-note">
                This is one payout of the transaction. <a href={formatLookupUrl(id)}>Show all</a>
              </p>
            )}
          </Panel>
          {lookup && <LookupDetails lookup={lookup} />}
        </>
      )}
    </QueryResult>
  );
}

/** An order's id is unique only in its account. */
function describeAbsence(kind: LookupResultProps["kind"], owner = ""): string {
  if (kind !== "order") return `This node knows no ${kind} with this id.`;
  const account = owner === accountAddress.value ? "your account" : `account ${abbreviateId(owner)}`;
  return `This node knows no order with this id in ${account}. For an order of another account, enter ADDRESS/ORDER_ID.`;
}

function LookupDetails({ lookup }: { lookup: RecordLookup }): VNode {
  const [shownCount, setShownCount] = useState(OPERATION_COUNT_STEP);
  if ("payout" in lookup) return <PayoutDetails payout={lookup.payout} eviction={lookup.eviction} />;
  if ("order" in lookup) {
    return (
      <>
        <OrderDetails order={lookup.order} />
        {lookup.refund && <PayoutDetails payout={lookup.refund} eviction={lookup.eviction} />}
      </>
    );
  }
  // A no-op, such as a nonce, only makes the id of its transaction unique.
  const operations = lookup.operations.filter(({ kind }) => kind !== "no_op");
  return (
    <>
      {lookup.theft && <TheftNotice theft={lookup.theft} />}
      {operations.slice(0, shownCount).map((outcome) => (
        <OutcomeDetails key={outcome.index} outcome={outcome} />
      ))}
      {operations.length > shownCount && (
        <button class="button" onClick={() => setShownCount(shownCount + OPERATION_COUNT_STEP)}>
          Show more of {formatInteger(operations.length)} operations
        </button>
      )}
      {lookup.wallet_transfers && (
        <WalletTransfers
          transfers={lookup.wallet_transfers}
          isForGrant={operations.some(({ kind }) => kind === "grant_trade_key")}
        />
      )}
      <TransactionDetails lookup={lookup} />
    </>
  );
}

function findRecord({ kind, id, owner = "", payoutId }: LookupResultProps): Promise<RecordLookup | undefined> {
  switch (kind) {
    case "transaction":
      return client.api.findTransaction(id, payoutId);
    case "payout":
      return client.api.findPayout(id);
    case "order":
      return client.api.findOrder(owner, id, { details: true });
  }
}
