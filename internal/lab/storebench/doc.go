// Package storebench measures one shard's store at its real size. It has only benchmarks.
package storebench
