import {
  decodeGenesis,
  ExchangeError,
  type Genesis,
  NetworkError,
  type VerifiedBalances,
  type wire,
} from "@kaldera/client";
import type { VNode } from "preact";
import { useHoldings } from "../account/portfolio";
import { Badge } from "../components/Badge";
import { Field } from "../components/Field";
import { Notice } from "../components/Notice";
import { Panel } from "../components/Panel";
import { type Column, Table } from "../components/Table";
import { formatDateTime, formatDecimal, formatInteger } from "../format";
import { stallReason } from "../state/settlement";
import { getTradingClient } from "../state/traders";
import { formatBlockDuration, getNetwork, NODE_URL, status } from "../state/node";
import { wallet } from "../wallet/connection";
import { useTask } from "./task";

const GENESIS_BYTES_MAX = 256 * 2 ** 20;

interface Verification {
  verified: VerifiedBalances;
  genesis: Genesis;
  isOwnGenesis: boolean;
}

/** Whether the node has no signed state at all, or its newest one lacks the account. */
type Absence = "no_state" | "no_account";

export function ProofPanel({ address }: { address: string }): VNode {
  const [{ isRunning, result, error }, startTask] = useTask<Verification | Absence>();

  function submitForm(event: SubmitEvent): void {
    event.preventDefault();
    const file = new FormData(event.target as HTMLFormElement).get("genesis") as File;
    startTask((signal) => verifyAccount(address, file.name ? file : undefined, signal));
  }

  return (
    <Panel title="Balance proof">
      <form class="form" onSubmit={submitForm}>
        <p class="muted">
          Checks in this browser that your balances are part of a recent state that the operators signed on the ledger.
        </p>
        <Field
          label="Genesis file"
          name="genesis"
          type="file"
          hint="Use a copy from a source that you trust. Without one, the page takes this node’s."
        />
        <button class="button large primary" disabled={isRunning}>
          {isRunning ? "Verifying…" : "Verify balances"}
        </button>
        {error && (
          <Notice tone="negative">
            <strong>Not verified.</strong> {error}
          </Notice>
        )}
        {typeof result === "string" && <AbsenceNotice absence={result} />}
      </form>
      {typeof result === "object" && <VerificationResult {...result} />}
      <p class="panel-note">
        {location.host} serves both the proof and the code that checks it. The check exposes wrong data, but a dishonest
        node could fake it. To trust no node, run <code>kaldera balance --verify</code> on your own machine. A proof
        shows what you are owed, not that custody holds it.
      </p>
    </Panel>
  );
}

function AbsenceNotice({ absence }: { absence: Absence }): VNode {
  const halt = status.value?.halt;
  const fact =
    absence === "no_state" ? "This node has no signed state." : "The newest signed state lacks this account.";
  if (halt?.transaction_id) {
    return (
      <Notice tone="negative">
        <strong>No proof.</strong> Nodes prove no balance after a theft from custody, because the coins may be gone.
      </Notice>
    );
  }
  if (halt || stallReason.value) {
    return (
      <Notice tone="warning">
        <strong>No proof.</strong> {fact}{" "}
        {halt
          ? "This node has halted and gets no new one, so try another node."
          : "No new one reaches the ledger while payouts are stalled."}
      </Notice>
    );
  }
  const intervalBlocks = Number(getNetwork().parameters.checkpoint_interval_blocks);
  return (
    <Notice tone="neutral">
      <strong>No proof yet.</strong> {fact} The operators sign one every {formatBlockDuration(intervalBlocks)}, so try
      again shortly{absence === "no_account" && " after your first deposit"}.
    </Notice>
  );
}

function VerificationResult({ verified, genesis, isOwnGenesis }: Verification): VNode {
  const current = useHoldings(verified.address).data?.balances;
  const columns: Column<wire.Balance>[] = [
    { header: "Asset", renderCell: ({ asset }) => <strong>{asset}</strong> },
    { header: "Proved total", isNumeric: true, renderCell: ({ total }) => formatDecimal(total) },
    {
      header: "Reported now",
      isNumeric: true,
      renderCell: ({ asset, total }) => {
        const reported = current?.find((balance) => balance.asset === asset)?.total;
        return reported === total
          ? "Same"
          : reported && <Badge tone="warning">{formatDecimal(reported)}, not proved</Badge>;
      },
    },
  ];
  return (
    <>
      <div class="form">
        <Notice tone={isOwnGenesis ? "positive" : "neutral"}>
          <strong>The proof holds for block {formatInteger(verified.height)}</strong>, certified at{" "}
          {formatDateTime(verified.certified_timestamp_ms)}, under {isOwnGenesis ? "your" : "this node’s"} genesis{" "}
          <code>{genesis.hash}</code>.{!isOwnGenesis && " Compare that hash with the one that the venue has published."}
        </Notice>
        <p class="hint">A balance that has changed since that block is covered by the next proof.</p>
      </div>
      <Table label="Proved balances" columns={columns} rows={verified.balances} />
    </>
  );
}

async function verifyAccount(
  address: string,
  file: File | undefined,
  signal: AbortSignal,
): Promise<Verification | Absence> {
  const source = file ?? (await fetchNodeGenesis(signal));
  if (source.size > GENESIS_BYTES_MAX) {
    throw new Error(`the genesis has ${source.size} bytes, but the page reads at most ${GENESIS_BYTES_MAX}`);
  }
  const genesis = decodeGenesis(await source.text());
  if (genesis.hash !== getNetwork().genesis_hash) {
    throw new Error(`the genesis has hash ${genesis.hash}, but this node follows ${getNetwork().genesis_hash}`);
  }
  if (genesis.evm && !wallet.value) throw new Error("connect a wallet, through which the page reads the chain");
  try {
    const { info } = await getTradingClient(address).fetchVerifiedBalance(genesis);
    return { verified: info, genesis, isOwnGenesis: file !== undefined };
  } catch (error) {
    const refusal = error instanceof NetworkError ? error.cause : error;
    if (refusal instanceof ExchangeError && refusal.code === "not_found") return "no_account";
    if (refusal instanceof ExchangeError && refusal.code === "behind") return "no_state";
    throw error;
  }
}

async function fetchNodeGenesis(signal: AbortSignal): Promise<Blob> {
  const response = await fetch(`${NODE_URL}v1/genesis`, { signal });
  if (!response.ok) throw new Error(`the node refused its genesis with HTTP status ${response.status}; try again`);
  return response.blob();
}
