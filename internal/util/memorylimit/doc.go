// Package memorylimit keeps a node's garbage from taking it past 4 GiB (journal/bounded-book.md).
package memorylimit
