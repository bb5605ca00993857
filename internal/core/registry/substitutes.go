package registry

import (
	"maps"
	"slices"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// Substitutes returns the operators' substitute keys for custody. The map is immutable.
//
// Each counts on the ledger in the next block. The ledger may have more: those that an owner named before it bonded,
// or before the rules read them. No node relies on those.
func (r *Registry) Substitutes() ledger.Substitutes { return r.substitutes }

// ListOperatorKeys returns the distinct keys that the node of member may hold: that of its seat, its operator's current
// one, and its substitute.
func (r *Registry) ListOperatorKeys(member Member) []ledger.PublicKey {
	keys := []ledger.PublicKey{member.SigningKey}
	if operator, found := r.FindOperator(member.Owner); found && operator.SigningKey != member.SigningKey {
		keys = append(keys, operator.SigningKey)
	}
	if substitute, isSet := r.substitutes[member.Owner]; isSet && !slices.Contains(keys, substitute) {
		keys = append(keys, substitute)
	}
	return keys
}

// RecordSubstitutes sets and ends substitutes as the ledger did when it executed the block's transactions. It follows
// the block's operations, because a substitute counts only from the next block on.
func (r *Registry) RecordSubstitutes(transactions []ledger.IncludedTransaction) {
	if !r.Rules().NamesOwners {
		return
	}
	authority := &r.parentSet.Authority
	for index := range transactions {
		sender := transactions[index].Sender
		for _, operation := range transactions[index].Operations {
			switch {
			case operation.Substitute != nil && operation.Substitute.Account == r.custody:
				r.setSubstitute(sender, operation.Substitute.Key)
			case operation.Authority != nil && sender == r.custody:
				r.endSubstitutes(authority, operation.Authority)
				authority = operation.Authority
			case operation.Substitute != nil, operation.Authority != nil:
				r.setSubstitute(sender, ledger.PublicKey{})
			}
		}
	}
}

func (r *Registry) endSubstitutes(previous, next *ledger.Authority) {
	for _, operator := range r.operators {
		if key, isSet := r.substitutes[operator.Owner]; isSet && next.EndsSubstitute(previous, operator.Owner, key) {
			r.setSubstitute(operator.Owner, ledger.PublicKey{})
		}
	}
}

// setSubstitute replaces the substitute of an operator, and drops the posts of the previous one. The zero key ends it.
func (r *Registry) setSubstitute(owner ledger.Address, key ledger.PublicKey) {
	operator, found := r.FindOperator(owner)
	if !found || r.substitutes[owner] == key {
		return
	}
	if !r.hasChangedSubstitutes {
		shared := r.substitutes
		r.substitutes, r.hasChangedSubstitutes = ledger.Substitutes{}, true
		maps.Copy(r.substitutes, shared)
	}
	if key.IsZero() {
		delete(r.substitutes, owner)
	} else {
		r.substitutes[owner] = key
	}
	r.dropPosts(operator, func(entry post) bool { return entry.isBySubstitute })
}

// indexSubstitutes builds a new index, because earlier registries share the old one.
func (r *Registry) indexSubstitutes() {
	r.substitutesByAddress = make(map[ledger.Address]ledger.PublicKey, len(r.substitutes))
	for _, key := range r.substitutes {
		r.substitutesByAddress[key.Address()] = key
	}
}

// nameOwners adds the owner of each seat to the authority of a set that no registry has yet.
func (s *Set) nameOwners() {
	for index, member := range s.ListKeyHolders() {
		s.Authority.Keys[index].Owner = member.Owner
	}
}

func (r *Registry) appendSubstitutes(buffer []byte) []byte {
	buffer = codec.AppendCount(buffer, len(r.substitutes))
	for _, owner := range slices.SortedFunc(maps.Keys(r.substitutes), ledger.Address.Compare) {
		key := r.substitutes[owner]
		buffer = append(append(buffer, owner[:]...), key[:]...)
	}
	return buffer
}

func (r *Registry) readSubstitutes(reader *codec.Reader) {
	r.substitutes = ledger.Substitutes{}
	for range reader.ReadCount("substitutes", OperatorsMax) {
		var owner ledger.Address
		var key ledger.PublicKey
		reader.ReadFixed(owner[:])
		reader.ReadFixed(key[:])
		r.substitutes[owner] = key
	}
	r.indexSubstitutes()
}
