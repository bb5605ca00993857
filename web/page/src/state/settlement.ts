import { computed } from "@preact/signals";
import { status } from "./node";

/** Why payouts wait, as a clause. It is undefined unless the node reports a stall. */
export const stallReason = computed(() => {
  const settlement = status.value?.settlement;
  return settlement && settlement.state !== "paying" ? (settlement.detail ?? "custody does not pay") : undefined;
});

export const isCustodyFrozen = computed(() => status.value?.settlement?.state === "frozen");
export const isPriceStale = computed(() => status.value?.settlement?.price_stale === true);
