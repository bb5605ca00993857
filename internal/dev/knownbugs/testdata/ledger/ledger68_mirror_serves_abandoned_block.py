#!/usr/bin/env python3
"""LEDGER-68: a running mirror must not serve an abandoned block at a height where the recovered ledger has another final block.

The recovery abandons 200 blocks, and the ledger then produces 100. --control abandons 10, so that the ledger passes the mirror's head.
--chained also abandons 10, but queries a mirror of that mirror.
"""
import sys
import time

from ledger_harness import Cluster, fetch_block_hash, fetch_json, sign_transaction, submit_transactions
from script_support import BINARY, IS_CONTROL, exit_with_verdict, log_event, wait_until
from wire_format import Key, encode_transfer

is_chained, sender = "--chained" in sys.argv, Key()
cluster = Cluster(1, ["--manual"])
cluster.init_ledger([sender.address])
cluster.start_replicas()
urls = [cluster.urls[0], *cluster.node_urls[:2]]
for index in (1, 2):
    cluster.start_command(f"mirror{index}", BINARY, "ledger", "mirror", "--dir", f"mirror{index}", "--listen", urls[index][7:], "--ledger", urls[index - 1])
    assert wait_until(lambda: fetch_block_hash(urls[index], 0), 20)
cluster.produce_blocks(4)
cluster.stop_replica(0)
cluster.copy_directory("ledger0", "backup")
cluster.start_replicas()
[(_, code)] = submit_transactions(urls[0], sign_transaction(sender, [encode_transfer(Key().address_bytes, 111)]))
assert code == "accepted", code
cluster.produce_blocks(10 if IS_CONTROL or is_chained else 200)
assert wait_until(lambda: fetch_block_hash(urls[2], cluster.get_height()), 30)
cluster.stop_replica(0)
cluster.copy_directory("backup", "ledger0")
cluster.run_cli("ledger", "recover", "--dir", "ledger0", "--watermark-dir", "watermark0", "--abandon-lost-blocks")
cluster.start_replicas()
cluster.produce_blocks(100)
time.sleep(12)
mirror_url = urls[2 if is_chained else 1]
log_event("head by the mirror:", fetch_json(mirror_url + "/v1/info").get("head"))
expected, actual = fetch_block_hash(urls[0], 5), fetch_block_hash(mirror_url, 5)
assert expected, "the ledger does not serve block 5"
exit_with_verdict(actual not in (None, expected), f"final block 5: the ledger has {expected}, the mirror serves {actual}")
