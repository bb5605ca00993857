import { KEPT_TERMS, type OrderFields, type wire } from "@kaldera/client";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { ConfirmDialog } from "../components/ConfirmDialog";
import { Checkbox } from "../components/Field";
import { WarningList } from "../components/Notice";
import { submitActivity } from "../state/activity";
import { getCatalog } from "../state/node";
import { formatDecimalField } from "../validation";
import { buildPreviewContext, useMarketData, useOverview } from "./market-data";
import { listStopRisks, parseStopInput, type StopInput } from "./stop-input";
import { StopExplanation, StopFields } from "./StopFields";

interface ChangeStopDialogProps {
  address: string;
  /** It waits for a trigger. */
  order: wire.Order;
  onClose: () => void;
}

export function ChangeStopDialog({ address, order, onClose }: ChangeStopDialogProps): VNode {
  const market = getCatalog().getMarket(order.market);
  const context = buildPreviewContext(useMarketData(market, address, useOverview(market.symbol), 0n));
  const [input, setInput] = useState<StopInput>({
    side: order.side,
    stopType: order.type === "oco" ? "oco" : "stop",
    priceText: formatDecimalField(order.price),
    triggerText: formatDecimalField(order.trigger_price ?? ""),
    stopLimitText: formatDecimalField(order.stop_limit_price ?? order.price),
  });
  const [acceptedInput, setAcceptedInput] = useState<StopInput>();
  const parsed = parseStopInput(input, market);
  const risks = parsed.prices ? listStopRisks(order.side, parsed.prices, context) : [];

  function amendOrder(): void {
    if (!parsed.prices) return;
    const id = BigInt(order.id);
    const { marketAndSide, fills, timeInForce, expiry } = KEPT_TERMS;
    const keeps = marketAndSide | fills | timeInForce | expiry;
    // The quantity 0 keeps the remainder.
    const kept = { type: "limit", timeInForce: "GTC", quantity: 0n, expiryHeight: 0 } as const;
    const amended: OrderFields = { ...kept, ...parsed.prices, id, market: market.id, side: order.side };
    void submitActivity(`Change the stop of order ${id}`, (trader) =>
      trader.submitOperations({ kind: "replace_order", id, order: amended, keeps }),
    );
  }

  return (
    <ConfirmDialog
      title="Change stop"
      confirmLabel={market.isHalted ? "This market is halted" : "Change stop"}
      isEnabled={parsed.prices !== undefined && !market.isHalted && (risks.length === 0 || acceptedInput === input)}
      onConfirm={amendOrder}
      onClose={onClose}
    >
      <StopFields
        input={input}
        parsed={parsed}
        unit={market.coin.symbol}
        onChange={(changes) => setInput({ ...input, ...changes })}
      />
      <StopExplanation {...input} />
      <WarningList warnings={risks} />
      {risks.length > 0 && (
        <Checkbox
          label="Use these prices anyway"
          isChecked={acceptedInput === input}
          onChange={(isChecked) => setAcceptedInput(isChecked ? input : undefined)}
        />
      )}
    </ConfirmDialog>
  );
}
