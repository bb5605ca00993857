#!/usr/bin/env python3
"""KNOWN-22 (G5): failing FOK orders of other accounts keep a FOK order from quotes that would fill it.

1,000 asks rest. In one block, 1,100 accounts each send a FOK order that examines them all and fails. A trader's FOK order for 40 of them follows.
--control omits the failing orders.
"""
from cluster import Cluster
from script_support import IS_CONTROL, exit_with_verdict
from wire_format import decode_address, encode_exchange_operation, encode_order_fields, encode_transfer

KIND_PLACE_ORDER, LANE_TRANSFER, LANE_DATA, BUY, SELL, GTC, FOK = 1, 0, 1, 0, 1, 0, 2
ACCOUNT_COUNT, ASK_COUNT, ASK_QUANTITY, PRICE = 1100, 1000, 250, 4000
cluster = Cluster(trader_count=3, block_interval="2s")


def encode_order(order_id: int, side: int, time_in_force: int, quantity: int) -> bytes:
    return encode_exchange_operation(KIND_PLACE_ORDER, encode_order_fields(order_id, 0, side, PRICE, quantity, time_in_force))


key_names: list[str] = [f"flooder{index}" for index in range(ACCOUNT_COUNT)]
addresses: list[str] = [cluster.create_key(f"{name}.key") for name in key_names]
for sender_index in range(2):
    transfers = [transfer for address in addresses[sender_index::2]
                 for transfer in (encode_transfer(decode_address(address), 1),
                                  encode_transfer(decode_address(cluster.custody), 1_001_000, memo=f"deposit {address}"))]
    cluster.submit_transactions([cluster.sign_transaction(f"trader{sender_index}", LANE_TRANSFER, offset, transfers[100 * offset:100 * offset + 100])
                                 for offset in range(len(transfers) // 100)])
cluster.submit_transactions([cluster.sign_transaction("trader0", LANE_DATA, 0, [encode_order(index, SELL, GTC, ASK_QUANTITY) for index in range(ASK_COUNT)])])
cluster.wait_blocks(7)
cluster.send_command("trader2", "deposit", 100, "COIN", "--wait", "included")

failing_order = encode_order(1, BUY, FOK, (ASK_COUNT + 1) * ASK_QUANTITY)
transactions = [cluster.sign_transaction(name, LANE_DATA, 0, [failing_order]) for name in ([] if IS_CONTROL else key_names)]
transactions.append(cluster.sign_transaction("trader2", LANE_DATA, 0, [encode_order(1, BUY, FOK, 40 * ASK_QUANTITY)]))
cluster.wait_blocks(1)
cluster.submit_transactions(transactions)
cluster.wait_blocks(3)
heights = {cluster.get_ledger_json(f"/v1/transactions/{transactions[index][0]}")["height"] for index in (0, -1)}
assert len(heights) == 1, f"the orders are in blocks {heights}, expected one block"
status: str = cluster.get_json(f"/v1/accounts/{cluster.traders[2]}/orders?status=closed")["items"][0]["status"]
exit_with_verdict(status != "filled", f"the FOK order for 40 of {ASK_COUNT} resting asks is {status}")
