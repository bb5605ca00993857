import { BadRequest, normalizeAddress, parseAddress, parseOrderId } from "@kaldera/client";

export type LookupQuery =
  | { kind: "transaction" | "payout"; id: string; payoutId?: string }
  | { kind: "order"; owner: string; id: string }
  | { kind: "account"; address: string };

/** Classifies text by its syntax. An order id without an address belongs to defaultOwner. */
export function parseLookupQuery(text: string, defaultOwner: string | undefined): LookupQuery {
  const query = text.toLowerCase();
  const [, transactionId, payoutId] = /^([0-9a-f]{64})(?:\/([0-9a-f]{32}))?$/.exec(query) ?? [];
  if (transactionId) return { kind: "transaction", id: transactionId, payoutId };
  // The memo of a payment names its payout, and may end with the sender's own text.
  const [, id = query] = /^kaldera:\w+:([0-9a-f]{32})(?:\s|$)/.exec(query) ?? [];
  if (/^[0-9a-f]{32}$/.test(id)) return { kind: "payout", id };
  if (/^\d{1,20}$/.test(query)) {
    if (!defaultOwner) throw new BadRequest(`an order id needs its owner: enter ADDRESS/${query}`);
    return parseLookupQuery(`${defaultOwner}/${query}`, undefined);
  }
  const [, address, orderId] = /^((?:kal1|0x)\w*)(?:\/(\d+))?$/.exec(text.startsWith("0x") ? text : query) ?? [];
  if (!address) {
    throw new BadRequest(
      "expected a transaction id (64 hexadecimal digits), a payout id (32), an order id or an address",
    );
  }
  parseAddress(address);
  return orderId
    ? { kind: "order", owner: normalizeAddress(address), id: parseOrderId(orderId).toString() }
    : { kind: "account", address: normalizeAddress(address) };
}
