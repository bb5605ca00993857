import { formatAmount, TransactionFailed } from "@kaldera/client";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import type { Holdings } from "../account/holdings";
import { CopyField } from "../components/CopyField";
import { Checkbox } from "../components/Field";
import { Notice } from "../components/Notice";
import { SignButton } from "../components/SignButton";
import { formatUnits } from "../format";
import { useActivitySubmitter } from "../state/submitter";
import { getCatalog, getNetwork, isCurrent } from "../state/node";
import { useRetainedFields } from "../state/retained";
import { isPriceStale, stallReason } from "../state/settlement";
import { AmountFields, createEmptyInput, parseAmountInput } from "./AmountFields";

export function DepositForm({ address, holdings }: { address?: string; holdings?: Holdings }): VNode {
  const coins = getCatalog().assets.filter((asset) => asset.isCoin);
  const [input, setInput] = useRetainedFields(`deposit form ${address}`, createEmptyInput(coins));
  // An override holds for one deposit, and only for the risk that was shown.
  const [acceptedRisk, setAcceptedRisk] = useState<string>();
  const { isSubmitting, submitTransaction } = useActivitySubmitter("deposit", () => {
    setInput({ text: "" });
    setAcceptedRisk(undefined);
  });
  const risk = describeRisk();
  const isAllowed = risk === undefined || risk === acceptedRisk;
  const available = holdings?.wallet && (holdings.wallet.balances[input.asset.symbol] ?? "0");
  const amount = parseAmountInput(input, available);

  function submitForm(event: SubmitEvent): void {
    event.preventDefault();
    if (!amount.value || !isAllowed) return;
    const amountText = formatAmount(amount.value, input.asset.decimals);
    submitTransaction(`Deposit ${formatUnits(amount.value, input.asset)}`, (trader) =>
      trader
        .submitDeposit(input.asset.symbol, amountText, null, { allowStalled: risk !== undefined })
        .catch(rewordStallError),
    );
  }

  return (
    <form class="form" onSubmit={submitForm}>
      <AmountFields assets={coins} input={input} available={available} error={amount.error} onChange={setInput} />
      {risk && (
        <>
          <Notice tone="negative">{risk}</Notice>
          <Checkbox
            label="Deposit anyway"
            isChecked={isAllowed}
            onChange={(isChecked) => setAcceptedRisk(isChecked ? risk : undefined)}
          />
        </>
      )}
      <SignButton
        label={`Deposit ${input.asset.symbol}`}
        isEnabled={amount.value !== undefined && isAllowed && !isSubmitting}
      />
      <p class="hint">
        The coins move from your ledger wallet to the operators’ custody account and are credited in the same block.
        There is no fee.
      </p>
      {address && isCurrent.value && isAllowed && (
        <details open>
          <summary>Deposit from another wallet</summary>
          <div class="stack">
            <CopyField label="Custody address" value={getNetwork().custody_address} />
            <CopyField label="Required memo" value={`deposit ${address}`} />
            <p class="hint">Without this memo the sending wallet is credited, not your account.</p>
          </div>
        </details>
      )}
    </form>
  );
}

function describeRisk(): string | undefined {
  if (stallReason.value) {
    return "Custody is not paying. You cannot withdraw a deposit until it does, which may be never.";
  }
  return isPriceStale.value ? "With a stale price, the operators’ bonds may not cover the open bids." : undefined;
}

/** The client checks settlement again when it signs, and its message is for programmers. */
function rewordStallError(error: unknown): never {
  const isStall = error instanceof TransactionFailed && error.code === "settlement_stalled";
  throw isStall ? new Error("payouts have just stalled or the price is stale, so the deposit was not sent") : error;
}
