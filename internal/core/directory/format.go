package directory

import "github.com/homestead-db/homestead/internal/base/wire"

// The cluster goes on to a new format in three steps, none of which is undone
// once the next is taken. Each node lists what it reads. Each region that sees a
// version listed by all nodes promises, in its record, to admit none that reads
// less. And a process that has every region's promise writes in that version.

// readEverywhere returns the newest version that every listed node reads.
func (d *Directory) readEverywhere() wire.Version {
	version := wire.Newest
	for _, r := range d.records {
		version = r.readByAll(version)
	}
	return version
}

func (r *Record) readByAll(atMost wire.Version) wire.Version {
	for _, n := range r.Nodes {
		atMost = min(atMost, n.Reads)
	}
	return atMost
}

// raiseFormat makes the region's promise. It looks at its own nodes again, as one
// may have gone back to an earlier release since.
func (r *Record) raiseFormat(to wire.Version) { r.Format = max(r.Format, r.readByAll(to)) }

// raiseFormat follows the regions' promises.
func (d *Directory) raiseFormat() {
	promised := wire.Newest
	for _, r := range d.records {
		promised = min(promised, r.Format)
	}
	d.Format.Raise(promised)
}
