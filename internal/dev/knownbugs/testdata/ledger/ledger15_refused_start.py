#!/usr/bin/env python3
"""LEDGER-15 (L7, L10): a start that was never confirmed must not cost the next, correct start its confirmation.

Replica 2 is down. Replica 0 is started with the wrong --watermark-dir, waits, and is then started correctly.
--control leaves the wrong start out.
"""
from ledger_harness import *

cluster = Cluster(3, ["--manual"])
cluster.init_ledger()
cluster.start_replicas()
cluster.produce_blocks(3)
cluster.stop_replica(2)
cluster.stop_replica(0)
if not IS_CONTROL:
    cluster.start_replica(0, "wrong_watermark")
    log_length = len(cluster.read_log("ledger0"))
    assert wait_until(lambda: "waiting to join" in cluster.read_log("ledger0")[log_length:]), "the wrong start was not refused"
    cluster.stop_replica(0)
cluster.start_replica(0)
is_serving = wait_until(lambda: cluster.get_status(0).get("is_serving"), 20)
exit_with_verdict([] if is_serving else ["replica 0 does not serve: " + cluster.read_log("ledger0").splitlines()[-1]], "replica 0 serves again")
