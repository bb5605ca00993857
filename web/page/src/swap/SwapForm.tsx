import {
  BadRequest,
  buildSwap,
  DEFAULT_SLIPPAGE_BASIS_POINTS,
  formatAmount,
  KalderaError,
  parseAmount,
  type SwapOperation,
  type SwapRequest,
  type wire,
} from "@kaldera/client";
import type { VNode } from "preact";
import { useEffect, useState } from "preact/hooks";
import { findAvailable, type Holdings } from "../account/portfolio";
import { ConfirmDialog } from "../components/ConfirmDialog";
import { Field, SelectField } from "../components/Field";
import { Detail } from "../components/Layout";
import { WarningList } from "../components/Notice";
import { SignButton } from "../components/SignButton";
import { Amount } from "../components/Text";
import { decodeUnits, formatBasisPoints, formatError, formatUnits } from "../format";
import { AmountFields, createEmptyInput, parseAmountInput } from "../funds/AmountFields";
import { client, getCatalog } from "../state/node";
import { type Query, useQuery } from "../state/query";
import { useRetainedFields } from "../state/retained";
import { useActivitySubmitter } from "../state/submitter";
import { LOSS_PERCENT_MAX } from "../trade/order-risks";
import { formatDecimalField, parseDecimalField } from "../validation";
import { useLegRisks } from "./leg-risks";

/** A quote waits this long for the next keystroke, and is renewed at this interval. */
const TYPING_DELAY_MS = 250;
const QUOTE_SCHEDULE = { intervalMs: 3000 };
const SLIPPAGE_BASIS_POINTS_MAX = 5000n;

/** A swap as it was when the form was submitted, so that a new quote cannot change it during its review. */
interface SwapDraft {
  operation: SwapOperation;
  title: string;
  risks: string[];
}

export function SwapForm({ address, holdings }: { address?: string; holdings?: Holdings }): VNode {
  const { assets } = getCatalog();
  const [input, setInput, resetInput] = useRetainedFields("swap form", {
    ...createEmptyInput(assets),
    toSymbol: "",
    slippageText: formatDecimalField(String(DEFAULT_SLIPPAGE_BASIS_POINTS / 100)),
  });
  const [reviewedDraft, setReviewedDraft] = useState<SwapDraft>();
  const { isSubmitting, submitTransaction } = useActivitySubmitter("swap", () => resetInput({ text: "" }));
  const from = input.asset;
  const targets = assets.filter(({ id }) => id !== from.id);
  const to = targets.find(({ symbol }) => symbol === input.toSymbol) ?? createEmptyInput(targets).asset;
  const available = findAvailable(holdings, from.symbol);
  const amount = parseAmountInput(input, available);
  const slippage = parseDecimalField(input.slippageText, 2, parseSlippage);
  // An amount above the balance still gets its quote.
  const quotedUnits = parseAmountInput(input, undefined).value;
  const amountText = quotedUnits === undefined ? "" : formatAmount(quotedUnits, from.decimals);
  const quote = useSwapQuote(from.symbol, to.symbol, amountText, address);
  const request = { from, to, amount: amountText, slippageBasisPoints: slippage.value, allowFarPrice: true };
  const legRisks = [...useLegRisks(quote.data?.legs[0], address), ...useLegRisks(quote.data?.legs[1], address)];
  const { draft, error } = quote.data && slippage.value !== undefined ? buildDraft(request, quote.data, legRisks) : {};
  const isValid = draft !== undefined && amount.value !== undefined && !quote.error;
  const submitDraft = ({ title, operation }: SwapDraft): void =>
    submitTransaction(title, (trader) => trader.submitOperations(operation));

  function submitForm(event: SubmitEvent): void {
    event.preventDefault();
    if (!isValid) return;
    if (draft.risks.length > 0) setReviewedDraft(draft);
    else submitDraft(draft);
  }

  return (
    <>
      <form class="form" onSubmit={submitForm}>
        <AmountFields assets={assets} input={input} amountMax={available} error={amount.error} onChange={setInput} />
        <div class="field-row">
          <SelectField
            label="Receive"
            options={Object.fromEntries(targets.map(({ symbol }) => [symbol, symbol]))}
            value={to.symbol}
            onChange={(toSymbol) => setInput({ toSymbol })}
          />
          <Field
            label="Slippage"
            inputMode="decimal"
            unit="%"
            value={input.slippageText}
            error={input.slippageText.trim() ? slippage.error : "Enter a slippage, or 0 for none."}
            onChange={(slippageText) => setInput({ slippageText })}
          />
        </div>
        <QuoteSummary
          quote={draft && quote.data}
          minimum={draft && formatAmount(draft.operation.minimum, to.decimals)}
          asset={to.symbol}
        />
        <SignButton label={`Swap ${from.symbol} for ${to.symbol}`} isDelegable isEnabled={isValid && !isSubmitting} />
        <WarningList warnings={[quote.error, error, ...(draft?.risks ?? [])]} />
      </form>
      {reviewedDraft && (
        <ConfirmDialog
          title="Check this swap"
          confirmLabel={reviewedDraft.title}
          isDestructive
          onConfirm={() => submitDraft(reviewedDraft)}
          onClose={() => setReviewedDraft(undefined)}
        >
          <WarningList warnings={reviewedDraft.risks} />
        </ConfirmDialog>
      )}
    </>
  );
}

