package clientcases

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// proxy stands between one client and its node. It selects the transport, and delays or redirects requests.
type proxy struct {
	t   *testing.T
	url string
	// submissionTarget receives new trader streams and HTTP submissions.
	submissionTarget                       atomic.Pointer[url.URL]
	hold                                   atomic.Pointer[hold]
	isHolding                              atomic.Bool
	hasStreamSubmission, hasHTTPSubmission atomic.Bool
}

// hold delays the submissions, or the answers to reads, whose path has suffix until released is closed.
type hold struct {
	suffix   string
	released chan struct{}
	// isSingle is set if later submissions overtake the first.
	isSingle bool
}

func startProxy(t *testing.T, nodeURL string, allowsStreams bool) *proxy {
	p, node := &proxy{t: t}, require.Value(url.Parse(nodeURL))
	p.submissionTarget.Store(node)
	forwarder := &httputil.ReverseProxy{
		FlushInterval: -1,
		Rewrite: func(request *httputil.ProxyRequest) {
			if path := request.In.URL.Path; path == traderstream.Path || path == api.SubmissionsPath {
				request.SetURL(p.submissionTarget.Load())
			} else {
				request.SetURL(node)
			}
		},
		ModifyResponse: func(response *http.Response) error {
			if response.StatusCode == http.StatusSwitchingProtocols && response.Request.URL.Path == traderstream.Path {
				response.Body = streamConnection{response.Body.(io.ReadWriteCloser), p}
			} else if response.Request.Method == http.MethodGet {
				p.takeHold(response.Request.URL.Path).waitForRelease()
			}
			return nil
		},
		ErrorHandler: func(response http.ResponseWriter, _ *http.Request, _ error) {
			response.WriteHeader(http.StatusBadGateway)
		},
	}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == traderstream.Path && !allowsStreams {
			http.NotFound(response, request)
			return
		}
		if request.URL.Path == api.SubmissionsPath {
			p.hasHTTPSubmission.Store(true)
			p.takeHold(api.SubmissionsPath).waitForRelease()
		}
		forwarder.ServeHTTP(response, request)
	}))
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	p.url = server.URL
	return p
}

func (p *proxy) redirectSubmissions(nodeURL string) {
	p.submissionTarget.Store(require.Value(url.Parse(nodeURL)))
}

// holdSubmissions delays the transactions on both transports.
func (p *proxy) holdSubmissions() (release func()) { return p.startHold(api.SubmissionsPath, false) }

func (p *proxy) holdNextSubmission() (release func()) { return p.startHold(api.SubmissionsPath, true) }

// holdReads delays answers, so that they show an outdated state.
func (p *proxy) holdReads(pathSuffix string) (release func()) { return p.startHold(pathSuffix, false) }

func (p *proxy) startHold(suffix string, isSingle bool) (release func()) {
	started := &hold{suffix, make(chan struct{}), isSingle}
	p.isHolding.Store(false)
	p.hold.Store(started)
	release = sync.OnceFunc(func() { p.hold.Store(nil); close(started.released) })
	p.t.Cleanup(release)
	return release
}

// takeHold returns nil unless a request for path must wait.
func (p *proxy) takeHold(path string) *hold {
	current := p.hold.Load()
	if current == nil || !strings.HasSuffix(path, current.suffix) || (p.isHolding.Swap(true) && current.isSingle) {
		return nil
	}
	return current
}

func (h *hold) waitForRelease() {
	if h != nil {
		<-h.released
	}
}

// streamConnection is the proxy's connection to a node's trader stream.
type streamConnection struct {
	io.ReadWriteCloser
	proxy *proxy
}

// Write takes bytes for a transaction if they could hold a signature, unlike a control frame or the end of a tag.
func (c streamConnection) Write(bytes []byte) (int, error) {
	const signatureBytes = 64
	if len(bytes) <= signatureBytes {
		return c.ReadWriteCloser.Write(bytes)
	}
	c.proxy.hasStreamSubmission.Store(true)
	current := c.proxy.takeHold(api.SubmissionsPath)
	if current != nil && current.isSingle {
		frame := slices.Clone(bytes)
		go func() {
			current.waitForRelease()
			_, _ = c.ReadWriteCloser.Write(frame) // After a lost connection, the client resubmits.
		}()
		return len(bytes), nil
	}
	current.waitForRelease()
	return c.ReadWriteCloser.Write(bytes)
}
