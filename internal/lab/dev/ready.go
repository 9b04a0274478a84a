package dev

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"
)

const (
	// readyTimeout leaves time to rebuild a wiped region.
	readyTimeout     = 5 * time.Minute
	progressInterval = 10 * time.Second
	logTailBytes     = 2000
)

// awaitReady waits until each node has said that it is ready.
func (c *Cluster) awaitReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	client := &http.Client{Timeout: time.Second, Transport: &http.Transport{}}
	defer client.CloseIdleConnections()
	progress := time.NewTicker(progressInterval)
	defer progress.Stop()

	for _, n := range c.Manifest().Nodes {
		for why := askReady(client, n); why != nil; why = askReady(client, n) {
			if err := c.checkAllAlive(); err != nil {
				return err
			}
			select {
			case <-ctx.Done():
				return fmt.Errorf("%w while waiting for %s: %w", ctx.Err(), n.Name, why)
			case <-progress.C:
				c.mu.Lock()
				c.logf("waiting for %s: %v", n.Name, why)
				c.mu.Unlock()
			case <-time.After(pollInterval):
			}
		}
	}
	return nil
}

// askReady returns the reason why a node is not ready.
func askReady(client *http.Client, n ManifestNode) error {
	response, err := client.Get("http://" + n.HTTP + "/readyz")
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	body, _ := io.ReadAll(io.LimitReader(response.Body, logTailBytes))
	if response.StatusCode != http.StatusOK {
		return errors.New(strings.TrimSpace(string(body)))
	}
	return nil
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
