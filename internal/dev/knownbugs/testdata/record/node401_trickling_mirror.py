#!/usr/bin/env python3
"""NODE-401: a node must not keep an endpoint that delays single blocks by 5.5 s, while another has them at once.

A gateway prefers a proxy that sends blocks whole, and spreads every fourth over 5.5 s. --signers puts all signers behind it instead.
--control leaves the delay out.
"""
import contextlib
import http.client
import http.server
import re
import struct
import sys
import threading
import time

from cluster import BRIDGE_ADDRESS, POLL_SECONDS, Cluster
from script_support import BINARY, IS_CONTROL, OPENER, exit_with_verdict, fetch_bytes, wait_until

PROXY_PORT, BLOCK_COUNT, SLOW_PERIOD_BLOCKS, SLOW_SECONDS, SLICE_COUNT, DELAY_SECONDS_MAX = 8601, 13, 4, 5.5, 22, 4.5
FRAME_HEADER = struct.Struct(">BQI")
PROXY_URL, HAS_SIGNERS = f"http://{BRIDGE_ADDRESS}:{PROXY_PORT}", "--signers" in sys.argv
cluster = Cluster(gateway_count=0, genesis={"filler_accounts": 1000})


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_: object) -> None:
        pass

    def write_response(self, status: int, body: bytes) -> None:
        self.send_response(status)
        self.end_headers()
        self.wfile.write(body)

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.write_response(*fetch_bytes(cluster.get_url("ledger0") + self.path, 10, body, self.headers.get("Content-Type", "")))

    def do_GET(self) -> None:
        url = cluster.get_url("ledger0") + self.path.replace("format=shards", "format=compressed")
        with contextlib.suppress(OSError, http.client.HTTPException, struct.error):  # Either side has closed the connection.
            if not self.path.startswith("/v1/blocks?"):
                return self.write_response(*fetch_bytes(re.sub(r"format=\w+", "", url), 10))
            stream = OPENER.open(url)
            self.write_response(200, b"")
            while header := stream.read(FRAME_HEADER.size):
                _, head_height, payload_bytes = FRAME_HEADER.unpack(header)
                frame = header + stream.read(payload_bytes)
                is_slow = not IS_CONTROL and payload_bytes > 100_000 and head_height % SLOW_PERIOD_BLOCKS == 0
                for index in range(SLICE_COUNT):
                    time.sleep(SLOW_SECONDS / SLICE_COUNT if is_slow else 0)
                    self.wfile.write(frame[index * len(frame) // SLICE_COUNT:(index + 1) * len(frame) // SLICE_COUNT])


threading.Thread(target=http.server.ThreadingHTTPServer((BRIDGE_ADDRESS, PROXY_PORT), ProxyHandler).serve_forever, daemon=True).start()
for index in range(len(cluster.nodes) if HAS_SIGNERS else 0):
    with open(cluster.join_path(f"net/nodes/{index}/node.toml")) as file:
        configuration = file.read().replace("urls = ['http", f"urls = ['{PROXY_URL}', 'http", 1)
    cluster.write_file(f"net/nodes/{index}/node.toml", configuration)
cluster.start_all()
observed_name = "node0" if HAS_SIGNERS else "gateway"
if not HAS_SIGNERS:
    cluster.addresses["gateway"] = BRIDGE_ADDRESS
    cluster.start_command("gateway", BINARY, "gateway", "--dir", "gateway", "--genesis", "net/genesis.json", "--listen", "0.0.0.0:8700",
                          "--ledger", f"{PROXY_URL},{cluster.get_url('ledger1')}", "--snapshot-url", cluster.get_url("node0"))
    assert wait_until(lambda: cluster.is_ready("gateway"), 60, POLL_SECONDS), "the gateway is not ready after 60 s"
cluster.start_command("filler", BINARY, "bench", "filler", "--ledger", cluster.get_url("ledger0"), "--accounts", 1000, "--rate", 100_000)
first_height = cluster.get_height() + 2
publication_times: dict[int, float] = {}
delays: list[float] = []
while len(delays) < BLOCK_COUNT:
    publication_times.setdefault(cluster.get_height(), time.monotonic())
    height = first_height + len(delays)
    assert time.monotonic() - min(publication_times.values()) < 300, f"{observed_name} lacks block {height} after 300 s"
    if cluster.get_json(observed_name, "/v1/status").get("height", 0) >= height:
        delays.append(round(time.monotonic() - publication_times.get(height, time.monotonic()), 1))
    time.sleep(POLL_SECONDS)
exit_with_verdict(sum(delay > DELAY_SECONDS_MAX for delay in delays) > 1, f"{observed_name} had the blocks after {delays} s")
