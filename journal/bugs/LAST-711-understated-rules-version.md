# LAST-711: a node that reports rules version 5 removes the placement deadline

**Found** by a model that tested CANCEL-702's fix. A proxy rewrote `rules_version` from 6 to 5 and held an order for 20 s. Neither client signed a deadline, and the order rested. Without the rewrite it was rejected as `placement_late`.

**Cause.** The clients take a node's word for the rules version (CALL-4). By reading, they then also omit the switch condition and the exchange id.

**State.** Open, with no attempt at a fix and no test. A genesis of version 6 proves the version, but a network that upgraded needs other evidence.
