//go:build !portable

package poll

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"
)

func startGuest(t *testing.T, host *Loop) *Guest {
	g := must(NewGuest(host))
	go g.Run()
	t.Cleanup(func() {
		g.Stop()
		await(t, g.Done())
	})
	return g
}

func TestAGuestThatChangesHostsMissesNoInputAndNoTimer(t *testing.T) {
	hosts := []*Loop{start(t), run(t, must(NewDedicated()))}
	g := startGuest(t, hosts[0])
	client, s := connect(t)
	var input []byte // which has no lock, as it is the guest's
	echo := g.NewTimer(func() {
		s.Send(input)
		input = nil
	})
	if err := s.Attach(g.Loop, func() {
		more, _ := io.ReadAll(s) // until it would block
		input = append(input, more...)
		echo.Set(Now() + 50*time.Microsecond)
	}); err != nil {
		t.Fatal(err)
	}
	for i := range 300 {
		sent, got := []byte{byte(i)}, make([]byte, 1)
		must(client.Write(sent))
		g.Move(hosts[i/3%2])
		if must(io.ReadFull(client, got)); !bytes.Equal(got, sent) {
			t.Fatalf("sent %v, got %v", sent, got)
		}
	}
	if g.Spent() == 0 {
		t.Error("no host made its passes")
	}
}

func TestABusyGuestLetsItsHostGoOnAndStarvesNoHandler(t *testing.T) {
	host := start(t)
	g := startGuest(t, host)
	var got []string
	done := make(chan struct{})
	g.Post(func() {
		for _, name := range []string{"a", "b", "c"} {
			w := &Watch{loop: g.Loop}
			w.handler = func() {
				if got = append(got, name); len(got) < 6 {
					w.Again()
				}
				time.Sleep(guestTime)
				host.Post(func() {
					if got = append(got, "host"); len(got) == 12 {
						close(done)
					}
				})
			}
			w.Again()
		}
	})
	await(t, done)
	if want := slices.Repeat([]string{"a", "host", "b", "host", "c", "host"}, 2); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAGuestOutlivesItsHost(t *testing.T) {
	host := start(t)
	g := startGuest(t, host)
	onLoop(t, g.Loop, host.Stop)
	await(t, host.Done())
	onLoop(t, g.Loop, g.Stop)
	await(t, g.Done())
}
