import { buildTokenTransfer, buildWithdrawal, validateRecipient, validateWithdrawalMemo } from "@kaldera/client";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { findAvailable, type Holdings } from "../account/holdings";
import { Dialog } from "../components/Dialog";
import { Field } from "../components/Field";
import { Detail } from "../components/Layout";
import { SignButton } from "../components/SignButton";
import { UntrustedText } from "../components/Text";
import { formatUnits } from "../format";
import { getCatalog, getNetwork, isLive } from "../state/node";
import { useActivitySubmitter } from "../state/submitter";
import { parseField } from "../validation";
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
  const [input, setInput] = useState(() => createEmptyInput(assets));
  const [recipientText, setRecipientText] = useState(isWithdrawal ? address : "");
  const [memoText, setMemoText] = useState("");
  const [isReviewing, setIsReviewing] = useState(false);
  const { isSubmitting, submitTransaction } = useActivitySubmitter(() => setInput({ ...input, text: "" }));

  const [to, memo] = [recipientText.trim(), memoText.trim()];
  const available = findAvailable(holdings, input.asset.symbol);
  const amount = parseAmountInput(input, available, isWithdrawal ? input.asset.withdrawalMin : undefined);
  const recipientError = parseField(to, (text) => validateRecipient(custodyAddress, text)).error;
  const memoError = parseField(memo, validateWithdrawalMemo).error;
  const isValid = amount.value !== undefined && to !== "" && !recipientError && !memoError;
  const title = `${isWithdrawal ? "Withdraw" : "Send"} ${formatUnits(amount.value ?? 0n, input.asset)}`;
  const reviewLabel = isWithdrawal ? "Review withdrawal" : "Review transfer";

  function openReview(event: SubmitEvent): void {
    event.preventDefault();
    setIsReviewing(isValid);
  }

  function confirmPayment(): void {
    const request = { asset: input.asset, amount: input.text.trim(), to };
    const operation = isWithdrawal
      ? buildWithdrawal(custodyAddress, request, memo)
      : buildTokenTransfer(custodyAddress, request);
    setIsReviewing(false);
    submitTransaction(title, (trader) => trader.submitOperations(operation));
  }

  return (
    <>
      <form class="form" onSubmit={openReview}>
        <AmountFields assets={assets} input={input} available={available} error={amount.error} onChange={setInput} />
        <Field
          label="Recipient"
          placeholder="kal1…"
          value={recipientText}
          error={recipientError}
          hint={to && to === address ? "Your own address." : undefined}
          onChange={setRecipientText}
        />
        {isWithdrawal && (
          <Field
            label="Memo"
            placeholder="Optional"
            hint="A memo is public on the ledger."
            value={memoText}
            error={memoError}
            onChange={setMemoText}
          />
        )}
        <SignButton label={reviewLabel} isEnabled={isValid && !isSubmitting} />
      </form>
      {isReviewing && (
        <Dialog title={reviewLabel} onClose={() => setIsReviewing(false)}>
          <div class="form">
            <dl class="details">
              <Detail label="Amount">
                <strong>{formatUnits(amount.value ?? 0n, input.asset)}</strong>
              </Detail>
              <Detail label="Fee">None</Detail>
              <Detail label="Recipient">
                <code>{to}</code>
              </Detail>
              {memo && (
                <Detail label="Memo">
                  <UntrustedText text={memo} />
                </Detail>
              )}
            </dl>
            <p class="hint">Check the recipient. A transfer cannot be reversed.</p>
            <button class="button large primary" disabled={!isValid || !isLive.value} onClick={confirmPayment}>
              {title}
            </button>
          </div>
        </Dialog>
      )}
    </>
  );
}
