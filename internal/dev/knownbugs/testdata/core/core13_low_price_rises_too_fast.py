#!/usr/bin/env python3
"""CORE-13 (X18): the default feed rounds each rise up to a base unit, so a low price rises by far more than 1% in 10 blocks.

KAL/USD has fallen to 0.010, and one bid stands at five times that price. --control starts at 10.000.
"""
import sys
sys.dont_write_bytecode = True
from cluster import IS_CONTROL, Cluster, report_verdict, wait_until

INITIAL_PRICE = 10 if IS_CONTROL else 0.01
cluster = Cluster()


def get_price() -> float:
    markets = cluster.get_json("/v1/markets")
    return float(next(value for value in markets.values() if isinstance(value, list))[1]["reference_price"])


for index in range(4):
    cluster.run_cli("operator", "set-price", "KAL/USD", INITIAL_PRICE, "--dir", f"node{index}")
assert wait_until(lambda: get_price() == INITIAL_PRICE, 20), f"the price is {get_price()}, expected {INITIAL_PRICE}"
for index in range(4):
    cluster.run_cli("operator", "set-price", "KAL/USD", "--clear", "--dir", f"node{index}")
cluster.send_command("trader0", "deposit", 10000, "USD")
cluster.send_command("trader0", "order", "buy", 110, "KAL/USD", "--price", 5 * INITIAL_PRICE, "--allow-far-price")
assert wait_until(lambda: get_price() > INITIAL_PRICE, 30), "the price did not rise"
first_height, first_price = cluster.get_status()["height"], get_price()
cluster.wait_blocks(100)
last_price, block_count = get_price(), cluster.get_status()["height"] - first_height
price_max = first_price * 1.01 ** (block_count // 10 + 2) + 0.001  # Two partial periods and one base unit are tolerated.
report_verdict(last_price > price_max, f"KAL/USD rose from {first_price} to {last_price} in {block_count} blocks, expected at most {price_max:.4f}")
