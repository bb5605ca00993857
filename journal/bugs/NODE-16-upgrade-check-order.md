# NODE-16: `scripts/check-upgrade` rehearsed the wrong order

- **Found by:** a model that compared the script with the changelog.
- **How it showed:** Since LEDGER-19, replicas are upgraded before nodes. The script replaced the ledger last.
- **Cause:** The order was that of the earlier releases.
- **Fix:** The ledger gets this tree first. `FIRST_UPGRADE=nodes` selects the other order.
- **Cost:** None.
- **Test:** The runs below. The script has one replica, no mirror and no competing downloads, so it does not exercise a signer's lost precedence.

| From | Nodes | Interval | Upgraded first | Slowest withdrawal outside forks, in blocks |
|---|---|---|---|---|
| All three releases | 4 | 1 s | Ledger | 1 |
| All three releases | 4 | 0.5 s | Nodes | 3, only in the block that activated version 3 |
| c6e7c95 | 25 | 1 s | Ledger | 1 |
| c6e7c95 | 25 | 1 s | Nodes | 1 |
| 4d932fe | 25 | 3 s | Ledger | 1 |

A run with 25 nodes through all three releases was stopped in its first notice period. Six cores passed 34 blocks a second, so each of the two periods would have taken 14 minutes.

## Late withdrawals at the end of version 2

The script closes 205,000 orders in the block before that activation, and 41,000 in the activation block. In three failing runs whose chains were examined, every late withdrawal
outside forks was requested from the first of these blocks to three blocks later. No late withdrawal belonged to a restart or to the step from version 3 to 4.

In two runs, each node spent 0.2 to 0.55 s applying the ten blocks around them, and 0.2 to 0.6 s collecting signatures. It used 0.5 to 0.9 s of processor time, and its threads waited 0.9 to 2.3 s
for a core. G6 allows one such block 2 s on two cores of the node's own. The result follows the interval and the cores, which other work shared, at a load average of 60 to 150:

| From 4d932fe, 4 nodes | Slowest withdrawal in each run |
|---|---|
| 0.5 s, one core | 8, 2, 4 |
| 0.5 s, six cores | 2, 2, 2, 1 |
| 1 s, six cores | 1 |
| 3 s, two cores | 1 |

So an interval of 0.5 s is too short for this block, and neither the node nor the check was changed. The chain of the earlier run with one late withdrawal among 588, also at 0.5 s, was not kept.
