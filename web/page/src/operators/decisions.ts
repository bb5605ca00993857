// Says what a vote decides, as a clause in the infinitive.

import type { wire } from "@kaldera/client";
import { formatCode, formatDecimal, formatUnits } from "../format";
import { getCatalog } from "../state/node";

/** These parameters are in base units of the bond asset. The name of any other says its unit. */
const AMOUNT_PARAMETERS = ["bond_min", "custody_cap", "weight_max"];

export function describeChange(change: wire.ParameterChange | wire.MarketChange): string {
  if ("parameter" in change) {
    const { parameter, value } = change;
    const text = AMOUNT_PARAMETERS.includes(parameter) ? formatUnits(BigInt(value), getCatalog().bondAsset) : value;
    return `set “${formatCode(parameter)}” to ${text}`;
  }
  const { market, subject } = change;
  const { coin, token } = getCatalog().getMarket(market);
  const halt = `${change.halted ? "halt" : "open"} ${market}`;
  const sizes =
    `give ${market} a tick of ${formatDecimal(change.tick_size)} ${coin.symbol}, a lot of ${formatDecimal(change.lot_size)} ${token.symbol} ` +
    `and a minimum value of ${formatDecimal(change.order_value_min)} ${coin.symbol}`;
  return { halt, sizes, both: `${halt}, and ${sizes}` }[subject];
}
