# Fuzzing, installation and the operator's guide before 0.5.0

A model that wrote none of this code or these pages ran the checks, on three shared cores.

## Fuzzing

Each target ran once as `go test -run '^$' -fuzz '^NAME$' -fuzztime 15s -fuzzminimizetime 2s -parallel 3`. **None of the 52 failed.**
Fifteen seconds find only shallow faults, above all in the targets with few executions.

These 40 are new since 5461ec3. `FuzzVerifyEVMReceipt` and `FuzzDecodeLog` were added, because a node's EVM receipts and the contract's logs had no target of their own.
The target of `resumption` reached only 1,061 executions, so the table shows a second run with `-fuzzminimizetime 0`.

| Package | Target and executions |
|---|---|
| `api` | `FuzzDecodeStreamCursor` 376,185; `FuzzFormatAccounts` 359,937 |
| `api/traderstream` | `FuzzDecodeMessages` 117,464 |
| `client` | `FuzzAppendStatement` 35,995 |
| `client/internal/evmwallet` | `FuzzDecodeEffect` 131,988 |
| `client/internal/transport` | `FuzzDecodeUpdate` 219,537 |
| `evm/contracts` | `FuzzContractAcceptsOnlyWhatTheLedgerDecodes` 9,815; `FuzzCustodyMatchesItsModel` 10,211; `FuzzDecodeBatchCall` 10,335; `FuzzDecodeBundle` 26,977; `FuzzDecodeLog` 64,573 |
| `evm/internal/deployment` | `FuzzDecode` 7,362 |
| `evm/internal/derive` | `FuzzBuildBlock` 22,321; `FuzzVerifySignatureAgreesWithTheLedger` 60,085 |
| `internal/archive` | `FuzzDecodePage` 184,618; `FuzzDecodeSegment` 115,052 |
| `internal/archive/snapshots` | `FuzzDecodeFile` 286,510 |
| `internal/connect` | `FuzzDecodeOrder` 34,752 |
| `internal/controller/distance` | `FuzzHandleMessage` 395,922 |
| `internal/controller/resumption` | `FuzzHandleMessage` 29,191 |
| `internal/core/exchange` | `FuzzReadBalances` 218,665 |
| `internal/node/headstore` | `FuzzLoad` 18,682 |
| `keyfile` | `FuzzDecodeNetworks` 158,840; `FuzzDecodePhrase` 90,362; `FuzzParseGrantID` 416,101 |
| `ledger` | `FuzzDecodeLeaf` 493,754; `FuzzDecodeTransactionWithOwners` 347,726; `FuzzHeaderWithHandovers` 79,323; `FuzzParseEVMAddress` 196,203 |
| `ledger/evmrpc` | `FuzzDecodeResponse` 238,214 |
| `ledger/ledgerapi` | `FuzzStreamDecoderBoundsADifference` 74,845; `FuzzVerifyReport` 101,397 |
| `proof` | `FuzzDecodeNetwork` 138,118; `FuzzDecodeOutcomes` 145,085; `FuzzVerifyReceipt` 15,003; `FuzzVerifyEVMReceipt` 58,640 |
| `protocol` | `FuzzDecodePaymentReport` 241,776; `FuzzReadListings` 190,854; `FuzzReadQuoteOutcomes` 306,912 |
| `tools/promisecheck` | `FuzzParseMessages` 45,265 |

These 12 are older targets of the operations, the state and the requests:

| Package | Target and executions |
|---|---|
| `internal/core/exchange` | `FuzzApplyOperationAndMemo` 14,931; `FuzzRestore` 6,205 |
| `internal/core/registry` | `FuzzReadRegistry` 20,273 |
| `internal/ledgersim` | `FuzzDecodeSnapshot` 62,590 |
| `internal/ledgersim/service` | `FuzzDecodeCommand` 60,539; `FuzzRequestBodies` 21,541 |
| `internal/node/server` | `FuzzRequest` 46,783 |
| `keyfile` | `FuzzDecodeKey` 315,487 |
| `ledger/shard` | `FuzzDecodeUpdate` 142,119 |
| `proof` | `FuzzVerifyBalances` 11,603 |
| `protocol` | `FuzzDecodeOperation` 252,639; `FuzzDecodeGenesis` 10,607 |

A search by function name, which is not exhaustive, found more new decoders without a target of their own. `DecodeGenesisState` and the listings of a `ListingReceipt` are compared with a verified hash before they are decoded.
The others read flags, query parameters, local files and databases, or the membership in a Raft entry from an authenticated replica.

## Installation

`make build` in a clone from a `file://` URL, `scripts/release linux/amd64` with the guide's checksum and `tar` commands, and the examples of the Go and TypeScript pages all worked.
`useradd`, the systemd units, nginx and the other platforms were not run.

## The operator's guide

On `fast` networks of four and five nodes on one machine, these worked: joining and leaving, a gateway, a node without a bond, a withdrawal through a remote address with `--network-id`,
listing, delisting, closing and a successor. So did a replica's restart, lost disk, addition, move and removal, the key handover, a resume, `recover` (plain, `--reset-replicas` and `--abandon-lost-blocks`),
backup, restore, pruning and the archive's repair. Deleting the watermarks stood for a reboot.

| Failure | Change |
|---|---|
| With a damaged `blocks/latest.json`, a pruned ledger could not be restored. Only the archiver wrote that file again, and it does not start without a ledger. | `ledger restore` rebuilds it from the index, which needs write access to the archive. |
| After a move, a restored ledger never resumed with the replicas' old flags, because a restore has no stored list. | The page says to use today's addresses in `--replicas`. |
| `handover approve` on an operator's machine called a ledger on loopback. | The page passes `--ledger`. |
| The page said to pass `--node` with every flag of `recover`, which made `--abandon-lost-blocks` refuse. | It says to name only the nodes whose blocks are to be kept. |
| A replica with only the new producer key exits if it copies from a backup that precedes the handover. | None; it stops with an error that names both keys. The page says to take new backups. |
