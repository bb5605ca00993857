# Unexplained failures, tried again on one machine

A model repeated the journal's unexplained failures on at most eight cores, which other work shared. A pass at a smaller size does not explain the original failure.

| Failure | Repeated as | Result |
|---|---|---|
| A withdrawal took 2 blocks when version 3 activated | `scripts/check-upgrade` | Reproduced at 0.5 s. It is the time to close 205,000 orders; see [NODE-16](NODE-16-upgrade-check-order.md). |
| A 25-node `check-upgrade` timed out before version 3 | The same, with notice blocks of 8 ms | The notice passed at 34 blocks a second, so it needs 14 minutes. The run was stopped there. The timeout was not reproduced. |
| `refund-storm-forks` on 8 cores: 45 blocks, one without a cause | 100 nodes, 8 cores, 3 s | **Reproduced:** 45 blocks, of which forks explain 4. The second block after the eviction lacked signatures. With `--lockstep` it took 44, all explained by forks, which points to the shared cores. |
| A 5-block withdrawal in consecutive splits | `split-forks`, 10 nodes, 1 s, without the paused leader | No violation. At most 3 blocks, and 1 outside forks. |
| The same with a paused leader, and the missing record of an abandoned split | 10 nodes, three replicas, 2 s; the leader paused in the second block of four splits of depth 2 | **Reproduced** in 2 of 2 runs: withdrawals took up to 4 blocks, the abandoned splits left no fork record, and the audit named `missing_signatures`. One signer without a fault was suspended, presumably because it followed the other branch for two blocks. No violation. With the pauses outside the splits: at most 3 blocks, 1 outside forks, and no suspension. See [NODE-85](NODE-85-abandoned-split-suspends-signer.md). |
| `lagging-nodes` on two cores | 100 nodes, 2 cores, 1 s | **Reproduced:** 8 withdrawals took 2 blocks with 29 slow nodes, from 16. The audit named `lag` and `block_delivery`. Blocks were 1,277 ms apart, so the cores were saturated. The other expectations passed. `--lockstep` was not run. |
| `faulty-signers` with seed 6031 had a `failed_fetch_node_count` of 0 | The same, 10 nodes, 1 s | It passed in one run. One emptied node tried both false sources first, and the other an honest one. By reading, equal offers are tried in their order of arrival, so with 2 false sources of 8, about half of the runs try none. The expectation is then wrong, not the node. Now every source is false until 2 blocks after the restart, and the expectations are unchanged. With seed 6031, both emptied nodes rejected over 25 offers and then fetched one. |
| A paused node apparently signed | `crash-recovery`, 10 nodes, 1 s | No violation. |
| A devnet started with a peer missing, or without an election | 12 starts with 10 nodes | Each reached block 5. |
| The relay's fuzz target failed at its deadline | `FuzzHandleMessage`, 3 runs of 20 s | All passed. |
| `FuzzDecodeSnapshot` failed at its deadline | 3 runs of 20 s | All passed, but each ended without executing inputs, one after only 6. With `-fuzzminimizetime 1x` it executed 93,756 up to its end. So the deadline probably fell within a minimization. |
| `TestTradersLoseNoCallWhenAGatewayDiesAmidForks` failed under contention | 8 runs with the race detector, beside other networks | All passed. |
| `Mirror.Handler` lists the leader's routes by hand | Read, and 15 query routes requested | The list has the same seven patterns as the replica's. A mirror and a replica gave the same status for each route. |
| A closed connection in the script with a paused replica | 125 pauses with 8 connections each, 50 of them at c6e7c95 | None was closed, and no answer was stale. A pause of 123 s, which exceeds the server's idle timeout, did reset one. The original cause remains unknown. |
| No non-author had read the mirror's failback | Read, and run once under 622 payments | It returned once. Each payment executed once, and no submission took over 71 ms. By reading, it trusts the first URL's unsigned height, so another ledger at that URL would answer queries until its first block fails to verify. |

These were not tried. The first five need more cores than were free, and there was no time for the others.

- The 77 refusals and the other timing of the region cut, at 10,000 orders a second.
- Split forks at 10,000 orders a second.
- The 35 throttled signers, and the runs whose audit or final check did not finish.
- The 20,000 violations at 5605bef, and the refunds at 10,000 orders a second.
- Old clients' orders that kept failing after a leader's recovery.
- `refund-storm` with 100 nodes on two cores.
- The two other fuzz failures among 66 runs.
- The slower tuned admission on one machine.
