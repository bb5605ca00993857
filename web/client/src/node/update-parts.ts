import type * as wire from "../wire/index.js";

/** Equals StreamUpdatePartsMax of the Go package api. */
const PARTS_MAX = 8192;
const ACCOUNT_LISTS = ["orders", "fills", "deposits", "token_transfers", "payouts", "rejections"] as const;

/** Joins the parts of a large update on one connection. No other message separates them. */
export class UpdateAssembler {
  #parts: wire.StreamMessage[] = [];

  /** Returns the whole message that message ends, "incomplete" if more parts follow, or "invalid". */
  addMessage(message: wire.StreamMessage): wire.StreamMessage | "incomplete" | "invalid" {
    const [first] = this.#parts;
    if (!first && !message.continues) return message;
    const isPart =
      message.type === "update" && (!first || (message.topic === first.topic && message.height === first.height));
    if (!isPart || this.#parts.push(message) > PARTS_MAX) return "invalid";
    if (message.continues) return "incomplete";
    const parts = this.#parts.splice(0);
    if (!message.account) return { ...message, trades: parts.flatMap(({ trades = [] }) => trades) };
    const lists = ACCOUNT_LISTS.map(
      (name) => [name, parts.flatMap<unknown>(({ account }) => account?.[name] ?? [])] as const,
    );
    return { ...message, account: Object.fromEntries(lists.filter(([, records]) => records.length > 0)) };
  }
}
