package httpserve

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

var trustedProxies = []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}

func newRequest(remoteAddress string, forwardedFor ...string) *http.Request {
	return &http.Request{RemoteAddr: remoteAddress, Header: http.Header{"X-Forwarded-For": forwardedFor}}
}

func TestClientKey(t *testing.T) {
	for expected, request := range map[string]*http.Request{
		"192.0.2.1":     newRequest("[::ffff:192.0.2.1]:1"),
		"2001:db8::/64": newRequest("[2001:db8::7]:1"),
		"192.0.2.2":     newRequest("10.0.0.1:1", "192.0.2.99, 192.0.2.2", "10.0.0.2"),
		"10.0.0.1":      newRequest("10.0.0.1:1", "192.0.2.99, unknown"),
	} {
		if actual := GetClientKey(request, trustedProxies); actual != expected {
			t.Errorf("key of %s with %v is %s, expected %s", request.RemoteAddr, request.Header, actual, expected)
		}
	}
}

func FuzzClientCannotChooseItsKey(f *testing.F) {
	f.Add("10.0.0.3, 192.0.2.99")
	f.Fuzz(func(t *testing.T, forged string) {
		for _, request := range []*http.Request{newRequest("192.0.2.1:1", forged),
			newRequest("10.0.0.1:1", forged+", 192.0.2.1")} {
			if actual := GetClientKey(request, trustedProxies); actual != "192.0.2.1" {
				t.Errorf("header %q changed the key to %s", forged, actual)
			}
		}
	})
}

func TestRateLimitIsPerClientAndRefills(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := NewRateLimiter(0.5, 1).Wrap(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		expectResponse := func(remoteAddress string, statusCode int, retryAfter string) {
			t.Helper()
			recorder := httptest.NewRecorder()
			handler.ServeHTTP(recorder, newRequest(remoteAddress))
			if recorder.Code != statusCode || recorder.Header().Get("Retry-After") != retryAfter {
				t.Errorf("response is %d with %v, expected %d with Retry-After %q",
					recorder.Code, recorder.Header(), statusCode, retryAfter)
			}
		}
		expectResponse("192.0.2.1:1", http.StatusOK, "")
		expectResponse("192.0.2.1:2", http.StatusTooManyRequests, "2")
		expectResponse("192.0.2.2:1", http.StatusOK, "")
		time.Sleep(2 * time.Second)
		expectResponse("192.0.2.1:1", http.StatusOK, "")
	})
}

func TestShutdownEndsStreamsAndUnusedConnectionsAndLetsResponsesFinish(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	unusedConnection, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer unusedConnection.Close()
	serveErrors := make(chan error, 1)
	go func() {
		serveErrors <- Serve(ctx, listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			cancel()
			<-request.Context().Done()
			_, _ = io.ReadAll(unusedConnection) // It returns once the server has closed the connection.
			WriteJSON(writer, http.StatusOK, "finished")
		}))
	}()
	response, err := http.Get("http://" + listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || string(body) != "\"finished\"\n" {
		t.Errorf("body is %q (error: %v)", body, err)
	}
	if err := <-serveErrors; err != nil {
		t.Error(err)
	}
}
