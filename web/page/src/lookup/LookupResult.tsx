import type { wire } from "@kaldera/client";
import type { VNode } from "preact";
import { Panel } from "../components/Panel";
import { CoverageNotice, QueryResult } from "../components/QueryResult";
import { formatInteger } from "../format";
import { client, status } from "../state/node";
import { useQuery } from "../state/query";
import { OrderDetails, OutcomeDetails, PayoutDetails, TransactionDetails } from "./RecordDetails";

/** A batch pays up to 500 payouts, each of which has its own lookup. */
const OPERATIONS_SHOWN_MAX = 20;

type RecordLookup = wire.TransactionLookup | wire.PayoutLookup | wire.OrderLookup;

interface LookupResultProps {
  kind: "transaction" | "payout" | "order";
  id: string;
  owner?: string;
}

export function LookupResult({ kind, id, owner = "" }: LookupResultProps): VNode {
  const query = useQuery(async () => ({ lookup: await findRecord(kind, id, owner) }), [kind, id, owner]);
  return (
    <QueryResult query={query}>
      {({ lookup }) => (
        <>
          <Panel title="Answer" aside={lookup && <span class="hint">As of block {formatInteger(lookup.height)}</span>}>
            <CoverageNotice coverage={lookup?.history ?? status.value?.history} />
            <p class="lookup-summary">
              {lookup?.summary ?? `This node knows no ${kind} with this id. The answer is refreshed after every block.`}
            </p>
          </Panel>
          {lookup && <LookupDetails lookup={lookup} />}
        </>
      )}
    </QueryResult>
  );
}

function LookupDetails({ lookup }: { lookup: RecordLookup }): VNode {
  if ("payout" in lookup) return <PayoutDetails payout={lookup.payout} />;
  if ("order" in lookup) {
    return (
      <>
        <OrderDetails order={lookup.order} />
        {lookup.refund && <PayoutDetails payout={lookup.refund} />}
      </>
    );
  }
  return (
    <>
      {lookup.operations.slice(0, OPERATIONS_SHOWN_MAX).map((outcome) => (
        <OutcomeDetails key={outcome.index} outcome={outcome} />
      ))}
      {lookup.operations.length > OPERATIONS_SHOWN_MAX && (
        <p class="hint">
          These are the first {OPERATIONS_SHOWN_MAX} of{" "}
          <a href={`/v1/transactions/${lookup.id}`}>{formatInteger(lookup.operations.length)} operations</a>.
        </p>
      )}
      <TransactionDetails lookup={lookup} />
    </>
  );
}

function findRecord(kind: LookupResultProps["kind"], id: string, owner: string): Promise<RecordLookup | undefined> {
  switch (kind) {
    case "transaction":
      return client.api.findTransaction(id);
    case "payout":
      return client.api.findPayout(id);
    case "order":
      return client.api.findOrder(owner, id);
  }
}
