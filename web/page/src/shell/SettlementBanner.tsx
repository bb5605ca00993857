import type { VNode } from "preact";
import { Notice } from "../components/Notice";
import { AddressList } from "../components/Text";
import { formatSentence } from "../format";
import { isLive, status } from "../state/node";
import { isCustodyFrozen, isPriceStale, stallReason } from "../state/settlement";
import { ClosingNotice } from "./ClosingNotice";

export function SettlementBanner(): VNode | null {
  if (!isLive.value) return null;
  const withholding = status.value?.settlement?.withholding_signers ?? [];
  const missing = status.value?.settlement?.missing_signers?.filter((owner) => !withholding.includes(owner)) ?? [];
  return (
    <>
      <ClosingNotice />
      {stallReason.value && (
        <Notice tone="negative">
          <strong>
            {isCustodyFrozen.value ? "Payouts are frozen and trading has stopped." : "Payouts are stalled."}
          </strong>{" "}
          {formatSentence(stallReason.value)} Withdrawals stay queued.
          <AddressList label="Running, but withholding signatures" addresses={withholding} />
          <AddressList label="Missing signers" addresses={missing} />
        </Notice>
      )}
      {status.value?.settlement?.matching_paused && (
        <Notice tone="warning">
          <strong>Trading is paused for some seconds.</strong> The ledger has resumed after a halt. You can cancel,
          withdraw and place orders that rest.
        </Notice>
      )}
      {isPriceStale.value && (
        <Notice tone="warning">
          <strong>The reference price is stale.</strong> Too few <a href="#/operators">operators</a> report prices, so
          the collateral may be worth less than shown, and new bids may not rest.
        </Notice>
      )}
    </>
  );
}
