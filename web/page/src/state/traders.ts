import {
  type EvmWallet,
  type Submission,
  type SubmissionRecord,
  TradingClient,
  TransactionFailed,
  type wire,
} from "@kaldera/client";
import { createSigner, getTradedAccount } from "../keys/session";
import { wallet } from "../wallet/connection";
import { getNetwork, NODE_URL } from "./node";

type SignatureHandler = (record: SubmissionRecord) => void;

/** For how long a call waits for credit while no later call waits behind it. It exceeds the client's retry delays. */
const LAST_CALL_TIMEOUT_MS = 30_000;

const tradingClients = new Map<string, TradingClient>();
const walletClients = new WeakMap<EvmWallet, TradingClient>();
/** For each account whose dead-man switch the page shows as off, the height of that portfolio. */
const switchOffHeights = new Map<string, number>();
let previousSigning: Promise<unknown> = Promise.resolve();
let handleSignature: SignatureHandler | undefined;

/**
 * keyAddress is that of a stored key or of the connected wallet. A client outlives their selection, because it follows
 * transactions until they are final.
 */
export function getTradingClient(keyAddress: string): TradingClient {
  const trader = keyAddress === wallet.value?.address ? getWalletClient(wallet.value) : getKeyClient(keyAddress);
  trader.forgetSwitch(switchOffHeights.get(trader.address.toLowerCase()) ?? 0);
  return trader;
}

/** Records the state of the dead-man switch that the page shows, because another device may have turned it off. */
export function recordSwitchState(address: string, portfolio: wire.Portfolio, height: number): void {
  switchOffHeights.set(address.toLowerCase(), portfolio.cancel_all_height ? 0 : height);
}

function getKeyClient(keyAddress: string): TradingClient {
  const account = getTradedAccount(keyAddress);
  const trader =
    tradingClients.get(keyAddress + account) ??
    new TradingClient({
      urls: [NODE_URL],
      signer: createSigner(keyAddress),
      account,
      custodyAddress: getNetwork().custody_address,
      // Without a stream, all tabs share six HTTP/1.1 connections.
      openRequestsMax: 1,
      // Calls take turns, so an order without credit would delay a cancel.
      creditTimeoutMs: 300,
      // A no-op belongs to no activity. The next tab resumes the transaction that it replaces.
      beforeSubmit: (record) => (record.isNoOp ? undefined : handleSignature?.(record)),
    });
  tradingClients.set(keyAddress + account, trader);
  return trader;
}

function getWalletClient(owner: EvmWallet): TradingClient {
  const custodyAddress = getNetwork().custody_address;
  const trader = walletClients.get(owner) ?? new TradingClient({ urls: [NODE_URL], wallet: owner, custodyAddress });
  walletClients.set(owner, trader);
  return trader;
}

/** Calls submit, and onSigned before its transaction leaves the page. Calls take turns until they have signed. */
export function submitWithKey(
  keyAddress: string,
  submit: (trader: TradingClient) => Promise<Submission>,
  onSigned: SignatureHandler,
): Promise<Submission> {
  let endTurn: (value?: unknown) => void;
  let isSigned = false;
  const submitting = previousSigning.then(async () => {
    handleSignature = (record) => {
      isSigned = true;
      onSigned(record);
      endTurn();
    };
    for (const deadlineMs = performance.now() + LAST_CALL_TIMEOUT_MS; ;) {
      try {
        return await submit(getTradingClient(keyAddress));
      } catch (error) {
        const lacksCredit = !isSigned && error instanceof TransactionFailed && error.code === "overloaded";
        if (!lacksCredit || previousSigning !== signing || performance.now() > deadlineMs) throw error;
      }
    }
  });
  const signing: Promise<unknown> = new Promise((resolve) => {
    endTurn = resolve;
    submitting.catch(resolve);
  });
  previousSigning = signing;
  return submitting;
}
