import type { VNode } from "preact";
import { Amount } from "../components/Text";
import { formatCount, MISSING_VALUE } from "../format";
import { getCatalog } from "../state/node";

/** Shows the coins among `amounts`, and the tokens on request, since there can be over a hundred. */
export function FeeAmounts({ amounts = {} }: { amounts?: Record<string, string> }): VNode {
  const entries = Object.entries(amounts);
  if (entries.length === 0) return <>{MISSING_VALUE}</>;
  const isCoin = (symbol: string): boolean =>
    getCatalog().assets.some((asset) => asset.isCoin && asset.symbol === symbol);
  const renderEntry = ([symbol, amount]: [string, string]): VNode => (
    <div key={symbol}>
      <Amount value={amount} asset={symbol} />
    </div>
  );
  const tokens = entries.filter(([symbol]) => !isCoin(symbol));
  return (
    <div>
      {entries.filter(([symbol]) => isCoin(symbol)).map(renderEntry)}
      {tokens.length > 0 && (
        <details>
          <summary class="hint">{formatCount(tokens.length, "token")}</summary>
          {tokens.map(renderEntry)}
        </details>
      )}
    </div>
  );
}
