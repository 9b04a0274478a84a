package directory

import (
	"fmt"
	"strings"

	"github.com/homestead-db/homestead/internal/base/wire"
)

// The cluster goes on to a new format in four steps, none of which is undone once
// the next is taken. Each node lists what it reads. On an operator's order, a region
// that sees a version listed by all nodes promises, in its record, to admit none that
// reads less. The other regions follow it, once they see the same. And a process that
// has every region's promise writes in that version.

// FinishUpgrade gives that order, and calls done once this region has promised.
func (d *Directory) FinishUpgrade(done func(error)) {
	if d.Format.Version() == wire.Newest {
		done(nil)
	} else if err := checkUpgraded(d.presentRecords()...); err != nil {
		done(err)
	} else {
		d.Amend(func(r *Record) error {
			r.raiseFormat(wire.Newest)
			return checkUpgraded(r)
		}, done)
	}
}

func checkUpgraded(records ...*Record) error {
	var names []string
	for _, r := range records {
		for _, n := range r.Nodes {
			if n.Reads < wire.Newest {
				names = append(names, n.Name)
			}
		}
	}
	if len(names) == 0 {
		return nil
	}
	return NotUpgraded(names)
}

// NotUpgraded refuses that order for some nodes.
func NotUpgraded(names []string) error {
	return fmt.Errorf("nothing has changed, as these nodes are not known to read format %d: %s. "+
		"Upgrade them, or drain any that is gone for good. An upgraded node is known a few seconds after it has started", wire.Newest, briefly(names))
}

func briefly(names []string) string {
	const named = 8
	if more := len(names) - named; more > 0 {
		names = append(names[:named], fmt.Sprintf("and %d more", more))
	}
	return strings.Join(names, ", ")
}

// OrderedFormat returns the newest version that some region has promised. Any goroutine may call it.
func (d *Directory) OrderedFormat() (promised wire.Version) {
	for _, r := range *d.published.Load() {
		promised = max(promised, r.Format)
	}
	return promised
}

// formatToPromise returns that, or as much of it as every listed node reads.
func (d *Directory) formatToPromise() wire.Version { return min(d.OrderedFormat(), d.readEverywhere()) }

// reads returns the newest version that a node is known to read. A cluster that began
// in a format admits no node that reads less, so its nodes need not list that.
func (d *Directory) reads(n *Node) wire.Version { return max(n.Reads, d.Format.Version()) }

// readEverywhere returns the newest version that every listed node reads.
func (d *Directory) readEverywhere() wire.Version {
	version := wire.Newest
	for _, r := range d.presentRecords() {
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
	for _, r := range d.presentRecords() {
		promised = min(promised, r.Format)
	}
	d.Format.Raise(promised)
}
