import { BadRequest, generateOrderId, parseQuantity, validateOrderValue } from "@kaldera/client";
import type { ComponentChildren, VNode } from "preact";
import { Field } from "../components/Field";
import { Detail } from "../components/Layout";
import { WarningList } from "../components/Notice";
import { SignButton } from "../components/SignButton";
import { capitalizeText, formatUnits } from "../format";
import { parseDecimalField, parseField } from "../validation";
import { describeMarketRefusal } from "./MarketNotices";
import { type OrderDraft, type OrderInput, parseLifetime } from "./order-input";
import type { PreviewContext } from "./order-preview";
import { computeStopHold, listStopRisks, parseStopInput } from "./stop-input";
import { StopExplanation, StopFields } from "./StopFields";

interface StopFormProps {
  input: OrderInput;
  context: PreviewContext;
  isSubmitting: boolean;
  updateInput: (changes: Partial<OrderInput>) => void;
  onSubmit: (draft: OrderDraft) => void;
  /** The selector of the side. */
  children: ComponentChildren;
}

export function StopForm({ input, context, isSubmitting, updateInput, onSubmit, children }: StopFormProps): VNode {
  const { market, available } = context;
  const { side } = input;
  const paidAsset = side === "buy" ? market.coin : market.token;
  const parsed = parseStopInput(input, market);
  const { prices } = parsed;
  const lifetime = parseField(input.lifetimeText, parseLifetime);
  const quantity = parseDecimalField(input.amountText, market.token.decimals, (text) => {
    const units = parseQuantity(market, text);
    if (!prices) return units;
    for (const price of [prices.price, prices.stopLimitPrice ?? prices.price]) validateOrderValue(market, price, units);
    const hold = computeStopHold(side, prices, units, market);
    if (hold > (available ?? hold)) {
      throw new BadRequest(`this order needs ${formatUnits(hold, paidAsset)}, more than is available`);
    }
    return units;
  });
  const terms = prices && quantity.value && !lifetime.error ? { ...prices, quantity: quantity.value } : undefined;
  const risks = prices ? listStopRisks(side, prices, context) : [];

  function submitForm(event: SubmitEvent): void {
    event.preventDefault();
    if (!terms) return;
    const resting = terms.stopLimitPrice ? ` at ${formatUnits(terms.price, market.coin)} or` : "";
    onSubmit({
      order: {
        ...terms,
        id: generateOrderId(),
        market: market.id,
        side,
        type: "limit",
        timeInForce: "GTC",
        expiryHeight: 0,
      },
      lifetime: lifetime.value,
      title: `${capitalizeText(side)} ${formatUnits(terms.quantity, market.token)}${resting} on a stop at ${formatUnits(terms.triggerPrice, market.coin)}`,
      risks,
    });
  }

  return (
    <form class="form" onSubmit={submitForm}>
      {children}
      <StopFields input={input} parsed={parsed} unit={market.coin.symbol} onChange={updateInput} />
      <div class="field-row">
        <Field
          label="Amount"
          inputMode="decimal"
          unit={market.token.symbol}
          value={input.amountText}
          error={quantity.error}
          onChange={(amountText) => updateInput({ amountText })}
        />
        <Field
          label="Expires in"
          placeholder="Never, or 15m, 2h, 7d"
          value={input.lifetimeText}
          error={lifetime.error}
          onChange={(lifetimeText) => updateInput({ lifetimeText })}
        />
      </div>
      <dl class="order-summary">
        <Detail label="Available">{available === undefined ? "—" : formatUnits(available, paidAsset)}</Detail>
        <Detail label="Held until it closes">
          {terms ? formatUnits(computeStopHold(side, terms, terms.quantity, market), paidAsset) : "—"}
        </Detail>
      </dl>
      <StopExplanation {...input} />
      <SignButton
        label={describeMarketRefusal(market) ?? `${capitalizeText(side)} ${market.token.symbol} on a stop`}
        appearance={side}
        isDelegable
        isEnabled={terms !== undefined && !market.isHalted && !isSubmitting}
      />
      <WarningList warnings={risks} />
    </form>
  );
}
