# LEDGER-241: a new mirror did not start while its first upstream was silent

**Found** by a tester (a model), also in release c6e7c95. With the first of three replicas paused, a mirror with an empty directory exited after 60 s.

**Cause.** The request for the genesis used up its whole timeout at the first URL, and so tried no other.

**Fix.** A new mirror with several upstreams first selects the earliest in the list that serves block 0 within 1 s, or else within 10 s.

**Test.** `TestNewMirrorSkipsASilentUpstream`. On real processes, the mirror served after 1 s in 2 of 2 runs.

**Cost.** Each silent upstream before the selected one keeps the port closed for 1 s. Without `--producer-key`, the key comes from the selected upstream, as after any failover.
