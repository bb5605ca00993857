package egress

import (
	"bytes"
	"context"
	"io"
	"time"
)

const (
	// chunkBytes is the unit in which the writers of a class alternate.
	chunkBytes = 56 << 10
	// A waiting Writer sends keepaliveBytes of its content every keepaliveInterval. Otherwise its client would take
	// the connection for dead and start the download again.
	keepaliveBytes    = 64
	keepaliveInterval = time.Second
)

// Client is the recipient of a response.
type Client struct {
	// Key names a signer in its quota, and any client in the queue for slots.
	Key string
	// Class is the highest that the client has proved. A write of a higher one, such as the results of an unlisted client's
	// submission, suspends no other class, because its recipient decides how long it takes.
	Class Class
}

// Writer writes one response as its Scheduler admits it. One goroutine uses it.
type Writer struct {
	ctx       context.Context
	scheduler *Scheduler
	client    Client
	flush     func() error
	// The Writer holds a slot of ClassHistory until slotEndTime.
	slotEndTime time.Time
	releaseSlot func()
}

// NewWriter returns a Writer whose waits end with ctx. flush sends what the response has buffered. The caller
// must call Close.
func (s *Scheduler) NewWriter(ctx context.Context, client Client, flush func() error) *Writer {
	return &Writer{ctx: ctx, scheduler: s, client: client, flush: flush, releaseSlot: func() {}}
}

// Close releases what the Writer holds. It may be used again.
func (w *Writer) Close() {
	w.releaseSlot()
	w.slotEndTime = time.Time{}
}

// WrapOutput returns a writer to output whose writes have the given class.
func (w *Writer) WrapOutput(class Class, output io.Writer) io.Writer {
	return classWriter{Writer: w, class: class, output: output}
}

type classWriter struct {
	*Writer
	class  Class
	output io.Writer
	// pacedQueue, unless nil, also sends the content while the write waits for a slot.
	pacedQueue *pacedQueue
}

func (w classWriter) Write(content []byte) (_ int, err error) {
	if w.scheduler.limitsPublicDownloads && w.class == ClassPublic && w.client.Class == ClassPublic && len(content) > chunkBytes {
		w.class, w.pacedQueue = ClassHistory, w.scheduler.pacedQueue
		defer w.Close() // A stream would keep the slot while it waits for the next block.
	}
	if w.class != ClassHistory {
		w.Close()
		if w.scheduler.tryBypass(len(content)) {
			return w.output.Write(content)
		}
	}
	if w.class == ClassSigner {
		if endWrite, isAllowed := w.scheduler.quotas.tryBeginWrite(w.client.Key); isAllowed {
			defer endWrite()
		} else {
			w.class = ClassPublic
		}
	}
	// With pings, the queues already put a signer first whenever it can receive. A suspension would only let stalled signers idle the link.
	if w.class >= w.client.Class && (w.class != ClassSigner || w.scheduler.window == nil) {
		defer w.scheduler.SuspendBelow(w.class)()
	}
	unsent := bytes.NewBuffer(content)
	for unsent.Len() > 0 && err == nil {
		if w.class == ClassHistory && !time.Now().Before(w.slotEndTime) {
			err = w.acquireSlot(unsent)
		} else if _, err = w.waitForGrant(min(w.class, ClassPublic), unsent); err == nil {
			_, err = w.output.Write(unsent.Next(chunkBytes))
		}
	}
	return len(content) - unsent.Len(), err
}

func (w classWriter) acquireSlot(unsent *bytes.Buffer) error {
	w.Close()
	granted, err := w.waitForGrant(ClassHistory, unsent)
	if granted != nil {
		w.slotEndTime = time.Now().Add(historySlotDuration)
		w.releaseSlot = granted.releaseSlot
	}
	return err
}

// waitForGrant waits in the queue of class. It returns without a grant after an error, or if the keepalives or
// the pacedQueue have emptied unsent.
func (w classWriter) waitForGrant(class Class, unsent *bytes.Buffer) (granted *waiter, err error) {
	waiting, dequeue := w.scheduler.enqueueWaiter(class, w.client.Key, min(unsent.Len(), chunkBytes))
	if class != ClassHistory {
		w.pacedQueue = nil
	}
	for unsent.Len() > 0 && err == nil {
		turn, removeClient := w.pacedQueue.addClient(w.client.Key)
		select {
		case <-waiting.granted:
			removeClient()
			return waiting, nil
		case turn <- struct{}{}:
			removeClient()
			err = w.writePacedChunk(unsent)
		case <-w.ctx.Done():
			removeClient()
			err = context.Cause(w.ctx)
		case <-time.After(keepaliveInterval):
			removeClient()
			err = w.writeKeepalive(unsent)
		}
	}
	dequeue()
	select {
	case <-waiting.granted:
		return waiting, err
	default:
		return nil, err
	}
}

func (w classWriter) writeKeepalive(unsent *bytes.Buffer) error {
	if _, err := w.output.Write(unsent.Next(keepaliveBytes)); err != nil {
		return err
	}
	return w.flush()
}

// writePacedChunk has the turn of the pacedQueue. It keeps that while a higher class goes first, but not during a write, which may block.
func (w classWriter) writePacedChunk(unsent *bytes.Buffer) error {
	ctx, cancel := context.WithTimeout(w.ctx, keepaliveInterval)
	defer cancel()
	err := w.scheduler.ReserveBytes(ctx, ClassPublic, chunkBytes)
	w.pacedQueue.endTurn()
	if err != nil { // The caller notices the end of w.ctx.
		return w.writeKeepalive(unsent)
	}
	_, err = w.output.Write(unsent.Next(chunkBytes))
	return err
}
