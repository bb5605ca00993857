#!/usr/bin/env python3
"""LEADS-7: the cancel-all of a plain key that an account has granted must fail, or cancel that account's orders.

The key has deposited by itself, and has never traded for the account. --control names the account.
"""
from cluster import Cluster
from script_support import IS_CONTROL, exit_with_verdict

cluster = Cluster()
account, bot_address = cluster.traders[0], cluster.create_key("bot.key")
cluster.send_command("trader0", "trade-key", "grant", bot_address, "--expires-in", 10000)
cluster.send_command("trader0", "transfer", 1, "COIN", bot_address)
cluster.send_command("bot", "deposit", 1, "COIN")
cluster.send_command("trader0", "order", "sell", 10, "KAL/COIN", "--price", 4.1, "--id", 7)
result = cluster.run_cli_unchecked("cancel", "--all", "--key", "bot.key", "--node", cluster.node_urls[0], *(["--account", account] if IS_CONTROL else []))
cluster.wait_blocks(3)
status = cluster.get_json(f"/v1/accounts/{account}/orders/7")["order"]["status"]
exit_with_verdict(result.returncode == 0 and status == "open", f"cancel --all exited with {result.returncode}, and the account's order is {status}")
