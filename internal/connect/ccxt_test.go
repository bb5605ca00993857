//go:build ccxt

package connect

import (
	"bufio"
	"encoding/json"
	"io"
	"math"
	"math/rand/v2"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

const programDirectory = "testdata/ccxt"

// processFixture runs the command "kaldera connect", and programs with the configuration that it prints.
type processFixture struct {
	*fixture
	directory string
	// address has the port 0 until the first start.
	address string
	process *exec.Cmd
}

func newProcessFixture(t *testing.T, nodeCount int) *processFixture {
	// The address is outside 127.0.0.1, so that no other test's socket can take its port during a restart.
	f := &processFixture{fixture: newAccountFixture(t, nodeCount), directory: t.TempDir(), address: "127.0.0.2:0"}
	require.NoError(t, keyfile.Save(filepath.Join(f.directory, "bot.key"), f.options.Key))
	require.NoError(t, os.WriteFile(filepath.Join(f.directory, "secret.txt"), []byte("\ufeffa secret\r\n"), 0o600))
	require.NoError(t, os.Symlink(require.Value(filepath.Abs(programDirectory+"/node_modules")), filepath.Join(f.directory, "node_modules")))
	f.startProcess()
	t.Cleanup(f.killProcess)
	return f
}

func (f *processFixture) startProcess() {
	arguments := []string{
		"connect", "--json", "--key=bot.key", "--account=" + f.owner.Address().String(), "--listen=" + f.address,
		"--api-key=bot", "--api-secret-file=secret.txt", "--cancel-after=1h", "--timeout=100s", "--dir=" + f.options.Directory,
	}
	for _, node := range f.Nodes() {
		arguments = append(arguments, "--node="+node.URL)
	}
	f.process = exec.Command(require.Value(os.Executable()), arguments...)
	f.process.Dir, f.process.Stderr = f.directory, f.t.Output()
	output := require.Value(f.process.StdoutPipe())
	require.NoError(f.t, f.process.Start())
	var configuration Configuration
	require.NoError(f.t, json.NewDecoder(output).Decode(&configuration))
	require.NoError(f.t, os.WriteFile(filepath.Join(f.directory, "exchange.mjs"), []byte(configuration.JavaScript), 0o600))
	f.address = require.Value(url.Parse(configuration.URL)).Host
}

func (f *processFixture) killProcess() {
	require.NoError(f.t, f.process.Process.Kill())
	require.ErrorContains(f.t, f.process.Wait(), "killed")
}

// newProgram returns a Node.js process that can connect only to allowedAddress.
func (f *processFixture) newProgram(name, allowedAddress string) *exec.Cmd {
	program := exec.CommandContext(f.t.Context(), "node", "--import=./guard.js", name)
	program.Env = []string{"CONNECTOR_ADDRESS=" + allowedAddress, "CONFIGURATION_MODULE=" + filepath.Join(f.directory, "exchange.mjs")}
	program.Dir, program.Stderr = programDirectory, f.t.Output()
	return program
}

func TestCCXTMethods(t *testing.T) {
	f := newProcessFixture(t, 2)
	f.execute(func() (*api.TransactionLookup, error) {
		return f.taker.PlaceOrder(t.Context(), client.Order{Market: testMarket, Side: protocol.Sell, Quantity: "5", Price: "4.1"})
	})
	f.execute(func() (*api.TransactionLookup, error) { return nil, f.newProgram("methods.js", f.address).Run() })

	guarded := f.newProgram("maker.js", "")
	guarded.Stderr = nil
	output, _ := guarded.CombinedOutput()
	require.Equal(t, "refused a connection to "+f.address+", expected only", strings.TrimSpace(string(output)))
}

func TestCCXTMethodsDoWhatIsAskedOrThrow(t *testing.T) {
	f := newProcessFixture(t, 2)
	for side, price := range map[protocol.Side]string{protocol.Sell: "4.1", protocol.Buy: "3.9"} {
		f.execute(func() (*api.TransactionLookup, error) {
			return f.taker.PlaceOrder(t.Context(), client.Order{Market: testMarket, Side: side, Quantity: "50", Price: price})
		})
	}
	f.execute(func() (*api.TransactionLookup, error) {
		return nil, f.newProgram("offered_methods.js", f.address).Run()
	})
}

// makerReport is a line of maker.js. Only the last one has the totals and the counts of its fills and orders.
type makerReport struct {
	StreamedFillCount int               `json:"streamed_fill_count"`
	UnknownCount      int               `json:"unknown_count"`
	DuplicateCount    int               `json:"duplicate_count"`
	FillCount         int               `json:"fill_count"`
	OrderCount        int               `json:"order_count"`
	Totals            map[string]uint64 `json:"totals"`
}

// makerRun trades against maker.js on a chain that keeps forking.
type makerRun struct {
	*processFixture
	random    *rand.Rand
	rival     *client.Trader
	observer  *client.Client
	report    atomic.Pointer[makerReport]
	hasExited atomic.Bool
	// undoneCount counts the forks that have removed or changed a fill of the maker.
	undoneCount int
}

func (r *makerRun) listFills() []api.Fill {
	return require.Value(client.CollectPages(math.MaxInt, func(request client.PageRequest) (*api.Page[api.Fill], error) {
		return r.observer.ListFills(r.t.Context(), r.owner.Address(), request)
	})).Items
}

// tradeWithForks returns once a fork has undone a fill, and the maker's stream has had five more.
func (r *makerRun) tradeWithForks() {
	fillCountMin, undoneCountMin := r.report.Load().StreamedFillCount+5, r.undoneCount+1
	r.StepUntil("the maker has traded", func() bool {
		require.Equal(r.t, false, r.hasExited.Load())
		order := protocol.PlaceOrder{ID: r.rival.ReserveOrderIDs(1), TimeInForce: protocol.ImmediateOrCancel, Price: 4100, Quantity: 100 + r.random.Uint64N(1500)}
		if order.Side = protocol.Buy; r.random.IntN(2) == 0 {
			order.Side, order.Price = protocol.Sell, 3900
		}
		require.Value(r.rival.Execute(r.t.Context(), order))
		r.Step()
		if r.random.IntN(2) == 0 {
			before, isHeld := r.listFills(), r.random.IntN(2) == 0
			r.setHold(r.rival.Address(), isHeld)
			r.Fork(1+r.random.IntN(ledger.FinalityDepth), ledgerapi.ForkDrop)
			r.setHold(r.rival.Address(), false)
			if len(r.listFills()) < len(before) {
				r.undoneCount++
			}
		}
		return r.report.Load().StreamedFillCount >= fillCountMin && r.undoneCount >= undoneCountMin
	})
}

func (r *makerRun) startMaker() (input io.Closer, exit <-chan error) {
	maker, exited := r.newProgram("maker.js", r.address), make(chan error, 1)
	input, output := require.Value(maker.StdinPipe()), require.Value(maker.StdoutPipe())
	require.NoError(r.t, maker.Start())
	r.report.Store(new(makerReport))
	go func() {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			if report := new(makerReport); json.Unmarshal(lines.Bytes(), report) == nil {
				r.report.Store(report)
			}
		}
		exited <- maker.Wait()
		r.hasExited.Store(true)
	}()
	return input, exited
}

