import { onTestFinished, vi } from "vitest";
import {
  ClientClosed,
  type Operation,
  PrivateKey,
  type Submission,
  type SubmissionRecord,
  wrapOperation,
} from "../src/index.js";
import { TransactionSender } from "../src/delivery/sender.js";
import { SubmissionTracker } from "../src/delivery/tracker.js";
import type { LedgerOperation } from "../src/ledger/transaction.js";
import { waitForDelay } from "../src/node/retry.js";
import { Trust } from "../src/node/trust.js";
import { FakeGateways, OPEN_REQUESTS_MAX } from "./fake-gateways.js";
import { CHAIN_ID, FakeLedger } from "./fake-ledger.js";

const BLOCK_INTERVAL_MS = 3000;
export const OPTIONS = {
  firstDelayMs: 100,
  submitTimeoutMs: 30_000,
  creditTimeoutMs: 10_000,
  openRequestsMax: OPEN_REQUESTS_MAX,
};
const CUSTODY_ADDRESS = new PrivateKey(new Uint8Array(32).fill(1)).address;
const key = new PrivateKey(new Uint8Array(32));

async function advanceUntilSent(signing: Promise<Submission>): Promise<Submission> {
  let isSettled = false;
  void Promise.allSettled([signing]).then(() => (isSettled = true));
  for (await vi.advanceTimersByTimeAsync(0); !isSettled;) await vi.advanceTimersByTimeAsync(10);
  await vi.advanceTimersByTimeAsync(10);
  return signing;
}

/** A sender and its tracker in front of fake gateways. It needs fake timers. */
export class Fixture {
  /** Every record that beforeSubmit got. */
  readonly records: SubmissionRecord[] = [];
  signatureDelayMs = 0;
  readonly exchange = { checkRecord: async () => undefined, isHalted: async () => false };
  readonly gateways: FakeGateways;
  readonly tracker: SubmissionTracker;
  readonly #sender: TransactionSender;

  constructor(
    readonly ledger = new FakeLedger(),
    nodeCount = 1,
    chainId = CHAIN_ID,
  ) {
    this.gateways = new FakeGateways(ledger, nodeCount);
    this.tracker = new SubmissionTracker(key.address, this.gateways, this.gateways, this.exchange, OPTIONS);
    this.#sender = new TransactionSender(ledger, new Trust([], {}), key, this.tracker, {
      ...OPTIONS,
      loadTarget: async () => ({ chainId, custodyAddress: CUSTODY_ADDRESS }),
      beforeSubmit: async (record) => {
        if (this.signatureDelayMs) await waitForDelay(this.signatureDelayMs);
        this.records.push(record);
        if (record.isNoOp) this.gateways.exemptTransactions.add(record.encoded);
      },
    });
    onTestFinished(() => this.closeClient());
  }

  /** The operation has only its kind, an id and a market. */
  signTransaction(isUrgent = false, isOrder = !isUrgent): Promise<Submission> {
    const [placeOrder, cancelOrder, bond] = [1, 2, 7];
    const payload = Uint8Array.of(1, isUrgent ? cancelOrder : isOrder ? placeOrder : bond, 1, 0);
    return this.#sender.sendTransaction(Promise.resolve({ operations: [{ kind: "data", payload }] }));
  }

  /** Resolves after the signature, and the attempts that need no delay. */
  sendTransaction(isUrgent = false): Promise<Submission> {
    return advanceUntilSent(this.signTransaction(isUrgent));
  }

  signOperation(operation: Operation): Promise<Submission> {
    return this.signLedgerOperation(wrapOperation(operation));
  }

  signLedgerOperation(operation: LedgerOperation): Promise<Submission> {
    return this.#sender.sendTransaction(Promise.resolve({ operations: [operation] }));
  }

  signPayment(): Promise<Submission> {
    return this.signOperation({ kind: "transfer_token", asset: 1, amount: 1n, to: key.address });
  }

  sendPayment(): Promise<Submission> {
    return advanceUntilSent(this.signPayment());
  }

  resumeRecord(record: SubmissionRecord): Submission {
    return this.tracker.trackRecord(record);
  }

  async advanceBlocks(count: number): Promise<void> {
    for (let index = 0; index < count; index++) {
      await vi.advanceTimersByTimeAsync(BLOCK_INTERVAL_MS / 2);
      this.ledger.produceBlocks(1);
      await vi.advanceTimersByTimeAsync(BLOCK_INTERVAL_MS / 2);
    }
  }

  closeClient(): void {
    this.gateways.closeController.abort(new ClientClosed("closed"));
  }
}
