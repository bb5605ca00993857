package main

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// otherClientCount traders of the lifecycle workload use the CLI, the TypeScript client and the connector.
const otherClientCount = 3

// membershipReport is the list of replicas that one of them served.
type membershipReport struct {
	ReplicaIndex int `json:"replica_index"`
	ledgerapi.Replicas
}

// startOtherClients runs the traders from firstIndex on in traders.
func (r *recorder) startOtherClients(ctx context.Context, traders *errgroup.Group, firstIndex int) {
	traders.Go(func() error {
		flags, err := r.saveKeyFile(r.keys[firstIndex])
		if err == nil {
			r.runOtherClient(ctx, firstIndex, clientCLI, r.newCLIClient(flags))
		}
		return err
	})
	traders.Go(func() error {
		r.runOtherClient(ctx, firstIndex+1, clientTypeScript, r.newTypeScriptClient(r.keys[firstIndex+1]))
		return nil
	})
	traders.Go(func() error { return r.runConnectorBot(ctx, firstIndex+2) })
}

func (o *recordOptions) validateLifecycle() error {
	if o.isLifecycle && (o.kalderaPath == "" || o.typeScriptURL == "" || o.evmURL != "" || o.traderCount <= makerCount+otherClientCount) {
		return fmt.Errorf("--lifecycle needs --kaldera, --typescript-driver, the simulated ledger and more than %d traders", makerCount+otherClientCount)
	}
	return nil
}

func (r *recorder) pollMembership(ctx context.Context, replicaIndex int) {
	for wait.Sleep(ctx, r.blockInterval) {
		if report := (&membershipReport{ReplicaIndex: replicaIndex}); fetchValue(ctx, r.ledgerURLs[replicaIndex]+ledgerapi.ReplicasPath, &report.Replicas) {
			r.writeEntry(entry{Membership: report})
		}
	}
}

// waitUntilClosed waits for the end of a closing, for which the caller of the recorder votes.
func (r *recorder) waitUntilClosed(ctx context.Context) error {
	for r.waitForPoll(ctx) {
		if status, err := r.clients[0].GetStatus(ctx); err == nil && status.Settlement.Closing != nil && status.Settlement.Closing.Stage == api.ClosingClosed {
			return nil
		}
	}
	return errors.Join(errors.New("the exchange has not closed"), ctx.Err())
}
