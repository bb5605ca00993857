package service

import (
	"net/http"
	"net/netip"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// timestampLeadMax lets a test cross midnight twice. Every later block has at least the requested timestamp.
const timestampLeadMax = 72 * time.Hour

// adminRoutes serves the calls that control block production.
type adminRoutes struct{ blocks *blockProducer }

func (a adminRoutes) newHandler() http.Handler {
	if !a.blocks.replica.config.EnableAdmin {
		return httpapi.NewRefusalHandler(http.StatusNotFound, "the admin API is disabled; run the ledger with --admin or --manual")
	}
	routes := http.NewServeMux()
	routes.Handle("POST /v1/admin/step", httpapi.HandleJSON(a.postStep))
	routes.Handle("POST /v1/admin/fork", httpapi.HandleJSON(a.postFork))
	routes.Handle("POST /v1/admin/split", httpapi.HandleJSON(a.postSplit))
	routes.Handle("POST /v1/admin/hold", httpapi.HandleJSON(a.postHold))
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

func (a adminRoutes) postStep(request *http.Request) (ledger.BlockRef, error) {
	timestampMsMin, err := httpapi.ParseUintParameter("timestamp_ms_min", request.URL.Query().Get("timestamp_ms_min"), 0)
	if err != nil {
		return ledger.BlockRef{}, err
	}
	if timestampMsMin > 0 && !a.blocks.replica.config.IsManual {
		// Timestamps never decrease, so a future one would stop the ledger's clock until then.
		return ledger.BlockRef{}, httpapi.NewStatusError(http.StatusBadRequest, "timestamp_ms_min needs a ledger with --manual")
	}
	if timestampMsMax := uint64(time.Now().Add(timestampLeadMax).UnixMilli()); timestampMsMin > timestampMsMax {
		return ledger.BlockRef{}, httpapi.NewStatusError(http.StatusBadRequest,
			"timestamp_ms_min is %d, the maximum is %d, which is %s ahead", timestampMsMin, timestampMsMax, timestampLeadMax)
	}
	return a.blocks.StepAtTime(timestampMsMin)
}

func (a adminRoutes) postFork(request *http.Request) (ledgerapi.Fork, error) {
	body, err := httpapi.DecodeJSONRequest[ledgerapi.ForkRequest](request)
	if err != nil {
		return ledgerapi.Fork{}, err
	}
	return a.blocks.Fork(body.Depth, body.Mode)
}

func (a adminRoutes) postSplit(request *http.Request) (struct{}, error) {
	body, err := httpapi.DecodeJSONRequest[ledgerapi.SplitRequest](request)
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, a.blocks.StartSplit(body.Depth)
}

func (a adminRoutes) postHold(request *http.Request) (struct{}, error) {
	body, err := httpapi.DecodeJSONRequest[ledgerapi.HoldRequest](request)
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, a.blocks.SetHold(body.Address, body.IsHeld)
}
