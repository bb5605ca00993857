// A notice for each withdrawal, token transfer and fill of the account, whichever device or key has caused it.

import type { wire } from "@kaldera/client";
import type { VNode } from "preact";
import { useEffect } from "preact/hooks";
import { Notice } from "../components/Notice";
import { abbreviateId, formatCount, formatDateTime, formatDecimal } from "../format";
import { accountAddress } from "../keys/session";
import { activities } from "../state/activity";
import { getNetwork, status } from "../state/node";
import { formatLookupUrl } from "../state/route";
import { useRecords } from "./records";
import type { AccountProps } from "./RecordTable";
import { formatSeenKey, loadSeen, markSeen } from "./seen-records";

const LINES_MAX = 3;
const FILL_DISPLAY_MS = 15_000;

interface Entry {
  /** It has every field that a fork can change for a record at the same position. */
  id: string;
  inclusion: wire.Inclusion;
  /** Undefined for a record that needs no notice. */
  text: string | undefined;
}

export function RecordNotices({ address }: AccountProps): VNode {
  const payouts = useRecords(address, "payouts", {}, undefined).data;
  const transfers = useRecords(address, "transfers", {}, undefined).data;
  const fills = useRecords(address, "fills", {}, undefined).data;
  return (
    <>
      {payouts && (
        <EntryNotice
          address={address}
          noun="withdrawal"
          hasOlder={Boolean(payouts.next_cursor)}
          entries={payouts.items.map(convertPayout)}
        />
      )}
      {transfers && (
        <EntryNotice
          address={address}
          noun="transfer"
          hasOlder={Boolean(transfers.next_cursor)}
          entries={transfers.items.map((transfer) => convertTransfer(transfer, address))}
        />
      )}
      {fills && (
        <EntryNotice
          address={address}
          noun="fill"
          hasOlder={Boolean(fills.next_cursor)}
          entries={fills.items.map(convertFill)}
        />
      )}
    </>
  );
}

function convertPayout({ id, kind, amount, asset, to, cause }: wire.Payout): Entry {
  const text = `Withdrawal of ${formatDecimal(amount)} ${asset} to ${abbreviateId(to)}`;
  return { id, inclusion: cause, text: kind === "withdrawal" ? text : undefined };
}

function convertTransfer(transfer: wire.TokenTransfer, address: string): Entry {
  const { amount, asset, from, to } = transfer;
  const text = `Transfer of ${formatDecimal(amount)} ${asset} to ${abbreviateId(to)}`;
  const id = [transfer.transaction_id ?? transfer.height, transfer.operation_index].join();
  return { id, inclusion: transfer, text: from === address ? text : undefined };
}

function convertFill(fill: wire.Fill): Entry {
  const { side, quantity, market, price } = fill;
  const text = `${side === "buy" ? "Bought" : "Sold"} ${formatDecimal(quantity)} in ${market} at ${formatDecimal(price)}`;
  return { id: [fill.id, side, quantity, market, price].join(), inclusion: fill, text };
}

interface EntryNoticeProps extends AccountProps {
  noun: "withdrawal" | "transfer" | "fill";
  /** The newest records, newest first. */
  entries: Entry[];
  hasOlder: boolean;
}

/** A fill's notice ends by itself once it is final. The others stay until they are dismissed, also across a reload. */
function EntryNotice({ address, noun, entries, hasOlder }: EntryNoticeProps): VNode | null {
  const storageKey = formatSeenKey(getNetwork().genesis_hash, address, noun);
  const seen = loadSeen(storageKey);
  const isNew = ({ id, inclusion }: Entry): boolean =>
    seen !== undefined && inclusion.height > seen.startHeight && !seen.ids.includes(id);
  const unseen = entries.filter((entry) => entry.text && isNew(entry));
  // A transaction of this tab has its own notice.
  const own = unseen.filter(({ inclusion }) =>
    activities.value.some(({ lookupId }) => lookupId && lookupId === inclusion.transaction_id),
  );
  const shown = unseen.filter((entry) => !own.includes(entry));
  const joinIds = (selected: Entry[]): string => selected.map(({ id }) => id).join(" ");
  const [ownIds, shownIds] = [joinIds(own), joinIds(shown)];
  const isExpiring = noun === "fill" && shown.length > 0 && shown.every(({ inclusion }) => inclusion.final);

  useEffect(() => {
    if (address !== accountAddress.peek()) return; // Its key may have been removed since the render.
    if (!seen || ownIds) markSeen(storageKey, status.peek()?.final_height ?? 0, ownIds ? ownIds.split(" ") : []);
  });
  useEffect(() => {
    if (!isExpiring) return;
    const timer = setTimeout(() => markSeen(storageKey, 0, shownIds.split(" ")), FILL_DISPLAY_MS);
    return () => clearTimeout(timer);
  }, [isExpiring, storageKey, shownIds]);

  if (shown.length === 0) return null;
  const hiddenCount = shown.length - LINES_MAX;
  const mayHaveMore = hasOlder && entries.every(isNew);
  return (
    <Notice
      tone={noun === "fill" ? "positive" : "warning"}
      dismissLabel={`Close ${noun} notice`}
      onDismiss={() => markSeen(storageKey, 0, shownIds.split(" "))}
    >
      {shown.slice(0, LINES_MAX).map(({ id, text, inclusion }) => (
        <p key={id}>
          <strong>
            {text}
            {!inclusion.final && ", not yet final"}.
          </strong>{" "}
          <span class="muted">{formatDateTime(inclusion.timestamp_ms)}</span>{" "}
          {inclusion.transaction_id && <a href={formatLookupUrl(inclusion.transaction_id)}>View</a>}
        </p>
      ))}
      {hiddenCount > 0 && (
        <p>
          And {mayHaveMore && "at least "}
          {formatCount(hiddenCount, `earlier ${noun}`)}.
        </p>
      )}
      {noun !== "fill" && <p>If you did not request this, your key has leaked. Secure the account at once.</p>}
    </Notice>
  );
}
