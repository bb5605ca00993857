package service

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/httpclient"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	// membersPath is served to replicas, including those that wait to be added.
	membersPath         = "/replica/members"
	membersPollInterval = 250 * time.Millisecond
	membersTimeout      = 2 * time.Second
	// replicaURLBytesMax keeps a membership small, since every query between replicas carries it.
	replicaURLBytesMax = 256
)

func (m stateMachine) LoadMembers() (members consensus.Members, err error) {
	err = m.directory.Chain.LoadMembers(&members)
	return members, err
}

func (m stateMachine) ApplyMembers(members consensus.Members) error {
	return m.directory.Chain.SaveUpdate(store.Update{Position: members.Position, Members: members})
}

// waitForMembership returns once the stored membership has this replica's address, or the ledger still has that of its first start.
func (r *replica) waitForMembership(ctx context.Context) error {
	logSampler := rate.Sometimes{Interval: 10 * time.Second}
	for !r.peers.IsSingle() {
		stored, err := stateMachine{r}.LoadMembers()
		if err != nil || r.peers.AdoptMembers(stored) || (!stored.IsChanged() && len(r.peers.Addresses) > 0) {
			return err
		}
		contacts := r.peers.ListContacts()
		for _, member := range stored.List {
			contacts = append(contacts, member.Address)
		}
		slices.Sort(contacts)
		if err = r.copyOwnAddition(ctx, slices.Compact(contacts)); r.state.failure != nil {
			return r.state.failure
		} else if err == nil {
			continue
		}
		logSampler.Do(func() {
			r.config.Logger.Warn("this replica is no member; add it with kaldera ledger replicas", "address", r.peers.GetAddress(), "reason", err)
		})
		if !wait.Sleep(ctx, membersPollInterval) {
			return err
		}
	}
	return nil
}

// copyOwnAddition copies the newest blocks from the first of contacts whose membership has this replica.
func (r *replica) copyOwnAddition(ctx context.Context, contacts []string) (err error) {
	for _, address := range contacts {
		var members consensus.Members
		queryContext, cancel := context.WithTimeout(ctx, membersTimeout)
		queryErr := r.peers.FetchAddress(queryContext, address, membersPath, func(body io.Reader) error { return json.NewDecoder(body).Decode(&members) })
		cancel()
		if _, found := members.FindAddress(r.peers.GetAddress()); found && members.IsChanged() {
			if queryErr = r.importChain(ctx, address); queryErr == nil {
				return nil
			}
		} else if queryErr == nil {
			queryErr = fmt.Errorf("replica %s does not know it", address)
		}
		err = errors.Join(err, queryErr)
	}
	return err
}

// getReplicas needs no leader, so that a removed replica can still tell its clients where the ledger is.
func (r *replica) getReplicas(*http.Request) (ledgerapi.Replicas, error) {
	members := r.peers.GetMembers()
	listed := ledgerapi.Replicas{Version: ledgerapi.ReplicasVersion{Term: members.Position.Term, Index: members.Position.Index}, Replicas: members.List}
	key, handovers, err := r.getHeadKey()
	if err == nil {
		listed.Handovers = handovers
		listed.Sign(r.genesis.ChainID, key)
	}
	return listed, err
}

// postReplicaChange takes at most one step, so the request ends quickly, and any later leader can take the next.
func (r *replica) postReplicaChange(request *http.Request) (progress ledgerapi.ReplicaChangeProgress, _ error) {
	body, err := httpapi.DecodeJSONRequest[ledgerapi.ReplicaChangeRequest](request)
	if err != nil {
		return progress, err
	}
	if producer := r.getProducerPublicKey(); !body.IsSignedBy(r.genesis.ChainID, producer) {
		return progress, httpapi.NewStatusError(http.StatusForbidden, "the request is not signed by producer %s", producer)
	}
	if err := validateChange(body.ReplicaChange); err != nil {
		return progress, httpapi.NewBadRequest(err)
	}
	leadership, _ := r.group.GetLeadership()
	if leadership == nil || !leadership.IsLocal {
		return progress, httpapi.ErrNotLeader
	}
	if current, _ := r.getReplicas(nil); current.Version == body.Version {
		progress.IsComplete, err = r.group.AdvanceChange(request.Context(), leadership, body.ReplicaChange)
	}
	if errors.Is(err, consensus.ErrInvalidChange) {
		return progress, httpapi.WithStatus(err, http.StatusConflict)
	} else if err != nil {
		progress.Waiting = err.Error()
	}
	progress.Replicas, err = r.getReplicas(nil)
	return progress, err
}

func validateChange(change ledgerapi.ReplicaChange) error {
	switch {
	case change.Add == "":
		return nil
	case !replication.IsAddress(change.Add):
		return fmt.Errorf("replica address %.80q is not a host and port such as alpha:8610", change.Add)
	case len(change.URL) > replicaURLBytesMax || !httpclient.IsBaseURL(change.URL) || httpclient.RedactURL(change.URL) != change.URL:
		return fmt.Errorf("the replica's URL is not a public http or https URL of at most %d bytes, such as http://alpha:8600", replicaURLBytesMax)
	}
	return nil
}
