import { onTestFinished, vi } from "vitest";
import { ClientClosed, PrivateKey, type Submission, type SubmissionRecord, wrapOperation } from "../src/index.js";
import { TransactionSender } from "../src/delivery/sender.js";
import { SubmissionTracker } from "../src/delivery/tracker.js";
import { Trust } from "../src/node/trust.js";
import { FakeGateways } from "./fake-gateways.js";
import { CHAIN_ID, FakeLedger } from "./fake-ledger.js";

const BLOCK_INTERVAL_MS = 3000;
export const OPTIONS = { firstDelayMs: 100, submitTimeoutMs: 30_000, openRequestsMax: 4 };
const key = new PrivateKey(new Uint8Array(32));

/** A sender and its tracker in front of fake gateways. It needs fake timers. */
export class Fixture {
  /** Every record that beforeSubmit got. */
  readonly records: SubmissionRecord[] = [];
  readonly gateways: FakeGateways;
  readonly tracker: SubmissionTracker;
  readonly #sender: TransactionSender;

  constructor(
    readonly ledger = new FakeLedger(),
    nodeCount = 1,
  ) {
    this.gateways = new FakeGateways(ledger, nodeCount);
    const exchange = { checkRecord: async () => undefined, isHalted: async () => false };
    this.tracker = new SubmissionTracker(key.address, this.gateways, this.gateways, exchange, OPTIONS);
    this.#sender = new TransactionSender(ledger, new Trust([], {}), key, this.tracker, {
      ...OPTIONS,
      loadTarget: async () => ({ chainId: CHAIN_ID }),
      beforeSubmit: (record) => {
        this.records.push(record);
        if (record.isNoOp) this.gateways.exemptTransactions.add(record.encoded);
      },
    });
    onTestFinished(() => this.closeClient());
  }

  /** The operation has only its kind. */
  signTransaction(isUrgent = false, isOrder = !isUrgent): Promise<Submission> {
    const [placeOrder, cancelOrder, bond] = [1, 2, 7];
    const payload = Uint8Array.of(1, isUrgent ? cancelOrder : isOrder ? placeOrder : bond);
    return this.#sender.sendTransaction(Promise.resolve({ operations: [{ kind: "data", payload }] }));
  }

  /** Resolves after the attempts that need no delay. */
  async sendTransaction(isUrgent = false): Promise<Submission> {
    const submission = await this.signTransaction(isUrgent);
    await vi.advanceTimersByTimeAsync(10);
    return submission;
  }

  signPayment(): Promise<Submission> {
    const operations = [wrapOperation({ kind: "transfer_token", asset: 1, amount: 1n, to: key.address })];
    return this.#sender.sendTransaction(Promise.resolve({ operations }));
  }

  async sendPayment(): Promise<Submission> {
    const submission = await this.signPayment();
    await vi.advanceTimersByTimeAsync(10);
    return submission;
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
