package failover

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

const (
	// relayedBlocksMax exceeds the finality depth, so a current subscriber can always resume.
	relayedBlocksMax      = 16
	upstreamRetryInterval = time.Second
)

var errUpstreamReady = errors.New("the upstream peer is available again")

type relayedBlock struct {
	// sequence orders the blocks by arrival, across forks.
	sequence, height uint64
	encoded          []byte
}

// peerRelay serves the newest blocks of the current branch in the ledger's own stream format.
type peerRelay struct {
	mutex    sync.Mutex
	blocks   []relayedBlock
	sequence uint64
	// changed is closed and replaced by each new block.
	changed chan struct{}
}

func (r *peerRelay) publishBlock(height uint64, encoded []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var kept []relayedBlock
	for index, block := range r.blocks {
		if block.height == height && bytes.Equal(block.encoded, encoded) {
			return
		}
		if block.height+1 == height {
			kept = r.blocks[max(0, index+2-relayedBlocksMax) : index+1]
		}
	}
	r.sequence++
	r.blocks = append(slices.Clone(kept), relayedBlock{r.sequence, height, encoded})
	close(r.changed)
	r.changed = make(chan struct{})
}

func (r *peerRelay) getBlocks() ([]relayedBlock, <-chan struct{}) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.blocks, r.changed
}

// ServeHTTP streams blocks. A HEAD request only reports whether the block at "from" is held.
func (r *peerRelay) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	fromHeight, err := strconv.ParseUint(request.URL.Query().Get("from"), 10, 64)
	blocks, changed := r.getBlocks()
	if err != nil || len(blocks) > 0 && fromHeight < blocks[0].height {
		writer.WriteHeader(http.StatusNotFound)
		return
	}
	if request.Method == http.MethodHead {
		if len(blocks) > 0 && fromHeight > blocks[len(blocks)-1].height+1 {
			writer.WriteHeader(http.StatusNotFound)
		}
		return
	}
	keepalive := time.NewTicker(ledgerapi.KeepaliveInterval)
	defer keepalive.Stop()
	for sentSequence := uint64(0); ; blocks, changed = r.getBlocks() {
		for _, block := range blocks {
			if block.sequence > sentSequence && block.height >= fromHeight {
				sentSequence = block.sequence
				writeRelayFrame(writer, ledger.BlockUpdate{HeadHeight: blocks[len(blocks)-1].height, Encoded: block.encoded})
			}
		}
		if http.NewResponseController(writer).Flush() != nil {
			return
		}
		select {
		case <-request.Context().Done():
			return
		case <-keepalive.C:
			writeRelayFrame(writer, ledger.BlockUpdate{})
		case <-changed:
		}
	}
}

// writeRelayFrame leaves a write error to the next Flush.
func writeRelayFrame(writer http.ResponseWriter, update ledger.BlockUpdate) {
	_ = ledgerapi.WriteFrame(writer, update)
}

func (f *Follower) serveRelay(ctx context.Context) {
	listener, err := net.Listen("tcp", f.config.RelayListen)
	if err != nil {
		f.config.Logger.Error("relay cannot listen", "error", err)
		return
	}
	server := &http.Server{Handler: f.relay, ReadHeaderTimeout: callTimeout}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	_ = server.Serve(listener)
}

// followBlocks streams from the upstream peer if it can serve fromHeight and has not just failed, and
// otherwise from endpoint index until it can.
func (f *Follower) followBlocks(ctx context.Context, queue *blockQueue, index int, handle func(ledger.BlockUpdate) error) error {
	if f.config.RelayFrom == "" {
		return f.client.endpoints[index].FollowBlocks(ctx, queue.getResumeHeight(), handle)
	}
	if f.hasUsedUpstream || !f.isUpstreamReady(ctx, queue) {
		fallback, cancel := context.WithCancelCause(ctx)
		go func() {
			for wait.Sleep(fallback, upstreamRetryInterval) {
				if f.isUpstreamReady(fallback, queue) && queue.receivedHeight.Load() >= f.getHeadHeight() {
					cancel(errUpstreamReady)
				}
			}
		}()
		f.config.Logger.Info("relay source: ledger", "height", queue.receivedHeight.Load())
		cancel(f.client.endpoints[index].FollowBlocks(fallback, queue.getResumeHeight(), handle))
		if err := context.Cause(fallback); !errors.Is(err, errUpstreamReady) {
			return err
		}
	}
	upstream, err := ledgerhttp.NewClient("http://" + f.config.RelayFrom)
	if err != nil {
		return err
	}
	f.hasUsedUpstream = true
	f.config.Logger.Info("relay source: peer", "height", queue.receivedHeight.Load())
	return upstream.FollowBlocks(ctx, queue.getResumeHeight(), handle)
}

func (f *Follower) isUpstreamReady(ctx context.Context, queue *blockQueue) bool {
	ctx, cancel := context.WithTimeout(ctx, upstreamRetryInterval)
	defer cancel()
	url := fmt.Sprintf("http://%s/v1/blocks?from=%d", f.config.RelayFrom, queue.getResumeHeight())
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, url, nil)
	if err != nil {
		return false
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}
