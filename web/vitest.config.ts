import { availableParallelism } from "node:os";
import { defaultServerConditions } from "vite";
import { defineConfig } from "vitest/config";

const DEVNET_COUNT_MAX = 8;
/** Each file runs a devnet. The timeouts only guard against a hang. */
const DEVNET_OPTIONS = {
  maxWorkers: Math.min(availableParallelism(), DEVNET_COUNT_MAX),
  sequence: { groupOrder: 1 },
  testTimeout: 180_000,
  hookTimeout: 180_000,
  expect: { poll: { timeout: 60_000, interval: 50 } },
};

export default defineConfig({
  ssr: { resolve: { conditions: ["kaldera-source", ...defaultServerConditions] } },
  test: {
    projects: [
      // The timeout only guards against a hang. On a busy machine, a property test computes for over 20 s.
      {
        extends: true,
        test: { name: "unit", include: ["{client,page}/test/*.test.ts"], pool: "threads", testTimeout: 180_000 },
      },
      { extends: true, test: { name: "bench", include: ["e2e/*.bench.ts"], testTimeout: 600_000 } },
      { extends: true, test: { name: "e2e", include: ["e2e/*.test.ts"], ...DEVNET_OPTIONS } },
      // These tests mostly wait for blocks.
      { extends: true, test: { name: "evm", include: ["e2e/evm/*.test.ts"], ...DEVNET_OPTIONS, maxConcurrency: 16 } },
    ],
  },
});
