import type { EvmProvider } from "@kaldera/client";
import { type Address, createWalletClient, type Hex, http, publicActions } from "viem";
import { privateKeyToAccount } from "viem/accounts";
import { localhost } from "viem/chains";

interface RpcRequest {
  method: string;
  params?: unknown[];
}

export function createViemClient(key: Hex, url: string) {
  const options = { account: privateKeyToAccount(key), chain: localhost, transport: http(url), pollingInterval: 200 };
  return createWalletClient(options).extend(publicActions);
}

/** The EIP-1193 provider of a browser wallet, whose user confirms everything unless a test intercepts it. */
export class TestWallet implements EvmProvider {
  /** The methods that would have prompted the user. */
  readonly prompts: string[] = [];
  /** May answer a request in place of the wallet, or throw. */
  intercept: (request: RpcRequest) => unknown = () => undefined;

  constructor(readonly viem: ReturnType<typeof createViemClient>) {}

  get address(): Address {
    return this.viem.account.address;
  }

  async request(request: RpcRequest): Promise<unknown> {
    const { method, params = [] } = request;
    if (["eth_requestAccounts", "eth_sendTransaction"].includes(method)) this.prompts.push(method);
    const answer = await this.intercept(request);
    if (answer !== undefined) return answer;
    if (method.endsWith("ccounts")) return [this.address.toLowerCase()];
    if (method !== "eth_sendTransaction") return this.viem.request(request as never);
    const { to, data, gas } = params[0] as { to: Address; data: Hex; gas: Hex };
    return this.viem.sendTransaction({ to, data, gas: BigInt(gas) });
  }
}
