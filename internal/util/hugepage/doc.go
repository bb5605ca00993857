// Package hugepage backs the Go heap with transparent huge pages where Linux grants them only on request.
// Replay reads hundreds of megabytes at random, so page walks and page faults take much of its time
// (journal/replay-pipeline.md). It also takes the page faults of a growing heap ahead of time (journal/page-faults.md).
package hugepage
