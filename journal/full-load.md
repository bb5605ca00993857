# Full blocks and real clients on 100 machines

## Problem

Shards, the order of a replica's link and gateways had each met their targets on one busy machine. That machine has no round trips,
and its processes are faster than two-core virtual machines. [Performance](../docs/performance.md) describes the network and the commands.

## Runs

Each row is one run. Batch is the time from the cut of a block until custody's batch was in the mempool: median and maximum, in ms.

| Commit | Run | Batch | Result |
|---|---|---|---|
| 857ec73 | Light | 401, 411 | Met |
| 857ec73 | 10,000 a second for a minute | 794, 1,965 | **Missed:** order p99 8.1 s, from the first 12 s |
| 857ec73 | Incompressible filler | 1,829, 1,980 | 1 block; this is the table of the critical path |
| 857ec73 | 5,000 a second, the leader's region cut off | | No failed call; slowest withdrawal 12.6 s |
| 857ec73, b18e01a, 7357769 | 18,000 to 22,500 a second through three gateways | | **Collapsed** three times; see [gateway-overload.md](gateway-overload.md) |
| b18e01a | 29 faulty signers, after such a collapse | 705, 958 | 1 block, but 938 calls of the killed generators executed a minute late, and 819 new calls failed |
| add3a8b | Peer links down under filler | | 17 blocks, 10 signers suspended, commits up to 3.6 s; then 1 block |
| add3a8b | 50 downloads | 867, 1,435 | 1 block, but withdrawal p99 9.0 s |
| 8a07e18 | Thirteen fault scenarios at once | | Equal to 4d932fe; `slow-restart` took 6 blocks, not 7 |
| 68c2a2d | Orders at the cap | 950, 1,217 | The next run began before the audit had finished |
| 68c2a2d | Filler of orders | 1,616, 2,024 | 1 block |
| 68c2a2d | 50 downloads | 465, 711 | The next run began before the final check had finished |
| 68c2a2d | 25 unequal signers, 1% loss, filler | 1,578, 2,056 | 1 block |
| 68c2a2d | `split` forks at 10,000 a second | 616, 1,268 | 2 blocks; 805 of 452,581 calls were refused as overload |
| 68c2a2d | 25 signers of 4d932fe, rules version 2 | 482, 514 | 1 block |
| 2d17380 | 10,000 a second, the leader's region cut off | 504, 3,513 | 1 block. **Seven gateways refused 16% of the calls, and 1,093 timed out.** The four generators were a limit too. |
| 2d17380 | 10,000 a second for 5 minutes | 637, 810 | Met |
| 2d17380 | Caps of 6 and 8 MiB | 2,545, 3,331; 3,219, 3,829 | 2 blocks. One of six final checks of the second run could not read the chain. |
| 820ff52 | Caps of 12 and 24 MiB at 1 Gbit/s | 1,407, 1,720; 2,867, 3,165 | 1 block; 2 blocks |
| 820ff52 | 29 faulty signers for 120 blocks | 691, 906 | 1 block, no failed call, order p99 4.8 s |
| fb6fd83 | 40,000 withdrawals, 20,000 refunds and open pages | 328, 2,209 | Calls met their targets. **19,774 page reads or streams failed**, undiagnosed. The slowest trader learned of its payment after 2.0 s. |
| fb6fd83 | 20,000 refunds at 10,000 a second | 687, 2,972 | 40 blocks, no failed call. The slowest batch had only 28 ms to spare. |
| fb6fd83 | A gateway killed at 5,000 a second | | Invalid: a partition meant for the previous run cut off a region with two of the generators. 28,072 calls failed, and none was a violation. |
| fb6fd83 | The leader killed at 5,000 a second | 607, 5,118 | No failed call; slowest withdrawal 12.4 s |
| fb6fd83 | 24,000 a second through 30 gateways | 1,162, 1,510 | 1 block. **18% of the calls failed**, and the generators' timers ran a second late. |

Four more runs with refunds were invalid, because their bids were placed late or never. `bench traders-bids` needs over three minutes
there: a ledger read now costs a round trip between replicas, and a `Sender` loads 16 accounts at a time. The valid runs placed the bids
with a build that loads 256.

## What the runs changed

| Observation | Cause | Change | Gain |
|---|---|---|---|
| The first blocks of a load committed in up to 1.4 s | A connection that had never carried bulk had a small receive window | Replicas pad a new connection once | Slowest commit 1,397 to 378 ms, with other changes and another leader in between |
| Downloads delayed the signers' blocks by up to 3.2 s | The links drop packets at a shorter queue than the send window aimed for | Pacing ([ledger-link.md](ledger-link.md)) | 3,181 to 642 ms |
| A dead client's orders executed when its key was used again | They waited behind a sequence gap for up to 1,200 blocks | They are dropped after 8 | Not measured again here |
| A gateway stayed on a distant mirror for 8 minutes | A fixed delay before its return | The delay starts at 30 s | Not measured again here |

We had expected delivery to be the hard part. It met its target in the first run. The gateways' overload took four more attempts and still misses.

## Not run here

Incompressible filler for 40 blocks, and filler from one account except during the outage of the peers. The mass withdrawal without refunds.
An MTU of 1,500 bytes, a joiner without peers, and signers throttled to 2%. The bytes that every node downloaded after the peers
returned: the one node that we read had received 133 MB from peers and repair, for a chain with 29 blocks of about 4 MB.
