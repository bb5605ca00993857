#!/usr/bin/env python3
"""KNOWN-22 (G5): a flood by other accounts spends a block's failed visits, so a bid within its market's twelfth is refused.

1,000 aged bids rest below newer ones that fill the limit. In the next block, each of 1,200 bids in another market skips the aged
bids. A trader's bid in that market follows. --control omits the 1,200 bids.
"""
from cluster import Cluster
from script_support import IS_CONTROL, exit_with_verdict
from wire_format import encode_exchange_operation, encode_order_fields

KIND_PLACE, LANE_DATA, KAL_COIN_INDEX, ORE_COIN_INDEX = 1, 1, 0, 2
cluster = Cluster(trader_count=10, block_interval="1s")


def sign_bids(trader_index: int, market: int, price: int, quantity: int, bid_count: int = 1) -> tuple[str, bytes]:
    bids = [encode_order_fields(order_id=index, market=market, side=0, price=price, quantity=quantity)
            for index in range(bid_count)]
    return cluster.sign_transaction(f"trader{trader_index}", LANE_DATA, 0, [encode_exchange_operation(KIND_PLACE, bid) for bid in bids])


for trader in range(10):
    cluster.send_command(f"trader{trader}", "deposit", 10000, "COIN", "--wait", "included")
cluster.submit_transactions([sign_bids(4, KAL_COIN_INDEX, 4000, 250, 1000)])
fillers = [sign_bids(trader, KAL_COIN_INDEX, 6250, 1_480_000) for trader in range(4)]
fillers += [sign_bids(trader, KAL_COIN_INDEX, 5000, 200, 1000) for trader in (8, 9)]
transactions = [sign_bids(trader, ORE_COIN_INDEX, 2000, 500, 600) for trader in (() if IS_CONTROL else (5, 7))]
transactions.append(sign_bids(6, ORE_COIN_INDEX, 2000, 50_000))
cluster.wait_blocks(4)
cluster.submit_transactions(fillers)
cluster.wait_blocks(1)
cluster.submit_transactions(transactions)
cluster.wait_blocks(3)
heights = [cluster.get_ledger_json(f"/v1/transactions/{transaction[0]}")["height"] for transaction in (fillers[0], transactions[0], transactions[-1])]
assert heights[0] + 1 == heights[1] == heights[2], f"the bids are in blocks {heights}, expected two consecutive blocks"
is_resting = bool(cluster.get_json(f"/v1/accounts/{cluster.traders[6]}/orders")["items"])
exit_with_verdict(not is_resting, f"the bid of 100 COIN in a market below its twelfth {'rests' if is_resting else 'was refused'}")
