#!/usr/bin/env python3
"""PEERS-7 (G7, L10): dust must not use up the ledger's accounts, which locks new addresses out.

One sender pays 0.001 COIN to 500 new addresses in each block. Admin steps save time. --control pays the same 500 addresses each time.
"""
import os

from ledger_harness import Cluster, fetch_json, sign_transaction, submit_transactions
from script_support import IS_CONTROL, exit_with_verdict
from wire_format import Key, encode_transfer, format_address

BLOCK_COUNT, TRANSFER_COUNT, ACCOUNTS_MAX = 200, 500, 50_000
funder = Key()
cluster = Cluster(1, ["--manual", "--accounts-max", str(ACCOUNTS_MAX)])
cluster.init_ledger([funder.address], coin_count=BLOCK_COUNT)
cluster.start_replicas()
recipients: set[bytes] = set()
for sequence in range(BLOCK_COUNT):
    if sequence == 0 or not IS_CONTROL:
        addresses = [os.urandom(20) for _ in range(TRANSFER_COUNT)]
    transaction = sign_transaction(funder, [encode_transfer(address, 1) for address in addresses], sequence=sequence)
    code = submit_transactions(cluster.urls[0], transaction)[0][1]
    assert not code.startswith("HTTP"), code
    if code != "accepted":
        break
    cluster.produce_blocks()
    recipients.update(addresses)
assert fetch_json(f"{cluster.urls[0]}/v1/accounts/{format_address(next(iter(recipients)))}")["exists"], "a transfer created no account"
with open(f"/proc/{cluster.processes['ledger0'].pid}/status") as file:
    peak_mib = next(int(line.split()[1]) for line in file if line.startswith("VmHWM:")) >> 10
summary = f"{sequence + 1} blocks created {len(recipients)} accounts, and the replica's peak memory was {peak_mib} MiB"
exit_with_verdict(code == "ledger_full", summary)
