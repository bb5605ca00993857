// Package knownbugs has no code. Its tests run a script for each open bug, as an expected failure.
//
// testdata/cases.tsv lists the scripts. Each starts the programs of $KALDERA_BIN as separate processes, and exits with 1 if its
// bug shows, with 0 if not, and with 2 after a set-up error. --control leaves the trigger out. A case with the expectation
// "fail" fails the test once its script passes: replace it then with a regression test in the fixed package. A case with the
// expectation "race" depends on timing, so either verdict is accepted, and a set-up error skips it. The expectation "pass" marks the
// fixed variant of an open bug. A bug that needs no processes has a test with require.ExpectedFailure in its own package.
//
// "make test-known-bugs" runs them. It needs root, because each script has its own namespaces. To run one script, start it in its
// directory with PYTHONPATH=.., for the shared modules in testdata. "make lint-scripts" checks their imports and types.
package knownbugs
