// Package clientcases has one table of calls and their endings, which the Go and the TypeScript client must both follow, over a
// trader stream and over HTTP. Run checks it against real processes: this package's test on the simulated ledger, and a test
// in evm/internal/evmnet on geth. Both need the build tag clientcases, Node.js, and the packages of web/.
package clientcases
