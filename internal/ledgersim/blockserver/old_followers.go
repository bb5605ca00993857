package blockserver

import (
	"net/http"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// OldFollowerMemory is how long a follower still counts after its stream has ended. It exceeds the longest delay before
// a node or a mirror reconnects.
const OldFollowerMemory = 30 * time.Second

// OldFollowers finds the readers of block streams that cannot decode header version 2. The zero value is ready for
// concurrent use.
type OldFollowers struct {
	mutex sync.Mutex
	// open holds the client of each stream in progress, so the server's bound on connections covers it.
	open        map[*http.Request]string
	lastClient  string
	lastEndTime time.Time
}

// TrackStreams returns serveStream, with a record of the requests that lack ledgerapi.HeaderV2Parameter.
func (o *OldFollowers) TrackStreams(serveStream http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if !request.URL.Query().Has(ledgerapi.HeaderV2Parameter) {
			o.addStream(request)
			defer o.removeStream(request)
		}
		serveStream(writer, request)
	}
}

func (o *OldFollowers) addStream(request *http.Request) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.open == nil {
		o.open = map[*http.Request]string{}
	}
	o.open[request] = httpapi.GetClient(request).Key
}

func (o *OldFollowers) removeStream(request *http.Request) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.lastClient, o.lastEndTime = o.open[request], time.Now()
	delete(o.open, request)
}

// FindClient returns the address or the signing key of one follower that counts at the time now, or "".
func (o *OldFollowers) FindClient(now time.Time) string {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, client := range o.open {
		return client
	}
	if now.Sub(o.lastEndTime) < OldFollowerMemory {
		return o.lastClient
	}
	return ""
}
