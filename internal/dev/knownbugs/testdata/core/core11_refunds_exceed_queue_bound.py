#!/usr/bin/env python3
"""CORE-11 (X3, X11): refunds of deposits that cannot pay for a new account ignore the bound of the payout queue.

Over three quarters of accounts_max exist, and the queue is full during a stall. A sender without an exchange account makes
100 deposits of one base unit with an unreadable memo. At most one refund may be queued. --control uses the default accounts_max.
"""
from cluster import Cluster
from script_support import IS_CONTROL, exit_with_verdict, fetch_bytes
from wire_format import decode_address, encode_transfer

QUEUE_MAX, DEPOSIT_COUNT = 10, 100
cluster = Cluster(trader_count=6, parameters=[f"payout_queue_max={QUEUE_MAX}", *([] if IS_CONTROL else ["accounts_max=8"])])
sender = cluster.create_key("sender.key")
cluster.send_command("trader0", "transfer", 2000, "COIN", sender)
for name in ("node2", "node3"):
    cluster.stop_process(name)


def count_queued_payouts() -> int:
    metrics = fetch_bytes(cluster.node_urls[0] + "/metrics", 10)[1].decode()
    return next(int(float(line.split()[1])) for line in metrics.splitlines() if line.startswith("kaldera_payouts_queued "))


def send_unreadable_deposits(key_name: str, deposit_count: int) -> None:
    transfers = [encode_transfer(decode_address(cluster.custody), 1, memo="unreadable")] * deposit_count
    cluster.submit_transactions([cluster.sign_transaction(key_name, 0, 0, transfers)])
    cluster.wait_blocks(2)


for _ in range(60):  # Once 32 batches are outstanding, only full batches are sealed.
    if count_queued_payouts() < QUEUE_MAX:
        send_unreadable_deposits("trader0", QUEUE_MAX)
assert count_queued_payouts() == QUEUE_MAX, f"{count_queued_payouts()} payouts are queued, expected {QUEUE_MAX}"
send_unreadable_deposits("sender", DEPOSIT_COUNT)
cluster.wait_blocks(3)
added_count = count_queued_payouts() - QUEUE_MAX
exit_with_verdict(added_count > 1, f"one sender added {added_count} refunds to a full queue, expected at most 1")
