#!/usr/bin/env python3
"""LEDGER-130 (G8): a replica with lost-heads.json that a supervisor restarts must stop an outdated majority that lacks the proof.

All replicas are restored and exit with the proof. Replicas 1 and 2 are then restored again, which removes their copies of it.
--abandon accepts the loss on both, so they must continue. --control does not restart replica 0, so it shows that the script detects a replacement.
"""
import os
import sys

from ledger_harness import Cluster, fetch_json
from script_support import IS_CONTROL, exit_with_verdict, fetch_bytes, wait_until

ABANDONS_BLOCKS = "--abandon" in sys.argv
indexes, outdated_indexes = range(3), (1, 2)
cluster = Cluster(3, ["--block-interval", "500ms"])
cluster.init_ledger()
cluster.start_replicas()
assert wait_until(cluster.get_height, 60), "the ledger produces no blocks"
for index in indexes:
    cluster.stop_replica(index)
    cluster.copy_directory(f"ledger{index}", f"backup{index}")
    cluster.copy_directory(f"watermark{index}", f"former_watermark{index}")
cluster.start_replicas()
height = cluster.get_height() + 2
assert wait_until(lambda: cluster.get_height() >= height + 60, 120), f"block {height + 60} is missing"
assert fetch_json(cluster.urls[0] + "/v1/heads"), "replica 0 serves no heads"
lost_heads = fetch_bytes(cluster.urls[0] + "/v1/heads", 5)[1]


def restore_replica(index: int) -> None:
    cluster.stop_replica(index)
    cluster.copy_directory(f"backup{index}", f"ledger{index}")
    cluster.copy_directory(f"former_watermark{index}", f"watermark{index}")


def has_lost_heads(index: int) -> bool:
    return os.path.exists(cluster.join_path(f"ledger{index}", "lost-heads.json"))


def supervise_replica() -> bool:
    """Restarts replica 0 if it has exited. Returns whether the others have stopped or produced 20 blocks."""
    if not IS_CONTROL and cluster.processes["ledger0"].poll() is not None:
        cluster.start_replica(0)
    return all(map(has_lost_heads, outdated_indexes)) or cluster.get_height() >= height + 20


for index in indexes:
    restore_replica(index)
for index in indexes:
    cluster.start_replica(index)
fetch_bytes(cluster.urls[cluster.find_leader()] + "/v1/heads", 5, lost_heads, "application/json")
assert wait_until(lambda: all(map(has_lost_heads, indexes)), 30), "the heads did not stop all replicas"
assert wait_until(lambda: cluster.processes["ledger0"].poll() is not None, 30), "replica 0 did not exit"
for index in outdated_indexes:
    restore_replica(index)
    if ABANDONS_BLOCKS:
        cluster.run_cli("ledger", "recover", "--dir", f"ledger{index}", "--watermark-dir", f"watermark{index}", "--replica-index", str(index),
                        "--abandon-lost-blocks")
for index in outdated_indexes:
    cluster.start_replica(index)
assert wait_until(supervise_replica, 120), "the ledger neither continued nor stopped"
has_continued = cluster.get_height() >= height
exit_with_verdict(has_continued != ABANDONS_BLOCKS, f"the majority {'replaced' if has_continued else 'stopped before'} final block {height}")
