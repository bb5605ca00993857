package ledgerhttp

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestInvalidURLIsRejected(t *testing.T) {
	for _, text := range []string{"", "127.0.0.1:1", "localhost:1", "ftp://127.0.0.1", "http://", "http://127.0.0.1?x"} {
		if _, err := NewClient(text); err == nil {
			t.Errorf("URL %q was accepted", text)
		}
	}
}

func TestFaultyServerYieldsAnError(t *testing.T) {
	signed := &ledger.SignedTransaction{Transaction: ledger.Transaction{Operations: make([]ledger.Operation, 1)}}
	for _, test := range []struct {
		statusCode     int
		body, expected string
	}{
		{http.StatusOK, string(ledgerapi.EncodeResults(nil)), "0 results for 1 transactions"},
		{http.StatusOK, "<html>", "decode submission results"},
		{http.StatusBadGateway, "<html>", "502 Bad Gateway"},
		{http.StatusBadRequest, `{"detail":"\u001b[2J"}`, `"\x1b[2J"`},
		{http.StatusTemporaryRedirect, "", "307"},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Location", "/")
			writer.WriteHeader(test.statusCode)
			fmt.Fprint(writer, test.body)
		}))
		t.Cleanup(server.Close)
		client, err := NewClient(server.URL + "/")
		if err == nil {
			_, err = client.SubmitTransactions(t.Context(), signed)
		}
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v, expected one that contains %s", err, test.expected)
		}
	}
}

// streamTransport answers with what it writes, and then keeps the connection open and silent.
type streamTransport func(output io.Writer)

func (writeStream streamTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	reader, writer := io.Pipe()
	context.AfterFunc(request.Context(), func() { writer.CloseWithError(request.Context().Err()) })
	go writeStream(writer)
	return &http.Response{StatusCode: http.StatusOK, Body: reader}, nil
}

func TestStreamEndsOnSilenceButNotOnSlowHandlerOrKeepalives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := streamTransport(func(output io.Writer) {
			for index := range 21 {
				var update ledger.BlockUpdate
				if index%10 == 0 {
					update.Encoded = []byte("block")
				}
				time.Sleep(ledgerapi.KeepaliveInterval)
				_ = ledgerapi.WriteFrame(output, update)
			}
		})
		client := require.Value(NewClient("http://ledger.invalid"))
		client.httpClient.Transport = transport
		blockCount := 0
		err := client.FollowBlocks(t.Context(), 0, func(ledger.BlockUpdate) error {
			blockCount++
			time.Sleep(2 * streamIdleTimeout)
			return nil
		})
		if blockCount != 3 || !errors.Is(err, ErrStreamIdle) {
			t.Errorf("received %d blocks and error %v, expected 3 and ErrStreamIdle", blockCount, err)
		}
	})
}

func TestErrorsOmitThePathQueryAndCredentialsOfTheURL(t *testing.T) {
	refusing, stopped := httptest.NewServer(http.NotFoundHandler()), httptest.NewServer(nil)
	defer refusing.Close()
	stopped.Close()
	for _, server := range []*httptest.Server{refusing, stopped} {
		for _, format := range []string{"http://secret:secret@%s/secret", "http://%s?secret", "%s/secret", "http://%s/secret%%"} {
			client, err := NewClient(fmt.Sprintf(format, server.Listener.Addr()))
			if err == nil {
				_, err = client.GetInfo(t.Context())
				err = errors.Join(err, client.FollowBlocks(t.Context(), 0, nil))
			}
			if err == nil || strings.Contains(err.Error(), "secret") {
				t.Errorf("URL %s: error is %v, expected one without the secret", format, err)
			}
		}
	}
}

// statusTransport records each request's host, and answers with the status that the host names. Host 0 is silent.
type statusTransport struct{ hosts chan string }

func (s statusTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	name := strings.TrimSuffix(request.Host, ".invalid")
	s.hosts <- name
	if name == "0" {
		<-request.Context().Done()
		return nil, context.Cause(request.Context())
	}
	return &http.Response{StatusCode: require.Value(strconv.Atoi(name)), Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

func TestFailoverRepeatsOnlyIdempotentRequestsAndKeepsAnEndpointThatAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := require.Value(NewFailoverClient(
			"http://503.invalid", "http://0.invalid", "http://502.invalid", "http://404.invalid", "http://200.invalid"))
		hosts := make(chan string, 10)
		client.httpClient.Transport = statusTransport{hosts}
		_, err := client.Step(t.Context())
		require.ErrorContains(t, err, "503")
		startTime := time.Now()
		go client.FollowBlocks(t.Context(), 0, nil) //nolint:errcheck // Its idle timeout must release the query below.
		for range 2 {
			_, err = client.GetInfo(t.Context())
			require.ErrorContains(t, err, "404")
		}
		require.Equal(t, streamIdleTimeout, time.Since(startTime))
		for _, expected := range []string{"503", "0", "0", "502", "404", "404"} {
			require.Equal(t, expected, <-hosts)
		}
	})
}

// fullReader fills each buffer, as the body of a response with large chunks does.
type fullReader struct{ io.ReadCloser }

func (r fullReader) Read(buffer []byte) (int, error) {
	count, err := io.ReadFull(r.ReadCloser, buffer)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = io.EOF
	}
	return count, err
}

// slowTransport answers with its content at 10 KiB a second.
type slowTransport []byte

func (content slowTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := streamTransport(func(output io.Writer) {
		for chunk := range slices.Chunk(content, 1<<10) {
			time.Sleep(100 * time.Millisecond)
			_, _ = output.Write(chunk)
		}
		_ = output.(io.Closer).Close()
	}).RoundTrip(request)
	response.Body = fullReader{response.Body}
	return response, err
}

func TestBlockArrivesOverASlowLinkThatNeverStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		block := make([]byte, 1<<20)
		client := require.Value(NewClient("http://ledger.invalid"))
		client.httpClient.Transport = slowTransport(block)
		require.Equal(t, len(block), len(require.Value(client.GetBlock(t.Context(), 1))))

		var frame bytes.Buffer
		require.NoError(t, ledgerapi.WriteFrame(&frame, ledger.BlockUpdate{Encoded: block}))
		client.httpClient.Transport = slowTransport(frame.Bytes())
		err := client.FollowBlocks(t.Context(), 1, func(update ledger.BlockUpdate) error {
			return fmt.Errorf("received %d bytes", len(update.Encoded))
		})
		require.ErrorContains(t, err, fmt.Sprintf("received %d bytes", len(block)))
	})
}
