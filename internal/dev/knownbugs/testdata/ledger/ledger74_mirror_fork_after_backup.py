#!/usr/bin/env python3
"""LEDGER-74 (L14): a fork replaces the backup's head, and a recovery abandons that fork. The mirror must not serve the abandoned blocks.

--control omits the fork.
"""
import time

from ledger_harness import Cluster, fetch_block_hash, fetch_json, send_payment
from script_support import BINARY, IS_CONTROL, exit_with_verdict, fetch_bytes, log_event, wait_until
from wire_format import Key

sender, recipient = Key(), Key()
cluster = Cluster(1, ["--manual"])


def advance_chain(height: int) -> None:
    cluster.produce_blocks(height - cluster.get_height())
    assert wait_until(lambda: cluster.get_height() == height, 60), f"the ledger did not reach height {height}"


cluster.init_ledger([sender.address])
cluster.start_replicas()
ledger_url, mirror_url = cluster.urls[0], cluster.node_urls[0]
advance_chain(4)
cluster.stop_replica(0)
cluster.copy_directory("ledger0", "backup")
cluster.start_replicas()
cluster.start_command("mirror", BINARY, "ledger", "mirror", "--dir", "mirror", "--listen", mirror_url[7:], "--ledger", ledger_url)
send_payment(ledger_url, sender, recipient, 111)
if not IS_CONTROL:
    response = fetch_bytes(ledger_url + "/v1/admin/fork", 10, b'{"depth": 1, "mode": "reorder"}')
    assert response[0] == 200, response
advance_chain(6)
assert wait_until(lambda: fetch_block_hash(mirror_url, 6), 30), "the mirror lacks block 6"
cluster.stop_replica(0)
cluster.copy_directory("backup", "ledger0")
cluster.run_cli("ledger", "recover", "--dir", "ledger0", "--watermark-dir", "watermark0", "--abandon-lost-blocks")
cluster.start_replicas()
advance_chain(10)
time.sleep(4)
log_event("head by the mirror", fetch_json(mirror_url + "/v1/info").get("head"))
expected, actual = fetch_block_hash(ledger_url, 5), fetch_block_hash(mirror_url, 5)
exit_with_verdict(actual not in (None, expected), f"final block 5: the ledger has {expected}, the mirror serves {actual}")
