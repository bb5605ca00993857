// Package cli defines the commands of the kaldera binary. A command parses flags, calls one of the
// lower packages and prints the result; it holds no logic of its own.
package cli
