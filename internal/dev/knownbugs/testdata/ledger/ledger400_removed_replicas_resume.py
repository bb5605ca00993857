#!/usr/bin/env python3
"""LEDGER-400 (G8): replicas that have been moved away, and are then restored from backups, must not form a second ledger.

The ledger has no signers, so no report names a later block. --control restores only one of the three.
--stopped stops the present replicas while the removed ones start.
"""
import os
import shutil
import signal
import sys

from ledger_harness import Cluster, fetch_block_hash
from script_support import BINARY, IS_CONTROL, exit_with_verdict, wait_until

OBSERVATION_SECONDS = 60
cluster = Cluster(3, ["--block-interval", "200ms"])
cluster.init_ledger()
cluster.start_replicas()
assert wait_until(lambda: cluster.get_height() >= 5, OBSERVATION_SECONDS), "the ledger produces no blocks"
for index in range(3):
    cluster.stop_replica(index)
    cluster.copy_directory(f"ledger{index}", f"backup{index}")
cluster.start_replicas()
height = cluster.get_height() + 3  # No backup has this block.
addresses = [f"127.0.0.1:{port}" for port in cluster.raft_ports]
for index in range(3):
    name, new_url, new_address = f"moved{index}", cluster.node_urls[index], f"127.0.0.1:{cluster.base_port + 35 + index}"
    os.mkdir(cluster.join_path(name))
    shutil.copy(cluster.join_path("ledger0", "producer.key"), cluster.join_path(name))
    cluster.start_command(name, BINARY, "ledger", "run", "--dir", name, "--listen", new_url[7:], "--join", ",".join(addresses),
                          "--replica-address", new_address, "--watermark-dir", f"{name}-watermark", *cluster.flags)
    cluster.run_cli("ledger", "replicas", "move", addresses[index], new_address, "--url", new_url, "--dir", name,
                    "--ledger", cluster.node_urls[0] if index else cluster.urls[1])
    addresses[index] = new_address
    cluster.stop_replica(index, signal.SIGKILL)

first = wait_until(lambda: fetch_block_hash(new_url, height + 2) and fetch_block_hash(new_url, height), OBSERVATION_SECONDS)
assert first, f"the moved replicas do not serve block {height}"
if "--stopped" in sys.argv:
    for index in range(3):
        cluster.stop_process(f"moved{index}", signal.SIGTERM)
for index in range(1 if IS_CONTROL else 3):
    cluster.copy_directory(f"backup{index}", f"ledger{index}")
    cluster.clear_watermark(index)
    cluster.start_replica(index)
second = wait_until(lambda: fetch_block_hash(cluster.urls[0], height + 2) and fetch_block_hash(cluster.urls[0], height), OBSERVATION_SECONDS)
assert "--stopped" in sys.argv or wait_until(lambda: fetch_block_hash(new_url, height), OBSERVATION_SECONDS) == first, "the moved replicas have stopped"
if second and second != first:
    exit_with_verdict(True, f"two ledgers have the final blocks {first[:12]} and {second[:12]} at height {height}")
exit_with_verdict(False, "the removed replicas formed no second ledger")
