package service

import (
	"log/slog"
	"net/http"
	"net/http/httputil"
	"strconv"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// The headers of a forwarded request and its response. Only authenticated replicas exchange them.
const (
	clientAddressHeader = "Kaldera-Client-Address"
	appliedIndexHeader  = "Kaldera-Applied-Index"
)

// requireLeadership serves a request with the handler that selectHandler returns, and only for as long as
// the Leadership lasts. So the clients of a replica that is cut off leave it, and the end of every block
// stream tells the submitters that the mempool may be lost.
func (p *Producer) requireLeadership(selectHandler func(*replication.Leadership, *http.Request) http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		leadership, err := p.group.WaitForLeadership(request.Context())
		if err != nil {
			writeError(writer, &statusError{err, http.StatusServiceUnavailable})
			return
		}
		serveDuring(leadership.Lifetime, selectHandler(leadership, request), writer, request)
	}
}

// newForwarder relays a request to the leader. It answers once this replica has every block that the
// answer reflects, so that a client of one replica reads its own writes.
func (p *Producer) newForwarder(leaderIndex int) http.Handler {
	return &httputil.ReverseProxy{
		Transport: p.peers,
		ErrorLog:  slog.NewLogLogger(p.config.Logger.Handler(), slog.LevelDebug),
		Rewrite: func(relayed *httputil.ProxyRequest) {
			relayed.SetURL(p.peers.GetURL(leaderIndex))
			relayed.Out.Header["X-Forwarded-For"] = relayed.In.Header["X-Forwarded-For"]
			relayed.Out.Header.Set(clientAddressHeader, relayed.In.RemoteAddr)
		},
		ModifyResponse: func(response *http.Response) error {
			appliedIndex, err := parseUintParameter(appliedIndexHeader, response.Header.Get(appliedIndexHeader), 0)
			if err != nil {
				return err
			}
			response.Header.Del(appliedIndexHeader)
			return p.group.WaitUntilApplied(response.Request.Context(), appliedIndex)
		},
		ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, _ error) {
			writeError(writer, replication.ErrLeadershipEnded)
		},
	}
}

// acceptForwarded serves a request of newForwarder as if its client had connected directly.
func (p *Producer) acceptForwarded(leaderRoutes http.Handler) http.Handler {
	serveForwarded := func(writer http.ResponseWriter, request *http.Request) {
		request.RemoteAddr = request.Header.Get(clientAddressHeader)
		leaderRoutes.ServeHTTP(appliedIndexWriter{writer, p.group}, request)
	}
	return p.requireLeadership(func(leadership *replication.Leadership, _ *http.Request) http.Handler {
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

func (p *Producer) getReplicaStatus(*http.Request) (ledgerapi.ReplicaStatus, error) {
	status := ledgerapi.ReplicaStatus{
		Index: p.peers.Index, ReplicaCount: p.peers.CountReplicas(), Height: p.feed.getTip().getHead().Height,
	}
	if leadership, _ := p.group.GetLeadership(); leadership != nil {
		status.IsServing = true
		status.IsLeader = leadership.IsLocal
		status.Term = leadership.Term
	}
	return status, nil
}
