#!/usr/bin/env python3
"""CORE-17 (X18): when the set of price reports changes during a fall, the price takes two steps within 10 blocks.

Of five equal signers, the third report of a step moves the median. After the first step, the last reporter abstains, so the second
report moves it. The ask is timed by the heartbeat phases, so that those two reports are in different blocks. --control lets nobody abstain.
"""
from cluster import Cluster
from script_support import IS_CONTROL, exit_with_verdict, wait_until

MARKET, MAJORITY_BLOCKS = "KAL/COIN", 21
cluster = Cluster(node_count=5, block_interval="1s")
# A node reports in the block after each head whose height is its phase, modulo 10.
phases = [-int(cluster.get_status(index)["signing_key"][:8], 16) % 10 for index in range(5)]


def list_report_offsets(first_phase: int) -> list[int]:
    return sorted((phase - first_phase) % 10 for phase in phases)


def get_prices() -> dict[int, float]:
    return {sample["height"]: float(sample["prices"][MARKET]) for sample in cluster.get_json("/v1/limit/history?step=1&limit=100")["items"]}


first_phase = max(range(10), key=lambda phase: list_report_offsets(phase)[2] - list_report_offsets(phase)[1])
last_index = max(range(5), key=lambda index: (phases[index] - first_phase) % 10)
cluster.wait_blocks(1)
assert wait_until(lambda: (cluster.get_status()["height"] + 1 + MAJORITY_BLOCKS) % 10 == first_phase, 60), "no block has the required height"
cluster.send_command("trader0", "order", "sell", 10000, MARKET, "--price", 0.4, "--allow-far-price", "--wait", "submitted")
assert wait_until(lambda: min(get_prices().values()) < 4, 60), "the price did not fall"
if not IS_CONTROL:
    cluster.run_cli("operator", "set-price", MARKET, 0, "--dir", f"node{last_index}")
cluster.wait_blocks(15)
prices = get_prices()
ratio = min(prices[height + 10] / prices[height] for height in prices if height + 10 in prices)
exit_with_verdict(ratio < 0.69, f"{MARKET} fell by {1 - ratio:.0%} within 10 blocks, expected at most 30%")
