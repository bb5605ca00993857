package replication

func getVolatilePathPrefix() string { return "/dev/shm/kaldera-ledger-" }
