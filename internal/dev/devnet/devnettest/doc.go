// Package devnettest gives a test real node processes on a manually stepped ledger. The test's package
// must call clitest.RunMain from TestMain.
package devnettest
