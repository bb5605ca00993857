import { computed } from "@preact/signals";
import { localizeDecimals } from "../format";
import { status } from "./node";

/** Why payouts wait, as a clause. It is undefined unless the node reports a stall. */
export const stallReason = computed(() => {
  const settlement = status.value?.settlement;
  return settlement && settlement.state !== "paying"
    ? localizeDecimals(settlement.detail ?? "custody does not pay")
    : undefined;
});

export const isCustodyFrozen = computed(() => status.value?.settlement?.state === "frozen");
export const isPriceStale = computed(() => status.value?.settlement?.price_stale === true);
export const isVenueClosed = computed(() => (status.value?.settlement?.closing?.stage ?? "scheduled") !== "scheduled");
