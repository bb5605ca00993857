#!/usr/bin/env python3
"""LEDGER-18 (L10): after the recovery of two of five replicas, the three empty ones must not wait for each other.

--control recovers replicas 0 and 1, which the empty ones asked first.
"""
from ledger_harness import *

RECOVERY_SECONDS_MAX = 9
cluster = Cluster(5, ["--manual"])
cluster.init_ledger()
cluster.start_replicas()
height = cluster.produce_blocks(3)
assert wait_until(lambda: all(cluster.get_status(index).get("height") == height for index in range(5))), "a replica lags"
for index in range(5):
    cluster.stop_replica(index)
    cluster.clear_watermark(index)
for index in range(5):
    if index in ((0, 1) if IS_CONTROL else (3, 4)):
        cluster.run_cli("ledger", "recover", "--dir", f"ledger{index}", "--watermark-dir", f"watermark{index}", "--replica-index", index, "--without-nodes")
    else:
        cluster.erase_replica(index)
start_time = time.time()
for index in range(5):
    cluster.start_replica(index)
wait_until(lambda: all(cluster.get_status(index).get("is_serving") for index in range(5)), 90)
summary = f"the replicas served after {time.time() - start_time:.0f} s, expected at most {RECOVERY_SECONDS_MAX}"
exit_with_verdict([summary] if time.time() - start_time > RECOVERY_SECONDS_MAX else [], summary)
