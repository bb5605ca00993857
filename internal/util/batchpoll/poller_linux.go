package batchpoll

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// eventsMax bounds one pass. Further connections are the first of the next.
	eventsMax = 1 << 14
	// wakeChunkSize bounds the readers in the scheduler's run queue, behind which every other goroutine waits.
	wakeChunkSize = 32
)

// connectionSet is one epoll instance with its connections.
type connectionSet struct {
	descriptor int
	// notifier is a second epoll instance, which Go's poller watches. It holds descriptor with EPOLLONESHOT, so that
	// input wakes a thread only during waitForInput.
	notifier *os.File
	// connections is indexed by descriptor. The mutex of the Poller guards it.
	connections map[int32]*connection
	// unread counts the readers that have been woken and have yet to read.
	unread sync.WaitGroup
}

// Adopt closes socket and returns a connection with the same peer, which has no deadlines. No call on socket may be in progress.
// A socket other than a *net.TCPConn is returned unchanged. After an error, the caller must still close socket.
func (p *Poller) Adopt(socket net.Conn) (net.Conn, error) {
	original, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return socket, nil
	}
	// Only closing its descriptor takes a socket out of Go's poller.
	descriptor, err := duplicateDescriptor(original)
	if err != nil {
		return nil, fmt.Errorf("duplicate the socket: %w", err)
	}
	adopted := newConnection(p, descriptor, original)
	if err := errors.Join(p.addConnection(adopted), original.Close()); err != nil {
		return nil, errors.Join(fmt.Errorf("poll the socket: %w", err), adopted.Close())
	}
	return adopted, nil
}

func duplicateDescriptor(socket *net.TCPConn) (duplicate int, err error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicate, errors.Join(controlErr, err)
}

func (p *Poller) addConnection(added *connection) (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.open == nil {
		if p.open, err = newConnectionSet(); err != nil {
			return err
		}
		go p.runPasses(p.open)
	}
	added.set, p.open.connections[int32(added.descriptor)] = p.open, added
	return unix.EpollCtl(p.open.descriptor, unix.EPOLL_CTL_ADD, added.descriptor, &unix.EpollEvent{
		Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(added.descriptor),
	})
}

// removeConnection precedes the close of the descriptor, which a new connection may then reuse.
func (p *Poller) removeConnection(removed *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if removed.set == nil {
		return
	}
	// A child process holds a copy of the descriptor until its exec, so the close alone may leave the registration.
	_ = unix.EpollCtl(removed.set.descriptor, unix.EPOLL_CTL_DEL, removed.descriptor, nil) // It fails only if addConnection has.
	if delete(removed.set.connections, int32(removed.descriptor)); len(removed.set.connections) == 0 {
		p.open = nil
		_ = removed.set.notifier.Close() // It ends runPasses.
	}
}

func newConnectionSet() (*connectionSet, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	notifier, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	err = errors.Join(unix.SetNonblock(notifier, true), unix.EpollCtl(notifier, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	file := os.NewFile(uintptr(notifier), "epoll")
	// The deadline fails unless Go's poller has accepted the file.
	if err := errors.Join(err, file.SetReadDeadline(time.Time{})); err != nil {
		return nil, errors.Join(err, file.Close(), unix.Close(descriptor))
	}
	return &connectionSet{descriptor: descriptor, notifier: file, connections: make(map[int32]*connection)}, nil
}

// runPasses returns once set has lost its last connection.
func (p *Poller) runPasses(set *connectionSet) {
	defer unix.Close(set.descriptor) //nolint:errcheck // Nothing is buffered.
	events := make([]unix.EpollEvent, eventsMax)
	var ready []*connection
	for duration := time.Duration(0); ; {
		eventCount, _ := unix.EpollWait(set.descriptor, events, 0) // Without a timeout, no signal can interrupt it.
		if eventCount <= 0 {
			duration = 0
			if p.lastPass.Store(nil); set.waitForInput() != nil {
				return
			}
			continue
		}
		startTime := time.Now()
		p.lastPass.Store(&passTimes{startTime: startTime, duration: duration})
		p.mutex.Lock()
		for _, event := range events[:eventCount] {
			// If a new connection has reused the descriptor, the event costs it only needless system calls.
			if target := set.connections[event.Fd]; target != nil && target.recordEvents(event.Events) {
				ready = append(ready, target)
			}
		}
		p.mutex.Unlock()
		p.RunPass(func() { set.wakeReaders(ready) })
		clear(ready)
		ready, duration = ready[:0], time.Since(startTime)
		p.lastPass.Store(&passTimes{duration: duration, isComplete: true})
		time.Sleep(p.Interval - duration)
	}
}

func (s *connectionSet) wakeReaders(ready []*connection) {
	for chunk := range slices.Chunk(ready, wakeChunkSize) {
		for _, target := range chunk {
			target.wakeReader(&s.unread)
		}
		s.unread.Wait()
	}
}

// waitForInput returns once descriptor may have an event, or an error once notifier is closed.
func (s *connectionSet) waitForInput() error {
	raw, err := s.notifier.SyscallConn()
	if err != nil {
		return err
	}
	isArmed := false
	return raw.Read(func(notifier uintptr) (isDone bool) {
		if !isArmed {
			// The registration exists, so its change cannot fail.
			isArmed, _ = true, unix.EpollCtl(int(notifier), unix.EPOLL_CTL_MOD, s.descriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
		}
		eventCount, _ := unix.EpollWait(int(notifier), make([]unix.EpollEvent, 1), 0)
		return eventCount > 0
	})
}
