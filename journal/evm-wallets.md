# Wallets in the clients and the page

## The problem

Both clients, the CLI and the page refused an EVM network, because the prototype had paid 2 COIN to an Ed25519 address and reported success. Only raw contract calls worked.

**Invariant:** the form of an address says which kind of key can spend a payment to it. A recipient must have the form of the network's ledger.

## Decisions

**Accounts get their form where text leaves a process.** `ledger.Address` is 20 bytes, and does not know its chain.

| Option | Result |
|---|---|
| A process-wide form | Rejected unbuilt. Deposit memos parse the same text in the rules, and a Go program may use both ledgers. |
| A JSON marshaler for each server | Rejected unbuilt. It misses summaries, errors and the CLI's tables, which format addresses in sentences. |
| Rewrite the encoded text in place, since both forms have 42 characters | Built, in one function. It must skip memos, topics and keys. |

My first plan converted every address. That would have shown a trade-only key in the `0x` form, as a valid recipient. Keys keep the `kal` form, and a lookup names one in `trade_key`.
Letting `UnmarshalText` read both forms made `withdraw --to 0x…` valid on the simulator. The CLI now checks the typed text once it knows the chain.

**In Go, the type of a recipient replaces its form.** `Transfer(funds, key.Address())` paid an Ed25519 key, because a `ledger.Address` has no form. In the test, three calls lost 3 USD.

| Option | Result |
|---|---|
| Remember the keys that the `Client` has used, granted or revoked | Built first, and deleted. It missed every key of another process. |
| Mark the bytes of an Ed25519 address on an EVM chain | Rejected unbuilt. `key.Address()` knows no chain, so it would still return the unmarked bytes. |
| Pay only an address with a nonce or with code | Rejected unbuilt. It refuses every new wallet. |
| Require a `ledger.WalletAddress`, which only the `0x` form and a secp256k1 key yield | Built. `Withdraw` and `Transfer` take the interface `ledger.Recipient`, so programs for the simulator compile unchanged. A raw operation can pay only its own account. |

The CLI, TypeScript and the page take text, and already refused the `kal` form. No type stops a caller that writes a key's bytes in the `0x` form, so Go still refuses the keys of the account's current grants.

**The client computes the ledger's transaction id from its own EVM receipt.** With a counter as the sequence number, a node could have shown an earlier, equal deposit's outcome.
The sequence number is now the log's position. A reorg changes it, so no id is reported before the block is finalized.

**Only payments, grants and substitutes are EVM transactions in Go.** I first meant to send every owner operation that way, and to prove each outcome. `replace-key` would then deadlock
after a loss of keys: its proof needs a batch, and that batch needs the new keys. A key file signs operators' operations like orders. A browser wallet cannot sign a raw digest,
so without a trade-only key it sends orders to the contract.

**A missing EVM receipt proves nothing.** A browser wallet's "speed up" replaces the hash. TypeScript searches the finalized blocks for the nonce, and compares the call.
Go first took three absences behind a finalized nonce as a failure, which was wrong if another wallet with the key had sped the call up. It now searches too, and fails only for a different call.
Go adds a random amount to the fee cap, because two equal commands would otherwise share a hash, and both would report one execution. For that reason an equal call is not adopted: the result is unconfirmed, and names it.

**A refusal needs its log and the current `claimable`.** The amount alone could belong to an earlier payout.

**A node's `exists: false` is ignored.** On the simulator it makes a grant pay the key one base unit, or withdraw the minimum to it. On an EVM chain a lying node could have had those coins burned.

**No EVM library.** The clients need one transaction type, eight calls and eight logs. geth checks the Go encodings in every test, and a property test compares TypeScript's with viem's.

## Independent test

| Defect | Fix |
|---|---|
| `vote-listing --issuer` took only the `kal` form, so no EVM key could control a listed token's supply. | It is an account flag like `--to`. |
| A raw `protocol.ListingVote` could name an Ed25519 address as the issuer (WALLET-30). | The Go client treats an issuer as a recipient, and `Trader.VoteListing` takes a wallet's address. |
| The rewrite of text also changed the refusal of a `kal` recipient, which then showed the valid `0x` form of an address that no EVM key controls. | That error omits the address. |
| For a trade-only key file with a `kal` account, `faucet` advised a transfer to its `0x` form. | The CLI refuses the file on an EVM chain. |
| TypeScript accepted a coin's contract as the recipient in a deposit's memo. | Refused, as in Go. |
| A switch of chains during TypeScript's search for a replacement skipped blocks, so a sped-up call never ended. | The search advances only after a check of the chain. |

A listed token's transfer and order, and a swap, worked through the CLI on geth. A stop and a swap through a wallet now have a TypeScript test. The page was not run again.

A later test paid no Ed25519 address through the CLI. But it searched the CLI's and the API's output for a trade-only key's `0x` form, which any wallet would pay:

| Defect | Fix |
|---|---|
| An order's `--json` outcome and a no-op's lookup had that form as `sender`. The node applied its rule only to delegated operations, and Go built its own outcomes without it. | One function, `SetSender`, serves all three. A wallet's no-op is now listed under `trade_key` too. |
| The hint of `tx settle` had that form after `--from`. | On an EVM chain the hint omits the flag, which defaults to the key's address. |
| `tx settle` dropped the account of the key file, so it refused every trade-only key. | It passes the account, and names a missing `--evm-rpc`. |

## Not built

Encrypted keystores, hardware wallets in the CLI, and offline files. A deposit whose memo the deriver skips is refunded, but its call stays unconfirmed, because its id differs.
No real browser extension and no contract account has been tried.
