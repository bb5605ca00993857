package api

import (
	"bytes"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/ledger"
)

var (
	addressTextPrefix = []byte("kal1")
	addressTextLength = len(ledger.Address{}.String())
	// keyLabels precede the address of a trade-only key, in JSON and in a sentence.
	keyLabels = [][]byte{[]byte(`key":"`), []byte(`key": "`), []byte("key "), []byte("Key ")}
	// verbatimLabels precede a JSON string that a user has chosen.
	verbatimLabels = [][]byte{[]byte(`"memo":`), []byte(`"memo": `), []byte(`"topic":`)}
)

// FormatAccounts rewrites each account in text, which is JSON or prose, in the form of chainID, and returns text. Both forms
// have the same length. A ledger.Address does not know its chain, so the form is chosen once, where text leaves a process.
//
// An address that follows the word "key" keeps the kal form. No EVM key controls it, and clients refuse that form as a recipient.
func FormatAccounts(chainID ledger.ChainID, text []byte) []byte {
	return FormatAccountsInResponse(chainID, text, "")
}

// FormatAccountsInResponse is FormatAccounts, but an address that requestText has in the kal form keeps it. It may be an Ed25519
// key's, whose 0x form every wallet would accept as a recipient.
func FormatAccountsInResponse(chainID ledger.ChainID, text []byte, requestText string) []byte {
	if !chainID.IsEVM() {
		return text
	}
	requestText = strings.ToLower(requestText)
	for offset := 0; ; offset += len(addressTextPrefix) {
		index := bytes.Index(text[offset:], addressTextPrefix)
		if offset += index; index < 0 || len(text)-offset < addressTextLength {
			return text
		}
		addressText := string(text[offset:][:addressTextLength])
		if address, err := ledger.ParseAddress(addressText); err == nil && isAccountPosition(text[:offset]) && !strings.Contains(requestText, addressText) {
			copy(text[offset:], address.FormatEVM())
		}
	}
}

// isAccountPosition reports whether an address after precedingText is an account, and neither a key nor a part of a user's text.
func isAccountPosition(precedingText []byte) bool {
	endsWithAny := func(text []byte, labels [][]byte) bool {
		return slices.ContainsFunc(labels, func(label []byte) bool { return bytes.HasSuffix(text, label) })
	}
	// A JSON string holds no line break, and each quotation mark in it follows a backslash.
	index := len(precedingText) - 1
	for index > 0 && precedingText[index] != '\n' && (precedingText[index] != '"' || precedingText[index-1] == '\\') {
		index--
	}
	return !endsWithAny(precedingText, keyLabels) && !endsWithAny(precedingText[:max(index, 0)], verbatimLabels)
}
