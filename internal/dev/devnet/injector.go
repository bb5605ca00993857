package devnet

import (
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/kaldera-market/kaldera/internal/dev/fault"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/node/config"
)

const faultsFileName = "faults.json"

// NewInjector returns the fault injector of the node in nodeDirectory. It refuses a network whose producer
// key is secret, so no node of a launched network can be made to misbehave.
func NewInjector(nodeDirectory string, settings *config.Config, logger *slog.Logger) (*fault.Injector, error) {
	genesis, err := config.LoadGenesis(settings.GenesisFile)
	if err != nil {
		return nil, err
	}
	if !workload.IsTestNetwork(genesis) {
		return nil, fmt.Errorf("the producer key of chain %q does not derive from a test seed", genesis.ChainID)
	}
	return fault.NewInjector(filepath.Join(nodeDirectory, faultsFileName), genesis.ChainID, logger), nil
}
