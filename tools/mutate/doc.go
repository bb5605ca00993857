// Command mutate measures which small changes to the source pass the tests.
//
//	go run ./tools/mutate -tests './internal/core/... ./proof' ./internal/core/payout >results.tsv
//
// It moves comparison boundaries, forces conditions and the operands of && and ||, drops the right
// operand of integer arithmetic and either operand of min and max, and removes statements. A build
// overlay compiles all mutants into each test binary, so the source is never modified and nothing
// is compiled twice. A first run of each test traces the mutants that would change a value in it.
// A mutant then runs only those tests, cheapest first, until one fails.
//
// Standard output has one line for each mutant, with tab-separated status, position, failed test
// and key. The status is "killed", "survived", "unreached" (no test evaluates a changed value) or
// "undecided" (the budget ended first). Standard error gets the counts by package.
package main
