package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/homestead-db/homestead/internal/base/partition"
	"github.com/homestead-db/homestead/internal/base/resp"
	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/lab/bench"
	"github.com/homestead-db/homestead/internal/lab/bench/driver"
)

// A family is the commands on one kind of value. In each, KEY stands for a key, NAME and RANK for
// one of its members, and VALUE for 48 new bytes. All are drawn at random.
type family struct {
	key, fill string // fill is repeated for each member
	// The commands leave the data about as large as it was. A semicolon joins a pair.
	commands []string
}

var families = []family{
	{"string", "SET KEY:NAME VALUE", []string{"GET KEY:NAME", "EXISTS KEY:absentNAME", "SET KEY:NAME VALUE", "EXPIRE KEY:NAME 9999"}},
	{"hash", "HSET KEY NAME VALUE", []string{"HGET KEY NAME", "HRANDFIELD KEY", "HSCAN KEY 0", "HSET KEY NAME VALUE"}},
	{"set", "SADD KEY NAME", []string{"SISMEMBER KEY NAME", "SRANDMEMBER KEY", "SPOP KEY; SADD KEY VALUE"}},
	{"list", "RPUSH KEY VALUE", []string{"LINDEX KEY RANK", "LRANGE KEY -10 -1", "LSET KEY RANK VALUE", "RPUSH KEY VALUE; LPOP KEY"}},
	{"zset", "ZADD KEY RANK NAME", []string{"ZSCORE KEY NAME", "ZRANK KEY NAME", "ZREVRANGE KEY 0 9", "ZINCRBY KEY 1000 NAME"}},
}

const (
	smallMembers = 10
	// pipelineDepth requests are sent at a time, few enough that none need be refused.
	pipelineDepth = 500
	// savingTime covers the checkpoint that an idle replica makes.
	savingTime  = 50 * time.Second
	commandTime = 2 * time.Second
)

// A dataset has each family's members either under one key, or under many small ones.
type dataset struct {
	tags    []string
	members int // of each key
}

// newDataset keeps to the first slots, which one node leads.
func newDataset(region string, keys, members int) dataset {
	d := dataset{members: members}
	for i := 0; len(d.tags) < keys; i++ {
		if tag := fmt.Sprint(region, "/", members, ".", i); partition.Slot([]byte(tag)) < topology.Slots/8 {
			d.tags = append(d.tags, tag)
		}
	}
	return d
}

func (d dataset) appendCommands(b []byte, f family, template string, key, member int) (_ []byte, commands int) {
	for command := range strings.SplitSeq(template, ";") {
		words := strings.Fields(command)
		for i, word := range words {
			word = strings.Replace(word, "KEY", f.key+":{"+d.tags[key]+"}", 1)
			if word = strings.Replace(word, "NAME", "m"+strconv.Itoa(member), 1); word == "RANK" {
				word = strconv.Itoa(member)
			} else if word == "VALUE" {
				word = fmt.Sprintf("%016x%016x%016x", rand.Uint64(), rand.Uint64(), rand.Uint64())
			}
			words[i] = word
		}
		b, commands = resp.AppendCommand(b, words...), commands+1
	}
	return b, commands
}

// compareCommands prints each store's CPU time for each command, in all its copies.
func (p *plan) compareCommands(ctx context.Context) error {
	// Two regions will do, and a short trip between them keeps the servers busy.
	p.workload.Regions, p.workload.RegionShare = p.workload.Regions[:2], []float64{0.5, 0.5}
	p.workload.RTTMillis = [][]float64{{0, 2}, {2, 0}}
	home := p.workload.Regions[0]
	datasets := []dataset{newDataset(home, p.members/smallMembers, smallMembers), newDataset(home, 1, p.members)}
	head, rule := "| µs of all servers' CPU | Members |", "|---|--:|"
	var rows []string
	for _, d := range datasets {
		for _, f := range families {
			for _, command := range f.commands {
				rows = append(rows, fmt.Sprintf("| `%s` | %d |", command, d.members))
			}
		}
	}
	for _, s := range p.stores {
		fmt.Fprintf(os.Stderr, "%s: loading %d members of each kind, twice\n", s.label, p.members)
		costs, err := p.timeCommands(ctx, s, datasets)
		if err != nil {
			return fmt.Errorf("%s: %w", s.label, err)
		}
		head, rule = head+" "+s.label+" |", rule+"--:|"
		for i, micros := range costs {
			rows[i] += fmt.Sprintf(" %.1f |", micros)
		}
	}
	_, err := fmt.Printf("%s\n%s\n%s\n", head, rule, strings.Join(rows, "\n"))
	return err
}

