package service

import (
	"net/http"
	"strings"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
)

// confirmReads keeps a replica that was paused or deposed from answering a GET from its old state.
//
// Signed blocks and heads are true whenever they arrive, and settlement waits for them, so they need only a recent
// confirmation, which costs no round trip. Every other answer reflects all that was published before the request.
func (r *replica) confirmReads(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var ageMax time.Duration
		if path := request.URL.Path; path == "/v1/info" || path == "/v1/details" || strings.HasPrefix(path, "/v1/blocks") {
			ageMax = replication.ReadAgeUsual
		}
		if request.Method != http.MethodPost {
			if err := r.group.ConfirmRead(request.Context(), ageMax); err != nil {
				writeError(writer, &statusError{err, http.StatusServiceUnavailable})
				return
			}
		}
		next.ServeHTTP(writer, request)
	}
}
