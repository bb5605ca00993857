package ledgerhttp

import (
	"context"
	"net/http"
	"net/http/httputil"
	"net/url"
)

// NewProxyTransport returns a transport that sends each request to the same path under c's active URL. When c leaves
// that URL, its requests end, and those for which isIdempotent holds are repeated at the next one. No request makes c
// leave a URL, because the proxy's clients could provoke that.
func (c *Client) NewProxyTransport(isIdempotent func(*http.Request) bool) http.RoundTripper {
	return proxyTransport{c, isIdempotent}
}

type proxyTransport struct {
	client       *Client
	isIdempotent func(*http.Request) bool
}

func (t proxyTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	isRepeatable, body := t.isIdempotent(request) && (request.Body == nil || request.GetBody != nil), request.Body
	for attemptCount := 1; ; attemptCount++ {
		attempt := t.client.startAttempt(request.Context())
		forwarded := request.Clone(attempt.ctx)
		forwarded.Body = body
		setBaseURL(forwarded, attempt.endpoint.baseURL)
		response, err := t.client.Transport().RoundTrip(forwarded)
		if err == nil {
			context.AfterFunc(request.Context(), attempt.release) // A server ends that context when its handler returns.
			return response, nil
		}
		attempt.release()
		if attempt.endpoint.lifetime.Err() == nil || !isRepeatable || attemptCount >= len(t.client.ListURLs()) {
			return nil, err
		}
		if body != nil {
			if body, err = request.GetBody(); err != nil {
				return nil, err
			}
		}
	}
}

func setBaseURL(request *http.Request, baseURL string) {
	target, _ := url.Parse(baseURL) // NewFailoverClient has validated it.
	(&httputil.ProxyRequest{Out: request}).SetURL(target)
	if user := target.User; user != nil {
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
	}
}
