# PUBLIC-7: the documented replica command listened on 127.0.1.1

**Found** by a model that tested public deployments. No replica could reach another.

**Cause.** A replica bound the address of its own name, which Debian maps to loopback.

**Fix.** It listens on all interfaces if its name is loopback and another replica's is not.

**Cost.** The port is then open on every interface. Each connection still needs the producer key.

**Tests.** `TestOwnNameOnLoopbackIsReplacedOnlyIfAnotherReplicaIsRemote`.
