# An independent test of the connector's cancels, lists and network check

A model that wrote none of them tested the fixes of CONNECT-700, CONNECT-701, CONNECT-702, CONNECT-400 and CONNECT-4. It ran a ledger, four nodes and connectors as separate processes, with CCXT for JavaScript.

## What broke

The fix of CONNECT-400 caused [CCXT-700](bugs/CCXT-700-paginate-after-a-gap.md), which is fixed.

## What held

| Case | Result |
|---|---|
| Eight bursts of 150 orders on one socket, each followed by its cancel or all by a cancel-all, one burst during an outage | No order rested, in two runs. |
| Bursts of 80 on geth, before and after a lost directory | No order rested. |
| Every other order cancelled at once, in three runs of 1,800 orders | No cancelled order rested, and no other failed. Before the fix, cancelled orders rested. |
| A lost directory with a pruned node | `fromId=0` and the fills of an older order fail with -1130. The newest pages, open orders, lookups and pages with the named `startTime` are right. |
| The Go client with the ids from before and after a handover, and with a wrong id | The first read costs one status request, and with the later id also one for the network. The second costs none. A wrong id fails reads and streams. |
| A status route that answers 429 twice | A stream opens after the refusals. A plain read fails as unavailable, as after any 429. |
| The connector with the id from after a handover, and its first node cut off | It lists the next fill. |
| The new connector with nodes of 0.5.0, and a node of another network as its second | The lists are right, or wait. |

## CONNECT-702's script

Its last read comes 60 s after the bot's last request, and compares the connector's final state with a node's head. The dead-man switch had cancelled the order by that read in the control run too, where no other network is used.
With a second read 3 s later, the script passed. So the remaining failure is a race in the script. The copy with `--cancel-after 10m` has the same comparisons.

## Changed tests

All are as strict as before. The four exact counts keep their values without `-directory-fault`. The test of distinct order ids takes its random ids from where they are now made. The test of `readGap` changed only a type.
`known_bugs.js` must remove the new override to show the bare class, and has one more assertion.

## Leads

- An order that a cancel overtakes after it is pending, but before it is signed, fails with -1001 instead of -2010. That answer is true, but a bot may repeat it. By reading, the other orders of its transaction fail too; three runs did not show that.
- During an outage beside a node of another network, one renewal of the switch was refused with `sequence_consumed`. The cause was not traced.
- A proof that `WithHandoverProof` adds after `WithNetworkID` does not reach the check of a node's network, which then relies on that node's signed head. This is from reading.

## Not tried

The Python module has not run against CCXT, because conda-forge has no such package. CONNECT-701 and CONNECT-4's page count were only read, and their tests run. Forks, the `standard` profile and more than one page of a list were not tried as processes.
