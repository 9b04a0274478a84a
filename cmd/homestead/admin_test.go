package main

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/core/directory"
)

func TestANodeWithoutAnAddressIsNotDialled(t *testing.T) {
	dial := func(_ context.Context, _, address string) (net.Conn, error) {
		t.Errorf("%s was dialled", address)
		return nil, errors.ErrUnsupported
	}
	if _, err := askAdmin(t.Context(), redis.Options{Dialer: dial, MaxRetries: -1, DialerRetries: 1}, "STATUS"); err == nil {
		t.Error("it answered")
	}
}

func TestAddingNodesWaitsForOneThatIsDown(t *testing.T) {
	var progress strings.Builder
	if untilSettled(&progress, true, false)(directory.Status{Awaited: []string{"west-3"}}) || !strings.Contains(progress.String(), "west-3") {
		t.Errorf("it says %q", progress.String())
	}
}
