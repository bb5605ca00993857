package httpapi

import (
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ingress"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	// uploadBytesMax bounds each class's request bodies that are being received or processed.
	uploadBytesMax = 32 << 20
	// Each signer's uploads skip the ingress.Queue up to this rate, which is over ten full batches in each interval.
	signerBytesPerSecond = 256 << 10
	signerBurstBytes     = 4 << 20
)

// RequestLimiter applies the limits that hold for every route of a client.
type RequestLimiter struct {
	Limits      Limits
	Requests    *RequestTracker
	Egress      *egress.Scheduler
	Credentials *CredentialChecker
	// Ingress is nil on a mirror, whose upstream has one.
	Ingress *ingress.Queue
}

// WrapRoutes also refuses a browser's cross-origin POST, so that a web page cannot use the faucet or the admin
// API of a ledger on loopback.
func (g RequestLimiter) WrapRoutes(routes http.Handler) http.Handler {
	routes = http.NewCrossOriginProtection().Handler(g.limitUploads(g.scheduleResponses(answerPings(routes))))
	return g.Requests.TrackRequests(WithClient(g.limitRequests(routes), g.Limits, g.Credentials))
}

// answerPings shows that this process runs, so it waits for no leader and no upstream.
func answerPings(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet || request.URL.Path != ledgerapi.PingPath {
			next.ServeHTTP(writer, request)
		}
	}
}

func (g RequestLimiter) limitRequests(next http.Handler) http.HandlerFunc {
	limiter := g.Limits.newRequestLimiter()
	return func(writer http.ResponseWriter, request *http.Request) {
		client := GetClient(request)
		if client.Class == egress.ClassSigner {
			httpserve.AssignConnection(request, client.Key)
			if roundTrip, found := httpserve.GetRoundTripMin(request); found {
				g.Credentials.recordRoundTrip(client.signerKey, roundTrip, time.Now())
			}
		}
		class := egress.ClassPublic
		if limiter.ChargeClient(writer, client.Key, 1) {
			class = SelectRequestClass(request)
			next.ServeHTTP(writer, request)
		}
		// No egress.Writer sees headers or refusals. net/http sends them, and reads the next request, after this wait.
		_ = g.Egress.ReserveBytes(request.Context(), class, HeaderBytesTypical) // It fails only if the connection is ending.
	}
}

// limitUploads refuses or delays a body before it reads any of it, so that TCP's flow control slows the sender.
// It passes on only complete bodies, so a slow client holds nothing at the leader.
func (g RequestLimiter) limitUploads(next http.Handler) http.HandlerFunc {
	limiter, uploads := g.Limits.newSubmissionLimiter(), NewClassBudgets(uploadBytesMax)
	signerLimiter := httpserve.NewRateLimiter(signerBytesPerSecond, signerBurstBytes)
	return func(writer http.ResponseWriter, request *http.Request) {
		client, bodyBytes := GetClient(request), int(request.ContentLength)
		if bodyBytes < 0 {
			bodyBytes = ledgerapi.SubmissionBytesMax
		}
		if bodyBytes > 0 && bodyBytes <= ledgerapi.SubmissionBytesMax {
			writer.Header().Set("Connection", "close") // Otherwise net/http reads the body of a refused request.
			isQueued := g.Ingress != nil && (client.Class != egress.ClassSigner || !signerLimiter.Allow(client.Key, bodyBytes))
			if !limiter.ChargeClient(writer, client.Key, bodyBytes) || (isQueued && !g.waitForIngress(writer, request, bodyBytes)) {
				return
			}
			writer.Header().Del("Connection")
		}
		err := uploads[client.Class].ServeUpload(writer, request, client.Key, ledgerapi.SubmissionBytesMax,
			func(buffered *http.Request) { next.ServeHTTP(writer, buffered) })
		if err != nil {
			WriteError(writer, NewBadRequest(err))
		}
	}
}

// waitForIngress reports whether the body may be read. Otherwise it has answered the request.
func (g RequestLimiter) waitForIngress(writer http.ResponseWriter, request *http.Request, bodyBytes int) bool {
	client := GetClient(request)
	upload := ingress.Upload{ClientKey: client.Key, IsListed: client.Class <= egress.ClassListed, BodyBytes: HeaderBytesTypical + bodyBytes}
	switch err := g.Ingress.WaitForAdmission(request.Context(), upload); {
	case err == nil:
		return true
	case errors.Is(err, ingress.ErrOverloaded):
		writer.Header().Set("Retry-After", strconv.Itoa(1+rand.IntN(3)))
		WriteError(writer, WithStatus(err, http.StatusTooManyRequests))
	default:
		WriteError(writer, WithStatus(err, http.StatusServiceUnavailable))
	}
	return false
}

func (g RequestLimiter) scheduleResponses(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		scheduled := NewScheduledWriter(g.Egress, writer, request)
		defer scheduled.Close()
		next.ServeHTTP(ScheduledResponse{writer, scheduled.WrapOutput(SelectRequestClass(request), writer)}, request)
	}
}

// ScheduledResponse sends its body through an egress.Scheduler.
type ScheduledResponse struct {
	http.ResponseWriter
	output io.Writer
}

func (r ScheduledResponse) Write(content []byte) (int, error) { return r.output.Write(content) }

// Unwrap serves http.ResponseController.
func (r ScheduledResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }
