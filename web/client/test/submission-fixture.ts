import { onTestFinished, vi } from "vitest";
import { ClientClosed, PrivateKey, type Submission, type SubmissionRecord, wrapOperation } from "../src/index.js";
import { TransactionSender } from "../src/node/sender.js";
import { SubmissionTracker } from "../src/node/tracker.js";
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
    this.tracker = new SubmissionTracker(this.gateways, OPTIONS);
    this.#sender = new TransactionSender(ledger, key, this.tracker, {
      ...OPTIONS,
      loadTarget: async () => ({ chainId: CHAIN_ID }),
      beforeSubmit: (record) => {
        this.records.push(record);
        if (record.isNoOp) this.gateways.exemptTransactions.add(record.encoded);
      },
    });
    onTestFinished(() => this.closeClient());
  }

  /** Every call signs the same operation. */
  signTransaction(isUrgent = false, isOrder = !isUrgent): Promise<Submission> {
    const operations = [{ kind: "data" as const, payload: Uint8Array.of(1) }];
    return this.#sender.sendTransaction(Promise.resolve({ chainId: CHAIN_ID, lane: 1, operations, isUrgent, isOrder }));
  }

  /** Resolves after the attempts that need no delay. */
  async sendTransaction(isUrgent = false): Promise<Submission> {
    const submission = await this.signTransaction(isUrgent);
    await vi.advanceTimersByTimeAsync(10);
    return submission;
  }

  signPayment(): Promise<Submission> {
    const operations = [wrapOperation({ kind: "transfer_token", asset: 1, amount: 1n, to: key.address })];
    return this.#sender.sendTransaction(Promise.resolve({ chainId: CHAIN_ID, lane: 1, operations }));
  }

  async sendPayment(): Promise<Submission> {
    const submission = await this.signPayment();
    await vi.advanceTimersByTimeAsync(10);
    return submission;
  }

  resumeRecord(record: SubmissionRecord, options?: { isUrgent: boolean }): Submission {
    return this.#sender.trackRecord(record, options);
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
