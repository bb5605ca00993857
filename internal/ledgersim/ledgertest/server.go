package ledgertest

import (
	"cmp"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/fileio/fileiotest"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

// StepGapMax keeps a slow test from looking like a halt of the ledger, after which matching pauses.
const StepGapMax = 14 * time.Second

// Server is a ledger in a temporary directory that listens on loopback.
type Server struct {
	*service.Producer
	URL    string
	Client *ledgerhttp.Client
}

// Start returns a ledger that produces a block only on Step or Fork. It stops when the test ends.
func Start(t testing.TB, genesis *ledgersim.Genesis, options service.InitOptions) *Server {
	t.Helper()
	directory := t.TempDir()
	if err := service.Init(directory, genesis, options); err != nil {
		t.Fatal(err)
	}
	return Open(t, directory, service.Config{
		IsManual: true, EnableAdmin: true, StepGapMax: StepGapMax, WatermarkDirectory: fileiotest.NewMemoryDirectory(t),
	})
}

// GetWatermarkDirectory returns the default of Open, which is deleted together with a directory from TempDir.
func GetWatermarkDirectory(directory string) string { return directory + ".watermarks" }

// Open serves the ledger in directory until the test ends. Close releases the directory earlier.
func Open(t testing.TB, directory string, config service.Config) *Server {
	t.Helper()
	config.WatermarkDirectory = cmp.Or(config.WatermarkDirectory, GetWatermarkDirectory(directory))
	producer, err := service.Open(t.Context(), directory, config)
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(producer.Handler())
	t.Cleanup(func() {
		server.CloseClientConnections()
		if err := producer.Close(); err != nil {
			t.Error(err)
		}
		server.Close()
	})
	client, err := ledgerhttp.NewClient(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	return &Server{Producer: producer, URL: server.URL, Client: client}
}
