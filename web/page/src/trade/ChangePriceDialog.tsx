import {
  AMENDMENT_RULES_VERSION,
  BadRequest,
  copyExpiryHeight,
  KEPT_TERMS,
  computeScale,
  divideCeil,
  type OrderFields,
  parsePrice,
  type wire,
} from "@kaldera/client";
import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { findAvailable, useHoldings } from "../account/portfolio";
import { ConfirmDialog } from "../components/ConfirmDialog";
import { Checkbox, Field } from "../components/Field";
import { Detail } from "../components/Layout";
import { WarningList } from "../components/Notice";
import { SideLabel } from "../components/Text";
import { decodeUnits, formatUnits } from "../format";
import { submitActivity } from "../state/activity";
import { getCatalog, getNetwork } from "../state/node";
import { formatDecimalField, parseDecimalField } from "../validation";
import { buildPreviewContext, useMarketData, useOverview } from "./market-data";
import { describeMarketRefusal } from "./MarketNotices";
import { previewOrder } from "./order-preview";
import { listRisks } from "./order-risks";

/** A replacement with this quantity keeps the remainder, so a fill in the meantime is not traded again. */
const KEEP_REMAINDER = 0n;

interface ChangePriceDialogProps {
  address: string;
  order: wire.Order;
  onClose: () => void;
}

export function ChangePriceDialog({ address, order, onClose }: ChangePriceDialogProps): VNode {
  const market = getCatalog().getMarket(order.market);
  const data = useMarketData(market, address, useOverview(market.symbol), decodeUnits(order.remaining));
  const context = buildPreviewContext(data, findAvailable(useHoldings(address).data, market.coin.symbol));
  const [priceText, setPriceText] = useState(formatDecimalField(order.price));
  const [acceptedPrice, setAcceptedPrice] = useState<bigint>();
  const oldPrice = decodeUnits(order.price);
  const current = context.ownOrders.find(({ id, side }) => id === order.id && side === order.side);
  const refusal = market.isHalted
    ? describeMarketRefusal(market)
    : context.isComplete && !current && "This order is no longer open";
  const quantity = decodeUnits((current ?? order).remaining);
  const { value: price = oldPrice, error } = parseDecimalField(priceText, market.coin.decimals, (text) => {
    const newPrice = parsePrice(market, text);
    // The replacement can also spend what the old bid holds.
    const computeHold = (bidPrice: bigint): bigint =>
      divideCeil(bidPrice * quantity, computeScale(market.token.decimals));
    const increase = order.side === "buy" ? computeHold(newPrice) - computeHold(oldPrice) : 0n;
    if (increase > (context.available ?? increase)) {
      throw new BadRequest(`this price needs another ${formatUnits(increase, market.coin)}, more than is available`);
    }
    return newPrice;
  });
  const terms = { side: order.side, type: "limit" as const, timeInForce: order.time_in_force, price, quantity };
  const preview = price === oldPrice ? undefined : previewOrder(terms, context);
  const risks = preview ? listRisks(terms, preview, context) : [];

  function replaceOrder(): void {
    const id = BigInt(order.id);
    const isAmendment = Number(getNetwork().parameters.rules_version) >= AMENDMENT_RULES_VERSION;
    const { marketAndSide, fills, timeInForce, expiry } = KEPT_TERMS;
    const keeps = isAmendment ? marketAndSide | fills | timeInForce | expiry : 0;
    const replacement: OrderFields = {
      ...terms,
      id,
      market: market.id,
      quantity: KEEP_REMAINDER,
      expiryHeight: isAmendment ? 0 : copyExpiryHeight(order),
    };
    void submitActivity(
      `Change order ${id} to ${formatUnits(price, market.coin)}`,
      (trader) => trader.submitOperations({ kind: "replace_order", id, order: replacement, keeps }),
      replacement,
    );
  }

  return (
    <ConfirmDialog
      title="Change price"
      confirmLabel={refusal || "Change price"}
      isEnabled={preview !== undefined && !refusal && (risks.length === 0 || acceptedPrice === price)}
      onConfirm={replaceOrder}
      onClose={onClose}
    >
      <Field
        label="New price"
        inputMode="decimal"
        autofocus
        unit={market.coin.symbol}
        value={priceText}
        error={error}
        onChange={setPriceText}
      />
      <dl class="order-summary">
        <Detail label="Now">
          <SideLabel side={order.side} /> {formatUnits(quantity, market.token)} at {formatUnits(oldPrice, market.coin)}
        </Detail>
        <Detail label="Fills at once">{formatUnits(preview?.takerQuantity ?? 0n, market.token)}</Detail>
      </dl>
      <p class="hint">
        The order keeps its unfilled amount and its expiry, and loses its time priority. A change that is late, or whose
        dead-man switch has ended, only cancels the order. Any other rejection leaves it as it is.
      </p>
      <WarningList warnings={[...risks, preview?.warning]} />
      {risks.length > 0 && (
        <Checkbox
          label="Use this price anyway"
          isChecked={acceptedPrice === price}
          onChange={(isChecked) => setAcceptedPrice(isChecked ? price : undefined)}
        />
      )}
    </ConfirmDialog>
  );
}
