import type { VNode } from "preact";
import { Field } from "../components/Field";
import { abbreviateId } from "../format";
import { PASSPHRASE_LENGTH_MIN } from "./vault";

export function PassphraseField({ address }: { address: string }): VNode {
  return (
    <Field
      label="Passphrase"
      name="passphrase"
      type="password"
      autocomplete="current-password"
      hint={`For ${abbreviateId(address)}`}
      required
      autofocus
    />
  );
}

export function NewPassphraseFields(): VNode {
  return (
    <>
      <Field
        label="Passphrase"
        name="passphrase"
        type="password"
        autocomplete="new-password"
        required
        hint={`At least ${PASSPHRASE_LENGTH_MIN} characters. It encrypts the copy in this browser.`}
      />
      <Field label="Repeat passphrase" name="confirmation" type="password" autocomplete="new-password" required />
    </>
  );
}

/** Returns the value of NewPassphraseFields. */
export function readNewPassphrase(fields: FormData): string {
  if (fields.get("passphrase") !== fields.get("confirmation")) throw new Error("the two passphrases differ");
  return fields.get("passphrase") as string;
}
