import type { AccountLists, AccountQuery } from "@kaldera/client";
import type { ComponentChildren, VNode } from "preact";
import { useState } from "preact/hooks";
import { CoverageNotice, QueryResult } from "../components/QueryResult";
import { Table, type TableProps } from "../components/Table";
import { client } from "../state/node";
import { useQuery } from "../state/query";

const PAGE_SIZE = 25;

export interface AccountProps {
  address: string;
}

interface RecordTableProps<List extends keyof AccountLists>
  extends AccountProps, Pick<TableProps<AccountLists[List]>, "label" | "columns" | "getRowKey"> {
  list: List;
  status?: AccountQuery["status"];
  /** A control that is shown below a table with rows. */
  action?: ComponentChildren;
}

/** One of an account's lists, a page at a time. An ancestor must be keyed by the address, which resets the page. */
export function RecordTable<List extends keyof AccountLists>({
  address,
  list,
  status,
  action,
  ...tableProps
}: RecordTableProps<List>): VNode {
  const [cursors, setCursors] = useState<string[]>([]);
  const cursor = cursors.at(-1);
  const query = useQuery(
    () => client.api.listAccountRecords(address, list, { status, cursor, limit: PAGE_SIZE }),
    [address, list, status, cursor],
  );
  return (
    <QueryResult query={query}>
      {({ items, history, next_cursor: nextCursor }) => (
        <>
          <CoverageNotice coverage={history} />
          <Table {...tableProps} rows={items} emptyText={`No ${tableProps.label.toLowerCase()}.`} />
          <footer class="table-footer">
            {(cursor || nextCursor) && (
              <>
                <button class="button small" disabled={!cursor} onClick={() => setCursors(cursors.slice(0, -1))}>
                  Previous
                </button>
                <button
                  class="button small"
                  disabled={!nextCursor}
                  onClick={() => setCursors(cursors.concat(nextCursor ?? []))}
                >
                  Next
                </button>
              </>
            )}
            {items.length > 0 && action}
          </footer>
        </>
      )}
    </QueryResult>
  );
}
