import { buildOrder, formatAmount, type MarketRules, type OrderType, STOP_RULES_VERSION } from "@kaldera/client";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { findAvailable, type Holdings } from "../account/portfolio";
import { ConfirmDialog } from "../components/ConfirmDialog";
import { Field, SelectField } from "../components/Field";
import { Detail } from "../components/Layout";
import { WarningList } from "../components/Notice";
import { Panel } from "../components/Panel";
import { RadioGroup } from "../components/RadioGroup";
import { SignButton } from "../components/SignButton";
import { Amount } from "../components/Text";
import { formatBasisPoints, formatDecimal, formatUnits } from "../format";
import { getNetwork } from "../state/node";
import type { ResetFields } from "../state/retained";
import { isCustodyFrozen } from "../state/settlement";
import { useActivitySubmitter } from "../state/submitter";
import { formatDecimalField } from "../validation";
import { buildPreviewContext, type MarketData } from "./market-data";
import { describeMarketRefusal } from "./MarketNotices";
import { addExpiry } from "./order-expiry";
import {
  type OrderDraft,
  type OrderInput,
  type ParsedOrder,
  parseOrderInput,
  TIME_IN_FORCE_LABELS,
} from "./order-input";
import { canRest, computeQuantityMax, type PreviewContext } from "./order-preview";
import { StopForm } from "./StopForm";

const SIDE_LABELS = { buy: "Buy", sell: "Sell" };
const TYPE_LABELS = { limit: "Limit", market: "Market" };
const STOP_TYPE_LABELS = { stop: "Stop", oco: "OCO" };
const BALANCE_PERCENTAGES = [25n, 50n, 100n];

interface OrderFormProps extends Pick<SectionProps, "input" | "updateInput"> {
  data: MarketData;
  holdings: Holdings | undefined;
  resetInput: ResetFields<OrderInput>;
}

interface SectionProps {
  input: OrderInput;
  parsed: ParsedOrder;
  context: PreviewContext;
  updateInput: (changes: Partial<OrderInput>) => void;
}

export function OrderForm({ data, holdings, input, updateInput, resetInput }: OrderFormProps): VNode {
  const { market } = data;
  const [reviewedDraft, setReviewedDraft] = useState<OrderDraft>();
  const hasStops = Number(getNetwork().parameters.rules_version) >= STOP_RULES_VERSION;
  const selectType = (type: OrderType | "stop" | "oco"): void => {
    if (type === "stop" || type === "oco") return updateInput({ stopType: type });
    const exchanged = { type, timeInForce: input.otherTimeInForce, otherTimeInForce: input.timeInForce };
    updateInput({ stopType: undefined, ...(type !== input.type && exchanged) });
  };
  const { isSubmitting, submitTransaction } = useActivitySubmitter("order", () => resetInput({ amountText: "" }));
  const context = buildPreviewContext(
    data,
    findAvailable(holdings, (input.side === "buy" ? market.coin : market.token).symbol),
  );
  const parsed = parseOrderInput(input, context);
  const section = { input, parsed, context, updateInput };
  const refusal = findRefusal(market, parsed);
  const submitDraft = ({ title, order, lifetime }: OrderDraft): void =>
    submitTransaction(
      title,
      async (trader) =>
        trader.submitOperations({ kind: "place_order", order: await addExpiry(trader, order, lifetime) }),
      order,
    );

  function submitForm(event: SubmitEvent): void {
    event.preventDefault();
    if (parsed.isValid) reviewOrSubmit(buildDraft(section));
  }

  function reviewOrSubmit(draft: OrderDraft): void {
    if (draft.risks.length > 0) setReviewedDraft(draft);
    else submitDraft(draft);
  }

  const sideSelector = (
    <RadioGroup
      label="Side"
      appearance="segments"
      options={SIDE_LABELS}
      value={input.side}
      onChange={(side) => updateInput({ side })}
    />
  );
  return (
    <Panel
      title="New order"
      class="order-panel"
      header={
        <RadioGroup
          label="Order type"
          appearance="tabs"
          options={{ ...TYPE_LABELS, ...(hasStops && STOP_TYPE_LABELS) }}
          value={input.stopType ?? input.type}
          onChange={selectType}
        />
      }
    >
      {input.stopType ? (
        <StopForm
          input={input}
          context={context}
          isSubmitting={isSubmitting}
          updateInput={updateInput}
          onSubmit={reviewOrSubmit}
        >
          {sideSelector}
        </StopForm>
      ) : (
        <form class="form" onSubmit={submitForm}>
          {sideSelector}
          <TermFields {...section} />
          <OrderSummary {...section} />
          <SignButton
            label={refusal ?? `${SIDE_LABELS[input.side]} ${market.token.symbol}`}
            appearance={input.side}
            isDelegable
            isEnabled={parsed.isValid && !refusal && !isSubmitting}
          />
          <WarningList warnings={[...parsed.risks, parsed.preview?.warning]} />
        </form>
      )}
      {reviewedDraft && (
        <ConfirmDialog
          title="Check this order"
          confirmLabel={reviewedDraft.title}
          isDestructive
          onConfirm={() => submitDraft(reviewedDraft)}
          onClose={() => setReviewedDraft(undefined)}
        >
          <WarningList warnings={reviewedDraft.risks} />
        </ConfirmDialog>
      )}
    </Panel>
  );
}