/** Has no data while amount is empty, and never the quote of other arguments. */
function useSwapQuote(
  from: string,
  to: string,
  amount: string,
  address: string | undefined,
): Query<wire.SwapQuote | undefined> {
  const [settledAmount, setSettledAmount] = useState(amount);
  useEffect(() => {
    const timer = setTimeout(() => setSettledAmount(amount), TYPING_DELAY_MS);
    return () => clearTimeout(timer);
  }, [amount]);
  const isReady = amount !== "" && amount === settledAmount;
  return useQuery(
    async () => (isReady ? client.api.getSwapQuote({ from, to, amount, address }) : undefined),
    [isReady, from, to, amount, address],
    QUOTE_SCHEDULE,
  );
}

function parseSlippage(text: string): number {
  const basisPoints = parseAmount(text, 2, "slippage");
  if (basisPoints > SLIPPAGE_BASIS_POINTS_MAX) {
    throw new BadRequest(`expected at most ${formatBasisPoints(SLIPPAGE_BASIS_POINTS_MAX)}`);
  }
  return Number(basisPoints);
}

function buildDraft(
  request: SwapRequest,
  quote: wire.SwapQuote,
  legRisks: string[],
): { draft?: SwapDraft; error?: string } {
  try {
    const operation = buildSwap(getCatalog(), request, quote);
    const title = `Swap ${formatUnits(operation.amount, request.from)} for at least ${formatUnits(operation.minimum, request.to)}`;
    const shortfall = BigInt(quote.shortfall_basis_points);
    const risks = [...new Set(legRisks)];
    if (shortfall > LOSS_PERCENT_MAX * 100n) {
      risks.unshift(`This swap receives ${formatBasisPoints(shortfall)} less than at the reference prices.`);
    }
    return { draft: { operation, title, risks } };
  } catch (error) {
    if (!(error instanceof KalderaError)) throw error;
    return { error: quote.reason?.code === "below_minimum" ? describeMinimum(request) : formatError(error) };
  }
}

/** A refused quote has no route, so this names the minimum of each coin in which the swap could trade. */
function describeMinimum({ from, to }: SwapRequest): string {
  const minimums = getCatalog()
    .markets.filter(({ token, coin }) => [from.id, to.id].some((id) => id === token.id || id === coin.id))
    .filter(({ coin }) => (!from.isCoin && !to.isCoin) || coin.id === from.id || coin.id === to.id)
    .map(({ orderValueMin, coin }) => formatUnits(orderValueMin, coin));
  return `This amount is too small. Each leg of a swap must reach its market’s minimum value: ${[...new Set(minimums)].join(" or ")}.`;
}

function QuoteSummary({ quote, minimum, asset }: { quote?: wire.SwapQuote; minimum?: string; asset: string }): VNode {
  const legs = quote?.legs ?? [];
  return (
    <dl class="order-summary" aria-label="Quote">
      <Detail label="You receive (est.)">
        <Amount value={quote?.received} asset={asset} />
      </Detail>
      <Detail label="Minimum">
        <Amount value={minimum} asset={asset} />
      </Detail>
      <Detail label="Route">{legs.map(({ market }) => market).join(" → ") || "—"}</Detail>
      {legs.map((leg) => (
        <Detail key={leg.market} label={`Fee in ${leg.market}`}>
          <Amount value={leg.fee} asset={leg.received_asset} />
        </Detail>
      ))}
      {legs
        .filter(({ remainder }) => decodeUnits(remainder) > 0n)
        .map((leg) => (
          <Detail key={leg.spent_asset} label="Stays in your balance">
            <Amount value={leg.remainder} asset={leg.spent_asset} />
          </Detail>
        ))}
    </dl>
  );
}
