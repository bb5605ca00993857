package main

import "testing"

func FuzzDecodeUpdate(f *testing.F) {
	f.Add([]byte(`{"transactions":[{"stage":"included","outcome":{"inclusion":{"height":1}}}]}`))
	f.Add([]byte(`{"transactions":[{"stage":"included","outcome":{}}]}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		for _, progress := range decodeUpdate(line).Transactions {
			if progress.Outcome != nil && progress.Outcome.Inclusion == nil {
				t.Errorf("line %q yields an outcome without an inclusion", line)
			}
		}
	})
}
