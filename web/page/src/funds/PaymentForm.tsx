import {
  buildTokenTransfer,
  buildWithdrawal,
  formatAmount,
  formatPayoutMemo,
  validateRecipient,
  validateTokenRecipient,
  validateWithdrawalMemo,
} from "@kaldera/client";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { findAvailable, type Holdings } from "../account/portfolio";
import { ConfirmDialog } from "../components/ConfirmDialog";
import { Field } from "../components/Field";
import { Detail } from "../components/Layout";
import { Notice } from "../components/Notice";
import { SignButton } from "../components/SignButton";
import { UntrustedText } from "../components/Text";
import { formatUnits } from "../format";
import { isInProgress, submitOwnerActivity } from "../state/activity";
import { getCatalog, getNetwork } from "../state/node";
import { useRetainedFields } from "../state/retained";
import { stallReason } from "../state/settlement";
import { useActivitySubmitter } from "../state/submitter";
import { parseField } from "../validation";
import { isEvm } from "../wallet/connection";
import { AmountFields, createEmptyInput, parseAmountInput } from "./AmountFields";

interface PaymentFormProps {
  /** Whether the form withdraws coins to the ledger. Otherwise it transfers tokens to another trader. */
  isWithdrawal: boolean;
  address?: string;
  holdings?: Holdings;
}

export function PaymentForm({ isWithdrawal, address = "", holdings }: PaymentFormProps): VNode {
  const custodyAddress = getNetwork().custody_address;
  const assets = getCatalog().assets.filter((asset) => asset.isCoin === isWithdrawal);
  const formName = `${isWithdrawal ? "withdrawal" : "transfer"} form ${address}`;
  const emptyFields = { text: "", recipientText: isWithdrawal ? address : "", memoText: "" };
  const [input, setInput, resetInput] = useRetainedFields(formName, { ...createEmptyInput(assets), ...emptyFields });
  const { recipientText, memoText } = input;
  const [isReviewing, setIsReviewing] = useState(false);
  const { isSubmitting, submitTransaction } = useActivitySubmitter(
    formName,
    () => resetInput(emptyFields),
    submitOwnerActivity,
  );

  const to = recipientText.trim();
  const memo = memoText.trim();
  const available = findAvailable(holdings, input.asset.symbol);
  const amount = parseAmountInput(input, available, isWithdrawal ? input.asset.withdrawalMin : undefined);
  const recipientError = parseField(to, (text) => {
    validateRecipient(custodyAddress, text);
    if (!isWithdrawal) validateTokenRecipient(address, text);
  }).error;
  const memoError = parseField(memo, validateWithdrawalMemo).error;
  const isValid = amount.value !== undefined && to !== "" && !recipientError && !memoError;
  const title = `${isWithdrawal ? "Withdraw" : "Send"} ${formatUnits(amount.value ?? 0n, input.asset)}`;
  const isRepeated = isReviewing && isInProgress(title);
  const reviewLabel = isWithdrawal ? "Review withdrawal" : "Review transfer";

  function openReview(event: SubmitEvent): void {
    event.preventDefault();
    setIsReviewing(isValid);
  }

  function confirmPayment(): void {
    const request = { asset: input.asset, amount: formatAmount(amount.value ?? 0n, input.asset.decimals), to };
    const operation = isWithdrawal
      ? buildWithdrawal(custodyAddress, request, memo)
      : buildTokenTransfer(custodyAddress, request);
    submitTransaction(title, (trader) => trader.submitOperations(operation));
  }

  return (
    <>
      <form class="form" onSubmit={openReview}>
        <AmountFields assets={assets} input={input} amountMax={available} error={amount.error} onChange={setInput} />
        <Field
          label="Recipient"
          placeholder={isEvm.value ? "0x…" : "kal1…"}
          value={recipientText}
          error={recipientError}
          hint={to && to === address ? "Your own address." : undefined}
          onChange={(text) => setInput({ recipientText: text })}
        />
        {isWithdrawal && !isEvm.value && (
          <Field
            label="Memo"
            placeholder="Optional"
            hint="A memo is public. On the ledger it follows the payout id, so it does not suit a recipient that needs an exact memo."
            value={memoText}
            error={memoError}
            onChange={(text) => setInput({ memoText: text })}
          />
        )}
        <SignButton label={reviewLabel} isEnabled={isValid && !isSubmitting} />
      </form>
      {isReviewing && (
        <ConfirmDialog
          title={reviewLabel}
          confirmLabel={title}
          isEnabled={isValid}
          onConfirm={confirmPayment}
          onClose={() => setIsReviewing(false)}
        >
          <dl class="details">
            <Detail label="Amount">
              <strong>{formatUnits(amount.value ?? 0n, input.asset)}</strong>
            </Detail>
            <Detail label="Fee">{isEvm.value ? "Your wallet’s gas" : "None"}</Detail>
            <Detail label="Recipient">
              <code>{to}</code>
            </Detail>
            {memo && (
              <Detail label="Memo">
                <UntrustedText text={formatPayoutMemo({ kind: "withdrawal", id: "ID", memo })} />
                <p class="hint">The recipient gets this whole memo, with the payout id in place of ID.</p>
              </Detail>
            )}
          </dl>
          <p class="hint">Check the recipient. A transfer cannot be reversed.</p>
          {isWithdrawal && stallReason.value && (
            <Notice tone="warning">
              The coins leave your balance now, and wait until payouts resume: {stallReason.value}.
            </Notice>
          )}
          {isRepeated && (
            <Notice tone="warning">
              A payment of the same amount is still in progress. This would be a second one.
            </Notice>
          )}
        </ConfirmDialog>
      )}
    </>
  );
}
