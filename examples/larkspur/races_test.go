package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/homestead-db/homestead/client"
	"github.com/homestead-db/homestead/internal/lab/dev"
	"github.com/homestead-db/homestead/internal/lab/dev/devtest"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A tap is shown each write on its way to a node, and reports whether it may go on.
type tap struct {
	node net.Conn
	show func(request []byte) bool
}

func (t tap) Write(request []byte) (int, error) {
	if bytes.Contains(request, []byte("ONCE")) && !t.show(request) {
		return len(request), nil
	}
	return t.node.Write(request)
}

// shopperAt reaches a node through a tap.
func shopperAt(t *testing.T, node dev.ManifestNode, user string, show func([]byte) bool) shopper {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", node.Addr); err == nil {
				go func() { _, _ = io.Copy(near, far); _ = near.Close() }()
				go func() { _, _ = io.Copy(tap{far, show}, near); _ = far.Close() }()
			}
		}
	}()
	store, err := client.New(client.Options{Regions: []client.Region{{Name: node.Region, Addrs: []string{listener.Addr().String()}}}})
	check(t, err)
	t.Cleanup(func() { _, _ = store.Close(), listener.Close() })
	return shopper{user, store.Session("")}
}

func TestTriesThatRace(t *testing.T) {
	node := devtest.Start(t, dev.Options{}).Manifest().Nodes[0]
	pass := func([]byte) bool { return true }

	t.Run("a change that lands late undoes no later one", func(t *testing.T) {
		ctx, giveUp := context.WithCancel(t.Context())
		defer giveUp()
		var held atomic.Pointer[[]byte]
		_, _ = shopperAt(t, node, "ada", func(request []byte) bool {
			held.Store(new(bytes.Clone(request)))
			giveUp()
			return false
		}).setItem(ctx, "tulips", 9)
		ada := shopperAt(t, node, "ada", pass)
		_, err := ada.setItem(t.Context(), "tulips", 1)
		check(t, err)

		late, err := net.Dial("tcp", node.Addr)
		check(t, err)
		_, err = late.Write(*held.Load())
		check(t, err)
		_, err = bufio.NewReader(late).ReadByte()
		check(t, errors.Join(err, late.Close()))
		cart, err := ada.setItem(t.Context(), "seeds", 1)
		if check(t, err); cart["tulips"] != 1 {
			t.Errorf("the cart is %v", cart)
		}
	})

	t.Run("a checkout that loses to its twin returns the order", func(t *testing.T) {
		ctx, twin := t.Context(), shopperAt(t, node, "bo", pass)
		_, err := twin.topUp(ctx, "p1", 5000)
		check(t, err)
		_, err = twin.setItem(ctx, "tulips", 1)
		check(t, err)
		var tries atomic.Int32
		placed, err := shopperAt(t, node, "bo", func([]byte) bool {
			var err error
			if tries.Add(1) == 1 {
				_, err = twin.setItem(ctx, "tulips", 2)
			} else {
				_, err = twin.checkout(ctx, "o1")
			}
			return err == nil
		}).checkout(ctx, "o1")
		if check(t, err); placed.TotalCents != 1000 {
			t.Errorf("the order is %v", placed)
		}
	})
}
