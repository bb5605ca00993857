package mirror

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httputil"
	"strings"

	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
)

// headsHopCountMax bounds the copies of a request among mirrors that list each other.
const headsHopCountMax = 4

// addEvidenceRoutes adds the routes through which nodes answer a proposal of the ledger.
func (m *Mirror) addEvidenceRoutes(routes *http.ServeMux, slots httpapi.LeaderSlots, proxy *httputil.ReverseProxy) {
	broadcast := slots.LimitProxy(m.newBroadcastProxy(proxy))
	for _, pattern := range []string{httpapi.ResumePattern, httpapi.ReportsPattern, httpapi.HeadsPattern} {
		routes.Handle(pattern, broadcast)
	}
}

// newBroadcastProxy sends a request to all upstreams at once, and answers with the first verdict. The active upstream of proxy
// may be a silent one for as long as a proposal is open.
func (m *Mirror) newBroadcastProxy(proxy *httputil.ReverseProxy) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if hops := strings.Join(request.Header["X-Forwarded-For"], ","); strings.Count(hops, ",")+1 >= headsHopCountMax {
			proxy.ServeHTTP(writer, request)
			return
		}
		body, _ := io.ReadAll(request.Body) // The guard has buffered it.
		// With the values of a server's context, a ReverseProxy panics at a truncated response, and nothing recovers in these goroutines.
		ctx, cancel := context.WithTimeout(context.Background(), httpapi.ForwardingTimeout)
		defer cancel()
		defer context.AfterFunc(request.Context(), cancel)()
		upstreams := *m.upstreams.Load()
		responses := make(chan *httpapi.BufferedResponse, len(upstreams))
		for _, client := range upstreams {
			upstream := &httputil.ReverseProxy{
				Transport: client.NewProxyTransport(func(*http.Request) bool { return false }), Rewrite: proxy.Rewrite, ErrorHandler: proxy.ErrorHandler,
			}
			forwarded := request.Clone(ctx)
			forwarded.Body = io.NopCloser(bytes.NewReader(body))
			go func() { responses <- httpapi.BufferResponse(upstream, forwarded) }()
		}
		var response *httpapi.BufferedResponse
		for range upstreams {
			response = <-responses
			if code := response.StatusCode; code == http.StatusOK || code == http.StatusConflict || code == http.StatusBadRequest {
				break
			}
		}
		response.CopyTo(writer)
	}
}
