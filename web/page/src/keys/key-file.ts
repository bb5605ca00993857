import { decodeKeyFile, KEY_FILE_BYTES_MAX, type PrivateKey } from "@kaldera/client";
import { hex } from "@scure/base";
import { downloadFile } from "../download";

/** The name tells a trade-only key, which may be shared with a bot, from the key that controls the funds. */
export function downloadKeyFile(key: PrivateKey): void {
  const suffix = key.address.slice(-6);
  const name = key.account ? `trade-only-key-${suffix}-for-${key.account.slice(-6)}` : `key-${suffix}`;
  // The keys of one account have the same address, and a new file must not overwrite an earlier one.
  const version = key.isSuccessor ? `-${hex.encode(key.publicKey).slice(0, 8)}` : "";
  downloadFile(`kaldera-${name}${version}.json`, "application/json", key.encodeKeyFile());
}

export async function readKeyFile(file: File): Promise<PrivateKey> {
  if (file.size > KEY_FILE_BYTES_MAX) {
    throw new Error(`the file has ${file.size} bytes, but a key file has at most ${KEY_FILE_BYTES_MAX}`);
  }
  return decodeKeyFile(await file.text());
}
