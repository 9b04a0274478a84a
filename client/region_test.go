package client

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func verdict(locally, anywhere int) string {
	text := fmt.Sprintf("# Serving\r\nserving:%d\r\nserving_anywhere:%d\r\n", locally, anywhere)
	return fmt.Sprintf("$%d\r\n%s\r\n", len(text), text)
}

// awaitToken writes until the region that gives a token has answered.
func awaitToken(t *testing.T, c *Client, token string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for s := c.Session(""); s.Token() != token; {
		if _, err := s.Write(ctx, "k", increment); err != nil {
			t.Fatalf("no answer with %q came: %v", token, err)
		}
	}
}

func TestAClientLeavesACutOffRegion(t *testing.T) {
	west := fakeRegion(t, "west", func(words []string) string {
		if words[0] == "info" {
			return verdict(0, 0)
		}
		return "-TRYAGAIN: this region is cut off from the others\r\n"
	}, "info")
	awaitToken(t, connect(t, west, fakeRegion(t, "east", func([]string) string { return okReply })), "token")
}

func TestANodeThatPassesRequestsOnIsTheLastResort(t *testing.T) {
	var eastIsDown atomic.Bool
	west := fakeRegion(t, "west", func(words []string) string {
		if words[0] == "info" {
			return verdict(0, 1)
		}
		time.Sleep(slowReply + time.Millisecond)
		return strings.Replace(okReply, "token", "west.", 1)
	}, "info")
	c := connect(t, west, fakeRegion(t, "east", func([]string) string {
		if eastIsDown.Load() {
			return hangUp
		}
		return okReply
	}))
	awaitToken(t, c, "token")
	eastIsDown.Store(true)
	awaitToken(t, c, "west.")
}
