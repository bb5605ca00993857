// Package config reads and writes the files that an operator edits: node.toml and the price file.
//
// Decoding is strict. An unknown key is an error, because a misspelled setting would otherwise keep
// its default unnoticed, and every error names the line, the key and the value.
package config
