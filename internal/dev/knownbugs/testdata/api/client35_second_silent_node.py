#!/usr/bin/env python3
"""CLIENT-35: the Go client leaves a second silent node later than docs/go-client.md allows (7 s, or 11 s while awaiting finality).

Each trial runs `kaldera order` through three proxies. The first two stop forwarding after one line of the submission's response.
With --control only the first proxy does. A block follows every 3 s.
"""
import http.client
import http.server
import json
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from kaldera_test_support import Network
from script_support import IS_CONTROL, exit_with_verdict
from wire_format import Key

TRIAL_COUNT = 16


def start_proxy(target_url: str, is_faulty: bool, events: dict[str, float]) -> str:
    class Proxy(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            is_submission = self.path == "/v1/submissions"
            if is_submission:
                events.setdefault("request_time", time.monotonic())
            if is_faulty and "line_time" in events:
                time.sleep(60)
                return
            connection = http.client.HTTPConnection(target_url[7:])
            connection.request(self.command, self.path, self.rfile.read(int(self.headers.get("Content-Length", 0))), {"Content-Type": "application/json"})
            response = connection.getresponse()
            self.send_response(response.status)
            self.send_header("Content-Type", response.getheader("Content-Type", "application/json"))
            self.end_headers()
            for line in response:
                self.wfile.write(line)
                if is_submission and is_faulty:
                    events.update(line_time=time.monotonic(), next_update_ms=json.loads(line).get("next_update_ms", 0))
                    time.sleep(60)
                    return

        do_GET = do_POST

        def log_message(self, *arguments: object) -> None:
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def run_trial(index: int) -> list[tuple[int, float, float]]:
    """Returns (node index, announced seconds, seconds of silence) for each failover."""
    time.sleep(index * 0.19)
    events: list[dict[str, float]] = [{}, {}, {}]
    urls = [start_proxy(network.urls[f"node{node}"], node < (1 if IS_CONTROL else 2), events[node]) for node in range(3)]
    network.write_file(f"{index}.key", json.dumps({**network.read_json("funder.key"), "seed": seeds[index].hex(), "address": keys[index].address}))
    os.chmod(network.join_path(f"{index}.key"), 0o600)
    network.run_cli("order", "sell", 10, "KAL/COIN", "--price", 4, "--key", f"{index}.key", "--node", ",".join(urls))
    return [(node, events[node]["next_update_ms"] / 1000, round(events[node + 1]["request_time"] - events[node]["line_time"], 2))
            for node in range(2) if events[node].get("next_update_ms") and "request_time" in events[node + 1]]


seeds = [os.urandom(32) for _ in range(TRIAL_COUNT)]
keys = [Key(seed) for seed in seeds]
network = Network(keys)
network.set_block_interval(3)
time.sleep(4)
with ThreadPoolExecutor(TRIAL_COUNT) as executor:
    failovers = sorted(failover for trial in executor.map(run_trial, range(TRIAL_COUNT)) for failover in trial)
print(failovers)
assert failovers, "no failover occurred"
late = [failover for failover in failovers if failover[2] > (11 if failover[1] == 8 else 7)]
exit_with_verdict(bool(late), f"{len(late)} of {len(failovers)} failovers were late: {late}")
