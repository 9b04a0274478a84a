package layout

import (
	"encoding/binary"
)

// A Link points from an inner page to a child. In a sorted set, it also holds
// the child's first member, and in a stream that one's name.
type Link struct {
	Number uint64
	Count  int
	First  Entry
}

// Link decodes an entry of a page that is no leaf.
func (e Entry) Link() Link {
	number, rest := cutUvarint(e.Value)
	count, rest := cutUvarint(rest)
	return Link{number, int(count), Entry{e.Name, rest}}
}

// AppendLink adds such an entry.
func (p Page) AppendLink(l Link) Page {
	value := make([]byte, 0, 3*binary.MaxVarintLen64)
	value = binary.AppendUvarint(binary.AppendUvarint(value, l.Number), uint64(l.Count))
	return p.Append(Entry{l.First.Name, append(value, l.First.Value...)})
}
