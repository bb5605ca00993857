package sample

import "testing"

func TestSample(t *testing.T) {
	if debitBalance(5, 2, false) != 3 || debitBalance(5, 6, false) != 5 || countDigits(10) > 2 {
		t.Fail()
	}
}
