// Package replication orders the ledger's commands on one, three or five replicas with etcd's Raft
// library. A command is applied only after a majority has synced it.
//
// Raft assumes that a replica never forgets an entry or a vote. A replica whose directory is empty or a
// copy has broken that assumption, so it stays out of Raft until it has copied all that it may have
// acknowledged (join.go). After that, a session runs the Raft node (session.go).
package replication
