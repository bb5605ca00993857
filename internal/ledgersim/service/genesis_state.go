package service

import (
	"context"
	"net/http"

	"github.com/kaldera-market/kaldera/internal/ledgersim/blockserver"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
)

// genesisState is the result of loadGenesisState. Its other fields may be read once loaded is closed.
type genesisState struct {
	loaded  chan struct{}
	encoded []byte
	err     error
}

// loadGenesisState runs in the background, because the first start with a long chain reads all its blocks.
func (r *replica) loadGenesisState() {
	defer close(r.genesisState.loaded)
	lifetime := r.group.Lifetime()
	r.genesisState.encoded, r.genesisState.err = r.directory.EnsureGenesisState(lifetime, r.genesis, r.config.Pruning.Archives...)
	if r.genesisState.err != nil && lifetime.Err() == nil {
		r.config.Logger.Error("mirrors cannot copy the genesis state from this replica", "error", r.genesisState.err)
	}
}

func (q queryRoutes) newGenesisStateHandler(blocks blockserver.Routes) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), httpapi.ForwardingTimeout)
		defer cancel()
		select {
		case <-ctx.Done():
			httpapi.WriteError(writer, httpapi.NewStatusError(http.StatusServiceUnavailable, "the genesis state is being derived; retry later"))
		case <-q.genesisState.loaded:
			if q.genesisState.err != nil {
				httpapi.WriteError(writer, q.genesisState.err)
				return
			}
			blocks.ServeDownload(writer, request, q.genesisState.encoded)
		}
	}
}