func (p *plan) timeCommands(ctx context.Context, s store, datasets []dataset) (micros []float64, err error) {
	o := bench.Options{Workload: p.workload}
	lab, err := newLab(p.workload, p.memoryBytes)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, lab.close()) }()
	if err := s.start(ctx, lab, &o); err != nil {
		return nil, err
	}
	router, err := driver.NewRouter(ctx, o.Target)
	if err != nil {
		return nil, err
	}
	defer router.Close()
	conn, err := router.Dial(ctx, router.Addr(0, 0), time.Hour)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	c := commander{conn: conn, servers: o.Servers}
	for _, d := range datasets {
		for _, f := range families {
			if err := c.fill(d, f); err != nil {
				return nil, err
			}
		}
	}
	if p.memoryBytes > 0 {
		time.Sleep(savingTime)
	}
	for _, d := range datasets {
		for _, f := range families {
			for _, command := range f.commands {
				cost, err := c.time(ctx, d, f, command)
				if err != nil {
					return nil, fmt.Errorf("%s: %w", command, err)
				}
				micros = append(micros, cost)
			}
		}
	}
	return micros, nil
}

// A commander pipelines commands on one connection.
type commander struct {
	conn     net.Conn
	servers  bench.Servers
	requests []byte
	owed     int
	refused  int // ever
	replies  []byte
}

func (c *commander) add(d dataset, f family, template string, key, member int) error {
	var commands int
	c.requests, commands = d.appendCommands(c.requests, f, template, key, member)
	if c.owed += commands; c.owed < pipelineDepth {
		return nil
	}
	return c.flush()
}

// flush sends the requests, and fails unless each finds what it asks for, or is refused.
func (c *commander) flush() error {
	if _, err := c.conn.Write(c.requests); err != nil {
		return err
	}
	c.requests, c.replies = c.requests[:0], c.replies[:0]
	for at := 0; c.owed > 0; {
		reply, size, err := resp.ParseReply(c.replies[at:])
		switch {
		case err != nil:
			return err
		case size == 0:
			c.replies = slices.Grow(c.replies, 64<<10)
			if size, err = io.ReadAtLeast(c.conn, c.replies[len(c.replies):cap(c.replies)], 1); err != nil {
				return err
			}
			c.replies = c.replies[:len(c.replies)+size]
		case reply.Code() == "TRYAGAIN":
			at, c.owed, c.refused = at+size, c.owed-1, c.refused+1
		case reply.IsError() || reply.Kind == resp.Null:
			return fmt.Errorf("the reply is %s", reply)
		default:
			at, c.owed = at+size, c.owed-1
		}
	}
	return nil
}

func (c *commander) fill(d dataset, f family) error {
	for key := range d.tags {
		for member := range d.members {
			if err := c.add(d, f, f.fill, key, member); err != nil {
				return err
			}
		}
	}
	if err := c.flush(); err != nil || c.refused == 0 {
		return err
	}
	return fmt.Errorf("%d writes of the load were refused", c.refused)
}

// time returns infinity if the store refused any.
func (c *commander) time(ctx context.Context, d dataset, f family, command string) (micros float64, err error) {
	before, refused, count := c.servers.Usage(ctx).CPUSeconds, c.refused, 0
	for end := time.Now().Add(commandTime); err == nil && time.Now().Before(end); count++ {
		err = c.add(d, f, command, rand.IntN(len(d.tags)), rand.IntN(d.members))
	}
	if err == nil {
		err = c.flush()
	}
	if c.refused > refused {
		return math.Inf(1), err
	}
	return (c.servers.Usage(ctx).CPUSeconds - before) * 1e6 / float64(count), err
}
