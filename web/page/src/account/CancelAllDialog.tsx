import { ALL_MARKETS } from "@kaldera/client";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { ConfirmDialog } from "../components/ConfirmDialog";
import { QueryResult } from "../components/QueryResult";
import { RadioGroup } from "../components/RadioGroup";
import { capitalizeText, formatCount } from "../format";
import { submitActivity } from "../state/activity";
import { client, getCatalog } from "../state/node";
import { useQuery } from "../state/query";

const EVERY_MARKET = "all markets";
const NEWEST_ORDER_COUNT = 500;

interface CancelAllDialogProps {
  address: string;
  /** Without it no scope is selected, so that every market is never the default. */
  initialMarket?: string;
  onClose: () => void;
}

export function CancelAllDialog({ address, initialMarket = "", onClose }: CancelAllDialogProps): VNode {
  const [scope, setScope] = useState(initialMarket);
  const query = useQuery(() => countOrdersByScope(address, initialMarket), [address, initialMarket], {
    account: address,
  });
  const orderCount = query.data?.get(scope) ?? 0;
  const scopeLabels: Record<string, string> = {};
  for (const [name, count] of query.data ?? []) {
    if (count > 0 || name === scope) scopeLabels[name] = `${capitalizeText(name)}: ${formatCount(count, "order")}`;
  }

  function cancelOrders(): void {
    const market = scope === EVERY_MARKET ? ALL_MARKETS : getCatalog().getMarket(scope).id;
    void submitActivity(`Cancel all orders in ${scope}`, (trader) =>
      trader.submitOperations({ kind: "cancel_all", market }),
    );
  }

  return (
    <ConfirmDialog
      title="Cancel all orders"
      confirmLabel={orderCount > 0 ? `Cancel ${formatCount(orderCount, "order")} in ${scope}` : "Select a market"}
      isDestructive
      isEnabled={orderCount > 0}
      onConfirm={cancelOrders}
      onClose={onClose}
    >
      <QueryResult query={query}>
        {() => (
          <RadioGroup label="Scope" appearance="choices" options={scopeLabels} value={scope} onChange={setScope} />
        )}
      </QueryResult>
      <p class="hint">This includes orders that your trade-only keys placed. It cannot be undone.</p>
    </ConfirmDialog>
  );
}

async function countOpenOrders(address: string, market?: string): Promise<number> {
  return (await client.api.listAccountRecords(address, "orders", { market, limit: 1 })).total_count ?? 0;
}

/** Of the listed markets, which can be hundreds, it counts only initialMarket and those of the newest orders. */
async function countOrdersByScope(address: string, initialMarket: string): Promise<Map<string, number>> {
  const all = getCatalog().markets;
  const newest = all.some(({ limitBasisPoints }) => limitBasisPoints)
    ? (await client.api.listAccountRecords(address, "orders", { limit: NEWEST_ORDER_COUNT })).items
    : [];
  const symbols = all
    .filter(
      ({ symbol, limitBasisPoints }) =>
        !limitBasisPoints || symbol === initialMarket || newest.some(({ market }) => market === symbol),
    )
    .map(({ symbol }) => symbol);
  const markets = [...symbols, undefined];
  const entries = markets.map(
    async (market) => [market ?? EVERY_MARKET, await countOpenOrders(address, market)] as const,
  );
  return new Map(await Promise.all(entries));
}
