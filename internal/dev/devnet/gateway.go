package devnet

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
)

// PurposeBench has timed blocks like a devnet, but free ports and one price file. It is neither resumed nor replaced.
const PurposeBench Purpose = "bench"

// Gateway is a `kaldera gateway` process with two cores. It ends with its Cluster.
type Gateway struct {
	URL string

	cluster     *Cluster
	index, port int
	process     *process
}

// StartGateway starts the gateway with the given index, which trusts X-Forwarded-For from this machine, and waits until it is live.
func (c *Cluster) StartGateway(ctx context.Context, index int) (*Gateway, error) {
	port, err := c.ports.claimPort()
	if err != nil {
		return nil, err
	}
	gateway := &Gateway{URL: c.locateGateway(index).formatURL(port), cluster: c, index: index, port: port}
	if err := gateway.Restart(); err != nil {
		return nil, err
	}
	c.gateways = append(c.gateways, gateway)
	nodes, err := client.New(gateway.URL)
	if err != nil {
		return nil, err
	}
	return gateway, gateway.process.waitUntil(ctx, func(ctx context.Context) error {
		status, err := nodes.GetStatus(ctx)
		if err == nil && (status.State != api.StateLive || status.Stale) {
			return fmt.Errorf("it is %s: %s", status.State, status.Detail)
		}
		return err
	})
}

// Kill sends SIGKILL and waits for the exit.
func (g *Gateway) Kill() { g.process.stop(syscall.SIGKILL) }

// Pause sends SIGSTOP, after which the gateway accepts connections and answers nothing.
func (g *Gateway) Pause() { g.process.sendSignal(syscall.SIGSTOP) }

// Resume ends Pause.
func (g *Gateway) Resume() { g.process.sendSignal(syscall.SIGCONT) }

// Restart starts the gateway's process, after killing the one that is running.
func (g *Gateway) Restart() (err error) {
	g.Kill()
	c, at := g.cluster, g.cluster.locateGateway(g.index)
	command := exec.Command(c.options.Executable, "gateway", "--dir", c.directory.joinPath(g.formatName()),
		"--genesis", c.directory.joinPath(genesisFileName), "--ledger", strings.Join(c.listReplicaURLs(at, g.index), ","),
		"--listen", at.formatAddress(g.port), "--trusted-proxy", "127.0.0.0/8", "--trusted-proxy", "10.0.0.0/16")
	command.Env = append(os.Environ(), "GOMAXPROCS=2")
	g.process, err = c.group.startProcess(at, g.formatName(), c.directory.joinPath(g.formatName()+".log"), command, c.options.OnCrash)
	return err
}

// WipeData kills the gateway and deletes its directory.
func (g *Gateway) WipeData() error {
	g.Kill()
	return os.RemoveAll(g.cluster.directory.joinPath(g.formatName()))
}

func (g *Gateway) formatName() string { return fmt.Sprint("gateway", g.index) }
