package devnet

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/gofrs/flock"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/protocol"
)

// The entries of a network's directory.
const (
	ManifestFileName  = "devnet.json"
	TransfersFileName = "transfers.jsonl"
	ReportFileName    = "scenario-report.json"

	definitionFileName  = "kaldera-network.json"
	genesisFileName     = "genesis.json"
	pricesFileName      = "prices.toml"
	ledgerDirectoryName = "ledger"
	nodesDirectoryName  = "nodes"

	definitionVersion = 1
)

// ownedEntries lists what this package may replace in a directory that has a definition file.
// It touches nothing else, and nothing at all in a directory without that file.
var ownedEntries = []string{
	ManifestFileName, TransfersFileName, ReportFileName, genesisFileName,
	pricesFileName, ledgerDirectoryName, nodesDirectoryName,
}

// Purpose says why a network was created, which decides whether it may be replaced.
type Purpose string

// The purposes of a network.
const (
	// PurposeDevnet is resumed and never replaced.
	PurposeDevnet Purpose = "devnet"
	// PurposeScenario is replaced by the next scenario in the same directory.
	PurposeScenario Purpose = "scenario"
	// PurposeHosts runs on other machines and is neither resumed nor replaced.
	PurposeHosts Purpose = "hosts"
)

// definition is what a directory records in order to derive its network again.
type definition struct {
	Version int              `json:"version"`
	Purpose Purpose          `json:"purpose"`
	Seed    uint64           `json:"seed,string"`
	Genesis workload.Genesis `json:"genesis"`
	// IsEVM is set if geth is the base ledger.
	IsEVM bool `json:"is_evm,omitempty"`
	// IsInitialized is set once all files exist and before any process starts. Until then the
	// directory holds no chain, so an interrupted start may begin again.
	IsInitialized bool        `json:"is_initialized"`
	LedgerPort    int         `json:"ledger_port"`
	Nodes         []nodePorts `json:"nodes"`
	// Replicas is empty for a ledger with one replica.
	Replicas []replicaPorts `json:"replicas,omitempty"`
}

type nodePorts struct {
	API  int `json:"api"`
	Peer int `json:"peer"`
}

// directory is a network's directory, locked against other processes.
type directory struct {
	path       string
	lock       *flock.Flock
	definition definition
}

// openDirectory locks path. The result has the stored definition if a devnet resumes there, and
// otherwise initial, with all owned entries absent.
func openDirectory(path string, initial definition) (*directory, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(path, 0o755); err != nil {
		return nil, err
	}
	d := &directory{path: path, lock: flock.New(path, flock.SetFlag(os.O_RDONLY))}
	if isLocked, err := d.lock.TryLock(); err != nil {
		return nil, fmt.Errorf("lock %s: %w", path, err)
	} else if !isLocked {
		return nil, fmt.Errorf("another devnet or scenario is running in %s; stop it or choose another --dir", path)
	}
	if err := d.selectDefinition(initial); err != nil {
		return nil, errors.Join(err, d.lock.Close())
	}
	return d, nil
}

func (d *directory) selectDefinition(initial definition) error {
	stored, err := d.loadDefinition()
	switch {
	case errors.Is(err, fs.ErrNotExist):
		for _, name := range ownedEntries {
			if _, err := os.Lstat(d.joinPath(name)); err == nil {
				return fmt.Errorf("%s exists and was not written by a devnet; choose another --dir", d.joinPath(name))
			}
		}
	case err != nil:
		return err
	case !stored.IsInitialized, stored.Purpose == PurposeScenario && initial.Purpose == PurposeScenario:
	case stored.IsEVM != initial.IsEVM:
		return fmt.Errorf("%s holds a network whose is_evm is %t; add or omit --evm to resume it, or choose another --dir", d.path, stored.IsEVM)
	case initial.Purpose == PurposeDevnet && stored.Purpose != PurposeHosts:
		d.definition = stored
		d.definition.Purpose = PurposeDevnet
		return os.RemoveAll(d.joinPath(ManifestFileName))
	default:
		return fmt.Errorf("%s already holds a network (%s); choose another --dir or delete that directory",
			d.path, stored.Purpose)
	}
	if version, isSet := initial.Genesis.Parameters[protocol.RulesVersion.String()]; isSet {
		if err := protocol.CheckLaunchRules(version); err != nil {
			return err
		}
	}
	d.definition = initial
	d.definition.Version = definitionVersion
	err = d.saveDefinition()
	for _, name := range ownedEntries {
		err = errors.Join(err, os.RemoveAll(d.joinPath(name)))
	}
	return err
}

func (d *directory) loadDefinition() (stored definition, err error) {
	path := d.joinPath(definitionFileName)
	encoded, err := fileio.ReadText(path)
	if err != nil {
		return stored, err
	}
	if err := json.Unmarshal(encoded, &stored); err != nil {
		return stored, fmt.Errorf("%s: %w", path, err)
	}
	if stored.Version != definitionVersion {
		return stored, fmt.Errorf("%s: version %d is not supported, expected %d", path, stored.Version, definitionVersion)
	}
	if len(stored.Nodes) > workload.NodesMax {
		return stored, fmt.Errorf("%s: nodes has %d entries, the maximum is %d", path, len(stored.Nodes), workload.NodesMax)
	}
	return stored, nil
}

func (d *directory) saveDefinition() error { return d.saveJSON(definitionFileName, d.definition) }

func (d *directory) saveJSON(name string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return fileio.Save(d.joinPath(name), append(encoded, '\n'), 0o644)
}

func (d *directory) joinPath(names ...string) string {
	return filepath.Join(d.path, filepath.Join(names...))
}

func (d *directory) joinNodePath(index int, names ...string) string {
	return d.joinPath(nodesDirectoryName, strconv.Itoa(index), filepath.Join(names...))
}
