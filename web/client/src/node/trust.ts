import { base64 } from "@scure/base";
import { BadRequest, InvalidProof } from "../errors.js";
import type { EvmNetwork } from "../evm/contract.js";
import { EvmEndpoint, type EvmProvider } from "../evm/endpoint.js";
import { isEvmChainId, normalizeAddress } from "../ledger/address.js";
import type { Genesis } from "../proof/genesis.js";
import { supersedesHandovers } from "../proof/handovers.js";
import { decodeSignedHeader, type Header, listClaimedHandovers } from "../proof/header.js";
import { computeNetworkId, type NetworkDescriptor, openNetwork } from "../proof/network.js";
import type * as wire from "../wire/index.js";

/** A node could replay any older header. */
const HEAD_AGE_MS_MAX = 300_000;

export interface TrustOptions {
  /** The id that the venue has published. Payments need it, unless every node is on loopback or serves the page. */
  networkId?: string;
  /** Treats the nodes as your own: they supply the network id, and their word replaces a receipt that cannot exist. */
  trustNodes?: boolean;
  /** If set, a node that reports another custody address is refused. */
  custodyAddress?: string;
  /** On an EVM chain, the provider or the JSON-RPC URL through which proofs are checked. The default is the wallet's provider. */
  evmProvider?: EvmProvider | string;
  /**
   * Keeps the handovers of the ledger's producer key, so that no node can hide them after a restart. The default is
   * the localStorage of a page.
   */
  handoverStorage?: HandoverStorage;
}

export interface HandoverStorage {
  getItem(name: string): string | null | undefined;
  setItem(name: string, value: string): void;
}

/** What the client knows of its network without believing a remote node. */
export class Trust {
  /** Set by loadNetwork, unless the node's release has no network id. */
  network: NetworkDescriptor | undefined;
  /** What loadNetwork got. It is one node's word, so it identifies the exchange only if no option does. */
  reportedNetwork: wire.Network | undefined;
  /** The last rules version that a node has reported, and when. With the highest, one false claim would last. */
  reportedRules = { version: 0, timeMs: 0 };
  readonly trustsNodes: boolean;
  readonly evmEndpoint: EvmEndpoint | undefined;
  readonly #networkId: string | undefined;
  readonly #custodyAddress: string | undefined;
  /** By URL, the last signed header. It is verified only when it is needed, which takes milliseconds. */
  readonly #unverifiedHeads = new Map<string, { encoded: string; receiptTimeMs: number }>();
  #head: Header | undefined;
  /** The value of performance.now() at the receipt of #head. */
  #headReceiptTimeMs = 0;
  readonly #handoverStorage: HandoverStorage | undefined;
  /** The signed header that shows the most final handovers. */
  #handoverProof: string | undefined;
  /** The id with the first producer key, which nodes report also if networkId names a later key. */
  #firstNetworkId: string | undefined;

