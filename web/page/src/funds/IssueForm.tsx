import { type AssetRules, buildIssuance, formatAmount } from "@kaldera/client";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { ConfirmDialog } from "../components/ConfirmDialog";
import { SignButton } from "../components/SignButton";
import { formatUnits } from "../format";
import { submitOwnerActivity } from "../state/activity";
import { useRetainedFields } from "../state/retained";
import { useActivitySubmitter } from "../state/submitter";
import { AmountFields, createEmptyInput, parseAmountInput } from "./AmountFields";

/** Raises the supply of one of tokens, whose issuer is address. */
export function IssueForm({ address, tokens }: { address: string; tokens: AssetRules[] }): VNode {
  const formName = `issue form ${address}`;
  const [input, setInput, resetInput] = useRetainedFields(formName, createEmptyInput(tokens));
  const [isReviewing, setIsReviewing] = useState(false);
  const { isSubmitting, submitTransaction } = useActivitySubmitter(
    formName,
    () => resetInput({ text: "" }),
    submitOwnerActivity,
  );
  const { value: amount, error } = parseAmountInput(input, undefined);
  const title = `Issue ${formatUnits(amount ?? 0n, input.asset)}`;

  function openReview(event: SubmitEvent): void {
    event.preventDefault();
    setIsReviewing(amount !== undefined);
  }

  function confirmIssuance(): void {
    const operation = buildIssuance(address, input.asset, formatAmount(amount ?? 0n, input.asset.decimals));
    submitTransaction(title, (trader) => trader.submitOperations(operation));
  }

  return (
    <>
      <form class="form" onSubmit={openReview}>
        <AmountFields assets={tokens} input={input} amountMax={undefined} error={error} onChange={setInput} />
        <p class="hint">The whole supply can be at most {formatUnits(input.asset.supplyMax ?? 0n, input.asset)}.</p>
        <SignButton label="Review issuance" isEnabled={amount !== undefined && !isSubmitting} />
      </form>
      {isReviewing && (
        <ConfirmDialog
          title="Review issuance"
          confirmLabel={title}
          isEnabled={amount !== undefined}
          onConfirm={confirmIssuance}
          onClose={() => setIsReviewing(false)}
        >
          <p>The new tokens go to your exchange balance. A supply never falls again.</p>
        </ConfirmDialog>
      )}
    </>
  );
}
