package scenario

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/util/httpclient"
	"github.com/kaldera-market/kaldera/ledger"
)

// collectStatuses returns the status of each of nodes that answers.
func collectStatuses(ctx context.Context, nodes []*devnet.Node) map[*devnet.Node]*api.Status {
	statuses := make(map[*devnet.Node]*api.Status)
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for _, node := range nodes {
		if !node.IsResponsive() {
			continue
		}
		requests.Go(func() {
			if status, err := node.Client.GetStatus(ctx); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				statuses[node] = status
			}
		})
	}
	requests.Wait()
	return statuses
}

func (r *runner) countNodes(ctx context.Context, isCounted func(*devnet.Node, *api.Status) bool) (count int, err error) {
	for node, status := range collectStatuses(ctx, r.cluster.Nodes()) {
		if isCounted(node, status) {
			count++
		}
	}
	return count, ctx.Err()
}

// countCurrentNodes counts the live nodes whose head has the state hash that the runner computed.
func (r *runner) countCurrentNodes(ctx context.Context) (int, error) {
	return r.countNodes(ctx, func(_ *devnet.Node, status *api.Status) bool {
		return status.State == api.StateLive && status.StateHash == r.observer.chain.Head().StateHash
	})
}

// countSyncingNodes counts the nodes that report syncing, do not sign and refuse to serve state.
func (r *runner) countSyncingNodes(ctx context.Context) (int, error) {
	return r.countNodes(ctx, func(node *devnet.Node, status *api.Status) bool {
		if status.State != api.StateSyncing || status.Signing {
			return false
		}
		_, err := node.Client.GetLimit(ctx)
		return err != nil
	})
}

// countHaltedNodes counts the nodes that halted at the theft's block and name its transaction and signers.
func (r *runner) countHaltedNodes(ctx context.Context) (int, error) {
	theft := r.observer.chain.State().Theft()
	return r.countNodes(ctx, func(_ *devnet.Node, status *api.Status) bool {
		halt := status.Halt
		return status.State == api.StateHalted && !status.Signing && theft != nil && halt != nil &&
			halt.Height == theft.Height && halt.TransactionID == r.theftID && len(halt.Signers) == len(theft.Signers)
	})
}

// countWithholdingSigners counts the signers that every healthy node's status names as withholding.
func (r *runner) countWithholdingSigners(ctx context.Context) (count int, err error) {
	healthy := slices.DeleteFunc(slices.Clone(r.cluster.Nodes()), func(node *devnet.Node) bool {
		return !r.availability.isHealthy(node)
	})
	mentionCounts := make(map[ledger.Address]int)
	for _, status := range collectStatuses(ctx, healthy) {
		for _, owner := range status.Settlement.WithholdingSigners {
			mentionCounts[owner]++
			if mentionCounts[owner] == len(healthy) {
				count++
			}
		}
	}
	return count, ctx.Err()
}

// countSignedTransfers counts the payouts whose batch is in the mempool with a threshold of signatures.
func (r *runner) countSignedTransfers(ctx context.Context) (count int, err error) {
	for _, batch := range r.observer.chain.State().Payouts().Outstanding() {
		if isPending, err := r.base.IsBatchPending(ctx, batch); err != nil {
			return 0, err
		} else if isPending {
			count += len(batch.Payouts)
		}
	}
	return count, nil
}

// newPrometheusMetric counts the nodes whose Prometheus sample of that name is above zero. It shows
// that an injected fault reached the code that must handle it.
func newPrometheusMetric(name string) metric {
	return metric{probe: func(r *runner, ctx context.Context) (int, error) {
		return r.countNodes(ctx, func(node *devnet.Node, _ *api.Status) bool {
			value, err := readSample(ctx, node.URL+"/metrics", name)
			return err == nil && value > 0
		})
	}}
}

func readSample(ctx context.Context, url, name string) (float64, error) {
	ctx, cancel := context.WithTimeout(ctx, conditionTimeout)
	defer cancel()
	body, err := httpclient.OpenURL(ctx, http.DefaultClient, url)
	if err != nil {
		return 0, err
	}
	defer body.Close()
	for lines := bufio.NewScanner(body); lines.Scan(); {
		if value, found := strings.CutPrefix(lines.Text(), name+" "); found {
			return strconv.ParseFloat(value, 64)
		}
	}
	return 0, fmt.Errorf("%s has no sample %s", url, name)
}