  constructor(
    urls: readonly string[],
    { networkId, trustNodes, custodyAddress, handoverStorage, evmProvider }: TrustOptions,
  ) {
    this.#handoverStorage = handoverStorage;
    this.#networkId = networkId?.toString().toLowerCase();
    if (!/^[0-9a-f]{64}$/.test(this.#networkId ?? "0".repeat(64))) {
      throw new BadRequest("networkId is invalid, expected 64 hexadecimal digits");
    }
    this.#custodyAddress = custodyAddress && normalizeAddress(custodyAddress);
    this.evmEndpoint = evmProvider === undefined ? undefined : new EvmEndpoint(evmProvider);
    this.trustsNodes = trustNodes ?? (!this.#networkId && urls.every(isLocalUrl));
  }

  /** Whether the options name a network, against which each node must be checked. */
  get isPinned(): boolean {
    return (this.#networkId ?? this.#custodyAddress) !== undefined;
  }

  /** Whether a listed token or market counts only once a receipt proves it. */
  get needsListingReceipts(): boolean {
    return this.#networkId !== undefined && !this.trustsNodes;
  }

  /** Returns the descriptor in a node's response. It throws InvalidProof if that contradicts the options. */
  checkNetwork({
    chain_id,
    network_id,
    descriptor,
    custody_address,
    signed_head,
  }: wire.Network): NetworkDescriptor | undefined {
    const networkId = this.#networkId ?? network_id;
    const network = networkId ? openNetwork(networkId, descriptor, signed_head) : undefined;
    if (!network && isEvmChainId(chain_id)) throw new InvalidProof("it reports an EVM chain, but no network id");
    const actual = network?.custodyAddress ?? custody_address;
    if (actual === (this.#custodyAddress ?? actual)) return network;
    throw new InvalidProof(`it reports custody address ${actual}, expected ${this.#custodyAddress}`);
  }

  /** Sets network from a node's response, with the stored handovers and those in that response. */
  loadNetwork(reported: wire.Network): NetworkDescriptor | undefined {
    const network = this.checkNetwork(reported);
    this.reportedNetwork = reported;
    this.recordRulesVersion(Number(reported.parameters?.rules_version));
    if (!network) return undefined;
    const name = formatStorageName(this.#networkId ?? reported.network_id);
    network.handoverMemory = {
      final: this.network?.chainId === network.chainId ? this.network.handoverMemory.final : [],
      onFinal: (signedHeader) => {
        this.#handoverProof = signedHeader;
        this.#accessStorage((storage) => {
          storage.setItem(name, signedHeader);
        });
      },
    };
    [this.network, this.#firstNetworkId] = [network, computeNetworkId(base64.decode(reported.descriptor))];
    this.#learnHandovers(this.#accessStorage((storage) => storage.getItem(name)));
    this.#learnHandovers(reported.signed_head);
    return network;
  }

  #accessStorage<T>(access: (storage: HandoverStorage) => T): T | undefined {
    try {
      const storage = this.#handoverStorage ?? ("document" in globalThis ? localStorage : undefined);
      return storage && access(storage);
    } catch {
      return undefined; // A browser can deny its storage.
    }
  }

  /**
   * Returns genesis with the known handovers. It verifies them by the producer key of the option networkId, or else by
   * that of genesis, because a node may have supplied network.
   */
  applyHandovers(genesis: Genesis): Genesis {
    this.countHandovers();
    const [producer, networkId] = [{ ...genesis, handoverMemory: { final: [] } }, this.#networkId];
    if (networkId && this.network?.producerKey) producer.producerKey = this.network.producerKey;
    const stored = networkId && this.#accessStorage((storage) => storage.getItem(formatStorageName(networkId)));
    try {
      decodeSignedHeader(producer, this.#handoverProof ?? stored ?? "");
    } catch {
      // An absent or forged header teaches nothing.
    }
    return producer;
  }

  /** Returns the number of final handovers, including those in the newest headers that nodes have sent. */
  countHandovers(): number {
    for (const { encoded } of this.#unverifiedHeads.values()) this.#learnHandovers(encoded);
    return this.network?.handoverMemory.final.length ?? 0;
  }

  #learnHandovers(encoded: string | null | undefined): void {
    const network = this.network;
    if (!network || !encoded || !supersedesHandovers(listClaimedHandovers(encoded), network.handoverMemory.final)) {
      return;
    }
    try {
      decodeSignedHeader(network, encoded);
    } catch {
      // A forged header teaches nothing.
    }
  }

  acceptsNetworkId(networkId: string): boolean {
    return networkId === (this.#networkId ?? networkId) || networkId === this.#firstNetworkId;
  }

  /** A node that supplied the network id could name its own custody account, and forge every receipt. */
  requireIdentity(ErrorClass: new (message: string) => Error = BadRequest): void {
    if (this.#networkId || this.trustsNodes) return;
    throw new ErrorClass("a payment through a remote node needs the option networkId, which the venue publishes");
  }

  /** Returns what a wallet's call and a proof need on an EVM chain. Call it after loadNetwork. */
  requireEvm(): { network: NetworkDescriptor & EvmNetwork; endpoint: EvmEndpoint } {
    const { network, evmEndpoint: endpoint } = this;
    if (!network?.evm) throw new BadRequest("the network is not on an EVM chain");
    if (!endpoint) throw new BadRequest("on an EVM chain, this call needs the option evmProvider or wallet");
    this.requireIdentity();
    return { network: { ...network, evm: network.evm }, endpoint };
  }

  /** Whether a node's claim of rules before version 5 counts. Only a recent header of version 1 proves it. */
  acceptsOldRules(): boolean {
    if (this.trustsNodes || !this.#networkId) return true;
    const head = this.getHead();
    return head?.intervalMs === 0 && head.timestampMs >= Date.now() - HEAD_AGE_MS_MAX;
  }

  recordRulesVersion(version: number): void {
    this.reportedRules = { version: version || 0, timeMs: performance.now() };
  }

  recordHead(url: string, encoded: string | null | undefined): void {
    if (encoded) this.#unverifiedHeads.set(url, { encoded, receiptTimeMs: performance.now() });
  }

  /** Returns the highest header with the producer's signature that a node has sent. It may be an orphan. */
  getHead(): Header | undefined {
    if (!this.network?.producerKey) return undefined;
    for (const { encoded, receiptTimeMs } of this.#unverifiedHeads.values()) {
      try {
        const header = decodeSignedHeader(this.network, encoded);
        if (header.height > (this.#head?.height ?? -1)) [this.#head, this.#headReceiptTimeMs] = [header, receiptTimeMs];
      } catch {
        // A forged header counts as none.
      }
    }
    this.#unverifiedHeads.clear();
    return this.#head;
  }

  /** Returns the Unix time from which a placement counts: that of the clock, unless a signed header shows that the clock is behind. */
  getTimeMs(): number {
    const head = this.getHead();
    return Math.max(Date.now(), head ? head.timestampMs + Math.floor(performance.now() - this.#headReceiptTimeMs) : 0);
  }

  /** Returns height, which a node has claimed, or else the highest verified height below it. An EVM chain has no verified header. */
  limitHeight(height: number): number {
    if (!this.network?.producerKey || height <= (this.#head?.height ?? 0)) return height;
    return Math.min(height, this.getHead()?.height ?? 0);
  }
}

function formatStorageName(networkId: string): string {
  return `kaldera-handovers-${networkId}`;
}

/** The node that serves a page already controls the page's code. */
function isLocalUrl(url: string): boolean {
  const { hostname, origin } = new URL(url);
  return (
    /^(localhost|127(\.\d+){3}|\[::1\])$/.test(hostname) || ("location" in globalThis && location.origin === origin)
  );
}
