// Package admin holds an operator's tasks on a running exchange: diagnosing why a node is not
// signing or not elected, voting, and setting the prices that a node reports.
package admin
