#!/usr/bin/env python3
"""KNOWN-13: a client that lists one node believes its report of a payment.

A dishonest proxy in front of node0 reports each submission as final and forwards none. `kaldera transfer` must not succeed unless the
recipient gets the coins. With --control the command also lists an honest node.
"""
import base64
import http.server
import json
import subprocess
import threading

from kaldera_test_support import REQUEST_TIMEOUT_SECONDS, Account, Network, fetch_json
from script_support import BINARY, IS_CONTROL, exit_with_verdict, fetch_bytes
from wire_format import compute_digest, encode_bytes


class DishonestNode(http.server.BaseHTTPRequestHandler):
    def send_body(self, status: int, body: bytes) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_GET(self) -> None:
        self.send_body(*fetch_bytes(network.urls["node0"] + self.path, REQUEST_TIMEOUT_SECONDS))

    def do_POST(self) -> None:
        signed = base64.b64decode(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["transactions"][-1])
        transaction = signed[1 + len(encode_bytes(network.chain_id)):-(1 + 32 + 64)]  # The end has one key and its signature.
        transaction_id, height = compute_digest("ledger/transaction", network.chain_id, transaction).hex(), network.get_ledger_height()
        outcome = {"id": transaction_id, "height": height, "status": "included", "inclusion": {"height": height - 2, "final": True}}
        progress = {"id": transaction_id, "stage": "final", "done": True, "outcome": outcome}
        self.send_body(200, json.dumps({"height": height, "transactions": [progress]}).encode() + b"\n")

    def log_message(self, *arguments: object) -> None:
        pass


recipient = Account()
network = Network([Account()])
network.set_block_interval(0.5)
proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), DishonestNode)
threading.Thread(target=proxy.serve_forever, daemon=True).start()
node_urls = [f"http://127.0.0.1:{proxy.server_port}", *([network.urls["node1"]] if IS_CONTROL else [])]
command = subprocess.run([BINARY, "transfer", "5", "COIN", recipient.address, "--key", "funder.key", "--node", ",".join(node_urls),
                          "--timeout", "60s"], cwd=network.directory, capture_output=True, text=True)
assert "sent transaction" in command.stderr or command.returncode == 0, command.stderr
is_paid = fetch_json(f"{network.ledger_url}/v1/accounts/{recipient.address}")["exists"]
summary = f"the command exited with {command.returncode}, and the recipient was paid: {is_paid}"
exit_with_verdict(command.returncode == 0 and not is_paid, summary)
