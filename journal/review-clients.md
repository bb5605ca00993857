# An independent test of the clients' fixes

A model that wrote none of them tested the fixes of the Go client, the CLI, the TypeScript client and the page after 699c950e. It read the changes and ran real processes on four shared cores, beside the released binary and clients.

## What broke

| Find | Caused by a fix | State |
|---|---|---|
| [CALL-30](bugs/CALL-30-unrelated-cancel-fails-ladder.md): a Go cancel failed a ladder of another market | Yes | Fixed |
| [CALL-31](bugs/CALL-31-cancels-scan-every-call.md): a burst of Go cancels took quadratic time | Yes | Fixed |
| [CALL-32](bugs/CALL-32-promise-check-rejects-conditions.md): the promise check failed under rules version 6 | Yes | Fixed |
| [CALL-33](bugs/CALL-33-slow-clock-stops-typescript-orders.md): a slow clock stopped every TypeScript order | Yes | Fixed |
| CALL-34: after a fork, a node briefly called an included transaction `mempool` | Yes, one of the reads | Fixed in 4b89b22c |
| [PAGE-30](bugs/PAGE-30-unchecked-backup-without-warning.md): a replaced key was offered as a backup while the ledger was down | No, a fix had missed it | Fixed |
| PAGE-31: a tab that loaded the page of 699c950e throws on the closure reason `self_trade` of an upgraded node | Yes | Open. Navigation goes on; reload the tab. |

Three costs remain. The earlier of two concurrent Go renewals of the switch can fail. Over HTTP, a burst of 800,000 orders in `standard` had 38 of 400 batches rejected as late.
If another device wins a race of rotations, the page calls its own unfinished until the user continues it, and only then names the cause.

## What held

- **Upgrade:** both clients of both releases traded through a rolling upgrade and the activation of rules version 6, and both CLIs before, during and after it. A later pause of the ledger for 12 s made only the new clients' orders late.
- **Successor:** both new clients, the traders' and operators' commands and five offline files were accepted. `issue` and `operator leave` failed for reasons of the set-up. Old clients got `wrong_exchange`.
- **Ledgers:** no call failed while each of three replicas was killed and paused, with forks. The same held at intervals of 20 ms and 12 s, and on a manual ledger, also one that was an hour ahead.
- **Key rotation:** `key rotate` was killed at its file system calls and at eight times, and run three times at once. Each case left a valid key and no false phrase, and a repetition finished it. The page finished one across a closed tab and a restart of the ledger.
- **Finality:** without forks, crossing orders, ladders and cancels of both clients gave no false report of a changed result, on either transport.
- **Compatibility:** the examples of 699c950e compile.

## The promise check

| Run | Commit | Result |
|---|---|---|
| `standard`, seed 2652782635 | 84b87952 | CALL-32 only. The same record passes the corrected checker. |
| `standard`, seed 97550847 | 131c5d73 | CALL-34, and one late block of payouts while other tests shared the cores |
| geth, seed 882714416 | 068c3487 | Passed. A first attempt ended when its shell hung up. |
| `fast`, seed 3451369241 | 784d0c75 | Passed |
| `standard`, seed 97550847 | 81149639 | CALL-34 is gone, but the run failed with one other violation ([CALL-35](bugs/CALL-35-mempool-unknown-to-the-ledger.md)): a gateway reported `mempool` for a transaction that a key rotation had invalidated. |

## The changed tests

The new expectations that a cancel by id fails a waiting ladder, and that a foreign greeting never selects HTTP, are right, and the old ones were the bugs. The changed fixtures and mocks weaken no assertion.
The browser test of midnight had been made to move the client's clock, which hid CALL-33, so it has its old form again.

## Not tried

EVM wallets, whose fixes were only read; the page's stops and swaps, also only read; a wrong clock in Go, except as a ledger that is ahead; a rotation on a mount point or by another user; and the fixes of forks and failures beyond the promise check and the scripts of CALL-1, 3, 4, 10 and 13.
