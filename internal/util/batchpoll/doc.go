// Package batchpoll wakes the readers of many TCP connections together, at most once in an interval.
//
// Go's own poller wakes a thread for each packet. For small messages from thousands of connections, those wakeups and the cold
// caches after them cost more than the messages (journal/batched-reads.md). Outside Linux, the package leaves connections unchanged.
package batchpoll
