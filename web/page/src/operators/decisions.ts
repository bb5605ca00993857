// Says what a vote decides, as a clause in the infinitive.

import type { wire } from "@kaldera/client";
import { formatCode, formatDecimal, formatUnits } from "../format";
import { getCatalog } from "../state/node";

/** These parameters are in base units of the bond asset. The name of any other says its unit. */
const AMOUNT_PARAMETERS = ["bond_min", "custody_cap", "weight_max", "operation_fee", "withdrawal_fee"];

export function describeChange(
  change: wire.ParameterChange | wire.MarketChange | wire.Listing | wire.Delisting,
): string {
  if ("token" in change) return describeListing(change);
  if ("parameter" in change) {
    const { parameter, value } = change;
    if (parameter === "venue_closed") return value === "0" ? "keep the exchange open" : "close the exchange";
    const text = AMOUNT_PARAMETERS.includes(parameter) ? formatUnits(BigInt(value), getCatalog().bondAsset) : value;
    return `set “${formatCode(parameter)}” to ${text}`;
  }
  if (!("subject" in change)) return `delist ${change.market}`;
  const { market, subject } = change;
  const [token, coin] = market.split("/");
  const halt = `${change.halted ? "halt" : "open"} ${market}`;
  const sizes =
    `give ${market} a tick of ${formatDecimal(change.tick_size)} ${coin}, a lot of ${formatDecimal(change.lot_size)} ${token} ` +
    `and a minimum value of ${formatDecimal(change.order_value_min)} ${coin}`;
  return { halt, sizes, both: `${halt}, and ${sizes}` }[subject];
}

function describeListing({ token, new_token: terms, markets }: wire.Listing): string {
  const supply =
    terms &&
    ` (issuer ${terms.issuer}, supply ${formatDecimal(terms.initial_supply)} of at most ${formatDecimal(terms.supply_max)})`;
  const marketTexts = markets.map(
    ({ coin, initial_price: price, limit_basis_points: basisPoints }) =>
      ` for ${formatDecimal(price)} ${coin}${basisPoints > 0 ? ` with ${basisPoints / 100}% of the limit` : ""}`,
  );
  return `list ${token}${supply ?? ""}${marketTexts.join(" and")}`;
}
