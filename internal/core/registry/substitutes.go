package registry

import (
	"maps"
	"slices"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// Substitutes returns the operators' substitute keys for custody. The map is immutable.
//
// They are distinct, so a key's post counts for one seat, and each counts on the ledger in the next block. The ledger may have
// more: those that an owner named before it bonded, before the rules read them, or after another operator. No node relies on those.
func (r *Registry) Substitutes() ledger.Substitutes { return r.substitutes }

// FindSubstitute returns the one of Substitutes whose address is address.
func (r *Registry) FindSubstitute(address ledger.Address) (key ledger.PublicKey, found bool) {
	key, found = r.substitutesByAddress[address]
	return key, found
}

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

// setSubstitute replaces the substitute of an operator, and drops the posts of the previous one. The zero key ends it,
// and so does another operator's substitute.
func (r *Registry) setSubstitute(owner ledger.Address, key ledger.PublicKey) {
	operator, found := r.FindOperator(owner)
	if !found || r.substitutes[owner] == key {
		return
	}
	if !r.hasChangedSubstitutes {
		r.replaceSubstitutes(r.substitutes)
		r.hasChangedSubstitutes = true
	}
	delete(r.substitutesByAddress, r.substitutes[owner].Address())
	delete(r.substitutes, owner)
	if _, isInUse := r.substitutesByAddress[key.Address()]; !isInUse && !key.IsZero() {
		r.substitutes[owner], r.substitutesByAddress[key.Address()] = key, key
	}
	r.dropPosts(operator, func(entry post) bool { return entry.isBySubstitute })
}

// replaceSubstitutes stores a copy of substitutes and a new index, because earlier registries share the old ones.
func (r *Registry) replaceSubstitutes(substitutes ledger.Substitutes) {
	r.substitutes, r.substitutesByAddress = ledger.Substitutes{}, map[ledger.Address]ledger.PublicKey{}
	for owner, key := range substitutes {
		r.substitutes[owner], r.substitutesByAddress[key.Address()] = key, key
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
	substitutes := ledger.Substitutes{}
	for range reader.ReadCount("substitutes", OperatorsMax) {
		var owner ledger.Address
		var key ledger.PublicKey
		reader.ReadFixed(owner[:])
		reader.ReadFixed(key[:])
		substitutes[owner] = key
	}
	r.replaceSubstitutes(substitutes)
}
