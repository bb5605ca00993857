package cli

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/internal/archive/location"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/ops/audit"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
)

const (
	auditProgressInterval = 2 * time.Second
	auditWorkersMax       = 1024
)

type auditFlags struct {
	network       audit.Network
	genesisPath   string
	transfersPath string
}

func newAuditCommand() *cobra.Command {
	var settings auditFlags
	command := &cobra.Command{
		Use:   "audit",
		Short: "Check the six promises on a running network",
		Long: `Replay the ledger's final blocks and check the six promises with independent bookkeeping:
the limit, the refund deadline, deposits, custody signatures, state hashes, and exactly-once payouts.

The exit status is not 0 if a promise is violated or the audit cannot be completed.`,
		Example: `  kaldera audit --ledger http://127.0.0.1:8600
  kaldera audit --genesis genesis.json --node http://127.0.0.1:8700 --transfers transfers.jsonl --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			report, err := settings.auditNetwork(command)
			if err != nil {
				return err
			}
			if err := printResult(command, report, report.WriteText); err != nil || report.ViolationCount == 0 {
				return err
			}
			return fmt.Errorf("the audit found violations (%d); the first is %s",
				report.ViolationCount, report.Violations[0])
		},
	}
	addLedgerURLFlag(command, &settings.network.LedgerURL)
	flags, conditions := command.Flags(), &settings.network.Conditions
	flags.StringArrayVar(&settings.network.NodeURLs, "node", nil,
		"`URL` of a node whose attestations are compared (repeatable)")
	flags.StringVar(&settings.genesisPath, "genesis", "",
		"the exchange's genesis `file` (default: from the ledger or a node)")
	addEVMEndpointFlag(command)
	flags.StringVar(&settings.transfersPath, "transfers", "", "write every final transfer to this `file` as JSON Lines")
	flags.StringVar(&settings.network.StatePath, "state", "", "resume from this `file` if it exists, and save the audit to it")
	flags.Func("archive", "`location` of an archive, from which ranges are audited in parallel (default: the one that the ledger passes on)",
		func(text string) (err error) {
			settings.network.Archive, err = location.Open(text)
			return err
		})
	flags.IntVar(&settings.network.WorkerCount, "workers", 0, "`number` of ranges to audit at once, each with its own copy of the state (default: one for each core, within 8 GiB)")
	flags.BoolVar(&conditions.WaitsForFinality, "waits-for-finality", false,
		"declare that the nodes sign only final blocks")
	flags.Func("outage", "declare that no threshold was live for blocks `FIRST-LAST` (repeatable)",
		func(text string) error {
			outage, err := parseHeightRange(text)
			conditions.Outages = append(conditions.Outages, outage)
			return err
		})
	return command
}

func parseHeightRange(text string) (audit.HeightRange, error) {
	firstText, lastText, _ := strings.Cut(text, "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 64)
	last, lastErr := strconv.ParseUint(lastText, 10, 64)
	if firstErr != nil || lastErr != nil || first > last {
		return audit.HeightRange{}, errors.New("expected two heights in ascending order, such as 120-135")
	}
	return audit.HeightRange{First: first, Last: last}, nil
}

func (f *auditFlags) auditNetwork(command *cobra.Command) (report *audit.Report, err error) {
	if f.genesisPath != "" {
		f.network.Genesis, err = config.LoadGenesis(f.genesisPath)
		if err != nil {
			return nil, err
		}
	}
	if f.network.WorkerCount < 0 || f.network.WorkerCount > auditWorkersMax {
		return nil, fmt.Errorf("--workers is %d, expected 1 to %d", f.network.WorkerCount, auditWorkersMax)
	}
	f.network.OnRefusal = func(err error) { printNotice(command, "The audit continues without a file: %v", err) }
	if f.network.EVMEndpoint, err = loadEVMEndpoint(command); err != nil {
		return nil, err
	}
	sampler := rate.Sometimes{Interval: auditProgressInterval}
	f.network.OnProgress = func(height, finalHeight uint64) {
		sampler.Do(func() { printNotice(command, "Auditing block %d of %d.", height, finalHeight) })
	}
	if f.transfersPath == "" {
		return audit.AuditNetwork(command.Context(), f.network)
	}
	err = fileio.SaveStream(f.transfersPath, 0o644, func(transfers io.Writer) (err error) {
		f.network.Transfers = transfers
		report, err = audit.AuditNetwork(command.Context(), f.network)
		return err
	})
	return report, err
}
