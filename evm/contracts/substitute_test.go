package contracts_test

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/evm/contracts"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// So few owners and keys make shared substitutes, seated substitutes and returning seats common.
const (
	ownerCount = 4
	keyCount   = 6
)

var checkpointOperation = ledger.Operation{Data: []byte{1}}

// keyring holds the keys of one of two ledgers that receive the same operations.
type keyring []*ledger.PrivateKey

func newKeyring(newKey func(ledger.Seed) *ledger.PrivateKey) (keys keyring) {
	for index := range keyCount {
		keys = append(keys, newKey(evmtest.DeriveSeed("signing", index)))
	}
	return keys
}

var simulatorKeys, contractKeys = newKeyring(ledger.NewPrivateKey), newKeyring(ledger.NewEVMPrivateKey)

func (k keyring) selectKeys(indexes []int) (keys []*ledger.PrivateKey) {
	for _, index := range indexes {
		keys = append(keys, k[index])
	}
	return keys
}

// drawAuthorities returns the same seats with the simulator's keys and with the contract's.
func drawAuthorities(t *rapid.T, owners []*ledger.PrivateKey) (authorities [2]*ledger.Authority) {
	ownerIndexes := rapid.SliceOfNDistinct(rapid.IntRange(0, ownerCount-1), 1, ownerCount, rapid.ID).Draw(t, "owners")
	keyIndexes := rapid.SliceOfNDistinct(rapid.IntRange(0, keyCount-1), len(ownerIndexes), len(ownerIndexes), rapid.ID).Draw(t, "keys")
	threshold := rapid.Uint64Range(1, uint64(len(ownerIndexes))).Draw(t, "threshold")
	for side, keys := range []keyring{simulatorKeys, contractKeys} {
		authority := &ledger.Authority{Threshold: threshold}
		for seat, ownerIndex := range ownerIndexes {
			authority.Keys = append(authority.Keys, ledger.WeightedKey{Key: keys[keyIndexes[seat]].PublicKey(), Weight: 1, Owner: owners[ownerIndex].Address()})
		}
		slices.SortFunc(authority.Keys, func(a, b ledger.WeightedKey) int { return a.Key.Compare(b.Key) })
		authorities[side] = authority
	}
	return authorities
}

func listOwners(authority *ledger.Authority, signers ledger.SignerBitmap) (owners []ledger.Address) {
	for index, seat := range authority.Keys {
		if signers.Has(index) {
			owners = append(owners, seat.Owner)
		}
	}
	slices.SortFunc(owners, ledger.Address.Compare)
	return owners
}

// ledgerPair is the simulated ledger and the contract.
type ledgerPair struct {
	*machine
	simulator   *ledgersim.Ledger
	custody     ledger.Address
	owners      []*ledger.PrivateKey
	authorities [2]*ledger.Authority
}

func newLedgerPair(t *rapid.T) *ledgerPair {
	genesis, accounts := ledgertest.NewGenesis(1 + ownerCount)
	pair := &ledgerPair{custody: accounts[0].Address(), owners: accounts[1:], authorities: drawAuthorities(t, accounts[1:])}
	genesis.Accounts[0].Authority = pair.authorities[0]
	pair.simulator = require.Value(ledgersim.New(genesis, ledgertest.NewProducerKey(), ledgersim.Options{}))
	pair.machine = newMachine(pair.authorities[1], 2)
	return pair
}

