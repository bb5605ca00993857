package wait

import "sync/atomic"

// Value is a value that one goroutine at a time replaces and any number wait on. The writer
// never waits for a reader, and a slow reader skips to the newest value.
type Value[T any] struct {
	current atomic.Pointer[valueVersion[T]]
}

type valueVersion[T any] struct {
	value    T
	replaced chan struct{}
}

// Load returns the last stored value and a channel that closes when it is replaced.
func (w *Value[T]) Load() (T, <-chan struct{}) {
	version := w.current.Load()
	return version.value, version.replaced
}

// Store replaces the value. The first Store must precede the first Load.
func (w *Value[T]) Store(value T) {
	if previous := w.current.Swap(&valueVersion[T]{value, make(chan struct{})}); previous != nil {
		close(previous.replaced)
	}
}
