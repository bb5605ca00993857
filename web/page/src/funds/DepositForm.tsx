import type { VNode } from "preact";
import { useState } from "preact/hooks";
import type { Holdings } from "../account/holdings";
import { CopyField } from "../components/CopyField";
import { SignButton } from "../components/SignButton";
import { formatUnits } from "../format";
import { useActivitySubmitter } from "../state/submitter";
import { getCatalog, getNetwork, isLive } from "../state/node";
import { AmountFields, createEmptyInput, parseAmountInput } from "./AmountFields";

export function DepositForm({ address, holdings }: { address?: string; holdings?: Holdings }): VNode {
  const coins = getCatalog().assets.filter((asset) => asset.isCoin);
  const [input, setInput] = useState(() => createEmptyInput(coins));
  const { isSubmitting, submitTransaction } = useActivitySubmitter(() => setInput({ ...input, text: "" }));
  const available = holdings?.wallet && (holdings.wallet.balances[input.asset.symbol] ?? "0");
  const amount = parseAmountInput(input, available);

  function submitForm(event: SubmitEvent): void {
    event.preventDefault();
    if (!amount.value) return;
    submitTransaction(`Deposit ${formatUnits(amount.value, input.asset)}`, (trader) =>
      trader.submitDeposit(input.asset.symbol, input.text.trim()),
    );
  }

  return (
    <form class="form" onSubmit={submitForm}>
      <AmountFields assets={coins} input={input} available={available} error={amount.error} onChange={setInput} />
      <SignButton label={`Deposit ${input.asset.symbol}`} isEnabled={amount.value !== undefined && !isSubmitting} />
      <p class="hint">
        The coins move from your ledger wallet to the operators’ custody account and are credited in the same block.
        There is no fee.
      </p>
      {address && isLive.value && (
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
