package node

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller/pricefeed"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestCrossRatesSurviveARestart(t *testing.T) {
	network := newNetwork(t, 1)
	network.genesis.Parameters[protocol.RulesVersion] = 3 // Later versions read the rates from the chain.
	network.saveGenesis()
	network.startNodes()
	node := network.nodes[0]
	reader := process{Options: Options{Config: node.config, Logger: node.logger}, genesisHash: network.genesis.ComputeHash()}
	runUntilSaved := func() protocol.PricePair {
		node.start()
		network.waitForAgreement(node)
		network.produceBlocks(2)
		network.waitForAgreement(node)
		node.stop()
		return reader.loadCrossRates().Rates[replaytest.KALUSD].PricePair
	}
	halveUSDPrice := func() {
		network.produceBlocks(1) // Includes the node's last report.
		network.includeOperations(replaytest.SigningKey(0), protocol.PriceFeed{Prices: []uint64{4_000, 500, 0, 0, 0, 0}})
		network.produceBlocks(2 * pricefeed.WindowBlocks)
	}
	newHeartbeat := func() protocol.Heartbeat {
		headHeight := network.getAccount(network.genesis.Custody.Address).Height
		return protocol.Heartbeat{FinalHeight: ledger.ComputeFinalHeight(headHeight), StateHash: ledger.Hash{1}}
	}
	genesisRate := protocol.PricePair{Price: 1_000, SourcePrice: 4_000}
	require.Equal(t, genesisRate, runUntilSaved())
	halveUSDPrice()
	require.Equal(t, genesisRate, runUntilSaved())

	halveUSDPrice()
	path := filepath.Join(node.config.DataDirectory, crossRatesFileName)
	backup := require.Value(os.ReadFile(path))
	referenceRate := protocol.PricePair{Price: 500, SourcePrice: 4_000}
	require.NoError(t, os.WriteFile(path, []byte("{"), 0o600))
	require.Equal(t, referenceRate, runUntilSaved())

	corrupt := bytes.Replace(require.Value(os.ReadFile(path)), []byte(`"price":500,`), []byte(`"price":100,`), 1)
	require.NoError(t, os.WriteFile(path, corrupt, 0o600))
	require.Equal(t, pricefeed.CrossRates{}, reader.loadCrossRates().Rates)
	require.Equal(t, referenceRate, runUntilSaved())

	require.NoError(t, os.WriteFile(path, backup, 0o600))
	network.includeOperations(replaytest.SigningKey(0), newHeartbeat())
	network.produceBlocks(2 * pricefeed.WindowBlocks)
	require.Equal(t, referenceRate, runUntilSaved())

	// The heartbeat that outdates the file follows the first block that the restarted node samples.
	network.produceBlocks(2 * pricefeed.WindowBlocks)
	network.includeOperations(replaytest.SigningKey(0), newHeartbeat(),
		protocol.PriceFeed{Prices: []uint64{4_000, 400, 0, 0, 0, 0}})
	network.produceBlocks(2)
	require.Equal(t, protocol.PricePair{Price: 400, SourcePrice: 4_000}, runUntilSaved())
}

func TestCrossRatesAreSavedWithEachPriceReport(t *testing.T) {
	network := startNetwork(t, 1)
	node := network.nodes[0]
	reader := process{Options: Options{Config: node.config, Logger: node.logger}, genesisHash: network.genesis.ComputeHash()}
	network.produceBlocks(1)
	waittest.WaitUntil(t, "the rates are saved", func() bool { return reader.loadCrossRates().Rates != pricefeed.CrossRates{} })
	network.produceBlocks(2 * int(network.genesis.Parameters[protocol.HeartbeatIntervalBlocks]))
	waittest.WaitUntil(t, "the unchanged rates are saved again", func() bool { return reader.loadCrossRates().Height > 0 })
}

func TestCrossRatesAreReadFromAReportThatPrecedesTheSnapshot(t *testing.T) {
	network := newNetwork(t, 4)
	network.genesis.Parameters[protocol.RulesVersion] = 3
	// The snapshot is within one heartbeat interval of the report, so the operator misses no report of a quorum.
	network.genesis.Parameters[protocol.HeartbeatIntervalBlocks] = 2 * snapshotIntervalBlocks
	network.saveGenesis()
	// The ratio is that of the other signers, whose rate would replace any other. Their reports and an estimate have 1,000 to 4,000.
	running, expected := network.nodes[:3], protocol.PricePair{Price: 500, SourcePrice: 2_000}
	rates := make([]protocol.CrossRate, len(network.genesis.Markets))
	rates[replaytest.KALUSD] = protocol.CrossRate{PricePair: expected, Quoted: expected}
	network.includeOperations(replaytest.SigningKey(3), protocol.PriceFeed{Prices: make([]uint64, len(rates))}, protocol.SetCrossRates{Rates: rates})
	for _, node := range running {
		node.start()
	}
	network.produceCertifiedSnapshot(running...)

	// Node 0 restarts from its snapshot as operator 3.
	node := running[0]
	node.stop()
	require.NoError(t, os.Remove(filepath.Join(node.config.DataDirectory, crossRatesFileName)))
	node.config.KeyFile = network.nodes[3].config.KeyFile
	node.start()
	reader := process{Options: Options{Config: node.config, Logger: node.logger}, genesisHash: network.genesis.ComputeHash()}
	waittest.WaitUntil(t, "the rates are saved", func() bool { return reader.loadCrossRates().Rates != pricefeed.CrossRates{} })
	require.Equal(t, expected, reader.loadCrossRates().Rates[replaytest.KALUSD].PricePair)
}
