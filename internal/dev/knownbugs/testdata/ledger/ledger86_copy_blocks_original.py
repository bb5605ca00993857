#!/usr/bin/env python3
"""LEDGER-86 (L10): after a reboot, `ledger recover` must accept a single replica's current directory, also if a copy ran beside it.

The copy is recovered with --discard-watermark while the original runs and takes its watermark name back. After a reboot the copy
is recovered and started first. --control recovers the original first.
"""
import signal

from ledger_harness import Cluster, fetch_json
from script_support import BINARY, IS_CONTROL, exit_with_verdict, wait_until

cluster = Cluster(1, ["--manual"])
copy_url = cluster.node_urls[0]
recover_arguments = ["ledger", "recover", "--watermark-dir", "watermark0", "--without-nodes", "--dir"]


def recover_and_start_copy(*flags: str) -> None:
    cluster.run_cli(*recover_arguments, "copy", *flags)
    cluster.start_command("copy", BINARY, "ledger", "run", "--dir", "copy", "--listen", copy_url[7:], "--watermark-dir", "watermark0", "--manual")
    assert wait_until(lambda: fetch_json(copy_url + "/v1/replica").get("is_serving"), 30), "the copy does not serve after 30 s"


cluster.init_ledger()
cluster.start_replicas()
cluster.produce_blocks(4)
cluster.stop_replica(0)
cluster.copy_directory("ledger0", "copy")
cluster.start_replicas()
recover_and_start_copy("--discard-watermark")
cluster.produce_blocks(50)
cluster.stop_replica(0)
cluster.stop_process("copy", signal.SIGTERM)
cluster.clear_watermark(0)
if not IS_CONTROL:
    recover_and_start_copy()
result = cluster.run_cli_unchecked(*recover_arguments, "ledger0")
if result.returncode:
    assert "has published" in result.stderr, result.stderr
    exit_with_verdict(True, result.stderr.strip())
cluster.start_replicas()
if IS_CONTROL:
    recover_and_start_copy()
exit_with_verdict(False, "both ledgers serve")
