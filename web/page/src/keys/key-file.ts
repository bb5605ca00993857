import { decodeKeyFile, KEY_FILE_BYTES_MAX, type PrivateKey } from "@kaldera/client";

const OBJECT_URL_LIFETIME_MS = 60_000;

export function downloadKeyFile(key: PrivateKey): void {
  const link = document.createElement("a");
  link.href = URL.createObjectURL(new Blob([key.encodeKeyFile()], { type: "application/json" }));
  link.download = `kaldera-key-${key.address.slice(-6)}.json`;
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), OBJECT_URL_LIFETIME_MS);
}

export async function readKeyFile(file: File): Promise<PrivateKey> {
  if (file.size > KEY_FILE_BYTES_MAX) {
    throw new Error(`the file has ${file.size} bytes, but a key file has at most ${KEY_FILE_BYTES_MAX}`);
  }
  return decodeKeyFile(await file.text());
}
