// Package cluster holds tests of the whole system, which use only what an operator
// or an application could: the binary, its faults and a stock Redis client.
//
// The tests assert right answers and eventual progress. How long things take is
// reported by the benchmarks:
//
//	go test ./test/cluster -run '^$' -bench . -benchtime 5x
package cluster
