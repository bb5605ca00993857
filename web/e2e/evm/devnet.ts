// "kaldera devnet --evm", and viem as the wallet. Blocks follow the clock, because an EVM timestamp rises by a second in each.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { connectWallet, TradingClient, type TradingClientOptions } from "@kaldera/client";
import { type Address, erc20Abi, parseAbi, toHex } from "viem";
import { afterAll, beforeAll, vi } from "vitest";
import { computeDigest } from "../../client/src/ledger/codec.js";
import { deriveTraderSeed, EXECUTABLE, findFreePort, WAIT_OPTIONS } from "../devnet.js";
import { createViemClient, TestWallet } from "./wallet.js";

export const CUSTODY_ABI = parseAbi(["function sendOperation(bytes operation)"]);
const BLOCKLIST_ABI = parseAbi(["function setBlocked(address account, bool value)"]);

interface Manifest {
  network_id: string;
  nodes: { api_url: string }[];
  evm: { rpc_url: string; custody: Address; coins: Record<"COIN" | "USD", Address> };
}

export class EvmDevnet {
  directory!: string;
  manifest!: Manifest;
  #seed = 0n;
  #walletCount = 0;
  #stop = async (): Promise<void> => undefined;
  readonly #clients: TradingClient[] = [];

  /** The devnet runs for the duration of the test file. */
  constructor() {
    beforeAll(() => this.#start());
    afterAll(() => this.#stop());
  }

  get nodeUrl(): string {
    return this.manifest.nodes[0].api_url;
  }

  /** Returns the wallet of the next demo trader, which has gas, coins, and tokens on the exchange. */
  takeWallet(): TestWallet {
    const key = toHex(computeDigest("ledger/secp256k1-key", "", deriveTraderSeed(this.#seed, this.#walletCount++)));
    return new TestWallet(createViemClient(key, this.manifest.evm.rpc_url));
  }

  createClient(options: Partial<TradingClientOptions>): TradingClient {
    const client = new TradingClient({ urls: [this.nodeUrl], networkId: this.manifest.network_id, ...options });
    this.#clients.push(client);
    return client;
  }

  async connectClient(provider: TestWallet, options?: Partial<TradingClientOptions>): Promise<TradingClient> {
    return this.createClient({ wallet: await connectWallet(provider), ...options });
  }

  readUsd({ viem }: TestWallet, holder: string): Promise<bigint> {
    const args = [holder as Address] as const;
    return viem.readContract({ address: this.manifest.evm.coins.USD, abi: erc20Abi, functionName: "balanceOf", args });
  }

  async setBlocked({ viem }: TestWallet, account: string, isBlocked: boolean): Promise<void> {
    const call = { abi: BLOCKLIST_ABI, functionName: "setBlocked", args: [account as Address, isBlocked] } as const;
    const hash = await viem.writeContract({ address: this.manifest.evm.coins.USD, ...call });
    await viem.waitForTransactionReceipt({ hash });
  }

  async #start(): Promise<void> {
    const directory = (this.directory = await mkdtemp(join(tmpdir(), "kaldera-evm-")));
    const readJson = async (name: string) => JSON.parse(await readFile(join(directory, name), "utf8"));
    const ports = [`--api-port=${await findFreePort()}`, `--ledger-port=${await findFreePort()}`];
    const flags = ["--evm", "--nodes=3", "--block-interval=1s", "--traffic=false", "--fork-probability=0"];
    const child = spawn(EXECUTABLE, ["devnet", `--dir=${directory}`, ...flags, ...ports], { stdio: "ignore" });
    const exit = once(child, "exit");
    this.#stop = async () => {
      for (const client of this.#clients) client.close();
      child.kill();
      await exit;
      await rm(directory, { recursive: true });
    };
    this.manifest = await vi.waitFor(() => readJson("devnet.json"), WAIT_OPTIONS);
    this.#seed = BigInt((await readJson("kaldera-network.json")).seed);
  }
}
