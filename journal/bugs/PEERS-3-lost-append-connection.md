# PEERS-3: one silently lost connection stopped a follower

**Found** by a model that tested peers. After the leader's append connection was dropped and the other follower killed, no block came for over a minute.

**Cause.** Only the control connection had pings.

**Fix.** The append connection is pinged too, and both are dialed again after 4 s without a pong.

**Cost.** Two pings a second on each link.

**Tests.** `TestSilentlyLostAppendConnectionsAreReplaced`. The first script identified the append connection by its silence, which the fix ends, so it stops
in its set-up. `peers3_lost_append_connection.py` (in commit e4885ee) identifies it by its lower rate of pongs, and is otherwise the same.