// submitSubstitutes returns the function that makes the same changes in the contract.
func (p *ledgerPair) submitSubstitutes(t *rapid.T) func() {
	keyIndexes := rapid.MapOfN(rapid.IntRange(0, ownerCount-1), rapid.IntRange(0, keyCount-1), 0, 2).Draw(t, "substitutes")
	for ownerIndex, keyIndex := range keyIndexes {
		owner := p.owners[ownerIndex]
		operation := ledger.Operation{Substitute: ledger.NewSetSubstituteKey(ledgertest.ChainID, p.custody, owner.Address(), simulatorKeys[keyIndex])}
		sequence := p.simulator.GetAccount(owner.Address()).Sequences[0]
		if result := p.simulator.Submit(ledgertest.SignOperations(owner, 0, sequence, []ledger.Operation{operation}))[0]; !result.IsPending() {
			t.Fatal(result)
		}
	}
	return func() {
		for ownerIndex, keyIndex := range keyIndexes {
			if err := p.nameSubstitute(p.owners[ownerIndex].Address(), contractKeys[keyIndex]); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func (p *ledgerPair) compareHeight(t *rapid.T) {
	operations, next := [2]ledger.Operation{checkpointOperation, checkpointOperation}, p.authorities
	nameSubstitutes := p.submitSubstitutes(t)
	if rapid.IntRange(0, 2).Draw(t, "rotation") == 0 {
		next = drawAuthorities(t, p.owners)
		operations = [2]ledger.Operation{{Authority: next[0]}, {Authority: next[1]}}
	} else {
		// The simulator executes custody's transaction first. Without a rotation, the order within a height must not matter.
		nameSubstitutes()
		nameSubstitutes = func() {}
	}
	p.advanceBlocks(1)
	keyIndexes := rapid.SliceOfNDistinct(rapid.IntRange(0, keyCount-1), 1, keyCount, rapid.ID).Draw(t, "signers")
	account := p.simulator.GetAccount(p.custody)
	signed := ledger.SignTransaction(ledgertest.ChainID, ledger.Transaction{
		Sender: p.custody, Sequence: account.Sequences[0], AuthorityVersion: account.AuthorityVersion, Operations: operations[:1],
	}, simulatorKeys.selectKeys(keyIndexes)...)
	var expected, counted []ledger.Address
	isAccepted := p.simulator.Submit(signed)[0].IsPending()
	if block := require.Value(ledger.DecodeBlock(p.simulator.ProduceBlock(0).Encoded)); isAccepted {
		expected = listOwners(p.authorities[0], block.Transactions[0].Signers)
		var keys []ledger.PublicKey
		for _, signature := range signed.Signatures {
			keys = append(keys, signature.Key)
		}
		counted = listOwners(p.authorities[0], contracts.CountSigners(account.Authority, account.Substitutes, keys))
	}
	signed = ledger.SignTransaction(p.GetChainID(), p.newTransaction(operations[1]), contractKeys.selectKeys(keyIndexes)...)
	signers, err := p.executeBatch(signed, p.authorities[1], params.MaxTxGas)
	if actual := listOwners(p.authorities[1], signers); !slices.Equal(actual, expected) || !slices.Equal(counted, expected) {
		t.Fatalf("the contract counts %v (error %v) and CountSigners %v, but the simulator %v", actual, err, counted, expected)
	}
	nameSubstitutes()
	p.advanceBlocks(1)
	if isAccepted {
		p.authorities = next
	}
}

func TestContractCountsSeatsAsTheSimulatorDoes(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		pair := newLedgerPair(t)
		for range 25 {
			pair.compareHeight(t)
		}
	})
}

func TestUnsetSubstituteMatchesNoSignature(t *testing.T) {
	signers := evmtest.NewSignerSet(0, 2)
	m := newMachine(signers.Authority, 1)
	signed := ledger.SignTransaction(m.GetChainID(), m.newTransaction(checkpointOperation), contractKeys[5])
	_, err := m.executeBatch(signed, signers.Authority, params.MaxTxGas)
	require.ErrorContains(t, err, "weight is below the threshold")
	signed.Signatures[0].Signature = ledger.Signature{} // ecrecover fails and yields address 0.
	_, err = m.executeBatch(signed, signers.Authority, params.MaxTxGas)
	require.ErrorContains(t, err, "signatures are invalid")

	zero := &ledger.SetSubstituteKey{Key: ledger.NewEVMPublicKey(ledger.Address{})}
	_, err = m.sendTransaction(signers.Authority.Keys[0].Owner, m.Custody, params.MaxTxGas, contracts.EncodeSubstituteCall(zero))
	require.ErrorContains(t, err, "invalid key proof")
}

func TestSubstituteMustAgreeToItsOwnerAndDeployment(t *testing.T) {
	signers := evmtest.NewSignerSet(0, 2)
	m, owner := newMachine(signers.Authority, 1), signers.Authority.Keys[0].Owner
	for _, operation := range []*ledger.SetSubstituteKey{
		ledger.NewSetSubstituteKey(m.GetChainID(), ledger.Address(m.Custody), signers.Authority.Keys[1].Owner, signers.Keys[1]),
		ledger.NewSetSubstituteKey(ledger.FormatEVMChainID(m.ChainNumber, ledger.Address{1}), ledger.Address(m.Custody), owner, signers.Keys[1]),
	} {
		_, err := m.sendTransaction(owner, m.Custody, params.MaxTxGas, contracts.EncodeSubstituteCall(operation))
		require.ErrorContains(t, err, "invalid key proof")
	}
}

func TestOneSignatureCountsOnceForEachSeat(t *testing.T) {
	signers := evmtest.NewSignerSet(0, 2)
	m := newMachine(signers.Authority, 1)
	require.NoError(t, m.nameSubstitute(signers.Authority.Keys[0].Owner, contractKeys[5]))
	m.advanceBlocks(1)
	signed := ledger.SignTransaction(m.GetChainID(), m.newTransaction(checkpointOperation), signers.Keys[0], contractKeys[5])
	_, err := m.executeBatch(signed, signers.Authority, params.MaxTxGas)
	require.ErrorContains(t, err, "weight is below the threshold")

	signed.Signatures[1].Signature = signed.Signatures[0].Signature
	_, err = m.executeBatch(signed, signers.Authority, params.MaxTxGas)
	require.ErrorContains(t, err, "not in ascending order")

	// The caller cannot give a substitute another seat by reordering or repeating the owners.
	forged := &ledger.Authority{Threshold: signers.Authority.Threshold, Keys: slices.Clone(signers.Authority.Keys)}
	forged.Keys[1].Owner = forged.Keys[0].Owner
	_, err = m.executeBatch(ledger.SignTransaction(m.GetChainID(), signed.Transaction, contractKeys[5]), forged, params.MaxTxGas)
	require.ErrorContains(t, err, "wrong owners")
}

// A thief who once controlled a contract account would otherwise keep its seat's vote after the account's keys have changed.
func TestOwnerWhoseKeysCanChangeNamesNoSubstitute(t *testing.T) {
	m := newMachine(evmtest.NewSignerSet(0, 2).Authority, 1)
	owner := require.Value(m.createContract(contracts.Forwarder.EncodeCreation()))
	input := contracts.EncodeSubstituteCall(ledger.NewSetSubstituteKey(m.GetChainID(), ledger.Address(m.Custody), ledger.Address(owner), contractKeys[5]))
	_, err := m.callContract(owner, contracts.Forwarder.EncodeCall("forwardCalls", []common.Address{m.Custody}, [][]byte{input}))
	require.ErrorContains(t, err, "the owner must send the transaction itself")
}

// Code under the owner's own address (EIP-7702) could otherwise log more substitutes than a derived block holds.
func TestTransactionNamesOneSubstitute(t *testing.T) {
	m := newMachine(evmtest.NewSignerSet(0, 2).Authority, 1)
	owner := require.Value(m.createContract(contracts.Forwarder.EncodeCreation()))
	input := contracts.EncodeSubstituteCall(ledger.NewSetSubstituteKey(m.GetChainID(), ledger.Address(m.Custody), ledger.Address(owner), contractKeys[5]))
	sendCalls := func(count int) error {
		forwarded := contracts.Forwarder.EncodeCall("forwardCalls", slices.Repeat([]common.Address{m.Custody}, count), slices.Repeat([][]byte{input}, count))
		_, err := m.sendTransaction(ledger.Address(owner), owner, params.MaxTxGas, forwarded)
		return err
	}
	require.NoError(t, sendCalls(1))
	require.ErrorContains(t, sendCalls(2), "one substitute in each transaction")
}
