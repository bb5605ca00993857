// Package clitest lets a test binary act as the kaldera binary, so that tests can start real
// processes without a build step. Under -race, those processes have the race detector too.
package clitest
