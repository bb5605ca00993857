import type { VNode } from "preact";
import { usePortfolio } from "../account/portfolio";
import { Notice } from "../components/Notice";
import { FutureBlock, LookupLink } from "../components/Text";
import { findGrant } from "./signing";

/** Says for which account the selected trade-only key trades, and whether its grant still holds. */
export function TradeKeyNotice({ keyAddress, account }: { keyAddress: string; account: string }): VNode | null {
  const controls = usePortfolio(account).data;
  if (!controls) return null;
  const grant = findGrant(controls, keyAddress);
  if (!grant) {
    return (
      <Notice tone="negative">
        <strong>This key can no longer trade</strong> for <LookupLink id={account} />. Its grant has expired or was
        revoked. The account’s open orders stay active.
      </Notice>
    );
  }
  return (
    <Notice tone="neutral">
      <strong>Trade-only key.</strong> It places and cancels orders for <LookupLink id={account} /> until{" "}
      <FutureBlock height={grant.expiry_height} timeMs={grant.expiry_time_ms} />.
    </Notice>
  );
}
