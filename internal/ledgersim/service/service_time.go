package service

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

type arrivalTimeKey struct{}

// withArrivalTime records when a submission arrived. It must precede every queue of the replica.
func withArrivalTime(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == httpapi.SubmissionPath {
			request = request.WithContext(context.WithValue(request.Context(), arrivalTimeKey{}, time.Now()))
		}
		next.ServeHTTP(writer, request)
	}
}

// setServiceTimeHeader does nothing unless request is a submission that has passed withArrivalTime.
func setServiceTimeHeader(header http.Header, request *http.Request) {
	if arrivalTime, found := request.Context().Value(arrivalTimeKey{}).(time.Time); found {
		header.Set(ledgerapi.ServiceTimeHeader, strconv.FormatInt(time.Since(arrivalTime).Microseconds(), 10))
	}
}
