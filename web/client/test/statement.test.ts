import { expect, test } from "vitest";
import { collectStatement, type Period } from "../src/ccxt/statement.js";
import { BadResponse, convertRefusal } from "../src/index.js";
import { createErrorBody } from "./fake-node.js";

/** Returns the statement of an account that gets 1 COIN at each time from 1 to 9. */
function buildStatement({ from_ms = 1, to_ms = 9 }: Period): string {
  const listBalances = (kind: string, time: number, height: number): string[] => [
    `t${time},${height},${kind}_balance,COIN,,${height}`,
    `t${time},${height},${kind}_balance,KAL,,0`,
  ];
  const rows = Array.from({ length: to_ms - from_ms + 1 }, (_, index) => `t,${from_ms + index},deposit,COIN,1,`);
  const [opening, closing] = [listBalances("opening", from_ms, from_ms - 1), listBalances("closing", to_ms, to_ms)];
  return ["time,height,type", ...opening, ...rows, ...closing, ""].join("\n");
}

async function fetchTwoRows({ from_ms = 1, to_ms = 9 }: Period): Promise<string> {
  if (to_ms - from_ms < 2) return buildStatement({ from_ms, to_ms });
  throw convertRefusal({ ...createErrorBody(413, "too_large"), split_ms: from_ms + 2 });
}

test("the parts of a long statement join to the whole", async () => {
  expect(await collectStatement({}, fetchTwoRows)).toBe(buildStatement({}));
});

test("parts whose balances disagree are refused", async () => {
  const fetchPart = async (period: Period): Promise<string> =>
    (await fetchTwoRows(period)).replace("opening_balance,COIN,,4", "opening_balance,COIN,,5");
  await expect(collectStatement({}, fetchPart)).rejects.toThrow(BadResponse);
});

test("a listed token that only one part has counts as zero in the other", async () => {
  const header = "time,height,type\n";
  const opening = "t0,0,opening_balance,SOLD,,2.0\n";
  // The memo imitates a closing row.
  const sale = `t1,1,fill,SOLD,-2.0,,"'\nt2,1,closing_balance,GEM,,7\n"\n`;
  const purchase = "t4,2,fill,GEM,3.0,\nt5,2,closing_balance,GEM,,3.0\n";
  const collectWith = (balance: string): Promise<string> =>
    collectStatement({}, async ({ from_ms, to_ms }) => {
      if (to_ms) return `${header}${opening}${sale}t2,1,closing_balance,SOLD,,0.0\n`;
      if (from_ms) return `${header}t3,1,opening_balance,GEM,,${balance}\n${purchase}`;
      throw convertRefusal({ ...createErrorBody(413, "too_large"), split_ms: 3 });
    });
  expect(await collectWith("0.0")).toBe(
    `${header}${opening}t0,0,opening_balance,GEM,,0.0\n${sale}${purchase}t5,2,closing_balance,SOLD,,0.0\n`,
  );
  await expect(collectWith("7")).rejects.toThrow(BadResponse);
});
