package batchpoll

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kaldera-market/kaldera/internal/util/wait"
)

// The values of connection.readerState.
const (
	readerRunning int32 = iota
	// readerNotified means that an event has followed the start of the last read.
	readerNotified
	readerParked
)

// connection implements net.Conn on a non-blocking socket, for one reader and one writer at a time.
type connection struct {
	poller     *Poller
	set        *connectionSet
	descriptor int
	// descriptorMutex is locked for reading during each system call, so that Close cannot free descriptor for reuse. It guards isClosed.
	descriptorMutex sync.RWMutex
	isClosed        bool

	readerState atomic.Int32
	// isDrained is set if the last read has emptied the socket, so that the next needs an event first. Only the reader uses it.
	isDrained bool
	// hasEnded is set once the peer has closed or reset the socket. No event follows, although a read may have left that unreported.
	hasEnded atomic.Bool
	// readable wakes a parked reader, which then reports its read to the WaitGroup, unless that is nil.
	readable chan *sync.WaitGroup
	writable wait.Signal

	localAddress, remoteAddress net.Addr
}

func newConnection(poller *Poller, descriptor int, original net.Conn) *connection {
	return &connection{
		poller: poller, descriptor: descriptor, readable: make(chan *sync.WaitGroup, 1), writable: wait.NewSignal(),
		localAddress: original.LocalAddr(), remoteAddress: original.RemoteAddr(),
	}
}

// recordEvents takes a mask of epoll events, and reports whether wakeReader must follow.
func (c *connection) recordEvents(events uint32) (isReadable bool) {
	hasEnded := events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
	if hasEnded {
		c.hasEnded.Store(true)
	}
	if hasEnded || events&unix.EPOLLOUT != 0 {
		c.writable.Send()
	}
	return hasEnded || events&unix.EPOLLIN != 0
}

// wakeReader adds a parked reader to unread, unless that is nil.
func (c *connection) wakeReader(unread *sync.WaitGroup) {
	if c.readerState.Swap(readerNotified) != readerParked {
		return
	}
	if unread != nil {
		unread.Add(1)
	}
	c.readable <- unread
}

// Read implements net.Conn.
func (c *connection) Read(buffer []byte) (int, error) {
	for len(buffer) > 0 {
		var unread *sync.WaitGroup
		if c.isDrained && c.readerState.CompareAndSwap(readerRunning, readerParked) {
			unread = <-c.readable
		}
		c.readerState.Store(readerRunning)
		count, err := c.transferBytes(unix.SYS_RECVFROM, buffer, 0)
		if unread != nil {
			unread.Done()
		}
		// On a stream socket, a short read shows as much as EAGAIN does (epoll(7)), which saves a system call for each message.
		c.isDrained = errors.Is(err, unix.EAGAIN) || (count > 0 && count < len(buffer) && !c.hasEnded.Load())
		switch {
		case errors.Is(err, unix.EAGAIN):
		case err != nil:
			return 0, c.wrapError("read", err)
		case count == 0:
			return 0, io.EOF
		default:
			return count, nil
		}
	}
	return 0, nil
}

// Write implements net.Conn.
func (c *connection) Write(buffer []byte) (writtenCount int, _ error) {
	for writtenCount < len(buffer) {
		count, err := c.transferBytes(unix.SYS_SENDTO, buffer[writtenCount:], unix.MSG_NOSIGNAL)
		if writtenCount += count; errors.Is(err, unix.EAGAIN) {
			<-c.writable
		} else if err != nil {
			return writtenCount, c.wrapError("write", err)
		}
	}
	return writtenCount, nil
}

// transferBytes calls recvfrom or sendto. Neither can block, so it bypasses the scheduler, which would wake its monitor thread.
func (c *connection) transferBytes(number uintptr, buffer []byte, flags uintptr) (int, error) {
	c.descriptorMutex.RLock()
	defer c.descriptorMutex.RUnlock()
	if c.isClosed {
		return 0, net.ErrClosed
	}
	count, _, errno := unix.RawSyscall6(number, uintptr(c.descriptor), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}

func (c *connection) wrapError(operation string, err error) error {
	return &net.OpError{Op: operation, Net: "tcp", Source: c.localAddress, Addr: c.remoteAddress, Err: err}
}

// Close implements net.Conn.
func (c *connection) Close() error {
	c.descriptorMutex.Lock()
	defer c.descriptorMutex.Unlock()
	if c.isClosed {
		return c.wrapError("close", net.ErrClosed)
	}
	c.isClosed = true
	c.poller.removeConnection(c)
	c.wakeReader(nil)
	c.writable.Send()
	return unix.Close(c.descriptor)
}

// LocalAddr implements net.Conn.
func (c *connection) LocalAddr() net.Addr { return c.localAddress }

// RemoteAddr implements net.Conn.
func (c *connection) RemoteAddr() net.Addr { return c.remoteAddress }

// SetDeadline returns os.ErrNoDeadline.
func (c *connection) SetDeadline(time.Time) error { return os.ErrNoDeadline }

// SetReadDeadline returns os.ErrNoDeadline.
func (c *connection) SetReadDeadline(time.Time) error { return os.ErrNoDeadline }

// SetWriteDeadline returns os.ErrNoDeadline.
func (c *connection) SetWriteDeadline(time.Time) error { return os.ErrNoDeadline }
