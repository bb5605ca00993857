import { type AssetRules, BadRequest, type Decimal, parsePaymentAmount } from "@kaldera/client";
import type { VNode } from "preact";
import { Field, SelectField } from "../components/Field";
import { decodeUnits, formatDecimal } from "../format";
import { formatDecimalField, type Parsed, parseDecimalField } from "../validation";

/** The contents of an asset selector and its amount field. */
export interface AmountInput {
  asset: AssetRules;
  text: string;
}

interface AmountFieldsProps {
  assets: AssetRules[];
  input: AmountInput;
  amountMax: Decimal | undefined;
  error: string | undefined;
  onChange: (input: AmountInput) => void;
}

export function AmountFields({ assets, input, amountMax, error, onChange }: AmountFieldsProps): VNode {
  const selectAsset = (symbol: string): void =>
    onChange({ asset: assets.find((asset) => asset.symbol === symbol) ?? input.asset, text: "" });
  return (
    <>
      <SelectField
        label="Asset"
        options={Object.fromEntries(assets.map(({ symbol }) => [symbol, symbol]))}
        value={input.asset.symbol}
        onChange={selectAsset}
      />
      <Field
        label="Amount"
        inputMode="decimal"
        unit={input.asset.symbol}
        value={input.text}
        error={error}
        onChange={(text) => onChange({ ...input, text })}
        action={
          amountMax && (
            <button
              type="button"
              class="link-button"
              onClick={() => onChange({ ...input, text: formatDecimalField(amountMax) })}
            >
              Max {formatDecimal(amountMax)}
            </button>
          )
        }
      />
    </>
  );
}

export function createEmptyInput([asset]: AssetRules[]): AmountInput {
  if (!asset) throw new Error("the catalog has no coin or no token");
  return { asset, text: "" };
}

export function parseAmountInput(
  { asset, text }: AmountInput,
  available: Decimal | undefined,
  amountMin?: bigint,
): Parsed<bigint> {
  return parseDecimalField(text, asset.decimals, (trimmed) => {
    const amount = parsePaymentAmount(asset, trimmed, amountMin);
    if (available !== undefined && amount > decodeUnits(available)) {
      throw new BadRequest(`only ${formatDecimal(available)} ${asset.symbol} is available`);
    }
    return amount;
  });
}
