# LEDGER-231: an emptied mirror kept its signers from objecting

**Found** by a tester (a model). All replicas were restored from backups, and the signers reached them only through a mirror whose directory was empty.
The mirror exited at its start, and after 60 s the ledger replaced a final block that the running signers had.

**Cause.** A new mirror needs the genesis, and exited without it. Restarting it does not help, because several replicas answer every query with 503 until their head check ends.

**Fix.** `ledger mirror` waits while a new directory's upstreams are unreachable or answer with 5xx. Meanwhile it forwards `POST /v1/heads`, and answers all else with 503.

**Test.** `TestNewMirrorForwardsHeadsWhileItsUpstreamWithholdsTheGenesis`. On real processes, in one run each, the block was replaced after 64 s without the fix, and all three replicas exited after 5 s with it.
After a plain reboot with an emptied mirror, blocks resumed after 12 s.

**Cost.** A new mirror with a wrong host or port logs the error and waits, instead of exiting. It closes its port for a moment when it begins to serve blocks.

**Other options.** Replicas could serve the genesis during the check, but `/v1/details` also has the head, which must be withheld. That would not help a mirror that starts before them.
