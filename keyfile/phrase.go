package keyfile

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/blinklabs-io/go-bip39"
	"golang.org/x/text/unicode/norm"

	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// PhraseWordCount is the length of every recovery phrase.
	PhraseWordCount = 24
	// PhraseBytesMax is the size limit of the text that DecodePhrase reads.
	PhraseBytesMax = 4096

	// uniquePrefixLength letters identify a word of the BIP-39 English list.
	uniquePrefixLength = 4
)

// phraseWordPattern matches a word and the number before it, if there is one.
var phraseWordPattern = regexp.MustCompile(`(?:([0-9]+)[^\pL0-9]*)?(\pL+)`)

// EncodePhrase returns the recovery phrase of key: the BIP-39 English words whose entropy is key's seed. That is not an EVM
// wallet's derivation, which stretches the words with PBKDF2 and applies BIP-32, so such a wallet derives an unrelated key.
func EncodePhrase(key *ledger.PrivateKey) (string, error) {
	if key.PublicKey().IsEVM() {
		return "", errors.New("the key of an EVM wallet has no recovery phrase here, because no wallet could read it; back up its file")
	}
	seed := key.Seed()
	return bip39.NewMnemonic(seed[:])
}

// DecodePhrase returns the key of a recovery phrase, and verifies that its Address is account. That may be zero, except that
// the phrase of a result of GenerateSuccessor then fails with ErrAccountRequired.
//
// It ignores case, spacing and punctuation. Words that are numbered
// from 1 to PhraseWordCount are read in that order, so a phrase may be written in columns. An error quotes no valid word of text.
func DecodePhrase(text string, account ledger.Address) (*ledger.PrivateKey, error) {
	if len(text) > PhraseBytesMax {
		return nil, fmt.Errorf("recovery phrase has more than %d bytes", PhraseBytesMax)
	}
	words := SplitPhrase(text)
	for index, word := range words {
		if _, isListed := bip39.GetWordIndex(word); !isListed {
			return nil, fmt.Errorf("word %d of the recovery phrase, %.16q, is not in the BIP-39 English list%s", index+1, word, suggestWord(word))
		}
	}
	if len(words) != PhraseWordCount {
		return nil, fmt.Errorf("recovery phrase has %d words, expected %d", len(words), PhraseWordCount)
	}
	seed, err := bip39.EntropyFromMnemonic(strings.Join(words, " "))
	if err != nil {
		return nil, errors.New("recovery phrase has an invalid checksum: a word is wrong or out of order")
	}
	return deriveAccountKey(ledger.Seed(seed), account)
}

// SplitPhrase returns the words that DecodePhrase reads in text, which may be incomplete.
func SplitPhrase(text string) []string {
	matches := phraseWordPattern.FindAllStringSubmatch(strings.ToLower(norm.NFKC.String(text)), -1)
	written, numbered := make([]string, len(matches)), make([]string, len(matches))
	for index, match := range matches {
		written[index] = match[2]
		if number, err := strconv.Atoi(match[1]); err == nil && number >= 1 && number <= len(matches) {
			numbered[number-1] = match[2]
		}
	}
	if slices.Contains(numbered, "") {
		return written
	}
	return numbered
}

func suggestWord(word string) string {
	for _, listed := range bip39.GetWordList() {
		if len(word) >= uniquePrefixLength && strings.HasPrefix(listed, word[:uniquePrefixLength]) {
			return fmt.Sprintf("; did you mean %q?", listed)
		}
	}
	return ""
}
