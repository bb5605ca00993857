package service

import (
	"log/slog"
	"net/http"
	"net/http/httputil"
	"strconv"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
)

// The headers of a forwarded request and its response. Only authenticated replicas exchange them.
const (
	clientAddressHeader = "Kaldera-Client-Address"
	appliedIndexHeader  = "Kaldera-Applied-Index"
)

// forwarder connects a replica's clients with the leader.
type forwarder struct {
	peers  *replication.Peers
	group  *replication.Group
	logger *slog.Logger
}

// requireLeadership serves a request with the handler that selectHandler returns, and only for as long as
// the Leadership lasts. So the clients of a replica that is cut off leave it, and the end of every block
// stream tells the submitters that the mempool may be lost.
func (f *forwarder) requireLeadership(selectHandler func(*replication.Leadership, *http.Request) http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		leadership, err := f.group.WaitForLeadership(request.Context())
		if err != nil {
			writeError(writer, &statusError{err, http.StatusServiceUnavailable})
			return
		}
		serveDuring(leadership.Lifetime, selectHandler(leadership, request), writer, request)
	}
}

// newProxy forwards a request to the leader. It answers once this replica has every block that the
// answer reflects, so that a client of one replica reads its own writes.
func (f *forwarder) newProxy(leaderIndex int) http.Handler {
	return &httputil.ReverseProxy{
		Transport: f.peers,
		ErrorLog:  slog.NewLogLogger(f.logger.Handler(), slog.LevelDebug),
		Rewrite: func(forwarded *httputil.ProxyRequest) {
			forwarded.SetURL(f.peers.GetURL(leaderIndex))
			forwarded.Out.Header["X-Forwarded-For"] = forwarded.In.Header["X-Forwarded-For"]
			forwarded.Out.Header.Set(clientAddressHeader, forwarded.In.RemoteAddr)
		},
		ModifyResponse: func(response *http.Response) error {
			appliedIndex, err := parseUintParameter(appliedIndexHeader, response.Header.Get(appliedIndexHeader), 0)
			if err != nil {
				return err
			}
			response.Header.Del(appliedIndexHeader)
			return f.group.WaitUntilApplied(response.Request.Context(), appliedIndex)
		},
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, _ error) {
			writeError(writer, replication.ErrLeadershipEnded)
		},
	}
}

// acceptForwarded serves a request of newProxy as if its client had connected directly.
func (f *forwarder) acceptForwarded(leaderRoutes http.Handler) http.Handler {
	serveForwarded := func(writer http.ResponseWriter, request *http.Request) {
		request.RemoteAddr = request.Header.Get(clientAddressHeader)
		leaderRoutes.ServeHTTP(appliedIndexWriter{writer, f.group}, request)
	}
	return f.requireLeadership(func(leadership *replication.Leadership, _ *http.Request) http.Handler {
		if !leadership.IsLocal {
			return newRefusalHandler(http.StatusServiceUnavailable, errNotLeader.Error())
		}
		return http.HandlerFunc(serveForwarded)
	})
}

// appliedIndexWriter adds appliedIndexHeader to each JSON response. The results of a submission are written
// without WriteHeader; they name no block and need not wait for one.
type appliedIndexWriter struct {
	http.ResponseWriter
	group *replication.Group
}

func (w appliedIndexWriter) WriteHeader(statusCode int) {
	w.Header().Set(appliedIndexHeader, strconv.FormatUint(w.group.GetAppliedIndex(), 10))
	w.ResponseWriter.WriteHeader(statusCode)
}
