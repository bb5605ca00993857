// Command pacedledger serves a ledger's finished chain as if it were being produced, so that scripts/bench-node
// can give every node the same blocks. Its head stays at -height until POST /start, and then advances every 3 s.
package main

import (
	"encoding/json"
	"flag"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

const blockInterval = 3 * time.Second

type pacer struct {
	upstream      *ledgerhttp.Client
	initialHeight uint64
	startTime     atomic.Pointer[time.Time]
}

// getHead returns the height of the head, and how long it certainly stays.
func (p *pacer) getHead() (uint64, time.Duration) {
	startTime := p.startTime.Load()
	if startTime == nil {
		return p.initialHeight, blockInterval
	}
	elapsed := time.Since(*startTime)
	return p.initialHeight + uint64(elapsed/blockInterval), blockInterval - elapsed%blockInterval
}

func (p *pacer) serveDetails(writer http.ResponseWriter, request *http.Request) {
	details, err := p.upstream.GetDetails(request.Context())
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadGateway)
		return
	}
	details.Head.Height, _ = p.getHead()
	details.SignedHead = nil                    // It would reveal the end of the chain.
	_ = json.NewEncoder(writer).Encode(details) // A write fails only if the node is gone.
}

func (p *pacer) serveStream(writer http.ResponseWriter, request *http.Request) {
	writeFrame := func(update ledger.BlockUpdate) error {
		if err := ledgerapi.WriteFrame(writer, update); err != nil {
			return err
		}
		return http.NewResponseController(writer).Flush()
	}
	height, err := strconv.ParseUint(request.FormValue("from"), 10, 64)
	for err == nil {
		headHeight, delay := p.getHead()
		if height > headHeight {
			wait.Sleep(request.Context(), min(delay, ledgerapi.KeepaliveInterval))
			err = writeFrame(ledger.BlockUpdate{HeadHeight: headHeight})
			continue
		}
		err = p.upstream.FollowBlockRange(request.Context(), height, headHeight, func(_ *ledger.Header, encoded []byte) error {
			return writeFrame(ledger.BlockUpdate{HeadHeight: headHeight, Encoded: encoded})
		})
		height = headHeight + 1
	}
}

func main() {
	listenAddress := flag.String("listen", "", "address to listen on")
	upstreamAddress := flag.String("upstream", "", "address of the ledger")
	height := flag.Uint64("height", 0, "initial height of the head")
	flag.Parse()
	upstreamURL := &url.URL{Scheme: "http", Host: *upstreamAddress}
	upstream, err := ledgerhttp.NewClient(upstreamURL.String())
	if err != nil || *listenAddress == "" {
		log.Fatal("-listen and -upstream each need an address such as 127.0.0.1:8600")
	}
	p := &pacer{upstream: upstream, initialHeight: *height}
	http.HandleFunc("POST /start", func(http.ResponseWriter, *http.Request) { p.startTime.Store(new(time.Now())) })
	http.HandleFunc("GET /v1/info", p.serveDetails)
	http.HandleFunc("GET /v1/details", p.serveDetails)
	http.HandleFunc("GET /v1/blocks", p.serveStream)
	http.Handle("/", httputil.NewSingleHostReverseProxy(upstreamURL))
	log.Fatal(http.ListenAndServe(*listenAddress, nil))
}