function findRefusal(market: MarketRules, { preview }: ParsedOrder): string | undefined {
  if (market.isHalted) return describeMarketRefusal(market);
  return isCustodyFrozen.value && preview?.takerQuantity ? "Trading has stopped" : undefined;
}

/** A market order is sent with its worst price as a limit, because the book may change before its block. */
function buildDraft({ input, parsed, context: { market } }: SectionProps): OrderDraft {
  const order = buildOrder(market, {
    side: input.side,
    type: "limit",
    timeInForce: input.timeInForce,
    price: formatAmount(parsed.preview?.limitPrice ?? 0n, market.coin.decimals),
    amount: formatAmount(parsed.quantity.value ?? 0n, market.token.decimals),
  });
  const priceLabel = input.type === "limit" ? formatUnits(order.price, market.coin) : "market";
  const title = `${SIDE_LABELS[input.side]} ${formatUnits(order.quantity, market.token)} at ${priceLabel}`;
  return { order, lifetime: parsed.lifetime.value, title, risks: parsed.risks };
}

function TermFields(section: SectionProps): VNode {
  const { input, parsed, context, updateInput } = section;
  const isLimit = input.type === "limit";
  const hasLifetime = canRest(input.timeInForce);
  return (
    <>
      <Field
        label="Price"
        inputMode="decimal"
        unit={context.market.coin.symbol}
        disabled={!isLimit}
        value={isLimit ? input.priceText : ""}
        placeholder={isLimit ? undefined : describeWorstPrice(section)}
        error={parsed.price.error}
        onChange={(priceText) => updateInput({ priceText })}
      />
      <Field
        label="Amount"
        inputMode="decimal"
        unit={context.market.token.symbol}
        action={<BalanceShortcuts {...section} />}
        value={input.amountText}
        error={parsed.quantity.error}
        onChange={(amountText) => updateInput({ amountText })}
      />
      <div class="field-row">
        <SelectField
          label="Time in force"
          options={TIME_IN_FORCE_LABELS[input.type]}
          value={input.timeInForce}
          onChange={(timeInForce) => updateInput({ timeInForce })}
        />
        <Field
          label="Expires in"
          placeholder={hasLifetime ? "Never, or 15m, 2h, 7d" : undefined}
          disabled={!hasLifetime}
          value={hasLifetime ? input.lifetimeText : ""}
          error={parsed.lifetime.error}
          onChange={(lifetimeText) => updateInput({ lifetimeText })}
        />
      </div>
    </>
  );
}

function BalanceShortcuts({ input, parsed, context, updateInput }: SectionProps): VNode | null {
  const { available, market } = context;
  const price = input.side === "sell" ? 0n : parsed.price.value;
  if (!available || price === undefined) return null;
  const selectPercentage = (percentage: bigint): void => {
    const quantity = computeQuantityMax({ ...input, price }, (available * percentage) / 100n, context);
    updateInput({ amountText: formatDecimalField(formatAmount(quantity, market.token.decimals)) });
  };
  return (
    <div class="inline" role="group" aria-label="Share of the available balance">
      {BALANCE_PERCENTAGES.map((percentage) => (
        <button key={percentage} type="button" class="link-button" onClick={() => selectPercentage(percentage)}>
          {percentage}%
        </button>
      ))}
    </div>
  );
}

function OrderSummary({ input, parsed: { preview }, context }: SectionProps): VNode {
  const { coin, token, tickSize, lotSize, orderValueMin } = context.market;
  const [paidAsset, receivedAsset] = input.side === "buy" ? [coin, token] : [token, coin];
  const feeRates = `${formatBasisPoints(context.makerFeeBasisPoints)} / ${formatBasisPoints(context.takerFeeBasisPoints)}`;
  const sizes = [
    formatAmount(tickSize, coin.decimals),
    formatAmount(lotSize, token.decimals),
    formatAmount(orderValueMin, coin.decimals),
  ];
  const rows = [
    { label: "Available", units: context.available, asset: paidAsset },
    input.type === "market"
      ? { label: "Average price", units: preview?.averagePrice, asset: coin }
      : { label: "Fills at once", units: preview?.takerQuantity, asset: token },
    { label: "You pay (est.)", units: preview?.paid, asset: paidAsset },
    { label: "Fee (est.)", units: preview?.fee, asset: receivedAsset },
    { label: "You receive (est.)", units: preview?.received, asset: receivedAsset },
  ];
  return (
    <dl class="order-summary">
      {rows.map(({ label, units, asset }) => (
        <Detail key={label} label={label}>
          <Amount value={units === undefined ? undefined : formatAmount(units, asset.decimals)} asset={asset.symbol} />
        </Detail>
      ))}
      <Detail label="Maker / taker rate">{feeRates}</Detail>
      <Detail label="Tick / lot / min. value">{sizes.map(formatDecimal).join(" / ")}</Detail>
    </dl>
  );
}

function describeWorstPrice({ input, parsed: { preview }, context }: SectionProps): string {
  if (!preview?.limitPrice) return `Within ${formatBasisPoints(context.priceBandBasisPoints)} of the best`;
  const price = formatDecimal(formatAmount(preview.limitPrice, context.market.coin.decimals));
  return `${input.side === "buy" ? "At most" : "At least"} ${price}`;
}
