import { KEPT_TERMS, type OrderFields, OrderNotFound, type wire } from "@kaldera/client";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { ConfirmDialog } from "../components/ConfirmDialog";
import { Checkbox } from "../components/Field";
import { Detail } from "../components/Layout";
import { WarningList } from "../components/Notice";
import { Amount, SideLabel } from "../components/Text";
import { submitActivity } from "../state/activity";
import { client, getCatalog } from "../state/node";
import { useQuery } from "../state/query";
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
  const current = useQuery(() => fetchCurrentStop(address, order), [address, order], { account: address }).data;
  const refusal = market.isHalted ? "This market is halted" : current?.refusal;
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
    void submitActivity(`Change the stop of order ${id}`, async (trader) => {
      // The exchange would make a triggered order a stop again, and unlocking the key may have taken long.
      const { refusal: lateRefusal } = await fetchCurrentStop(address, order);
      if (lateRefusal) throw new OrderNotFound(`${lateRefusal}, so nothing was changed`);
      return trader.submitOperations({ kind: "replace_order", id, order: amended, keeps });
    });
  }

  return (
    <ConfirmDialog
      title="Change stop"
      confirmLabel={refusal ?? "Change stop"}
      isEnabled={parsed.prices !== undefined && !refusal && (risks.length === 0 || acceptedInput === input)}
      onConfirm={amendOrder}
      onClose={onClose}
    >
      <dl class="order-summary">
        <Detail label={market.symbol}>
          <SideLabel side={order.side} />{" "}
          <Amount value={current?.remaining ?? order.remaining} asset={market.token.symbol} />
        </Detail>
      </dl>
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

/** Returns what remains of stop, and why it cannot be changed any more, if so. */
async function fetchCurrentStop(address: string, stop: wire.Order): Promise<{ remaining?: string; refusal?: string }> {
  const order = (await client.api.findOrder(address, stop.id))?.order;
  if (order?.status !== "open" || order.market !== stop.market || order.side !== stop.side) {
    return { refusal: "This order is no longer open" };
  }
  return { remaining: order.remaining, refusal: order.type === stop.type ? undefined : "This stop has triggered" };
}
