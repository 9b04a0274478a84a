package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/homestead-db/homestead/internal/base/wire"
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

// answer takes a connection's greeting, and then gives its question a reply. An empty one closes it.
func answer(c net.Conn, reply string) {
	defer func() { _ = c.Close() }()
	for request := make([]byte, 4096); ; {
		n, err := c.Read(request)
		switch asks := strings.Contains(string(request[:n]), "REGION"); {
		case err != nil || asks && reply == "":
			return
		case asks:
			_, _ = io.WriteString(c, reply)
			reply = emptyRegion
		default:
			_, _ = io.WriteString(c, "-ERR unknown command\r\n")
		}
	}
}

const emptyRegion = "+{}\r\n"

// askAfter asks for the region of a node whose first connections begin with other replies.
func askAfter(t *testing.T, replies ...string) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for _, reply := range append(replies, emptyRegion) {
			c, err := listener.Accept()
			if err != nil {
				return
			}
			go answer(c, reply)
		}
	}()
	_, err = askRegion(t.Context(), redis.Options{Addr: listener.Addr().String(), MaxRetries: -1, ReadTimeout: adminTimeout, DisableIdentity: true})
	return err
}

func TestAQuestionOutlastsTheDrainOfItsNode(t *testing.T) {
	for closings, want := range map[int]error{1: nil, 2: errClosed} {
		if err := askAfter(t, make([]string, closings)...); !errors.Is(err, want) {
			t.Errorf("after %d closed connections it got %v", closings, err)
		}
	}
}

func TestAQuestionOutlastsAPauseOfItsNode(t *testing.T) {
	if err := askAfter(t, "-TRYAGAIN: the node was paused\r\n"); err != nil {
		t.Error(err)
	}
}

func TestAnErrorNamesItsRemedy(t *testing.T) {
	for reply, want := range map[string]string{
		"-WRONGPASS invalid username-password pair or user is disabled.\r\n": "--user",
		"-ERR HS.ADMIN takes STATUS, NODES or TOP\r\n":                       "an earlier release",
	} {
		if err := askAfter(t, reply); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v", reply, err)
		}
	}
	const certificateRequired = tls.AlertError(116)
	for want, cause := range map[string]error{
		"--ca-file":   &tls.CertificateVerificationError{Err: x509.UnknownAuthorityError{}},
		"--cert-file": &net.OpError{Op: "remote error", Err: certificateRequired},
	} {
		if err := withRemedy(cause, redis.Options{}); !strings.Contains(err.Error(), want) {
			t.Error(err)
		}
	}
}

func TestFinishingAnEarlierUpgradeSaysSo(t *testing.T) {
	for format, noticed := range map[wire.Version]bool{wire.Newest - 1: true, wire.Newest: false} {
		reply := fmt.Sprintf("The upgrade is finished: the cluster writes format %d.", format)
		if notice := earlierUpgradeNotice(reply); (notice != "") != noticed {
			t.Errorf("format %d gave %q", format, notice)
		}
	}
}

func TestAddingNodesWaitsForOneThatIsDown(t *testing.T) {
	var progress strings.Builder
	if untilSettled(&progress, true, false)(directory.Status{Awaited: []string{"west-3"}}) || !strings.Contains(progress.String(), "west-3") {
		t.Errorf("it says %q", progress.String())
	}
}

// The first may have founded the cluster before its process stopped.
func TestAnOrderToFoundIsGivenOnce(t *testing.T) {
	replies := []error{syscall.ECONNREFUSED, context.Canceled, syscall.ECONNREFUSED, nil}
	var verbs []string
	_, err := orderFounding(func(verb string) (string, error) {
		verbs = append(verbs, verb)
		return "", replies[len(verbs)-1]
	}, time.Hour)
	if want := []string{"FOUND", "FOUND", "RESUME-FOUND", "RESUME-FOUND"}; err != nil || !slices.Equal(verbs, want) {
		t.Errorf("it sent %v, and ended with %v", verbs, err)
	}
}
