#!/usr/bin/env python3
"""An `operator expel` that fails as rejected must not expel anybody without saying so (C13, O14).

The owners name a signer and an address that is no owner, here another node's signing address.
--control names only the second address. Needs $KALDERA_BIN.
"""
from cluster import IS_CONTROL, Cluster, exit_with_verdict, log_event

cluster = Cluster(5).launch_exchange()
signing_address = cluster.run_cli("key", "show", "--key", "node3/signing.key", "--address")
addresses = [signing_address] if IS_CONTROL else [cluster.owners[4], signing_address]
outputs = []
for index in range(4):
    result = cluster.run_cli("operator", "expel", *addresses, "--key", f"owner{index}.key", "--json", check=False)
    log_event(f"exit status {result.returncode}: {result.stdout}")
    assert result.returncode == 1, "the command did not fail"
    outputs.append(result.stdout + result.stderr)
cluster.wait_for_height(cluster.get_height() + 15)
(operator,) = [item for item in cluster.get_json("/v1/signers")["operators"] if item["owner"] == cluster.owners[4]]
is_unreported = not operator["is_signer"] and not any(cluster.owners[4] in output for output in outputs)
exit_with_verdict([f"every command failed with unknown_candidate, but signer 4 is {operator['standing']['code']}"] if is_unreported else [],
                  "the failed commands expelled nobody silently")
