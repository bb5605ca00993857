import { buildOrder, formatAmount, type MarketRules, type OrderType, type wire } from "@kaldera/client";
import type { Signal } from "@preact/signals";
import type { VNode } from "preact";
import { findAvailable, type Holdings } from "../account/holdings";
import { Field, SelectField } from "../components/Field";
import { Detail } from "../components/Layout";
import { Notice } from "../components/Notice";
import { Panel } from "../components/Panel";
import { RadioGroup } from "../components/RadioGroup";
import { SignButton } from "../components/SignButton";
import { Amount } from "../components/Text";
import { decodeUnits, formatUnits } from "../format";
import { getNetwork } from "../state/node";
import { useActivitySubmitter } from "../state/submitter";
import { type OrderInput, type ParsedOrder, parseOrderInput } from "./order-input";
import { canRest, computeQuantityMax, type PreviewContext } from "./order-preview";

const SIDE_LABELS = { buy: "Buy", sell: "Sell" };
const TYPE_LABELS = { limit: "Limit", market: "Market" };
const IMMEDIATE_LABELS = { IOC: "Immediate or cancel", FOK: "Fill or kill" };
const TIME_IN_FORCE_LABELS = {
  limit: { GTC: "Good till cancelled", POST_ONLY: "Post only", ...IMMEDIATE_LABELS },
  market: IMMEDIATE_LABELS,
};
const BALANCE_PERCENTAGES = [25n, 50n, 100n];

interface OrderFormProps {
  market: MarketRules;
  book: wire.Levels | undefined;
  holdings: Holdings | undefined;
  inputSignal: Signal<OrderInput>;
}

interface SectionProps {
  input: OrderInput;
  parsed: ParsedOrder;
  context: PreviewContext;
  updateInput: (changes: Partial<OrderInput>) => void;
}

export function OrderForm({ market, book, holdings, inputSignal }: OrderFormProps): VNode {
  const input = inputSignal.value;
  const updateInput = (changes: Partial<OrderInput>): void =>
    void (inputSignal.value = { ...inputSignal.value, ...changes });
  const selectType = (type: OrderType): void => updateInput({ type, timeInForce: type === "market" ? "IOC" : "GTC" });
  const { isSubmitting, submitTransaction } = useActivitySubmitter(() => updateInput({ amountText: "" }));
  const context = buildContext(
    market,
    book,
    findAvailable(holdings, (input.side === "buy" ? market.coin : market.token).symbol),
  );
  const parsed = parseOrderInput(input, context);
  const section = { input, parsed, context, updateInput };

  function submitForm(event: SubmitEvent): void {
    event.preventDefault();
    if (!parsed.isValid) return;
    const { side, type, timeInForce } = input;
    const price = type === "limit" ? input.priceText.trim() : undefined;
    const expiryHeight = parsed.lifetimeBlocks.value && getNetwork().height + parsed.lifetimeBlocks.value;
    const order = buildOrder(market, { side, type, timeInForce, price, amount: input.amountText.trim(), expiryHeight });
    const priceLabel = price ? formatUnits(order.price, market.coin) : "market";
    const title = `${SIDE_LABELS[side]} ${formatUnits(order.quantity, market.token)} at ${priceLabel}`;
    submitTransaction(title, (trader) => trader.submitOperations({ kind: "place_order", order }));
  }

  return (
    <Panel
      title="New order"
      class="order-panel"
      header={
        <RadioGroup
          label="Order type"
          appearance="tabs"
          options={TYPE_LABELS}
          value={input.type}
          onChange={selectType}
        />
      }
    >
      <form class="form" onSubmit={submitForm}>
        <RadioGroup
          label="Side"
          appearance="segments"
          options={SIDE_LABELS}
          value={input.side}
          onChange={(side) => updateInput({ side })}
        />
        <OrderFields {...section} />
        <OrderSummary {...section} />
        {parsed.preview?.warning && <Notice tone="warning">{parsed.preview.warning}</Notice>}
        <SignButton
          label={`${SIDE_LABELS[input.side]} ${market.token.symbol}`}
          appearance={input.side}
          isEnabled={parsed.isValid && !isSubmitting}
        />
      </form>
    </Panel>
  );
}

function OrderFields(section: SectionProps): VNode {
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
        placeholder={isLimit ? undefined : `Within ${formatBasisPoints(context.priceBandBasisPoints)} of the best`}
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
          label="Expiry in blocks"
          inputMode="numeric"
          placeholder={hasLifetime ? "Never" : undefined}
          disabled={!hasLifetime}
          value={hasLifetime ? input.lifetimeText : ""}
          error={parsed.lifetimeBlocks.error}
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
    updateInput({ amountText: formatAmount(quantity, market.token.decimals) });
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
  const { coin, token } = context.market;
  const [paidAsset, receivedAsset] = input.side === "buy" ? [coin, token] : [token, coin];
  const feeRates = `${formatBasisPoints(context.makerFeeBasisPoints)} / ${formatBasisPoints(context.takerFeeBasisPoints)}`;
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
    </dl>
  );
}

function buildContext(
  market: MarketRules,
  book: wire.Levels | undefined,
  available: string | undefined,
): PreviewContext {
  const getParameter = (name: string): bigint => BigInt(getNetwork().parameters[name] ?? 0);
  return {
    market,
    book: book ?? { bids: [], asks: [] },
    available: available === undefined ? undefined : decodeUnits(available),
    makerFeeBasisPoints: getParameter("maker_fee_basis_points"),
    takerFeeBasisPoints: getParameter("taker_fee_basis_points"),
    priceBandBasisPoints: getParameter("price_band_basis_points"),
  };
}

function formatBasisPoints(basisPoints: bigint): string {
  return `${formatAmount(basisPoints, 2)}%`;
}
