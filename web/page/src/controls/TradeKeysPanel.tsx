import {
  DEFAULT_FEE_ALLOWANCE,
  FEE_ALLOWANCE_MAX,
  generateKey,
  parseTradeKey,
  validateTradeKey,
  type wire,
} from "@kaldera/client";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { ConfirmDialog } from "../components/ConfirmDialog";
import { Field } from "../components/Field";
import { Detail } from "../components/Layout";
import { Notice } from "../components/Notice";
import { OperationButton } from "../components/OperationButton";
import { Panel } from "../components/Panel";
import { QueryResult } from "../components/QueryResult";
import { SignButton } from "../components/SignButton";
import { type Column, Table } from "../components/Table";
import { FutureBlock, LookupLink } from "../components/Text";
import { abbreviateId, formatInteger } from "../format";
import { downloadKeyFile } from "../keys/key-file";
import { submitOwnerActivity } from "../state/activity";
import { getNetwork } from "../state/node";
import type { Query } from "../state/query";
import { useRetainedFields } from "../state/retained";
import { useActivitySubmitter } from "../state/submitter";
import { parseCount, parseField } from "../validation";
import { isEvm } from "../wallet/connection";
import { DurationEnd, DurationFields, useDuration } from "./DurationFields";

const COLUMNS: Column<wire.TradeKey>[] = [
  {
    header: "Key",
    renderCell: ({ key }) => (isEvm.value ? <code>{abbreviateId(key)}</code> : <LookupLink id={key} />),
  },
  {
    header: "Expires after",
    renderCell: (grant) => (
      <span class="wrapping">
        <FutureBlock height={grant.expiry_height} timeMs={grant.expiry_time_ms} />
      </span>
    ),
  },
  {
    header: "Action",
    isNumeric: true,
    renderCell: ({ key }) => (
      <OperationButton
        label="Revoke"
        title={`Revoke ${abbreviateId(key)}`}
        operation={{ kind: "revoke_trade_key", key }}
      />
    ),
  },
];

const EVM_COLUMNS = COLUMNS.toSpliced(-1, 0, {
  header: "Fee allowance",
  isNumeric: true,
  renderCell: (grant) => formatInteger(grant.fee_allowance ?? 0),
});

export function TradeKeysPanel({ address, query }: { address: string; query: Query<wire.Portfolio> }): VNode {
  return (
    <Panel title="Trade-only keys">
      <QueryResult query={query}>
        {(controls) => (
          <Table
            label="Trade-only keys"
            columns={isEvm.value ? EVM_COLUMNS : COLUMNS}
            rows={controls.trade_keys}
            getRowKey={({ key }) => key}
            emptyText="No other key can trade for this account."
          />
        )}
      </QueryResult>
      <GrantForm address={address} />
    </Panel>
  );
}

function GrantForm({ address }: { address: string }): VNode {
  const [{ keyText }, updateInput, resetInput] = useRetainedFields(`grant form ${address}`, { keyText: "" });
  const setKeyText = (text: string): void => updateInput({ keyText: text });
  const validity = useDuration("grant validity", { text: "30", unit: "day" });
  const [allowanceText, setAllowanceText] = useState(String(DEFAULT_FEE_ALLOWANCE));
  const allowance = parseField(allowanceText, (text) => parseCount(text, FEE_ALLOWANCE_MAX, "fees"));
  const [isReviewing, setIsReviewing] = useState(false);
  const { isSubmitting, submitTransaction } = useActivitySubmitter(
    "grant",
    () => resetInput({ keyText: "" }),
    submitOwnerActivity,
  );
  const { value: key, error } = parseField(keyText, (text) => {
    const keyAddress = parseTradeKey(text, address);
    validateTradeKey(getNetwork().custody_address, address, keyAddress);
    return keyAddress;
  });

  function createKey(): void {
    const created = generateKey(address);
    downloadKeyFile(created);
    setKeyText(created.address);
  }

  function openReview(event: SubmitEvent): void {
    event.preventDefault();
    setIsReviewing(true);
  }

  return (
    <>
      <form class="form" onSubmit={openReview}>
        <Field
          label="Grant id or key address"
          placeholder="kaltrade1… or kal1…"
          hint="The key can place and cancel your orders. It cannot withdraw or transfer."
          action={
            <button type="button" class="link-button" onClick={createKey}>
              Create a key file
            </button>
          }
          value={keyText}
          error={error}
          onChange={setKeyText}
        />
        <DurationFields label="Validity" duration={validity} />
        {isEvm.value && (
          <Field
            label="Fee allowance"
            hint="How many relay fees the key may cost you. After that it can only cancel, until you grant it again."
            value={allowanceText}
            error={allowance.error}
            onChange={setAllowanceText}
          />
        )}
        <SignButton
          label="Review grant"
          isEnabled={
            key !== undefined && validity.count.value !== undefined && allowance.value !== undefined && !isSubmitting
          }
        />
      </form>
      {isReviewing && key && (
        <ConfirmDialog
          title="Review grant"
          confirmLabel="Let this key trade"
          onConfirm={() =>
            submitTransaction(`Let ${abbreviateId(key)} trade`, async (trader) =>
              trader.submitTradeKeyGrant(
                key,
                await validity.fetchEnd(trader),
                isEvm.value ? { feeAllowance: allowance.value } : {},
              ),
            )
          }
          onClose={() => setIsReviewing(false)}
        >
          <dl class="details">
            <Detail label="Key">
              <code>{key}</code>
            </Detail>
            <Detail label="Expires after">
              <DurationEnd duration={validity} />
            </Detail>
            {isEvm.value && <Detail label="Fee allowance">{formatInteger(allowance.value ?? 0)}</Detail>}
          </dl>
          <Notice tone="warning">
            Whoever holds this key can still take your whole balance, by trading with you at bad prices.
          </Notice>
          {!isEvm.value && (
            <p class="hint">
              A new key receives the smallest unit of a coin from your ledger wallet, which lets it send. If that wallet
              is empty, the key receives the minimum withdrawal from your exchange balance instead.
            </p>
          )}
        </ConfirmDialog>
      )}
    </>
  );
}
