import type { VNode } from "preact";
import { expect, test, vi } from "vitest";
import { TransfersPanel } from "../src/account/TransfersPanel";

vi.mock("../src/state/retained", () => ({ useRetainedState: (_key: string, value: string) => [value, vi.fn()] }));
vi.mock("../src/account/RecordTable", () => ({}));
vi.mock("../src/account/StatusBadges", () => ({}));
vi.mock("../src/components/Badge", () => ({}));
vi.mock("../src/components/Text", () => ({}));

// This is the expected failure of EVM-8: it fails once the transfer history has a list of fees.
test("the transfer history has no list of relay fees", () => {
  const panel = TransfersPanel({ address: "address" }) as VNode<{ header: VNode<{ options: Record<string, string> }> }>;
  const labels = Object.values(panel.props.header.props.options);
  expect(labels).toContain("Deposits");
  expect(labels.filter((label) => /fee/i.test(label))).toEqual([]);
});
