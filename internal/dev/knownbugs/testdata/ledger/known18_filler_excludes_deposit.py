#!/usr/bin/env python3
"""KNOWN-18 (B5): a filler that pays nothing must not keep a trader's transfer out of every block.

One account with 400 COIN and 125 accounts that are older than the trader's send transfers to themselves. The trader has 1 COIN.
--control gives the rich account 300 COIN.
"""
from ledger_harness import Cluster, fetch_json, sign_transaction, submit_transactions
from script_support import IS_CONTROL, exit_with_verdict
from wire_format import Key, encode_transfer

BLOCK_COUNT, SMALL_ACCOUNT_COUNT = 40, 125
funder, rich, trader, small_accounts = Key(), Key(), Key(), [Key() for _ in range(SMALL_ACCOUNT_COUNT)]
cluster = Cluster(1, ["--manual"])
cluster.init_ledger([funder.address], priority_address=funder.address)
cluster.start_replicas()
url = cluster.urls[0]


def submit_accepted(*transactions: bytes) -> str:
    """Returns the id of the last of transactions."""
    results = submit_transactions(url, *transactions)
    assert {code for _, code in results} == {"accepted"}, f"the results are {set(code for _, code in results)}"
    return results[-1][0]


submit_accepted(sign_transaction(funder, [encode_transfer(rich.address_bytes, 300_000 if IS_CONTROL else 400_000),
                                          *[encode_transfer(account.address_bytes, 1) for account in small_accounts],
                                          encode_transfer(trader.address_bytes, 1000)]))
cluster.produce_blocks()
deposit_id = submit_accepted(sign_transaction(trader, [encode_transfer(funder.address_bytes, 1000)]))
for block_index in range(BLOCK_COUNT):
    submit_accepted(*[sign_transaction(rich, [encode_transfer(rich.address_bytes, 1)] * 25, sequence=15 * block_index + offset) for offset in range(15)],
                    *[sign_transaction(account, [encode_transfer(account.address_bytes, 1)], sequence=block_index) for account in small_accounts])
    cluster.produce_blocks()
    if (state := fetch_json(f"{url}/v1/transactions/{deposit_id}")["state"]) != "pending":
        break
summary = f"the trader's transfer is {state} after {block_index + 1} blocks"
exit_with_verdict(state in ("pending", "unknown"), summary)
