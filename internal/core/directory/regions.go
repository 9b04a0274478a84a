package directory

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/homestead-db/homestead/internal/base/membership"
	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/base/wire"
	"github.com/homestead-db/homestead/internal/core/call"
)

// An order to add or remove a region goes into the record of the region that it was given in. Every cell hears of it by
// gossip, and each shard then carries it out by itself. A stage that all have reached goes into the records too.
//
// Two regions could each take an order that rules the other out. So an order first claims its number, with a key in one partition.

// regionsSince is the first format in which regions can be added and removed.
const regionsSince wire.Version = 6

// Membership returns the stages that regions are known to have reached in every shard. Any goroutine may call it.
func (d *Directory) Membership() membership.Membership {
	return membership.Membership(d.regions.Load())
}

func (d *Directory) publishMembership() { d.regions.Store(uint64(membershipOf(d.Cluster, d.records))) }

func membershipOf(cluster *topology.Cluster, records []*Record) membership.Membership {
	m := membership.Founding(cluster)
	for _, r := range records {
		m = m.Merge(r.Membership)
	}
	return m
}

func (d *Directory) removed(region topology.Region) bool {
	return d.Membership().Stage(region) == membership.Removed
}

func (d *Directory) presentRecords() []*Record {
	return slices.DeleteFunc(slices.Clone(d.records), func(r *Record) bool { return !d.Membership().Present().Has(r.Region) })
}

func (r *Record) noteStages(leads []Lead) {
	common := leads[0].Membership
	for _, l := range leads {
		common = common.Common(l.Membership)
	}
	r.Membership = r.Membership.Merge(common)
}

// A Refusal says why an order has changed nothing. After any other error it may have been taken, and is safe to repeat.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// RefusalPrefix begins each.
const RefusalPrefix = "the order is refused, as "

// Refuse returns one with a cause.
func Refuse(format string, args ...any) error {
	return Refusal(RefusalPrefix + fmt.Sprintf(format, args...))
}

// An Order adds a region, or else removes it.
type Order struct {
	Region topology.Region
	Add    bool
}

func (o Order) stage() membership.Stage {
	if o.Add {
		return membership.Copying
	}
	return membership.Draining
}

// words returns the order as it is stored, and as an operator gives it.
func (d *Directory) words(o Order) string {
	if o.Add {
		return "add " + d.Cluster.Regions[o.Region]
	}
	return "remove " + d.Cluster.Regions[o.Region]
}

// commandOf returns the one that gives a stored order.
func commandOf(words []byte) string {
	if bytes.HasPrefix(words, []byte(splitWords)) {
		return "homestead shards " + string(words)
	}
	return "homestead regions " + string(words)
}

// check returns a Refusal if the regions' stages rule an order out.
func (d *Directory) check(o Order) error {
	m, name := d.Membership(), d.Cluster.Regions[o.Region]
	switch err := m.Check(d.Cluster); {
	case err != nil:
		return Refuse("%v", err)
	case o.Add && m.Reached(membership.Draining).Has(o.Region):
		return Refuse("%s has been removed, and a name is never used again: add the region under another", name)
	case m.Stage(d.Self.Region) != membership.Member || !o.Add && o.Region == d.Self.Region:
		return Refuse("it must be given in a region that is a member, and is to stay one")
	case m.Reached(o.stage()).Has(o.Region):
	case o.Add && d.splitting():
		return Refuse("the shards are still being split: see `homestead shards`")
	case o.Add && m.Changing() != 0:
		return Refuse("another region is still being added or removed: see `homestead regions`")
	case !o.Add && m.Homes().Has(o.Region) && m.Staying().Len() <= membership.FewestRegions:
		return Refuse("fewer than %d regions would be left, and none could then be taken over: add another first", membership.FewestRegions)
	case !o.Add && m.Joining().Has(o.Region) && m.Staying().Len() <= min(membership.FewestRegions, m.Homes().Len()):
		return Refuse("%s is taking the place of a region that was removed, and fewer than %d regions would be left: "+
			"start its nodes, on other hosts and with empty folders if need be", name, membership.FewestRegions)
	}
	return nil
}

// unlisting returns the nodes that would have a part in an order, and are not known to have its region in their files.
func (d *Directory) unlisting(o Order) (names []string) {
	m := d.Membership()
	if m.Stage(o.Region) != membership.Listed {
		return nil
	}
	for _, r := range d.records {
		for _, n := range r.Nodes {
			needed := m.Present().Has(r.Region) || o.Add && r.Region == o.Region && !d.canSpare(r, n.ID)
			if needed && len(d.Cluster.Founded())+n.Added <= int(o.Region) {
				names = append(names, n.Name)
			}
		}
	}
	return names
}

