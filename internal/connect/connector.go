package connect

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/connect/account"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// RequestTimeoutMax leaves time for the response within the write timeout of httpserve.
	RequestTimeoutMax = 100 * time.Second

	requestBytesMax = 16 << 10
)

// Options configures a Connector.
type Options struct {
	Credentials
	// Directory, Key, Account, CancelAfter and HistoryNodes are as in account.Options.
	Directory    string
	Key          *ledger.PrivateKey
	Account      ledger.Address
	CancelAfter  time.Duration
	HistoryNodes []*client.Client
	// RequestTimeout is how long a request waits for a final block.
	RequestTimeout time.Duration
	Logger         *slog.Logger
}

// Connector is the HTTP handler of the API.
type Connector struct {
	options Options
	nodes   *client.Client
	account *account.Account
	streams streams
	// lifetime ends with Close, which waits for workers: the requests, sockets and feeds.
	lifetime context.Context
	stop     context.CancelFunc
	workers  sync.WaitGroup

	mutex sync.Mutex
	// feeds has the feed of each market that is in use.
	feeds map[string]*marketFeed
}

// Open connects to the exchange. ctx bounds only the connection; call Close to stop.
func Open(ctx context.Context, nodes *client.Client, options Options) (_ *Connector, err error) {
	c := &Connector{options: options, feeds: map[string]*marketFeed{}}
	c.account, err = account.Open(ctx, nodes, account.Options{
		Directory: options.Directory, Key: options.Key, Account: options.Account, CancelAfter: options.CancelAfter,
		ObserveChanges: c.publishChanges, ObserveBalances: c.publishBalances, Logger: options.Logger,
		HistoryNodes: options.HistoryNodes, ObserveGap: func() { c.streams.disconnectSubscribers(userStream) },
	})
	if err != nil {
		return nil, err
	}
	c.nodes = c.account.GetNodes()
	c.lifetime, c.stop = context.WithCancel(context.WithoutCancel(ctx))
	return c, nil
}

// WaitUntilReady waits until no request has to wait for the start, which takes a few blocks.
func (c *Connector) WaitUntilReady(ctx context.Context) error { return c.account.WaitUntilReady(ctx) }

// Serve serves the API on listener until ctx ends.
func (c *Connector) Serve(ctx context.Context, listener net.Listener) error {
	// Each order holds its connection until it is final.
	return httpserve.ServeWithLimit(ctx, listener, c, account.PendingCountMax, httpserve.GetNoLimit)
}

// Close ends every request and stream. It cancels no order, and leaves the dead-man switch set.
func (c *Connector) Close() error {
	c.mutex.Lock()
	c.stop()
	c.mutex.Unlock()
	c.workers.Wait()
	return c.account.Close()
}

// addWorker returns false after Close. Otherwise the caller must call c.workers.Done.
func (c *Connector) addWorker() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lifetime.Err() == nil {
		c.workers.Add(1)
	}
	return c.lifetime.Err() == nil
}

// ServeHTTP implements http.Handler.
func (c *Connector) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if !c.addWorker() {
		writeResponse(writer, nil, errNotExecuted)
		return
	}
	defer c.workers.Done()
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	defer context.AfterFunc(c.lifetime, cancel)()
	if err := checkNotFromBrowser(request); err != nil {
		writeResponse(writer, nil, err)
	} else if strings.EqualFold(request.Header.Get("Upgrade"), "websocket") {
		c.serveSocket(ctx, writer, request)
	} else {
		result, err := c.serveREST(ctx, writer, request)
		writeResponse(writer, result, err)
	}
}

func writeResponse(writer http.ResponseWriter, result any, err error) {
	status := http.StatusOK
	if err != nil {
		converted := convertError(err)
		status, result = converted.status, converted
	}
	httpserve.WriteJSON(writer, status, result)
}

func (c *Connector) serveREST(ctx context.Context, writer http.ResponseWriter, request *http.Request) (any, error) {
	selected, found := routesByPattern[request.Method+" "+request.URL.Path]
	if !found {
		return nil, errUnsupported
	}
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, requestBytesMax))
	if err != nil {
		return nil, newError(codeBadParameter, "The body is incomplete or exceeds %d bytes.", requestBytesMax)
	}
	values, err := decodeForm(request.URL.RawQuery, string(body))
	if err == nil {
		err = c.authenticate(selected.access, request.Header.Get("X-MBX-APIKEY"), buildFormPayload(request.URL.RawQuery, string(body)), values)
	}
	if err != nil {
		return nil, err
	}
	call, err := c.admitCall(selected, values)
	if err != nil {
		return nil, err
	}
	return c.executeCall(ctx, call)
}

func (c *Connector) authenticate(required access, apiKey, payload string, values parameters) error {
	if required == accessPublic {
		return nil
	}
	err := c.options.checkAPIKey(apiKey)
	if err == nil && required == accessSigned {
		err = c.options.checkSignature(payload, values, time.Now())
	}
	if err == nil {
		c.account.RecordActivity()
	}
	return err
}
