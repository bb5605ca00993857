#!/usr/bin/env python3
"""CLIENT-30: a stale list of `kaldera orders` omits open orders if a fork drops their replacement while as many others close.

A proxy lets a block arrive before each later page. In the last pass that block replaces 50 old orders. Before the client reads the first
page again, a fork drops that block, and 50 listed orders are cancelled. --control omits the fork and the cancels.
"""
import http.server
import json
import threading

from kaldera_test_support import REQUEST_TIMEOUT_SECONDS, Account, Network
from script_support import IS_CONTROL, exit_with_verdict, fetch_bytes
from wire_format import encode_exchange_operation, encode_order_fields, encode_uint

ORDER_COUNT, MOVED_COUNT, CANCEL_KIND, REPLACE_KIND, SELL = 1200, 50, 2, 4, 1
later_page_count, has_forked = 0, False


def encode_fields(order_id: int) -> bytes:
    return encode_order_fields(order_id, 0, SELL, 4000 + order_id, 1_000_000)


def change_chain(path: str) -> None:
    global later_page_count, has_forked
    if "cursor=" in path and later_page_count < 3:
        if (later_page_count := later_page_count + 1) == 3:
            for order_id in range(1, MOVED_COUNT + 1):  # The fork drops a random transaction, and the rest of its lane.
                network.submit_operations(maker, [encode_exchange_operation(REPLACE_KIND, encode_uint(order_id) + encode_fields(order_id))])
        network.produce_blocks()
    elif later_page_count == 3 and not has_forked and not IS_CONTROL:
        has_forked = True
        network.fork_ledger(1, "drop")
        network.wait_for_head()
        network.submit_operations(maker, [encode_exchange_operation(CANCEL_KIND, encode_uint(500 + index)) for index in range(MOVED_COUNT)], lane=2)
        network.produce_blocks()


class SlowProxy(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        if "/orders" in self.path:
            change_chain(self.path)
        status, body = fetch_bytes(network.urls["node0"] + self.path, REQUEST_TIMEOUT_SECONDS)
        self.send_response(status)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *arguments: object) -> None:
        pass


maker = Account()
network = Network([maker])
network.submit_operations(maker, [encode_exchange_operation(1, encode_fields(order_id)) for order_id in range(1, ORDER_COUNT + 1)])
network.produce_blocks(4)
proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), SlowProxy)
threading.Thread(target=proxy.serve_forever, daemon=True).start()
command = network.run_cli_unchecked("orders", maker.address, "--limit", 5000, "--json", "--node", f"http://127.0.0.1:{proxy.server_port}")
assert later_page_count == 3, command
listed_ids = {order["id"] for order in json.loads(command.stdout).get("items", [])}
omitted_count = sum(str(order_id) not in listed_ids for order_id in range(1, MOVED_COUNT + 1)) if command.returncode == 0 else 0
summary = f"the command exited with {command.returncode} and omitted {omitted_count} open orders"
exit_with_verdict(omitted_count > 0, summary)
