package cli

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestLedgerUpgradeChecksTheSignersAnnouncements(t *testing.T) {
	t.Parallel()
	f := servicetest.NewFixtureWithVersion(t, 1, 2, service.Config{IsManual: true})
	owner := ledger.Address{1}
	described := protocol.Network{ChainID: ledgertest.ChainID, ProducerKey: ledgertest.NewProducerKey().PublicKey(), CustodyAddress: owner, Catalog: protocol.NewDefaultCatalog()}
	var announcedVersion atomic.Uint64
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/network" {
			httpserve.WriteJSON(writer, http.StatusOK, api.Network{NetworkID: described.ComputeID(), Descriptor: described.Encode()})
			return
		}
		candidate := api.Operator{Owner: ledger.Address{2}}
		httpserve.WriteJSON(writer, http.StatusOK, api.Signers{
			Operators: []api.Operator{candidate, {Owner: owner, IsSigner: true, SupportedRulesVersion: announcedVersion.Load()}},
		})
	}))
	t.Cleanup(node.Close)
	arguments := []string{"ledger", "upgrade", "--dir", f.Directory, "--ledger", f.URL, "--node", node.URL}
	for _, version := range []uint64{0, 4} {
		announcedVersion.Store(version)
		expectCommandOutput(t, 1, "reads header version 2: "+owner.String(), arguments...)
	}
	expectCommandOutput(t, 0, "Block 1 and all later ones have header version 2", append(arguments, "--force")...)
	expectCommandOutput(t, 0, "Block 1 ", arguments...)

	otherDirectory := t.TempDir()
	expectCommandOutput(t, 0, "Created", "ledger", "init", "--dir", otherDirectory, "--faucet")
	expectCommandOutput(t, 1, "is not signed by producer", "ledger", "upgrade", "--dir", otherDirectory, "--ledger", f.URL)
}
