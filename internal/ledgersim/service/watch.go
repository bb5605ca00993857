package service

import "sync/atomic"

// watchedValue is a value that one goroutine at a time replaces and any number wait on. The writer
// never waits for a reader, and a slow reader skips to the newest value.
type watchedValue[T any] struct {
	current atomic.Pointer[watchedVersion[T]]
}

type watchedVersion[T any] struct {
	value    T
	replaced chan struct{}
}

// Load returns the last stored value and a channel that closes when it is replaced.
func (w *watchedValue[T]) Load() (T, <-chan struct{}) {
	version := w.current.Load()
	return version.value, version.replaced
}

// Store replaces the value. The first Store must precede the first Load.
func (w *watchedValue[T]) Store(value T) {
	if previous := w.current.Swap(&watchedVersion[T]{value, make(chan struct{})}); previous != nil {
		close(previous.replaced)
	}
}
