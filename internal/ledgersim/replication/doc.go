// Package replication orders the ledger's commands on one replica, or on three to five. A command is applied only
// after a majority has synced it.
//
// Package consensus makes every decision. This package gives it a clock, goroutines for the disk (session.go),
// connections to the other replicas (link.go, receiver.go, remote.go) and memory-backed storage (watermark_file.go).
// Followers forward large entries to each other (transfer.go), and a replica whose inbound link is full prevents an
// election with datagrams (congestion.go, datagram.go).
package replication
