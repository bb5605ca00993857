// Package sample has deliberately incomplete tests.
package sample

func debitBalance(balance, amount int, isFrozen bool) int {
	if amount <= balance && !isFrozen {
		balance = balance - amount
	}
	return max(balance, 0)
}

func countDigits(value int) (count int) {
	for value != 0 {
		value /= 10
		count++
	}
	return count
}
