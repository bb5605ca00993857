# An independent test of the fixes to calls and relay fees

A model that wrote none of them tested the fixes of the clients, the trader stream and the gateways' relay fees on separate processes: four nodes with the simulated ledger or with geth.
The machine was shared and heavily loaded, so the durations are no benchmarks.

## What broke

| Id | Caused by | State |
|---|---|---|
| [CHECK-700](bugs/CHECK-700-cancel-refused-at-the-limit.md): TypeScript refused a cancel-all after a burst of orders | Older | Fixed |
| [CHECK-701](bugs/CHECK-701-missing-outcome-delays-later-calls.md): one missing outcome delayed later calls, and lost theirs | Older | Fixed |
| [CHECK-702](bugs/CHECK-702-memo-deposit-never-ends.md): an EVM deposit with a memo never ended at a node with an incomplete history | The fix of WALLET-3 | Fixed |
| [CHECK-703](bugs/CHECK-703-cancel-behind-an-exhausted-allowance.md): a cancel waits over a minute behind orders that exhaust the fee allowance | Older | Fixed later |

The same model wrote the three fixes, and no other has tested them.

## What held

| Fix | Test | Result |
|---|---|---|
| EVM-600 | Bursts of 270 to 6,000 orders and then a cancel-all, in Go and TypeScript, on the stream and over HTTP. Also with reorgs, a killed node, a killed deriver, one node, and three keys of one account. | Apart from CHECK-700, each cancel-all returned within 19 s, and left no earlier order open. Each result matched the history. Another account's calls took at most 13 s instead of 6 s. |
| CALL-700 | A rejected switch, a new grant, and orders before and after the rejection was final, in all four combinations | The early order got `switch_not_set`, and the late one rested. |
| CALL-701 | About 1,400 random concurrent TypeScript calls over a slow link | The open orders and the switch always matched the call order. 15 overtaken calls failed unsent. |
| CLIENT-401 | Nine cases of slow, refused and unanswered prompts of a wallet | Orders followed the wallet's call, or went after 30 s. Cancels and switches took one height. An order that outwaited its switch was rejected. |
| STREAM-2 | A gateway that fails after passing an order on, beside a node without a history, in all four combinations | The order ended as unconfirmed 30 s after it reached that node. |
| STREAM-6 | Up to 120 transactions of 2,000 operations at once in TypeScript, with forks in half of the blocks | No inclusion was revoked. The client reconnected three times, and every call ended. |
| WEB-35 | A proxy that overstates a sequence number by 900 to 60,000 | Each call ended within 4 s, and later calls executed. Beyond the bound, a cancel that was already signed is unconfirmed too. |
| NODE-600, CONNECT-702, WEB-401, PAGE-31 | The first scripts and the browser tests again, and a read of `self_trades` | All passed. |

Four runs of a mixed load of both clients, the CLI and the connector, with process faults, link faults and forks, had no violation in 8,175 calls. Two of them were on geth.

## Changed tests

Each replaced test is as strict as its predecessor, or stricter.

- The promise check no longer lets a fork excuse an order that lacks its switch. It accepts one more case of an order that needs a switch, which is the safe direction.
- The stored record of rules version 6 has one violation. No corruption of that record expects the same text, so none passes because of it.
- The tests of CALL-700, NODE-600 and CLIENT-401 had expected their bugs. The last now uses a withdrawal, and a revocation held on geth too.
- The relay fees' fixture empties the shared reserves, so the tests of an account's own limits still test those limits.

## Not tried

- A fork that executes a rejected switch, except as the mixed load may have caused one.
- On real processes: a false height on an EVM chain, a repeated handover in TypeScript, an old replacement of a wallet's call, CALL-702, CALL-703, and a drained shared reserve.
- The page of 0.5.0, and old and new gateways side by side.
- Not traced: with the nodes from before these fixes and a starved machine, 98 orders once stayed open after a Go cancel-all. [CANCEL-700](bugs/CANCEL-700-cancel-overtakes-at-the-mutex.md) has since shown two causes.
- By reading only: after a block that was dated far ahead, ledger time stands still, but an idle client's deadline adds the time since its last header.
