package task

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/backup/load"
	"github.com/homestead-db/homestead/internal/backup/pull"
	"github.com/homestead-db/homestead/internal/storage/bucket"
)

// stopTime is how long a command that gives a task up waits to hear that it has ended.
const stopTime = 2 * time.Second

// A Place is where a backup is, and the key that opens it.
type Place struct {
	URL string
	Key []byte
}

// A Client gives tasks to a cluster's nodes. Any goroutine may use it.
type Client struct {
	cluster *pull.Cluster
	lender  *bucket.Lender
	key     []byte
}

// NewClient returns one for a backup.
func NewClient(cluster *pull.Cluster, p Place) (*Client, error) {
	if cluster.Format < Since {
		return nil, errors.New(`--on-nodes needs a cluster that has finished its upgrade: see "homestead finish-upgrade"`)
	}
	lender, err := bucket.NewLender(p.URL)
	return &Client{cluster, lender, p.Key}, err
}

// A Call describes a task whose progress is of some type.
type Call[Progress any] struct {
	Kind  string
	Input any
	// DeadlineMillis, unless nil, returns the latest for the task's writes.
	DeadlineMillis func() int64
	// Advanced is given each poll's progress, and so the last. Its error ends the task.
	Advanced func(Progress) error
}

// Run has a node do the task, and waits for its end. If that fails, the node may go on for some seconds.
func (c Call[Progress]) Run(ctx context.Context, client *Client, node pull.Node) error {
	if c.DeadlineMillis == nil {
		c.DeadlineMillis = func() int64 { return 0 }
	}
	id, err := client.start(ctx, node, c.Kind, c.Input, c.DeadlineMillis())
	if err != nil {
		return fmt.Errorf("%s: %w", node.Name, err)
	}
	for s := new(state); err == nil && !s.Ended; {
		if s, err = client.poll(ctx, node, id, c.DeadlineMillis()); err != nil {
			break
		} else if s.Progress != nil {
			var progress Progress
			if err = json.Unmarshal(s.Progress, &progress); err == nil {
				err = c.Advanced(progress)
			}
		}
		if err == nil && s.Failure != "" {
			return fmt.Errorf("%s: %w", node.Name, failure{s})
		}
	}
	if err == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopTime)
	defer cancel()
	_, _ = client.cluster.Admin(ctx, node, Stop, id) // or else it stops by itself
	return fmt.Errorf("%s: %w", node.Name, err)
}

// A failure is a task's, with the cluster's error behind it.
type failure struct{ *state }

func (f failure) Error() string { return f.Failure }

func (f failure) Unwrap() error {
	if f.Reply == "" {
		return nil
	}
	return load.Refusal(f.Reply)
}

func (c *Client) start(ctx context.Context, node pull.Node, kind string, input any, deadlineMillis int64) (id string, err error) {
	o := order{Founding: c.cluster.Founding, Key: c.key, DeadlineMillis: deadlineMillis}
	if o.Input, err = json.Marshal(input); err != nil {
		return "", err
	} else if o.Credentials, err = c.lender.Credentials(); err != nil {
		return "", err
	}
	text, err := json.Marshal(o)
	if err != nil {
		return "", err
	}
	return c.ask(ctx, node, Start, kind, c.lender.URL, text)
}

func (c *Client) poll(ctx context.Context, node pull.Node, id string, deadlineMillis int64) (*state, error) {
	s := new(state)
	reply, err := c.ask(ctx, node, Poll, id, deadlineMillis)
	if err == nil {
		err = json.Unmarshal([]byte(reply), s)
	}
	return s, err
}

// ask repeats a request that a node has refused for having stood still.
func (c *Client) ask(ctx context.Context, node pull.Node, words ...any) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, silenceTime)
	defer cancel()
	for {
		reply, err := c.cluster.Admin(ctx, node, words...)
		if !redis.HasErrorPrefix(err, "TRYAGAIN") || load.Pause(ctx, pollTime/5) != nil {
			return reply, err
		}
	}
}
