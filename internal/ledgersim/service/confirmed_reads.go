package service

import (
	"context"
	"net/http"
	"strings"

	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
)

// confirmReads calls confirmRead before next.
func (r *replica) confirmReads(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if err := r.confirmRead(request); err != nil {
			httpapi.WriteError(writer, httpapi.WithStatus(err, http.StatusServiceUnavailable))
			return
		}
		next.ServeHTTP(writer, request)
	}
}

// confirmRead keeps a replica that was paused or deposed from answering from its old state.
//
// Settlement waits for blocks, heads and submissions, so they need only a recent confirmation, which costs no round
// trip. So does a committed account, which names its height. Every other answer reflects all that was published before the request.
func (r *replica) confirmRead(request *http.Request) error {
	path := request.URL.Path
	if request.Method == http.MethodPost || path == "/v1/info" || path == "/v1/details" ||
		strings.HasPrefix(path, "/v1/blocks") || strings.HasSuffix(path, "/committed") {
		return r.group.ConfirmRead(request.Context(), replication.ReadAgeUsual)
	}
	return r.waitUntilCurrent(request.Context())
}

// waitUntilCurrent returns once this replica has stored every block that any replica published before the call.
func (r *replica) waitUntilCurrent(ctx context.Context) error {
	if err := r.group.ConfirmRead(ctx, 0); err != nil {
		return err
	}
	return r.feed.WaitUntilStored(ctx) // ConfirmRead does not wait on a single replica.
}
