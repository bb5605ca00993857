#!/usr/bin/env python3
"""KNOWN-22 (G5): a bid that nobody can take displaces bids below another market's best twelfth, and pays no fee.

Four traders fill the limit of 40,000 COIN with bids at the reference price. A fifth places a bid of 3,000 COIN in another market, and
cancels it in the same transaction. The book must be unchanged. --control leaves that much of the limit free.
"""
from cluster import Cluster
from script_support import IS_CONTROL, exit_with_verdict
from wire_format import encode_exchange_operation, encode_order_fields, encode_uint

KIND_PLACE, KIND_CANCEL, ORE_COIN_INDEX = 1, 2, 2
cluster = Cluster(trader_count=5)


def sum_bid_quantities() -> float:
    return sum(float(level[1]) for level in cluster.get_json("/v1/markets/KAL-COIN/book")["bids"])


quantity = 2300 if IS_CONTROL else 2500
for index in range(4):
    cluster.send_command(f"trader{index}", "deposit", 4 * quantity, "COIN")
    cluster.send_command(f"trader{index}", "order", "buy", quantity, "KAL/COIN", "--price", 4)
cluster.send_command("trader4", "deposit", 3000, "COIN")
assert sum_bid_quantities() == 4 * quantity, "the four bids do not rest"
bid = encode_order_fields(order_id=1, market=ORE_COIN_INDEX, side=0, price=2000, quantity=1_500_000)
operations = [encode_exchange_operation(KIND_PLACE, bid), encode_exchange_operation(KIND_CANCEL, encode_uint(1))]
cluster.submit_transactions([cluster.sign_transaction("trader4", 1, 0, operations)])
cluster.wait_blocks(10)
displaced_quantity = 4 * quantity - sum_bid_quantities()
exit_with_verdict(displaced_quantity > 0, f"a bid that was cancelled in its own transaction displaced bids for {displaced_quantity:.0f} KAL")
