// Package replication orders the ledger's commands on one, three or five replicas. A command is applied only
// after a majority has synced it.
//
// Package consensus makes every decision. This package gives it a clock, goroutines for the disk (session.go),
// connections to the other replicas (link.go, remote.go) and memory-backed storage (watermark_file.go).
package replication
