#!/usr/bin/env python3
"""LIMIT-5: when orders exceed what the ledger's leader can admit, another trader's cancels wait seconds behind them.

The leader has one core, and runs for a tenth of the time. --control offers a tenth of the orders. Needs Go.
"""
import os
import re
import signal
import statistics
import subprocess
import threading
import time

from script_support import BINARY, IS_CONTROL, Workspace, exit_with_verdict, fetch_object, run_command, wait_until

CANCEL_SECONDS_MAX, TRADER_COUNT, RATE = 2, 2000, 800 if IS_CONTROL else 8000
LEDGER_URL, SIGNER_HOSTS, GATEWAY_URLS = "http://127.0.0.1:8600", ["127.0.1.1", "127.0.1.2"], ["http://127.0.2.1:8700", "http://127.0.2.2:8700"]
workspace, cpus = Workspace(), sorted(os.sched_getaffinity(0))
run_command("go", "build", "-o", workspace.join_path("probe"), "cancel_probe.go", directory=os.path.dirname(os.path.abspath(__file__)))
workspace.write_file("trace.jsonl", workspace.run_cli("bench", "traders-trace", "--traders", TRADER_COUNT, "--signers", 2, "--markets", 0, "--profile", "fast") + "\n")
workspace.run_cli("scenario", "prepare", "trace.jsonl", "--dir", "net", "--hosts", ",".join(SIGNER_HOSTS), "--ledger", LEDGER_URL)
os.sched_setaffinity(0, cpus[:1])
leader = workspace.start_command("ledger", BINARY, "ledger", "run", "--dir", "net/ledger", "--watermark-dir", "watermark")
os.sched_setaffinity(0, cpus[1:])
assert wait_until(lambda: fetch_object(LEDGER_URL + "/v1/info", 5)[0] == 200, 60), "the ledger did not start"
for index in range(2):
    workspace.start_command(f"signer{index}", BINARY, "node", "run", "--dir", f"net/nodes/{index}")
    workspace.start_command(f"gateway{index}", BINARY, "gateway", "--dir", f"gateway{index}", "--genesis", "net/genesis.json", "--ledger", LEDGER_URL,
                            "--listen", GATEWAY_URLS[index][7:], "--trusted-proxy", "127.0.0.1/32")
assert wait_until(lambda: all(fetch_object(f"http://{host}:8700/v1/status", 5)[1].get("signing") for host in SIGNER_HOSTS), 60), "the signers do not sign"
assert wait_until(lambda: all(fetch_object(url + "/readyz/api", 5)[0] == 200 for url in GATEWAY_URLS), 60), "the gateways are not ready"
probe = workspace.processes["probe"] = subprocess.Popen([workspace.join_path("probe"), GATEWAY_URLS[0], str(TRADER_COUNT)], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
assert probe.stdout and probe.stdout.readline() == b"ready\n", "the probe placed no orders"
workspace.start_command("bench", BINARY, "bench", "traders", "--gateways", ",".join(GATEWAY_URLS), "--ledger", LEDGER_URL, "--traders", TRADER_COUNT,
                        "--traders-per-connection", 4, "--rate", RATE, "--duration", "30s")


def find_start_delay() -> re.Match[str] | None:
    with open(workspace.join_path("bench.log")) as log:
        return re.search(r"starts in ([\d.]+)s", log.read())


def throttle_leader() -> None:
    while probe.poll() is None:
        leader.send_signal(signal.SIGSTOP)
        time.sleep(0.0225)
        leader.send_signal(signal.SIGCONT)
        time.sleep(0.0025)


start_delay = wait_until(find_start_delay, 60)
assert start_delay, "the load was not scheduled"
time.sleep(float(start_delay[1]) + 2)
threading.Thread(target=throttle_leader, daemon=True).start()
time.sleep(3)
output = probe.communicate(b"\n", 90)[0]
assert probe.returncode == 0, f"the probe exited with {probe.returncode}"
median_seconds = statistics.median(map(float, output.split()))
exit_with_verdict(median_seconds > CANCEL_SECONDS_MAX, f"the median cancel took {median_seconds:.1f} s, expected at most {CANCEL_SECONDS_MAX} s")
