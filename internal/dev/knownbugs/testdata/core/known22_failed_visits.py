#!/usr/bin/env python3
"""KNOWN-22 (G5): failing FOK orders of other accounts keep a FOK order from quotes that would fill it.

1,000 asks rest. In one block, 1,100 accounts each send a FOK order that examines them all and fails. A trader's FOK order for 40 of them follows.
--control omits the failing orders.
"""
import sys
sys.dont_write_bytecode = True
from cluster import IS_CONTROL, Cluster, fetch_url, report_verdict
from wire import encode_exchange_operation, encode_transfer, encode_uint, sign_transaction, submit_transactions

KIND_PLACE_ORDER, LANE_TRANSFER, LANE_DATA, BUY, SELL, GTC, FOK = 1, 0, 1, 0, 1, 0, 2
ACCOUNT_COUNT, ASK_COUNT, ASK_QUANTITY, PRICE = 1100, 1000, 250, 4000
cluster = Cluster(trader_count=3, block_interval="2s")


def encode_order(order_id: int, side: int, time_in_force: int, quantity: int) -> bytes:
    terms = bytes([0, side, 0, time_in_force]) + encode_uint(PRICE) + encode_uint(quantity)
    return encode_exchange_operation(KIND_PLACE_ORDER, encode_uint(order_id) + terms + b"\0")


key_names: list[str] = [f"flooder{index}" for index in range(ACCOUNT_COUNT)]
addresses: list[str] = [cluster.create_key(f"{name}.key") for name in key_names]
for sender_index in range(2):
    transfers = [transfer for address in addresses[sender_index::2]
                 for transfer in (encode_transfer(address, 1), encode_transfer(cluster.custody, 1_001_000, memo=f"deposit {address}"))]
    submit_transactions(cluster, [sign_transaction(cluster, f"trader{sender_index}", LANE_TRANSFER, offset, transfers[100 * offset:100 * offset + 100])
                                  for offset in range(len(transfers) // 100)])
submit_transactions(cluster, [sign_transaction(cluster, "trader0", LANE_DATA, 0, [encode_order(index, SELL, GTC, ASK_QUANTITY) for index in range(ASK_COUNT)])])
cluster.wait_blocks(7)
cluster.send_command("trader2", "deposit", 100, "COIN", "--wait", "included")

failing_order = encode_order(1, BUY, FOK, (ASK_COUNT + 1) * ASK_QUANTITY)
transactions = [sign_transaction(cluster, name, LANE_DATA, 0, [failing_order]) for name in ([] if IS_CONTROL else key_names)]
transactions.append(sign_transaction(cluster, "trader2", LANE_DATA, 0, [encode_order(1, BUY, FOK, 40 * ASK_QUANTITY)]))
cluster.wait_blocks(1)
submit_transactions(cluster, transactions)
cluster.wait_blocks(3)
heights = {fetch_url(f"{cluster.ledger_url}/v1/transactions/{transactions[index][0]}")[1]["height"] for index in (0, -1)}
assert len(heights) == 1, f"the orders are in blocks {heights}, expected one block"
status: str = cluster.get_json(f"/v1/accounts/{cluster.traders[2]}/orders?status=closed")["items"][0]["status"]
report_verdict(status != "filled", f"the FOK order for 40 of {ASK_COUNT} resting asks is {status}")
