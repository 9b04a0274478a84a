//go:build ignore

// Command plant runs one command on the store of a stopped node with one shard: plant DIR WORDS...
package main

import (
	"errors"
	"os"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/data/command"
	"github.com/homestead-db/homestead/internal/data/engine"
	"github.com/homestead-db/homestead/internal/storage/store"
)

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	s, err := store.Open(os.Args[1], store.Options{MemoryBytes: 16 << 20})
	must(err)
	data, meta, err := s.Shard(topology.SlotRange{End: topology.Slots})
	must(err)
	var words [][]byte
	for _, w := range os.Args[2:] {
		words = append(words, []byte(w))
	}
	var tx store.Tx
	name, pending := partition.Of(words[1]), data.NewPending()
	pending.Begin(&tx, partition.Slot(name))
	new(command.Runner).Run(&command.Program{Commands: [][][]byte{words}}, &tx, engine.Env{Partition: name}, nil)
	effects := pending.Commit(&tx, 1, nil)
	must(errors.Join(tx.End(), data.Apply(effects)))
	must(errors.Join(data.Freeze(meta).Write(), s.Close()))
}
