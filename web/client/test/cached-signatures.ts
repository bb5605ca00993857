// Import this first in a test that verifies thousands of altered receipts, which repeat the same valid headers.

import { vi } from "vitest";

vi.mock("../src/ledger/key.js", async (importOriginal) => {
  const original = await importOriginal<typeof import("../src/ledger/key.js")>();
  const results = new Map<string, boolean>();
  const verifySignature: typeof original.verifySignature = (...fields) => {
    const cacheKey = Buffer.concat(fields).toString("hex");
    const isValid = results.get(cacheKey) ?? original.verifySignature(...fields);
    results.set(cacheKey, isValid);
    return isValid;
  };
  return { ...original, verifySignature };
});
