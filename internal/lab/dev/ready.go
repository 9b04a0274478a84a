package dev

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	// readyTimeout leaves time to rebuild a wiped region.
	readyTimeout     = 5 * time.Minute
	askTimeout       = 3 * time.Second
	progressInterval = 10 * time.Second
	logTailBytes     = 2000
	maxPageBytes     = 64 << 20
)

// awaitReady waits until each node has said that it is ready, and founds the cluster if one asks.
// A dev cluster has no folders but those in its own. So if it waits for others, that has been moved or copied.
func (c *Cluster) awaitReady(ctx context.Context, emptied string) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	progress := time.NewTicker(progressInterval)
	defer progress.Stop()

	for _, n := range c.Manifest().Nodes {
		lastOtherwise := time.Now() // than waiting for folders
		for why := CheckReady(ctx, n); why != nil; why = CheckReady(ctx, n) {
			if err := c.checkAllAlive(); err != nil {
				return err
			}
			if strings.Contains(why.Error(), "has been removed") {
				break
			}
			if strings.Contains(why.Error(), "`homestead found`") {
				why = errors.Join(why, c.order(ctx, n, "FOUND"))
			}
			if !c.awaitsFolders(ctx, why) {
				lastOtherwise = time.Now()
			} else if emptied != "" || time.Since(lastOtherwise) >= movedAfter {
				c.confirmMove(ctx, emptied)
			}
			select {
			case <-ctx.Done():
				return fmt.Errorf("%w: %w", ctx.Err(), why)
			case <-progress.C:
				c.mu.Lock()
				c.logf("%v", why)
				c.mu.Unlock()
			case <-time.After(pollInterval):
			}
		}
	}
	return nil
}

// awaitsFolders asks all nodes on behalf of a follower, as only a leader says what a recovery waits for.
func (c *Cluster) awaitsFolders(ctx context.Context, why error) bool {
	if strings.Contains(why.Error(), "the entries that the cell may have forgotten") {
		why = errors.Join(why, CheckReady(ctx, c.Manifest().Nodes...))
	}
	return strings.Contains(why.Error(), "last served from")
}

// movedAfter is how long a wait for folders must last to show that they have moved. One can
// also end by itself, as a recovery hears from the last region or finishes a copy.
const movedAfter = 10 * time.Second

// confirmMove gives the order to one region, or else to all, if they ask for it.
func (c *Cluster) confirmMove(ctx context.Context, only string) {
	manifest := c.Manifest()
	for _, region := range manifest.Regions {
		nodes := slices.DeleteFunc(slices.Clone(manifest.Nodes), func(n ManifestNode) bool { return n.Region != region })
		if len(nodes) > 0 && (only == "" || region == only) && asksOnlyForFolders(region, CheckReady(ctx, nodes...)) {
			_ = c.order(ctx, nodes[0], "LOST", "region:"+region) // which fails if the wait has just ended
		}
	}
}

// asksOnlyForFolders takes the reasons of a region's nodes. The order would also give up any member of theirs that is still awaited.
func asksOnlyForFolders(region string, why error) bool {
	own := regexp.MustCompile("`homestead declare-lost [^`]+` in "+regexp.QuoteMeta(region)+"( gives up|[,)])").FindAllStringSubmatch(fmt.Sprint(why), -1)
	return len(own) > 0 && !slices.ContainsFunc(own, func(match []string) bool { return match[1] == " gives up" })
}

// order gives one, which the node goes on with if it takes longer than an answer may.
func (c *Cluster) order(ctx context.Context, n ManifestNode, words ...any) error {
	secure, err := c.Manifest().ClientTLS()
	if err != nil {
		return err
	}
	client := redis.NewClient(&redis.Options{
		Addr: n.Addr, TLSConfig: secure, MaxRetries: -1, DialerRetries: 1, ReadTimeout: askTimeout, ContextTimeoutEnabled: true, DisableIdentity: true,
	})
	return errors.Join(client.Do(ctx, append([]any{"HS.ADMIN"}, words...)...).Err(), client.Close())
}

// direct ignores any proxy in the environment.
var direct = &http.Client{Transport: &http.Transport{IdleConnTimeout: 5 * time.Second}}

// Get fetches a page from the node's HTTP port. If that refuses, the error is what it said.
func (n ManifestNode) Get(ctx context.Context, path string) ([]byte, error) {
	body, err := n.Open(ctx, path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = body.Close() }()
	return io.ReadAll(io.LimitReader(body, maxPageBytes))
}

// Open is Get for a page that is read as it comes.
func (n ManifestNode) Open(ctx context.Context, path string) (io.ReadCloser, error) {
	if n.HTTP == "" {
		return nil, fmt.Errorf("%s has no http address", n.Name)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.HTTP+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := direct.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer func() { _ = response.Body.Close() }()
	reason, err := io.ReadAll(io.LimitReader(response.Body, logTailBytes))
	if err != nil {
		return nil, err
	}
	return nil, errors.New(strings.TrimSpace(string(reason)))
}

// CheckReady asks nodes whether they are ready. It gives the reasons of all that
// are not, since the first may only be waiting for another.
func CheckReady(ctx context.Context, nodes ...ManifestNode) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	reasons := make([]error, len(nodes))
	var asking sync.WaitGroup
	for i, n := range nodes {
		asking.Go(func() {
			if _, err := n.Get(ctx, "/readyz"); err != nil {
				reasons[i] = fmt.Errorf("%s is not ready: %w", n.Name, err)
			}
		})
	}
	asking.Wait()
	return errors.Join(reasons...)
}

func (c *Cluster) checkAllAlive() error {
	for _, n := range c.Manifest().Nodes {
		if n.State == Stopped {
			return fmt.Errorf("%s stopped before the cluster was ready; %s ends with:\n%s", n.Name, n.Log, n.logTail())
		}
	}
	return nil
}

func (n ManifestNode) logTail() string {
	log, err := os.ReadFile(n.Log)
	if err != nil {
		return err.Error()
	}
	return strings.TrimSpace(string(log[max(0, len(log)-logTailBytes):]))
}
