import { decodeKeyFile, KEY_FILE_BYTES_MAX, type PrivateKey } from "@kaldera/client";
import { downloadFile } from "../download";

export function downloadKeyFile(key: PrivateKey): void {
  downloadFile(`kaldera-key-${key.address.slice(-6)}.json`, "application/json", key.encodeKeyFile());
}

export async function readKeyFile(file: File): Promise<PrivateKey> {
  if (file.size > KEY_FILE_BYTES_MAX) {
    throw new Error(`the file has ${file.size} bytes, but a key file has at most ${KEY_FILE_BYTES_MAX}`);
  }
  return decodeKeyFile(await file.text());
}
