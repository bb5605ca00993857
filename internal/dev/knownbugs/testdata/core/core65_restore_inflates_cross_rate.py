#!/usr/bin/env python3
"""CORE-65 (G5): after a restore of data/ with a correct cross rate, KAL/USD must return to that rate once the bid that held it leaves.

The KAL/COIN ask is absent for 4 blocks shortly before the restore. --control keeps the ask. --no-restore only restarts the nodes.
"""
import os
import shutil
import signal
import sys

from cluster import Cluster
from script_support import IS_CONTROL, exit_with_verdict, wait_until

cluster = Cluster(block_interval="250ms")


def get_price() -> float:
    return float(max(cluster.get_json("/v1/limit/history?step=1&limit=100")["items"], key=lambda item: item["height"])["prices"]["KAL/USD"])


def place_order(side: str, market: str, price: float) -> None:
    cluster.send_command("trader0", "order", side, 500, market, "--price", price, "--allow-far-price")


for coin in ("COIN", "USD"):
    cluster.send_command("trader0", "deposit", 100000, coin)
place_order("sell", "KAL/COIN", 4.0)
place_order("buy", "KAL/USD", 1.05)
cluster.wait_blocks(14)
for index in range(4):
    cluster.processes[f"node{index}"].send_signal(signal.SIGSTOP)
    shutil.copytree(cluster.join_path(f"node{index}/data"), cluster.join_path(f"backup{index}"))
    cluster.processes[f"node{index}"].send_signal(signal.SIGCONT)
assert wait_until(lambda: get_price() >= 1.05, 70, 0.5), get_price()
cluster.wait_blocks(30)
if not IS_CONTROL:
    cluster.send_command("trader0", "cancel", "--all", "KAL/COIN")
    cluster.wait_blocks(2)
    place_order("sell", "KAL/COIN", 4.0)
cluster.wait_blocks(10)
for index in range(4):
    cluster.stop_process(f"node{index}")
for index in range(4):
    if "--no-restore" not in sys.argv:
        shutil.rmtree(cluster.join_path(f"node{index}/data"))
        os.rename(cluster.join_path(f"backup{index}"), cluster.join_path(f"node{index}/data"))
    cluster.start_node(index)
assert wait_until(lambda: all(cluster.get_status(index).get("signing") for index in range(4)), 60), "the nodes did not restart"
cluster.send_command("trader0", "cancel", "--all", "KAL/USD")
cluster.wait_blocks(80)
rates = [cluster.read_json(f"node{index}/data/cross-rates.json")["rates"][1] for index in range(4)]
exit_with_verdict(get_price() > 1.03, f"KAL/USD is {get_price()} 80 blocks after the bid left, expected 1.0; rates {rates}")
