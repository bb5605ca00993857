import type { wire } from "@kaldera/client";
import type { VNode } from "preact";
import { Notice } from "../components/Notice";
import { LookupLink } from "../components/Text";
import { formatInteger } from "../format";

export function TheftNotice({ theft }: { theft: wire.Theft }): VNode {
  return (
    <Notice tone="negative">
      <strong>
        Theft from custody in block {formatInteger(theft.height)}
        {!theft.final && ", not yet final"}.
      </strong>{" "}
      The exchange never requested transaction <LookupLink id={theft.transaction_id} />. It was signed by{" "}
      {theft.signers?.map((owner, index) => [index > 0 && ", ", <LookupLink key={owner} id={owner} />])}.{" "}
      <a href="#/custody">Custody</a> shows what is missing.
    </Notice>
  );
}
