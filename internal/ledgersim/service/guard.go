package service

import (
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"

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

// guard applies the limits that hold for every route of a client.
type guard struct {
	limits      Limits
	requests    *requestTracker
	egress      *egress.Scheduler
	credentials *credentialChecker
	// ingress is nil on a mirror, whose upstream has one.
	ingress *ingress.Queue
}

// wrapRoutes also refuses a browser's cross-origin POST, so that a web page cannot use the faucet or the admin
// API of a ledger on loopback.
func (g guard) wrapRoutes(routes http.Handler) http.Handler {
	routes = http.NewCrossOriginProtection().Handler(g.limitUploads(g.scheduleResponses(routes)))
	return g.requests.trackRequests(withClient(g.limitRequests(routes), g.limits, g.credentials))
}

func (g guard) limitRequests(next http.Handler) http.HandlerFunc {
	limiter := g.limits.newRequestLimiter()
	return func(writer http.ResponseWriter, request *http.Request) {
		client := getClient(request)
		if client.class == egress.ClassSigner {
			httpserve.AssignConnection(request, client.key)
		}
		class := egress.ClassPublic
		if limiter.ChargeClient(writer, client.key, 1) {
			class = selectRequestClass(request)
			next.ServeHTTP(writer, request)
		}
		// No egress.Writer sees headers or refusals. net/http sends them, and reads the next request, after this wait.
		_ = g.egress.ReserveBytes(request.Context(), class, headerBytesTypical) // It fails only if the connection is ending.
	}
}

// limitUploads refuses or delays a body before it reads any of it, so that TCP's flow control slows the sender.
// It passes on only complete bodies, so a slow client holds nothing at the leader.
func (g guard) limitUploads(next http.Handler) http.HandlerFunc {
	limiter, uploads := g.limits.newSubmissionLimiter(), newClassBudgets(uploadBytesMax)
	signerLimiter := httpserve.NewRateLimiter(signerBytesPerSecond, signerBurstBytes)
	return func(writer http.ResponseWriter, request *http.Request) {
		client, bodyBytes := getClient(request), int(request.ContentLength)
		if bodyBytes < 0 {
			bodyBytes = ledgerapi.SubmissionBytesMax
		}
		if bodyBytes > 0 && bodyBytes <= ledgerapi.SubmissionBytesMax {
			writer.Header().Set("Connection", "close") // Otherwise net/http reads the body of a refused request.
			isQueued := g.ingress != nil && (client.class != egress.ClassSigner || !signerLimiter.Allow(client.key, bodyBytes))
			if !limiter.ChargeClient(writer, client.key, bodyBytes) || (isQueued && !g.waitForIngress(writer, request, bodyBytes)) {
				return
			}
			writer.Header().Del("Connection")
		}
		err := uploads[client.class].ServeUpload(writer, request, client.key, ledgerapi.SubmissionBytesMax,
			func(buffered *http.Request) { next.ServeHTTP(writer, buffered) })
		if err != nil {
			writeError(writer, newBadRequest(err))
		}
	}
}

// waitForIngress reports whether the body may be read. Otherwise it has answered the request.
func (g guard) waitForIngress(writer http.ResponseWriter, request *http.Request, bodyBytes int) bool {
	client := getClient(request)
	upload := ingress.Upload{ClientKey: client.key, IsListed: client.class <= egress.ClassListed, BodyBytes: headerBytesTypical + bodyBytes}
	switch err := g.ingress.WaitForAdmission(request.Context(), upload); {
	case err == nil:
		return true
	case errors.Is(err, ingress.ErrOverloaded):
		writer.Header().Set("Retry-After", strconv.Itoa(1+rand.IntN(3)))
		writeError(writer, &statusError{err, http.StatusTooManyRequests})
	default:
		writeError(writer, &statusError{err, http.StatusServiceUnavailable})
	}
	return false
}

func (g guard) scheduleResponses(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		scheduled := newScheduledWriter(g.egress, writer, request)
		defer scheduled.Close()
		next.ServeHTTP(scheduledResponse{writer, scheduled.WrapOutput(selectRequestClass(request), writer)}, request)
	}
}

// scheduledResponse sends its body through an egress.Scheduler.
type scheduledResponse struct {
	http.ResponseWriter
	output io.Writer
}

func (r scheduledResponse) Write(content []byte) (int, error) { return r.output.Write(content) }

// Unwrap serves http.ResponseController.
func (r scheduledResponse) Unwrap() http.ResponseWriter { return r.ResponseWriter }