// canSpare reports whether one of a new region's first nodes has been taken out of the description, and every cell
// can begin without all such. It is then replaced like any node that is gone.
func (d *Directory) canSpare(r *Record, id topology.NodeID) bool {
	gone := func(id topology.NodeID) bool {
		return slices.ContainsFunc(d.Cluster.Nodes, func(n topology.Node) bool { return n.ID == id && n.PeerAddr == "" })
	}
	return gone(id) && !slices.ContainsFunc(r.Cells, func(p Placement) bool { return p.stuck(gone) })
}

// Give stores an order, and calls done with the outcome.
func (d *Directory) Give(o Order, done func(error)) {
	m, words := d.Membership(), d.words(o)
	if err := d.check(o); err != nil || m.Reached(o.stage()).Has(o.Region) {
		done(err)
		return
	} else if names := d.unlisting(o); len(names) > 0 {
		done(Refuse("these nodes are not known to run with a topology.toml that lists the region: %s. Any that is no longer described must be described and started, and can be replaced afterwards", briefly(names)))
		return
	}
	d.claim(words, func(r *Record) { r.Membership = r.Membership.Merge(m.With(o.Region, o.stage())) }, done)
}

// claim gives an order the next number, unless another has that, and then stores it in the region's record.
func (d *Directory) claim(words string, store func(*Record), done func(error)) {
	name, key := d.orderKey(d.Membership())
	m, stages := d.Membership(), slices.Clone(d.shards.stages)
	claim := [][][]byte{{[]byte("SET"), key, []byte(words), []byte("NX"), []byte("GET")}}
	d.submit(name, call.Write, claim, func(replies resp.Value, err error) {
		if err != nil {
			done(err)
		} else if first := replies.Next(); first.Kind != resp.Null && string(first.Bytes) != words {
			done(Refuse("`%s` came first: repeat that, and then this", commandOf(first.Bytes)))
		} else {
			d.Amend(func(r *Record) error {
				r.Membership = r.Membership.Merge(m) // whoever hears of an order must hear of all before it
				r.noteShards(d.Cluster, stages)
				store(r)
				return nil
			}, done)
		}
	})
}

// orderKey returns that of the first order that a membership lacks, and its partition.
func (d *Directory) orderKey(m membership.Membership) (name, key []byte) {
	name = partition.Reserved(d.Cluster.Regions[0])
	return name, fmt.Appendf(nil, "%sorder%d", name, m.Orders()+d.Cluster.Splits())
}

// ConfirmLanes tells done which regions have lanes, or an error unless that is sure to be all as of this call.
func (d *Directory) ConfirmLanes(done func(topology.RegionSet, error)) {
	m := d.Membership()
	if err := m.Check(d.Cluster); err != nil {
		done(0, err)
		return
	}
	name, key := d.orderKey(m)
	d.submit(name, call.StrongRead, [][][]byte{{[]byte("GET"), key}}, func(replies resp.Value, err error) {
		if err == nil {
			if order := replies.Next(); order.Kind != resp.Null {
				err = fmt.Errorf("`%s` has just been given, or was interrupted and must be repeated", commandOf(order.Bytes))
			}
		}
		done(m.Lanes(), err)
	})
}

// RegionStatus describes a region's part in the cluster.
type RegionStatus struct {
	Name string `json:"name"`
	// Stage is the one that it has reached in every shard.
	Stage string `json:"stage"`
	// Shards counts them by its stage in each, while it is being added or removed.
	Shards map[string]int `json:"shards,omitempty"`
	// Unlisting are the nodes that are not known to have it in their files, until it is added.
	Unlisting []string `json:"unlisting,omitempty"`
}

// Regions describes those in this process's file.
func (d *Directory) Regions() (all []RegionStatus) {
	m := d.Membership()
	for region := range topology.Region(len(d.records)) {
		s := RegionStatus{Name: d.Cluster.Regions[region], Stage: m.Stage(region).String(), Shards: map[string]int{}}
		if m.Stage(region) == membership.Listed {
			s.Unlisting = d.unlisting(Order{Region: region, Add: true})
		} else if m.Changing().Has(region) {
			for _, l := range d.table.leads[:d.Cluster.ShardCount()] {
				s.Shards[m.Merge(l.Membership).Stage(region).String()]++
			}
		}
		all = append(all, s)
	}
	return all
}
