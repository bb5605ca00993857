import type { ComponentChildren, VNode } from "preact";
import { MISSING_VALUE } from "../format";

const PHONE_COLUMNS_MAX = 4;

export interface Column<Row> {
  header: string;
  isNumeric?: boolean;
  /** On a phone, the cell is in the first line of its record. */
  isTitle?: boolean;
  /** The last column may be pinned, which keeps it in view while the others scroll. */
  isPinned?: boolean;
  /** Undefined means that the row has no such value. */
  renderCell: (row: Row) => ComponentChildren;
}

export interface TableProps<Row> {
  label: string;
  columns: Column<Row>[];
  rows: Row[];
  emptyText?: string;
  /** Required if a row has a button, so that a refresh cannot move the focus or a click to another record. */
  getRowKey?: (row: Row) => string;
}

export function Table<Row>({ label, columns, rows, emptyText, getRowKey }: TableProps<Row>): VNode {
  if (rows.length === 0) return <p class="placeholder">{emptyText}</p>;
  const getClass = ({ isNumeric, isTitle, isPinned }: Column<Row>): string =>
    [isNumeric && "numeric", isTitle && "title", isPinned && "pinned"].filter(Boolean).join(" ");
  return (
    <div class="table-scroll" tabIndex={0}>
      <table aria-label={label} class={columns.length > PHONE_COLUMNS_MAX ? "wide" : undefined}>
        <thead>
          <tr>
            {columns.map((column) => (
              <th key={column.header} scope="col" class={getClass(column)}>
                {column.header}
              </th>
            ))}
          </tr>
        </thead>
        <tbody>
          {rows.map((row, index) => (
            <tr key={getRowKey?.(row) ?? index}>
              {columns.map((column) => (
                <td key={column.header} data-label={column.header} class={getClass(column)}>
                  {column.renderCell(row) ?? <span class="missing">{MISSING_VALUE}</span>}
                </td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
    </div>
  );
}