func TestCCXTMakerReconcilesAmidForksANodesDeathAndARestart(t *testing.T) {
	f := newProcessFixture(t, 4)
	r := &makerRun{
		processFixture: f, random: rand.New(rand.NewPCG(1, 2)), observer: f.Nodes()[3].Client,
		rival: f.NewTrader(1, client.TraderOptions{Confirmation: client.ConfirmSubmitted}),
	}
	input, exit := r.startMaker()
	r.tradeWithForks()

	t.Log("the connector's node dies")
	f.Nodes()[0].Kill()
	r.tradeWithForks()

	t.Log("the connector is killed while the mempool holds its transactions, until one of them is an order that the maker repeats")
	for restartCount := 0; r.report.Load().DuplicateCount == 0; restartCount++ {
		require.Equal(t, true, restartCount < 10)
		f.setHold(f.options.Key.Address(), true)
		for range 2 * ledger.FinalityDepth {
			f.Step()
		}
		f.waitForMempool(f.options.Key)
		f.killProcess()
		f.setHold(f.options.Key.Address(), false)
		f.startProcess()
		r.tradeWithForks()
	}

	require.NoError(t, input.Close())
	f.StepUntil("the maker has exited", r.hasExited.Load)
	require.NoError(t, <-exit)
	report := r.report.Load()
	t.Logf("%+v, with %d forks that undid fills", *report, r.undoneCount)
	for _, balance := range require.Value(r.observer.GetBalances(t.Context(), f.owner.Address())).Balances {
		if balance.Asset == "COIN" || balance.Asset == "KAL" {
			require.Equal(t, balance.Total, protocol.FormatAmount(report.Totals[balance.Asset], 3))
		}
	}
	require.Equal(t, len(r.listFills()), report.FillCount)
	// A client order id that had executed twice would leave the exchange with more orders than the maker has ids.
	orders := require.Value(client.CollectPages(math.MaxInt, func(request client.PageRequest) (*api.Page[api.Order], error) {
		return r.observer.ListOrders(t.Context(), f.owner.Address(), client.OrderFilter{IsClosed: true}, request)
	})).Items
	require.Equal(t, len(slices.DeleteFunc(orders, func(order api.Order) bool { return order.Status == api.OrderRejected })), f.earlierOrderCount+report.OrderCount)
}
