#!/usr/bin/env python3
"""CORE-64 (G5): after every node restores a backup from just before a change of a cross rate, KAL/USD rises without a bid.

The nodes stop under 41 blocks after the backup, and restart once the quotes have left the feed's window.
--control deletes cross-rates.json from the restored directory.
"""
import os
import shutil
import signal
import time

from cluster import Cluster
from script_support import IS_CONTROL, exit_with_verdict, wait_until

cluster = Cluster(block_interval="250ms")


def get_price() -> float:
    return float(max(cluster.get_json("/v1/limit/history?step=1&limit=100")["items"], key=lambda item: item["height"])["prices"]["KAL/USD"])


def place_order(side: str, market: str, price: float) -> None:
    cluster.send_command("trader0", "order", side, 500, market, "--price", price, "--allow-far-price")


for coin in ("COIN", "USD"):
    cluster.send_command("trader0", "deposit", 100000, coin)
for market, bid, ask in (("KAL/COIN", 3.99, 4.01), ("KAL/USD", 0.69, 0.7)):
    place_order("sell", market, ask)
    place_order("buy", market, bid)
cluster.wait_blocks(14)
backup_height = cluster.get_status()["height"]
for index in range(4):
    cluster.processes[f"node{index}"].send_signal(signal.SIGSTOP)
    shutil.copytree(cluster.join_path(f"node{index}/data"), cluster.join_path(f"backup{index}"))
    cluster.processes[f"node{index}"].send_signal(signal.SIGCONT)
assert wait_until(lambda: get_price() == 0.7, 60), "KAL/USD did not fall to 0.7"
cluster.send_command("trader0", "cancel", "--all")
price_before, age_blocks = get_price(), cluster.get_status()["height"] - backup_height
assert price_before == 0.7, price_before
for index in range(4):
    cluster.stop_process(f"node{index}")
time.sleep(10)  # 40 blocks.
for index in range(4):
    shutil.rmtree(cluster.join_path(f"node{index}/data"))
    os.rename(cluster.join_path(f"backup{index}"), cluster.join_path(f"node{index}/data"))
    if IS_CONTROL:
        os.remove(cluster.join_path(f"node{index}/data/cross-rates.json"))
    cluster.start_node(index)
assert wait_until(lambda: all(cluster.get_status(index).get("signing") for index in range(4)), 60), "the nodes did not restart"
cluster.wait_blocks(70)
rates = [cluster.read_json(f"node{index}/data/cross-rates.json")["rates"][1] for index in range(4)]
exit_with_verdict(get_price() > price_before * 1.01, f"backup age {age_blocks} blocks; KAL/USD {price_before} -> {get_price()} in 70 blocks; rates {rates}")
