package folder

import (
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"github.com/homestead-db/homestead/internal/base/wire"
)

// A folder's identity has no checksum, as earlier releases compare the whole file. Its labels repeat it with one.

var (
	identityPattern = regexp.MustCompile(`^cluster \PC+ with \d+ shards, node (\PC+\n)+$`)
	formatPattern   = regexp.MustCompile(`(?m)^format (\d+)`)
)

// hasDamagedIdentity judges a text that is not the node's. That is damage if no release is likely
// to have written it, for any node, and a sound label says that the data is this node's.
func (f *Folder) hasDamagedIdentity(found string) bool {
	if found == unfinishedRestore || namesLaterFormat(found) || identityPattern.MatchString(found) && !f.isNearlyOwn(found) {
		return false
	}
	return f.hasOwnLabel(Store) || f.hasOwnLabel(Log)
}

func namesLaterFormat(identity string) bool {
	return slices.ContainsFunc(formatPattern.FindAllStringSubmatch(identity, -1), func(match []string) bool {
		format, _ := strconv.Atoi(match[1]) // which gives the largest number for one that is larger
		return format > int(wire.Newest)
	})
}

// isNearlyOwn allows for one wrong byte. Another node's identity differs in both its name and its id.
func (f *Folder) isNearlyOwn(found string) bool {
	for format := wire.Oldest; format <= wire.Newest; format++ {
		own, same := f.identity+formatLine(format), 0
		for same < min(len(own), len(found)) && own[same] == found[same] {
			same++
		}
		if same < min(len(own), len(found)) && own[same+1:] == found[same+1:] {
			return true
		}
	}
	return false
}

func (f *Folder) hasOwnLabel(name string) bool {
	p, _ := readPart(f.Dir, name) // what cannot be read shows nothing
	return slices.ContainsFunc(p.labels, func(label string) bool {
		identity, _, _ := readLabel(filepath.Join(p.path, label))
		return identity == f.identity
	})
}
