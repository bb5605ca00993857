#!/usr/bin/env python3
"""OPS-30 (O4): under rules version 3, a suspended signer's lost key is not replaced while custody pays every withdrawal late.

One signer (16%) stops, and another (9.6%) loses its key and is suspended. The threshold then needs a signer with wait_for_finality,
and a trader withdraws in every block. The new key must be seated within 60 blocks. --control starts with rules version 4.
"""
import os
import re
import shutil
import threading
import time

from cluster import Cluster
from script_support import IS_CONTROL, JsonObject, exit_with_verdict, wait_until

SLOW_INDEX, STOPPED_INDEX, LOST_INDEX = 3, 4, 5
cluster = Cluster(bonds=(9300,) * 4 + (8000, 4800), block_interval="700ms",
                  parameters=[f"rules_version={4 if IS_CONTROL else 3}", "cooldown_blocks=20", "silence_blocks=50"])
stop_event = threading.Event()
submission_times: list[float] = []


def get_custody_account() -> JsonObject:
    return cluster.get_ledger_json(f"/v1/accounts/{cluster.custody}")


def send_withdrawals() -> None:
    while not stop_event.wait(0.1):
        cluster.send_command("trader0", "withdraw", 1, "COIN", "--wait", "submitted")
        submission_times.append(time.monotonic())


cluster.send_command("trader0", "deposit", 10000, "COIN")
for index in (SLOW_INDEX, STOPPED_INDEX, LOST_INDEX):
    cluster.stop_process(f"node{index}")
with open(f"{cluster.directory}/node{SLOW_INDEX}/node.toml", "r+") as file:
    settings = re.sub(r"(?m)^[# ]*wait_for_finality = .*", "wait_for_finality = true", file.read())
    file.seek(0)
    file.write(settings)
    file.truncate()
cluster.start_node(SLOW_INDEX)
assert wait_until(lambda: cluster.get_json("/v1/signers")["active"]["signer_count"] == 5, 90), "no signer was suspended"
sender = threading.Thread(target=send_withdrawals, daemon=True)
sender.start()
shutil.rmtree(f"{cluster.directory}/node{LOST_INDEX}")
os.remove(f"{cluster.directory}/proof{LOST_INDEX}.json")
cluster.run_cli("node", "init", "--dir", f"node{LOST_INDEX}", "--api-listen", cluster.node_urls[LOST_INDEX][7:],
                "--peer-listen", f"127.0.0.1:{cluster.base_port + 2 + 2 * LOST_INDEX}", "--ledger", cluster.ledger_url)
cluster.run_cli("operator", "key-proof", "--dir", f"node{LOST_INDEX}", "--owner", cluster.owners[LOST_INDEX], "--output", f"proof{LOST_INDEX}.json")
shutil.copy(cluster.join_path("genesis.json"), cluster.join_path(f"node{LOST_INDEX}"))
cluster.start_node(LOST_INDEX)
cluster.wait_blocks(8)
cluster.send_command(f"owner{LOST_INDEX}", "operator", "replace-key", "--proof", f"proof{LOST_INDEX}.json")
first_balance: int = get_custody_account()["balances"]["COIN"]
cluster.wait_blocks(60)
account = get_custody_account()
stop_event.set()
sender.join()
assert account["balances"]["COIN"] < first_balance, "custody does not pay"
is_seated = any(entry["key"] == cluster.get_status(LOST_INDEX)["signing_key"] for entry in account["authority"]["keys"])
submission_times.append(time.monotonic())
gap_seconds = max(later - earlier for earlier, later in zip(submission_times, submission_times[1:]))
assert IS_CONTROL or not is_seated or gap_seconds < 0.7, f"no withdrawal was sent for {gap_seconds:.1f} s, expected one in every block"
exit_with_verdict(not is_seated, f"custody pays, and the new key has {'a' if is_seated else 'no'} seat after 60 blocks")
