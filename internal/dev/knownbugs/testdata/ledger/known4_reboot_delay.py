#!/usr/bin/env python3
"""KNOWN-4 (L10): after a reboot of every replica, the ledger must resume by itself, and before the timeout if every signer runs.

The second reboot follows the loss of one of four signers. --nodes reboots the signers too.
--single runs one replica. --mirror connects the nodes through a mirror.
"""
import signal
import sys
import time

from ledger_harness import Cluster, fetch_json
from script_support import BINARY, exit_with_verdict, wait_until

SEAT_TIMEOUT_SECONDS = 60
indexes = range(1 if "--single" in sys.argv else 3)
cluster = Cluster(len(indexes), ["--block-interval", "500ms"])
cluster.init_exchange_ledger()
cluster.start_replicas()
assert wait_until(cluster.get_height, 60), "the ledger produces no blocks"
ledger_urls = cluster.urls
if "--mirror" in sys.argv:
    address = f"127.0.0.1:{cluster.base_port + 15}"
    cluster.start_command("mirror", BINARY, "ledger", "mirror", "--dir", "mirror", "--listen", address, "--ledger", ",".join(cluster.urls))
    ledger_urls = ["http://" + address]
    assert wait_until(lambda: fetch_json(ledger_urls[0] + "/v1/info").get("head"), 30), "the mirror does not serve"
cluster.start_exchange(ledger_urls)


def get_final_height() -> int:
    return int(fetch_json(cluster.node_urls[0] + "/v1/status").get("final_height", 0))


def measure_reboot_seconds(node_count: int) -> float:
    """Returns the time from the replicas' start until node 0 has a new final block."""
    height = cluster.get_height()
    assert wait_until(lambda: get_final_height() > height + 4, 60), "node 0 receives no blocks"
    height = cluster.get_height()
    for index in indexes:
        cluster.stop_replica(index, signal.SIGKILL)
        cluster.clear_watermark(index)
    rebooted_nodes = [f"node{index}" for index in range(node_count) if "--nodes" in sys.argv]
    for name in rebooted_nodes:
        cluster.stop_process(name, signal.SIGKILL)
    start_time = time.monotonic()
    for index in indexes:
        cluster.start_replica(index)
    for name in rebooted_nodes:
        cluster.start_command(name, BINARY, "node", "run", "--dir", name)
    wait_until(lambda: get_final_height() > height + 2, 2 * SEAT_TIMEOUT_SECONDS)
    return time.monotonic() - start_time


complete_seconds = measure_reboot_seconds(4)
cluster.stop_process("node3", signal.SIGKILL)
incomplete_seconds = measure_reboot_seconds(3)
exit_with_verdict(complete_seconds >= SEAT_TIMEOUT_SECONDS or incomplete_seconds >= 2 * SEAT_TIMEOUT_SECONDS,
                  f"a new block was final after {complete_seconds:.1f} s with every signer, and after {incomplete_seconds:.1f} s without one")
