package service

import (
	"net/http"
	"net/netip"
	"slices"

	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// newAdminHandler serves the calls that control block production.
func (p *Producer) newAdminHandler() http.Handler {
	if !p.config.EnableAdmin {
		return newRefusalHandler(http.StatusNotFound, "the admin API is disabled; run the ledger with --admin or --manual")
	}
	routes := http.NewServeMux()
	routes.Handle("POST /v1/admin/step", handleJSON(p.postStep))
	routes.Handle("POST /v1/admin/fork", handleJSON(p.postFork))
	routes.Handle("POST /v1/admin/split", handleJSON(p.postSplit))
	routes.Handle("POST /v1/admin/hold", handleJSON(p.postHold))
	return routes
}

// requireLocalAdmin guards the admin calls. They carry no credentials, so only a direct connection from
// this machine may make them. A bare proxy_pass of nginx adds no header, but it speaks HTTP/1.0.
func requireLocalAdmin(next http.Handler) http.HandlerFunc {
	proxyHeaders := []string{"X-Forwarded-For", "X-Real-Ip", "Forwarded", "Via"}
	return func(writer http.ResponseWriter, request *http.Request) {
		hasHeader := func(name string) bool { return request.Header.Get(name) != "" }
		peer, err := netip.ParseAddrPort(request.RemoteAddr)
		if err != nil || !peer.Addr().IsLoopback() || !request.ProtoAtLeast(1, 1) || slices.ContainsFunc(proxyHeaders, hasHeader) {
			httpserve.WriteError(writer, http.StatusForbidden, "the admin API accepts only direct connections over loopback")
			return
		}
		next.ServeHTTP(writer, request)
	}
}

func (p *Producer) postStep(request *http.Request) (ledger.BlockRef, error) {
	timestampMsMin, err := parseUintParameter("timestamp_ms_min", request.URL.Query().Get("timestamp_ms_min"), 0)
	if err != nil {
		return ledger.BlockRef{}, err
	}
	if timestampMsMin > 0 && !p.config.IsManual {
		// Timestamps never decrease, so a future one would stop the ledger's clock until then.
		return ledger.BlockRef{}, newStatusError(http.StatusBadRequest, "timestamp_ms_min needs a ledger with --manual")
	}
	return p.stepAtTime(timestampMsMin)
}

func (p *Producer) postFork(request *http.Request) (ledgerapi.Fork, error) {
	body, err := decodeJSONRequest[ledgerapi.ForkRequest](request)
	if err != nil {
		return ledgerapi.Fork{}, err
	}
	return p.Fork(body.Depth, body.Mode)
}

func (p *Producer) postSplit(request *http.Request) (struct{}, error) {
	body, err := decodeJSONRequest[ledgerapi.SplitRequest](request)
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, p.StartSplit(body.Depth)
}

func (p *Producer) postHold(request *http.Request) (struct{}, error) {
	body, err := decodeJSONRequest[ledgerapi.HoldRequest](request)
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, p.SetHold(body.Address, body.IsHeld)
}
