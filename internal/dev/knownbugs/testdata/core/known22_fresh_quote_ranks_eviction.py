#!/usr/bin/env python3
"""KNOWN-22 (G5): a bid that nobody could take halves the eviction rank of its market's other bids.

One trader bids at the reference price of ORE/COIN, and another 20% below that of ASH/COIN. In the block in which KAL falls, a third
bids twice the price of ORE, and its dead-man switch cancels that bid before the next block's operations. The near bid must outlast
the distant one. --control omits the third trader.
"""
import sys
sys.dont_write_bytecode = True
from cluster import IS_CONTROL, Cluster, fetch_url, report_verdict
from wire import encode_exchange_operation, encode_uint, sign_transaction, submit_transactions

KIND_PLACE_ORDER, KIND_PRICE_FEED, KIND_SCHEDULE_CANCEL_ALL = 1, 34, 10
LANE_DATA, ORE_COIN = 1, 2
cluster = Cluster(trader_count=3, block_interval="2s")  # The collateral is 10,000 KAL.
for index in range(3):
    cluster.send_command(f"trader{index}", "deposit", 10000, "COIN", "--wait", "included")
cluster.send_command("trader0", "order", "buy", 5000, "ORE/COIN", "--price", 2, "--wait", "included")
cluster.send_command("trader1", "order", "buy", 12500, "ASH/COIN", "--price", 0.8, "--wait", "included")
feed = encode_exchange_operation(KIND_PRICE_FEED, encode_uint(6) + encode_uint(1500) + bytes(5))
transactions = [sign_transaction(cluster, f"owner{index}", LANE_DATA, 0, [feed]) for index in range(4)]
cluster.wait_blocks(2)
next_height: int = fetch_url(cluster.ledger_url + "/v1/info")[1]["head"]["height"] + 1
bid = encode_exchange_operation(KIND_PLACE_ORDER, encode_uint(1) + bytes([ORE_COIN, 0, 0, 0]) + encode_uint(4000) + encode_uint(1000) + b"\0")
switch = encode_exchange_operation(KIND_SCHEDULE_CANCEL_ALL, encode_uint(next_height + 1))
if not IS_CONTROL:
    transactions.append(sign_transaction(cluster, "trader2", LANE_DATA, 0, [bid, switch]))
submit_transactions(cluster, transactions)
cluster.wait_blocks(3)
open_counts = [len(cluster.get_json(f"/v1/accounts/{trader}/orders")["items"]) for trader in cluster.traders]
assert sum(open_counts) == 1, f"the traders have {open_counts} open orders, expected one in all"
report_verdict(open_counts[0] == 0, f"the {'near' if open_counts[0] == 0 else 'distant'} bid was evicted")
