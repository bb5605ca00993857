#!/usr/bin/env python3
"""API-62 (X14): a transaction with over 100 deposits waits for the end of the payout queue, instead of at most 5 blocks.

One trader queues WITHDRAWAL_COUNT withdrawals, and another then sends 101 deposits in one transaction. With --control it has 100.
"""
from kaldera_test_support import Account, Network, fetch_json, require_condition
from script_support import IS_CONTROL, exit_with_verdict
from wire_format import decode_address, encode_bytes, encode_exchange_operation, encode_transfer, encode_uint

DEPOSIT_COUNT, WITHDRAWAL_COUNT, WITHDRAWALS_PER_TRANSACTION, MISSED_BLOCKS_MAX = 100 if IS_CONTROL else 101, 8000, 1000, 5
AMOUNT, WITHDRAW_KIND, TRANSFER_LANE = 10_000, 5, 0


def fetch_wallet(address: str, field: str) -> int:
    return fetch_json(f"{network.urls['node0']}/v1/ledger/accounts/{address}?fresh=true")[field][TRANSFER_LANE]


def produce_paying_block() -> None:
    """Produces a block once the ledger has every sealed batch."""
    end_sequence = fetch_wallet(network.custody, "sequences") + len(fetch_json(network.urls["node0"] + "/v1/queue")["batches"])
    require_condition(lambda: fetch_wallet(network.custody, "pending_sequences") == end_sequence, "the signers to submit every batch")
    network.produce_blocks()


withdrawer, depositor = Account(), Account()
network = Network([withdrawer, depositor])
custody = decode_address(network.custody)
network.submit_operations(withdrawer, [encode_transfer(custody, AMOUNT * WITHDRAWAL_COUNT)], TRANSFER_LANE)
network.produce_blocks(3)
withdrawal = encode_exchange_operation(WITHDRAW_KIND, b"\0" + encode_uint(AMOUNT) + withdrawer.address_bytes + encode_bytes(""))
for _ in range(WITHDRAWAL_COUNT // WITHDRAWALS_PER_TRANSACTION):
    network.submit_operations(withdrawer, [withdrawal] * WITHDRAWALS_PER_TRANSACTION)
produce_paying_block()
network.submit_operations(depositor, [encode_transfer(custody, AMOUNT)] * DEPOSIT_COUNT, TRANSFER_LANE)
block_count = 0
while fetch_wallet(depositor.address, "sequences") == 0:
    assert block_count < 100, "no block includes the deposits, although the queue must have ended"
    produce_paying_block()
    block_count += 1
summary = f"the transaction with {DEPOSIT_COUNT} deposits missed {block_count - 1} blocks, expected at most {MISSED_BLOCKS_MAX}"
exit_with_verdict(block_count - 1 > MISSED_BLOCKS_MAX, summary)
