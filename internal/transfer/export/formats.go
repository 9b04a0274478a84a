package export

import (
	"fmt"
	"io"
	"slices"

	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/data/rdb"
	"github.com/homestead-db/homestead/internal/transfer/jsonl"
)

// A Format writes one key, whose partition has some home.
type Format func(out io.Writer, e *rdb.Entry, home string) error

// Formats has each by its name.
var Formats = map[string]Format{"jsonl": jsonl.Write, "resp": writeCommands}

// writeCommands writes those that replace the key, for redis-cli --pipe.
func writeCommands(out io.Writer, e *rdb.Entry, _ string) error {
	var b []byte
	for _, command := range slices.Concat(load.Pieces(e)...) {
		b = resp.AppendArray(b, len(command))
		for _, word := range command {
			text, isBytes := word.([]byte)
			if !isBytes {
				text = fmt.Append(nil, word)
			}
			b = resp.AppendBulk(b, text)
		}
	}
	_, err := out.Write(b)
	return err
}
