import type { MarketRules } from "@kaldera/client";
import type { VNode } from "preact";
import { Notice } from "../components/Notice";
import { FutureBlock } from "../components/Text";

/** The badge of a market that takes no orders, and why a form refuses one. */
export const CLOSED_MARKET_TEXTS = {
  halted: ["Halted", "This market is halted"],
  scheduled: ["Opens soon", "This market has not opened yet"],
  delisted: ["Delisted", "This market is delisted"],
} as const;

export function describeMarketRefusal({ status }: MarketRules): string | undefined {
  return status === "open" ? undefined : CLOSED_MARKET_TEXTS[status][1];
}

/** Says why market takes no orders, and when a vote will open or close it. */
export function MarketNotices({ market }: { market: MarketRules }): VNode {
  const { symbol, status, token, openingHeight = 0, delistingHeight } = market;
  return (
    <>
      {status === "halted" && (
        <Notice tone="negative">
          <strong>The operators have halted {symbol}.</strong> No order can be placed or filled. You can still cancel.
        </Notice>
      )}
      {status === "scheduled" && (
        <Notice tone="neutral">
          <strong>The operators have listed {symbol}.</strong> It opens at <FutureBlock height={openingHeight} />.
        </Notice>
      )}
      {status === "delisted" && (
        <Notice tone="negative">
          <strong>The operators have delisted {symbol}.</strong> Its orders were closed, and their funds returned to the
          balances. You keep your {token.symbol}, and can send it.
        </Notice>
      )}
      {status !== "delisted" && delistingHeight && (
        <Notice tone="warning">
          <strong>The operators have voted to delist {symbol}.</strong> Its orders close at{" "}
          <FutureBlock height={delistingHeight} />.
        </Notice>
      )}
    </>
  );
}
