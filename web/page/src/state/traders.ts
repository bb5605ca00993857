import { type Submission, type SubmissionRecord, TradingClient } from "@kaldera/client";
import { createSigner, getTradedAccount } from "../keys/session";
import { getNetwork, NODE_URL } from "./node";

type SignatureHandler = (record: SubmissionRecord) => void;

const tradingClients = new Map<string, TradingClient>();
let previousSigning: Promise<unknown> = Promise.resolve();
let handleSignature: SignatureHandler | undefined;

/** A client outlives the selection of its key, because it follows transactions until they are final. */
export function getTradingClient(keyAddress: string): TradingClient {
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

/** Calls submit, and onSigned before its transaction leaves the page. Calls take turns until they have signed. */
export function submitWithKey(
  keyAddress: string,
  submit: (trader: TradingClient) => Promise<Submission>,
  onSigned: SignatureHandler,
): Promise<Submission> {
  let endTurn: (value?: unknown) => void;
  const submitting = previousSigning.then(() => {
    handleSignature = (record) => {
      onSigned(record);
      endTurn();
    };
    return submit(getTradingClient(keyAddress));
  });
  previousSigning = new Promise((resolve) => {
    endTurn = resolve;
    submitting.catch(resolve);
  });
  return submitting;
}
