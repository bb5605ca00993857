package registry

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// replacedKeysMax counts an operator's key in the active set and its key in an outstanding election.
const replacedKeysMax = 2

// replacedKey is a key that its owner has replaced, but that still has the seat. Only its own heartbeats show
// whether a node can sign with it.
type replacedKey struct {
	key ledger.PublicKey
	HeartbeatRecord
}

func (o *Operator) findReplacedKey(key ledger.PublicKey) int {
	return slices.IndexFunc(o.replacedKeys, func(replaced replacedKey) bool { return replaced.key == key })
}

// HasReplacedKey reports whether the rules record the heartbeats of key although it is no longer o.SigningKey.
func (o *Operator) HasReplacedKey(key ledger.PublicKey) bool { return o.findReplacedKey(key) >= 0 }

// GetKeyRecord returns the heartbeats of one of o's keys. Before rules version 4, those of the current key stand for all.
func (o *Operator) GetKeyRecord(key ledger.PublicKey) *HeartbeatRecord {
	if index := o.findReplacedKey(key); index >= 0 {
		return &o.replacedKeys[index].HeartbeatRecord
	}
	return &o.HeartbeatRecord
}

// GetSeatRecord returns the heartbeats of the key that has o's seat in set, or of the current key if o has no seat.
func (o *Operator) GetSeatRecord(set *Set) *HeartbeatRecord {
	if len(o.replacedKeys) == 0 {
		return &o.HeartbeatRecord
	}
	member, _ := set.Elected().FindMember(o.Owner)
	return o.GetKeyRecord(member.SigningKey)
}

// listElectedKeys returns the distinct keys that have owner's seat in the active and the sealing set.
func (r *Registry) listElectedKeys(owner ledger.Address) (keys []ledger.PublicKey) {
	for _, set := range []*Set{r.active, r.Sealing()} {
		if member, isSeated := set.Elected().FindMember(owner); isSeated {
			keys = append(keys, member.SigningKey)
		}
	}
	return slices.Compact(keys)
}

// FindSeatedKey returns a key other than operator's current one that has its seat, or will get it by an outstanding rotation.
// Without such a key, it returns the key in the active set, which is zero if operator has no seat there.
func (r *Registry) FindSeatedKey(operator *Operator) ledger.PublicKey {
	for _, key := range r.listElectedKeys(operator.Owner) {
		if key != operator.SigningKey {
			return key
		}
	}
	seated, _ := r.Elected().FindMember(operator.Owner)
	return seated.SigningKey
}

// switchHeartbeatRecord keeps the record of operator's current key, and restores that of key if the owner returns to it.
func (r *Registry) switchHeartbeatRecord(operator *Operator, key ledger.PublicKey) {
	if !r.Rules().TracksReplacedKeys {
		operator.ReportedHealth, operator.HeartbeatHeight, operator.LagBlocks = Silent, r.height, 0
		return
	}
	previous, next := replacedKey{operator.SigningKey, operator.HeartbeatRecord}, HeartbeatRecord{HeartbeatHeight: r.height}
	if operator.HasReplacedKey(key) {
		next = *operator.GetKeyRecord(key)
	}
	operator.replacedKeys = append(cloneWithout(operator.replacedKeys, func(replaced replacedKey) bool { return replaced.key == key }), previous)
	operator.HeartbeatRecord = next
}

func (r *Registry) dropUnseatedKeys() {
	for _, operator := range r.operators {
		isUnseated := func(replaced replacedKey) bool {
			return !slices.Contains(r.listElectedKeys(operator.Owner), replaced.key)
		}
		if slices.ContainsFunc(operator.replacedKeys, isUnseated) {
			r.modifyOperator(operator).replacedKeys = cloneWithout(operator.replacedKeys, isUnseated)
		}
	}
}

// findReplacedSender returns the replaced key whose address is sender, and its operator or nil.
func (r *Registry) findReplacedSender(sender ledger.Address) (*Operator, ledger.PublicKey) {
	for _, set := range []*Set{r.active, r.Sealing()} {
		if index, isSeated := set.indexBySigningAddress[sender]; isSeated {
			member := set.Elected().Members[index]
			if operator, found := r.FindOperator(member.Owner); found && operator.HasReplacedKey(member.SigningKey) {
				return operator, member.SigningKey
			}
		}
	}
	return nil, ledger.PublicKey{}
}

// applyReplacedKeyOperation executes the two operations that a replaced key may send for its operator. The key may be
// exposed, so neither can delay its own replacement.
//
// A SetSigningKey that repeats the current key makes this block's healthy heartbeat count for that key too. The ledger
// reserves space only for seated keys, so full blocks can exclude the current key's own heartbeats.
func (r *Registry) applyReplacedKeyOperation(sender ledger.Address, operation protocol.Operation) (reason protocol.Reason, isHandled bool) {
	switch operation := operation.(type) {
	case protocol.Heartbeat:
		if operator, key := r.findReplacedSender(sender); operator != nil {
			return r.applyHeartbeat(operator, key, operation), true
		}
	case protocol.SetSigningKey:
		if operator, key := r.findReplacedSender(sender); operator != nil && operation.Key == operator.SigningKey {
			record := operator.GetKeyRecord(key)
			if record.HeartbeatHeight != r.height || record.ReportedHealth != Healthy {
				return protocol.ReasonInvalidHeartbeat, true
			}
			if operator.HeartbeatHeight != r.height {
				r.recordHeartbeat(&r.modifyOperator(operator).HeartbeatRecord, Healthy, record.LagBlocks)
			}
			return protocol.ReasonNone, true
		}
	}
	return protocol.ReasonNone, false
}

// selectSeatKey returns the key that an election gives a seated operator. The current key takes the seat once a healthy
// node holds it, or once seatedKey has sent no heartbeat for a whole live window.
func (r *Registry) selectSeatKey(operator *Operator, seatedKey ledger.PublicKey) ledger.PublicKey {
	isSeatSilent := operator.HasReplacedKey(seatedKey) && r.height-operator.GetKeyRecord(seatedKey).HeartbeatHeight > r.computeLiveWindow()
	if isSeatSilent || r.GetHealth(operator) == Healthy {
		return operator.SigningKey
	}
	return seatedKey
}

// startReplacedKeyRecords starts a record for each replaced key that has a seat. It modifies every operator, because
// the encoding behind the digests changes.
func (r *Registry) startReplacedKeyRecords() {
	for _, operator := range r.operators {
		operator = r.modifyOperator(operator)
		for _, key := range r.listElectedKeys(operator.Owner) {
			if key != operator.SigningKey {
				operator.replacedKeys = append(operator.replacedKeys, replacedKey{key, HeartbeatRecord{HeartbeatHeight: r.height}})
			}
		}
	}
}
