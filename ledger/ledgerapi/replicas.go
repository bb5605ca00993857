package ledgerapi

import (
	"cmp"
	"fmt"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// Replica is a member of the ledger's Raft group.
type Replica struct {
	Index int `json:"index"`
	// Address is the host:port at which it accepts the other replicas.
	Address string `json:"address"`
	// URL is that of its HTTP API, or empty for a replica of the first start.
	URL string `json:"url,omitempty"`
	// IsLearner is set while it receives the blocks but does not vote.
	IsLearner bool `json:"is_learner,omitempty"`
}

// ReplicaChange adds a replica, removes one, or with both moves one. Add and Remove are values of Replica.Address, or empty.
type ReplicaChange struct {
	Add string `json:"add,omitempty"`
	// URL is the Replica.URL of Add.
	URL    string `json:"url,omitempty"`
	Remove string `json:"remove,omitempty"`
}

// ReplicasPath answers a GET with Replicas, and a POST of a ReplicaChangeRequest with a ReplicaChangeProgress.
const ReplicasPath = "/v1/replicas"

// ReplicasVersion is the Raft entry that set a membership. It is zero for that of the first start.
type ReplicasVersion struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// IsAfter reports whether v is newer than other.
func (v ReplicasVersion) IsAfter(other ReplicasVersion) bool {
	return cmp.Or(cmp.Compare(v.Term, other.Term), cmp.Compare(v.Index, other.Index)) > 0
}

func (v ReplicasVersion) encode() []byte {
	return codec.AppendUint(codec.AppendUint(nil, v.Term), v.Index)
}

// Replicas is the ledger's membership. The signature covers the version and the result of ListURLs.
type Replicas struct {
	Version  ReplicasVersion `json:"version"`
	Replicas []Replica       `json:"replicas"`
	// Handovers leads to the key of Signature.
	Handovers ledger.Handovers `json:"handovers,omitempty"`
	Signature ledger.Signature `json:"signature"`
}

// ListURLs returns the URLs of the voters that have one.
func (r Replicas) ListURLs() (urls []string) {
	for _, replica := range r.Replicas {
		if replica.URL != "" && !replica.IsLearner {
			urls = append(urls, replica.URL)
		}
	}
	return urls
}

func (r Replicas) computeDigest(chainID ledger.ChainID) ledger.Hash {
	content := r.Version.encode()
	for _, url := range r.ListURLs() {
		content = codec.AppendBytes(content, url)
	}
	return ledger.ComputeDigest("ledger/replicas", chainID, content)
}

// Sign sets r.Signature.
func (r *Replicas) Sign(chainID ledger.ChainID, producer *ledger.PrivateKey) {
	r.Signature = producer.Sign(r.computeDigest(chainID))
}

// Verify returns an error unless producer has signed r.
func (r Replicas) Verify(chainID ledger.ChainID, producer ledger.Producer) error {
	key, err := producer.SelectKey(chainID, r.Handovers)
	if err != nil {
		return fmt.Errorf("the list of replicas: %w", err)
	}
	if !key.Verify(r.computeDigest(chainID), r.Signature) {
		return fmt.Errorf("the list of replicas is not signed by producer %s of chain %q", key, chainID)
	}
	return nil
}

// ReplicaChangeRequest asks for the next step of a change. It has no effect on another membership than that of Version, so a replay has none.
type ReplicaChangeRequest struct {
	ReplicaChange
	Version   ReplicasVersion  `json:"version"`
	Signature ledger.Signature `json:"signature"`
}

// SignReplicaChange returns the request of the ledger's producer.
func SignReplicaChange(chainID ledger.ChainID, producer *ledger.PrivateKey, change ReplicaChange, version ReplicasVersion) ReplicaChangeRequest {
	request := ReplicaChangeRequest{ReplicaChange: change, Version: version}
	request.Signature = producer.Sign(request.computeDigest(chainID))
	return request
}

// IsSignedBy reports whether producer has signed r.
func (r ReplicaChangeRequest) IsSignedBy(chainID ledger.ChainID, producer ledger.PublicKey) bool {
	return producer.Verify(r.computeDigest(chainID), r.Signature)
}

func (r ReplicaChangeRequest) computeDigest(chainID ledger.ChainID) ledger.Hash {
	content := codec.AppendBytes(codec.AppendBytes(codec.AppendBytes(r.Version.encode(), r.Add), r.URL), r.Remove)
	return ledger.ComputeDigest("ledger/replica-change", chainID, content)
}

// ReplicaChangeProgress is the state after a ReplicaChangeRequest. Until IsComplete, the caller repeats it with the new version.
type ReplicaChangeProgress struct {
	IsComplete bool `json:"is_complete"`
	// Waiting, unless empty, says what the next step needs.
	Waiting  string   `json:"waiting,omitempty"`
	Replicas Replicas `json:"replicas"`
}
