import { decodeKeyFile, KEY_FILE_BYTES_MAX, type PrivateKey } from "@kaldera/client";
import { hex } from "@scure/base";
import { downloadFile } from "../download";

export function downloadKeyFile(key: PrivateKey): void {
  const name = formatKeyFileName(key, key.isSuccessor ? hex.encode(key.publicKey) : undefined);
  downloadFile(name, "application/json", key.encodeKeyFile());
}

/** The name tells a trade-only key, which may be shared with a bot, from the key that controls the funds. */
export function formatKeyFileName(
  { address, account }: { address: string; account?: string },
  successorKey?: string,
): string {
  const suffix = address.slice(-6);
  const name = account ? `trade-only-key-${suffix}-for-${account.slice(-6)}` : `key-${suffix}`;
  // The keys of one account have the same address, and a new file must not overwrite an earlier one.
  return `kaldera-${name}${successorKey ? `-${successorKey.slice(0, 8)}` : ""}.json`;
}

export async function readKeyFile(file: File): Promise<PrivateKey> {
  if (file.size > KEY_FILE_BYTES_MAX) {
    throw new Error(`the file has ${file.size} bytes, but a key file has at most ${KEY_FILE_BYTES_MAX}`);
  }
  return decodeKeyFile(await file.text());
}
