#!/usr/bin/env python3
"""CORE-95 (G5): under rules version 3, signers that lose data/cross-rates.json keep the price that a single ask held.

An ask holds KAL/USD at 0.95, below its cross rate. Every node restarts without the file, and the ask leaves, so the price must rise again.
--control keeps the files.
"""
import os
import signal

from cluster import Cluster
from script_support import IS_CONTROL, exit_with_verdict, wait_until

cluster = Cluster(parameters=["rules_version=3"])


def get_usd_price() -> float:
    return float(cluster.get_json("/v1/limit")["prices"]["KAL/USD"])


cluster.send_command("trader0", "deposit", 1000, "COIN")
cluster.send_command("trader0", "order", "buy", 200, "KAL/COIN", "--price", "4")
cluster.send_command("trader0", "order", "sell", 200, "KAL/USD", "--price", "0.95")
assert wait_until(lambda: get_usd_price() == 0.95, 60), "the ask did not lower KAL/USD"
cluster.wait_blocks(50)
for index in range(4):
    cluster.stop_process(f"node{index}", signal.SIGTERM)
    if not IS_CONTROL:
        os.remove(cluster.join_path(f"node{index}", "data", "cross-rates.json"))
for index in range(4):
    cluster.start_node(index)
assert wait_until(lambda: all(cluster.get_status(index).get("signing") for index in range(4)), 60), "the nodes did not restart"
cluster.wait_blocks(12)
cluster.send_command("trader0", "cancel", "--all")
cluster.wait_blocks(120)
exit_with_verdict(get_usd_price() != 1, f"KAL/USD is {get_usd_price()} 120 blocks after the ask left, expected 1")
