import { type ChildProcess, execFile, spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import {
  buildOrder,
  generateKey,
  type Operation,
  type OrderArguments,
  parseAddress,
  PrivateKey,
  TradingClient,
  type TradingClientOptions,
  type wire,
  wrapOperation,
} from "@kaldera/client";
import { afterAll, beforeAll, expect, vi } from "vitest";
import { computeDigest, encodeBytes, encodeUint } from "../client/src/ledger/codec.js";
import { computeTransactionId, KIND_DATA } from "../client/src/ledger/transaction.js";
import { LANE_DATA } from "../client/src/protocol/operation.js";

export const EXECUTABLE = join(import.meta.dirname, "../../bin/kaldera");

/** With four nodes, the threshold survives the loss of one. */
export const SIGNER_COUNT = 4;
/** The timeout only guards against a hang. */
export const WAIT_OPTIONS = { timeout: 60_000, interval: 100 };

interface Manifest {
  ledger_url: string;
  ledger_pid: number;
  custody_address: string;
  network_id: string;
  nodes: { api_url: string; pid: number; directory: string }[];
}

/** Runs the kaldera command with --json and returns its output. */
export async function runCommand(...commandArguments: string[]): Promise<Record<string, unknown>> {
  return JSON.parse((await promisify(execFile)(EXECUTABLE, [...commandArguments, "--json"])).stdout);
}

/** Returns count asks of 10 tokens, one tick apart. */
export function buildAsks(symbol: string, count: number, lowestPrice: number): OrderArguments[] {
  return Array.from({ length: count }, (_, index) => ({
    symbol,
    type: "limit",
    side: "sell",
    amount: "10",
    price: (lowestPrice + index / 1000).toFixed(3),
  }));
}

/** Returns a devnet that runs for the duration of the test file. */
export function registerDevnet(nodeCount = SIGNER_COUNT): Devnet {
  const devnet = new Devnet();
  beforeAll(() => devnet.startProcesses(nodeCount));
  afterAll(() => devnet.stopProcesses());
  return devnet;
}

/** The real processes of "kaldera devnet", with a ledger that produces a block only when a test asks. */
export class Devnet {
  directory!: string;
  manifest!: Manifest;
  readonly #children: { child: ChildProcess; exit: Promise<unknown> }[] = [];
  readonly #clients: TradingClient[] = [];
  #seed = 0n;

  /** The URL of node 0. */
  get nodeUrl(): string {
    return this.manifest.nodes[0].api_url;
  }

  async startProcesses(nodeCount: number): Promise<void> {
    this.directory = await mkdtemp(join(tmpdir(), "kaldera-e2e-"));
    const readJson = async (name: string) => JSON.parse(await readFile(join(this.directory, name), "utf8"));
    const ports = [`--api-port=${await findFreePort()}`, `--ledger-port=${await findFreePort()}`];
    this.#spawnCommand("devnet", `--nodes=${nodeCount}`, `--dir=${this.directory}`, "--traffic=false", ...ports);
    this.manifest = await vi.waitFor(() => readJson("devnet.json"), WAIT_OPTIONS);
    this.#seed = BigInt((await readJson("kaldera-network.json")).seed);
    await this.killLedger();
    await this.startLedger();
    for (const { api_url: url } of this.manifest.nodes) await this.stepUntil(() => isReachable(`${url}/readyz`));
  }

  async stopProcesses(): Promise<void> {
    for (const client of this.#clients) client.close();
    for (const { child } of this.#children) child.kill();
    await Promise.all(this.#children.map(({ exit }) => exit));
    await rm(this.directory, { recursive: true });
  }

  killLedger(): Promise<void> {
    return killServer(this.manifest.ledger_pid, `${this.manifest.ledger_url}/v1/info`);
  }

  async startLedger(): Promise<void> {
    const flags = [`--dir=${join(this.directory, "ledger")}`, `--listen=${new URL(this.manifest.ledger_url).host}`];
    // A gap of 15 s, as while browsers start on a busy machine, would count as a halt and pause matching.
    this.manifest.ledger_pid = this.#spawnCommand("ledger", "run", "--manual", "--step-gap-max=14s", ...flags);
    await vi.waitUntil(() => isReachable(`${this.manifest.ledger_url}/v1/info`), WAIT_OPTIONS);
  }

  killNode(index: number): Promise<void> {
    return killServer(this.manifest.nodes[index].pid, `${this.manifest.nodes[index].api_url}/v1/status`);
  }

  startNode(index: number): void {
    const node = this.manifest.nodes[index];
    node.pid = this.#spawnCommand("node", "run", `--dir=${node.directory}`);
  }

  /** Returns the URL of a new gateway once it is live. */
  async startGateway(): Promise<string> {
    const host = `127.0.0.1:${await findFreePort()}`;
    const paths = [`--dir=${join(this.directory, host)}`, `--genesis=${join(this.directory, "genesis.json")}`];
    this.#spawnCommand("gateway", ...paths, `--ledger=${this.manifest.ledger_url}`, `--listen=${host}`);
    await vi.waitUntil(() => isReachable(`http://${host}/readyz/api`), WAIT_OPTIONS);
    return `http://${host}`;
  }

  /** Produces a block with a timestamp of at least timestampMsMin, and waits until every live node has applied it. */
  async produceBlock(timestampMsMin = 0): Promise<void> {
    await this.#callAdmin(`step?timestamp_ms_min=${timestampMsMin}`, {});
    await this.#waitForNodes();
  }

  async produceBlocks(count: number): Promise<void> {
    for (let index = 0; index < count; index++) await this.produceBlock();
  }

  /** Replaces the top depth blocks. The ledger drops a random share of their transactions. */
  async forkChain(depth: number): Promise<void> {
    await this.#callAdmin("fork", { depth, mode: "drop" });
    await this.#waitForNodes();
  }

  /**
   * The next depth blocks grow two branches, which the ledger assigns to its block streams in turn. Signers change to
   * the lower branch through their peers, and a gateway keeps its own. The block after them replaces the lower branch.
   */
  startSplit(depth: number): Promise<void> {
    return this.#callAdmin("split", { depth });
  }

  /** While an address is held, the ledger includes none of its transactions. */
  setHold(address: string, isHeld: boolean): Promise<void> {
    return this.#callAdmin("hold", { address, is_held: isHeld });
  }

  /** Produces blocks until isSatisfied returns true. */
  async stepUntil(isSatisfied: () => boolean | Promise<boolean>): Promise<void> {
    await vi.waitUntil(async () => (await isSatisfied()) || this.produceBlock(), WAIT_OPTIONS);
  }

  /** Produces blocks until promise settles, and returns its result. */
  async stepUntilSettled<T>(promise: Promise<T>): Promise<T> {
    let isSettled = false;
    void Promise.allSettled([promise]).then(() => (isSettled = true));
    await this.stepUntil(() => isSettled);
    return promise;
  }

  createClient(signer: PrivateKey, account?: string, options?: Partial<TradingClientOptions>): TradingClient {
    const urls = this.manifest.nodes.map((node) => node.api_url);
    const client = new TradingClient({
      urls,
      signer,
      account,
      networkId: this.manifest.network_id,
      pollIntervalMs: 20,
      ...options,
    });
    this.#clients.push(client);
    return client;
  }

  /** Resolves once the ledger has admitted the order, without producing a block. */
  async submitOrder(client: TradingClient, symbol: string, request: Parameters<typeof buildOrder>[1]): Promise<void> {
    const order = buildOrder((await client.loadNetwork()).catalog.getMarket(symbol), request);
    const submission = await client.submitOperations({ kind: "place_order", order });
    await submission.waitForValue(() => submission.progress.stage === "mempool" || undefined);
  }

  /** Submits operation in a transaction that is valid only in descendants of the ledger's head. */
  async submitAnchoredOperation(key: PrivateKey, operation: Operation): Promise<void> {
    const { api } = this.createClient(key);
    const { chain_id: chainId, head } = await (await fetch(`${this.manifest.ledger_url}/v1/info`)).json();
    const account = await api.getLedgerAccount(key.address, { fresh: true });
    const { payload } = wrapOperation(operation) as { payload: Uint8Array };
    const [expiryHeight, hasAnchor, operationCount, formatVersion, signatureCount] = [0, 1, 1, 1, 1];
    const sequence = account.pending_sequences[LANE_DATA];
    const body = Buffer.concat([
      parseAddress(key.address),
      ...[LANE_DATA, sequence, account.authority_version, expiryHeight, hasAnchor, head.height].map(encodeUint),
      Buffer.from(head.hash, "hex"),
      Uint8Array.of(operationCount, KIND_DATA),
      encodeBytes(payload),
    ]);
    const signature = await key.signDigest(computeTransactionId(chainId, body));
    const parts = [encodeUint(formatVersion), encodeBytes(chainId), body, encodeUint(signatureCount), key.publicKey];
    const { results } = await api.submitTransactions([Buffer.concat([...parts, signature]).toString("base64")]);
    expect(results).toMatchObject([{ code: "accepted" }]);
  }

  /** Returns the key of a trader to whom genesis allocates coins and tokens, as workload.DeriveKey does. */
  deriveTraderKey(index: number): PrivateKey {
    return new PrivateKey(deriveTraderSeed(this.#seed, index));
  }

  /** Returns a new account with 100 COIN on the exchange and 900 COIN in its ledger wallet. */
  async createFundedAccount(): Promise<{ key: PrivateKey; client: TradingClient }> {
    const key = generateKey();
    const client = this.createClient(key);
    await client.api.requestFunds(key.address);
    await this.produceBlock();
    await this.stepUntilSettled(
      client.deposit("COIN", "100", null, { allowStalled: true }).then(() => client.waitUntilFinal()),
    );
    return { key, client };
  }

  async #waitForNodes(): Promise<void> {
    const { head } = await (await fetch(`${this.manifest.ledger_url}/v1/info`)).json();
    const isBehind = async (url: string): Promise<boolean> => {
      const status: wire.Status | undefined = await fetch(`${url}/v1/status`)
        .then((response) => response.json())
        .catch(() => undefined);
      return status?.state === "live" && status.height < head.height;
    };
    for (const { api_url: url } of this.manifest.nodes) {
      await vi.waitUntil(async () => !(await isBehind(url)), { ...WAIT_OPTIONS, interval: 10 });
    }
  }

  async #callAdmin(action: string, body: object): Promise<void> {
    const request = { method: "POST", headers: { "Content-Type": "application/json" }, body: JSON.stringify(body) };
    const response = await fetch(`${this.manifest.ledger_url}/v1/admin/${action}`, request);
    expect(response.status, await response.text()).toBe(200);
  }

  #spawnCommand(...commandArguments: string[]): number {
    const child = spawn(EXECUTABLE, commandArguments, { stdio: "ignore" });
    if (child.pid === undefined) throw new Error(`cannot start ${EXECUTABLE}; run "make build"`);
    this.#children.push({ child, exit: once(child, "exit") });
    return child.pid;
  }
}

export function deriveTraderSeed(networkSeed: bigint, index: number): Uint8Array {
  const role = new TextEncoder().encode("trader");
  return computeDigest("kaldera/test-key", "", encodeUint(networkSeed), role, encodeUint(index));
}

/** Returns a port below the ephemeral range, so that no connection takes it while its server restarts. */
export async function findFreePort(): Promise<number> {
  return vi.waitFor(async () => {
    const port = randomInt(20_000, 32_000);
    const server = createServer().listen(port, "127.0.0.1");
    await once(server, "listening");
    await once(server.close(), "close");
    return port;
  }, WAIT_OPTIONS);
}

async function killServer(pid: number, url: string): Promise<void> {
  process.kill(pid, "SIGKILL");
  await vi.waitUntil(async () => !(await isReachable(url)), WAIT_OPTIONS);
}

export function isReachable(url: string): Promise<boolean> {
  return fetch(url).then(
    (response) => response.ok,
    () => false,
  );
}
