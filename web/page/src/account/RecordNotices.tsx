// A notice for each withdrawal, token transfer and fill of the account, whichever device or key has caused it.

import type { AccountLists, wire } from "@kaldera/client";
import type { VNode } from "preact";
import { useEffect } from "preact/hooks";
import { Notice } from "../components/Notice";
import { abbreviateId, formatCount, formatDateTime, formatDecimal } from "../format";
import { accountAddress, isTradeOnly, openKeyDialog } from "../keys/session";
import { activities } from "../state/activity";
import { client, getNetwork, status } from "../state/node";
import { FOREGROUND_SCHEDULE, useQuery } from "../state/query";
import { formatLookupUrl } from "../state/route";
import { wallet } from "../wallet/connection";
import { type RecordPage, useRecords } from "./records";
import type { AccountProps } from "./RecordTable";
import { formatSeenKey, loadSeen, markSeen, markSeenUpTo } from "./seen-records";

const LINES_MAX = 3;
const CHECKED_RECORDS_MAX = 500;
const FILL_DISPLAY_MS = 15_000;

interface Entry {
  /** It has every field that a fork can change for a record at the same position. */
  id: string;
  inclusion: wire.Inclusion;
  /** Undefined for a record that needs no notice. */
  text: string | undefined;
}

/** The newest records of a list, newest first. */
interface EntryPage {
  entries: Entry[];
  hasOlder: boolean;
  /** False if the node's history has a gap. */
  isComplete: boolean;
}

export function RecordNotices({ address }: AccountProps): VNode {
  return (
    <>
      <ListNotice address={address} list="payouts" noun="withdrawal" convertItem={convertPayout} />
      <ListNotice address={address} list="transfers" noun="transfer" convertItem={convertTransfer} />
      <ListNotice address={address} list="fills" noun="fill" convertItem={convertFill} />
    </>
  );
}

interface ListNoticeProps<List extends keyof AccountLists> extends AccountProps {
  list: List;
  noun: EntryNoticeProps["noun"];
  /** Its identity must be stable. */
  convertItem: (item: AccountLists[List], address: string) => Entry;
}

/** Anyone can add refunds and incoming transfers to a list, so the stream's page may end before the last seen record. */
function ListNotice<List extends keyof AccountLists>(props: ListNoticeProps<List>): VNode | null {
  const { address, list, noun, convertItem } = props;
  const convertPage = ({ items, next_cursor: cursor, history }: RecordPage<AccountLists[List]>): EntryPage => ({
    entries: items.map((item) => convertItem(item, address)),
    hasOlder: Boolean(cursor),
    isComplete: history?.complete ?? true,
  });
  const storageKey = formatSeenKey(getNetwork().genesis_hash, address, noun);
  const streamed = useRecords(address, list, {}, undefined).data;
  const page = streamed && convertPage(streamed);
  const needsRead = noun !== "fill" && page !== undefined && mayOmitNewRecords(page, storageKey);
  const read = useQuery(
    async () => (needsRead ? client.api.listAccountRecords(address, list, { limit: CHECKED_RECORDS_MAX }) : undefined),
    [needsRead, address, list],
    needsRead ? FOREGROUND_SCHEDULE : {},
  ).data;
  if (!page) return null;
  const checkedPage = needsRead ? read && convertPage(read) : page;
  return <EntryNotice {...{ address, noun, storageKey, page, checkedPage }} />;
}

function mayOmitNewRecords({ entries, hasOlder }: EntryPage, storageKey: string): boolean {
  const startHeight = loadSeen(storageKey)?.startHeight ?? Infinity;
  return hasOlder && entries.every(({ inclusion }) => inclusion.height > startHeight);
}

function findFinalHeight(entries: Entry[]): number {
  return entries.find(({ inclusion }) => inclusion.final)?.inclusion.height ?? 0;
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
  storageKey: string;
  /** That of the stream. */
  page: EntryPage;
  /** It is page, or a longer one that may be a few seconds old. Undefined until that has arrived. */
  checkedPage: EntryPage | undefined;
}

/** A fill's notice ends by itself once it is final. The others stay until they are dismissed, also across a reload. */
function EntryNotice({ address, noun, storageKey, page, checkedPage }: EntryNoticeProps): VNode | null {
  const checked = checkedPage?.entries ?? [];
  const entries = [...page.entries, ...checked.filter(({ id }) => !page.entries.some((entry) => entry.id === id))];
  const isTruncated = noun !== "fill" && checkedPage !== undefined && mayOmitNewRecords(checkedPage, storageKey);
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
    if (noun !== "fill" && shown.length === 0 && !isTruncated && checkedPage?.isComplete) {
      markSeenUpTo(storageKey, findFinalHeight(checked));
    }
  });
  useEffect(() => {
    if (!isExpiring) return;
    const timer = setTimeout(() => markSeen(storageKey, 0, shownIds.split(" ")), FILL_DISPLAY_MS);
    return () => clearTimeout(timer);
  }, [isExpiring, storageKey, shownIds]);

  if (shown.length === 0 && !isTruncated) return null;
  const hiddenCount = shown.length - LINES_MAX;
  const mayHaveMore = (checkedPage ?? page).hasOlder && entries.every(isNew);
  const dismissNotice = (): void => {
    if (shownIds) markSeen(storageKey, 0, shownIds.split(" "));
    if (isTruncated) {
      markSeenUpTo(storageKey, Math.max(findFinalHeight(checked), checked.at(-1)?.inclusion.height ?? 0));
    }
  };
  return (
    <Notice
      tone={noun === "fill" ? "positive" : "warning"}
      dismissLabel={`Close ${noun} notice`}
      onDismiss={dismissNotice}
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
      {isTruncated && (
        <p>
          Only the newest {formatCount(checked.length, noun === "transfer" ? noun : "payout")} were checked. Look for
          earlier {noun}s that you did not request in your statement.
        </p>
      )}
      {noun !== "fill" && shown.length > 0 && (
        <p>
          If you did not request this, your key has leaked. Secure the account at once.{" "}
          {!wallet.value && !isTradeOnly.value && (
            <button class="link-button" onClick={() => openKeyDialog("rotate")}>
              Replace your key
            </button>
          )}
        </p>
      )}
    </Notice>
  );
}
