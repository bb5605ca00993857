# PEERS-3: one silently lost connection stopped a follower

**Found** by a model that tested peers. After the leader's append connection was dropped and the other follower killed, no block came for over a minute.

**Cause.** Only the control connection had pings.

**Fix.** The append connection is pinged too, and both are dialed again after 4 s without a pong.

**Cost.** Two pings a second on each link.

**Tests.** `TestSilentlyLostAppendConnectionsAreReplaced`. The first script identified the append connection by its silence, which the fix ends, so it stops
in its set-up. `peers3_lost_append_connection.py` (in commit e4885ee) identifies it by its lower rate of pongs, and is otherwise the same.

**Independent check.** A model that did not write the fix changed only the first script's selection: the one connection that received 8 pongs in 4 s,
or none at c6e7c95. The limit is 9 s. Each cell is the longest time without a block in one run.

| Dropped | c6e7c95 | 2fe7246 |
|---|---|---|
| One append connection; the other follower is then killed | 71 s, and a serving follower was 6 blocks behind | 3 s |
| Both append connections | 33 s | 4 s |
| The control connection, as a control | 3 s | 3 s |

At 5e2efed, the first two rows took 3 s and 5 s.
