import { computeScale, formatAmount, type wire } from "@kaldera/client";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { ConfirmDialog } from "../components/ConfirmDialog";
import { CopyField } from "../components/CopyField";
import { Checkbox } from "../components/Field";
import { Notice } from "../components/Notice";
import { SignButton } from "../components/SignButton";
import { CoverNotice } from "../custody/CoverNotice";
import { decodeUnits, formatUnits } from "../format";
import { isInProgress, submitOwnerActivity } from "../state/activity";
import { BACKGROUND_SCHEDULE, useQuery } from "../state/query";
import { useActivitySubmitter } from "../state/submitter";
import { client, getCatalog, getNetwork, isCurrent } from "../state/node";
import { useRetainedFields } from "../state/retained";
import { isPriceStale, isVenueClosed, stallReason } from "../state/settlement";
import { isEvm } from "../wallet/connection";
import { AmountFields, createEmptyInput, parseAmountInput } from "./AmountFields";

export function DepositForm({ address, wallet }: { address?: string; wallet?: wire.Wallet }): VNode {
  const coins = getCatalog().assets.filter((asset) => asset.isCoin);
  const [input, setInput, resetInput] = useRetainedFields(`deposit form ${address}`, createEmptyInput(coins));
  // An override holds for one deposit, and only for the risk that was shown.
  const [acceptedRisk, setAcceptedRisk] = useState<string>();
  const { isSubmitting, submitTransaction } = useActivitySubmitter(
    "deposit",
    () => {
      setAcceptedRisk(undefined);
      return resetInput({ text: "" });
    },
    submitOwnerActivity,
  );
  const [isReviewing, setIsReviewing] = useState(false);
  const risk = describeRisk();
  const isAllowed = !isVenueClosed.value && (risk === undefined || risk === acceptedRisk);
  const available = wallet && (wallet.balances[input.asset.symbol] ?? "0");
  // The ledger shares scarce block space by wallet balance, so an empty wallet's cancel could wait behind a flood.
  const reserve = isEvm.value ? 0n : computeScale(input.asset.decimals);
  const spendable = available === undefined ? 0n : decodeUnits(available) - reserve;
  const amountMax = spendable > 0n ? formatAmount(spendable, input.asset.decimals) : undefined;
  const amount = parseAmountInput(input, available);
  // An idle form costs the node one read.
  const reserves = useQuery(() => client.api.getReserves(), [], { ...(input.text && BACKGROUND_SCHEDULE) });
  const title = `Deposit ${formatUnits(amount.value ?? 0n, input.asset)}`;

  function submitForm(event: SubmitEvent): void {
    event.preventDefault();
    if (isInProgress(title)) setIsReviewing(true);
    else sendDeposit();
  }

  function sendDeposit(): void {
    if (!amount.value || !isAllowed) return;
    const amountText = formatAmount(amount.value, input.asset.decimals);
    submitTransaction(title, (trader) =>
      trader.submitDeposit(input.asset.symbol, amountText, null, { allowStalled: risk !== undefined }),
    );
  }

  return (
    <>
      <form class="form" onSubmit={submitForm}>
        <CoverNotice
          query={reserves}
          deposit={amount.value ? { symbol: input.asset.symbol, amount: amount.value } : undefined}
        />
        <AmountFields assets={coins} input={input} amountMax={amountMax} error={amount.error} onChange={setInput} />
        {risk && !isVenueClosed.value && (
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
        {isEvm.value ? (
          <p class="hint">
            Your wallet transfers the coins to the custody contract, and pays the gas. A deposit is credited to the
            address that sends it, so never have another exchange or a swap pay the contract.
          </p>
        ) : (
          <p class="hint">
            The coins move from your ledger wallet to the operators’ custody account and are credited in the same block.
            There is no fee. Max leaves 1 {input.asset.symbol} in the wallet, which gives your cancels and withdrawals
            priority when blocks are full.
          </p>
        )}
        {address && !isEvm.value && isCurrent.value && isAllowed && (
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
      {isReviewing && (
        <ConfirmDialog
          title="Review deposit"
          confirmLabel={title}
          isEnabled={amount.value !== undefined && isAllowed}
          onConfirm={sendDeposit}
          onClose={() => setIsReviewing(false)}
        >
          <Notice tone="warning">A deposit of the same amount is still in progress. This would be a second one.</Notice>
        </ConfirmDialog>
      )}
    </>
  );
}

function describeRisk(): string | undefined {
  if (stallReason.value) {
    return "Custody is not paying. You cannot withdraw a deposit until it does, which may be never.";
  }
  return isPriceStale.value ? "With a stale price, the operators’ bonds may not cover the open bids." : undefined;
}
