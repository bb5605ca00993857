package service

import (
	"net/http"
	"strings"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
)

// confirmReads keeps a replica that was paused or deposed from answering from its old state.
//
// Settlement waits for blocks, heads and submissions, so they need only a recent confirmation, which costs no round
// trip. Every other answer reflects all that was published before the request.
func (r *replica) confirmReads(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var ageMax time.Duration
		path := request.URL.Path
		if request.Method == http.MethodPost || path == "/v1/info" || path == "/v1/details" || strings.HasPrefix(path, "/v1/blocks") {
			ageMax = replication.ReadAgeUsual
		}
		if err := r.group.ConfirmRead(request.Context(), ageMax); err != nil {
			writeError(writer, &statusError{err, http.StatusServiceUnavailable})
			return
		}
		next.ServeHTTP(writer, request)
	}
}
