package dev

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/homestead-db/homestead/internal/transport/netem"
)

// Other processes ask for faults through a Unix socket, so that every node is a
// child of the supervisor, and dies with it. A connection carries one request
// and its answer.

const (
	maxRequestBytes = 1 << 20
	requestTimeout  = 2 * time.Second
)

type faultRequest struct {
	Verb    string   `json:"verb"`
	Targets []string `json:"targets"`
}

type faultAnswer struct {
	Error string `json:"error"`
}

// Fault applies a fault to the cluster that runs in dir, as Cluster.Fault does.
// Any process may call it.
func Fault(dir, verb string, targets ...string) error {
	conn, err := dialControl(dir)
	if err != nil {
		return fmt.Errorf("no homestead dev is running in %s: %w", dir, err)
	}
	defer func() { _ = conn.Close() }()
	_ = conn.SetDeadline(time.Now().Add(2 * signalTimeout))
	if err := json.NewEncoder(conn).Encode(faultRequest{verb, targets}); err != nil {
		return err
	}
	var answer faultAnswer
	if err := json.NewDecoder(conn).Decode(&answer); err != nil {
		return fmt.Errorf("homestead dev did not answer: %w", err)
	}
	if answer.Error != "" {
		return errors.New(answer.Error)
	}
	return nil
}

// LinkBytes returns how much has crossed between two regions since the cluster
// in dir was started.
func LinkBytes(dir, a, b string) (aToB, bToA uint64, err error) {
	m, err := ReadManifest(filepath.Join(dir, layoutName))
	if err != nil {
		return 0, 0, err
	}
	regions, err := m.regionsNamed([]string{a, b})
	if err != nil {
		return 0, 0, err
	}
	links, err := netem.OpenLinks(filepath.Join(dir, linksName))
	if err != nil {
		return 0, 0, err
	}
	aToB, bToA = links.Between(regions[0], regions[1]).Bytes(), links.Between(regions[1], regions[0]).Bytes()
	return aToB, bToA, links.Close()
}

func atControlSocket[T any](dir string, use func(*net.UnixAddr) (T, error)) (result T, err error) {
	folder, err := os.Open(dir)
	if err != nil {
		return result, err
	}
	defer func() { _ = folder.Close() }()
	result, err = use(&net.UnixAddr{Net: "unix", Name: filepath.Join(shortPath(folder), socketName)})
	if failure, ok := errors.AsType[*net.OpError](err); ok {
		err = failure.Err // without the short path, which means nothing to a reader
	}
	return result, err
}

func dialControl(dir string) (*net.UnixConn, error) {
	return atControlSocket(dir, func(address *net.UnixAddr) (*net.UnixConn, error) {
		return net.DialUnix("unix", nil, address)
	})
}

func isSupervised(dir string) bool {
	conn, err := dialControl(dir)
	return err == nil && conn.Close() == nil
}

func (c *Cluster) listen() error {
	path := filepath.Join(c.dir, socketName)
	if err := removeIfPresent(path); err != nil {
		return err
	}
	listener, err := atControlSocket(c.dir, func(address *net.UnixAddr) (*net.UnixListener, error) {
		return net.ListenUnix("unix", address)
	})
	if err != nil {
		return fmt.Errorf("listen on %s: %w", path, err)
	}
	listener.SetUnlinkOnClose(false) // the short path is no longer valid then
	c.control = listener
	c.handlers.Go(func() {
		for {
			conn, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err != nil {
				time.Sleep(pollInterval)
				continue
			}
			c.answer(conn)
		}
	})
	return os.Chmod(path, 0o600)
}

func (c *Cluster) answer(conn net.Conn) {
	defer func() { _ = conn.Close() }()
	_ = conn.SetReadDeadline(time.Now().Add(requestTimeout))
	var request faultRequest
	err := json.NewDecoder(io.LimitReader(conn, maxRequestBytes)).Decode(&request)
	if err == nil {
		err = c.Fault(request.Verb, request.Targets...)
	}
	var answer faultAnswer
	if err != nil {
		answer.Error = err.Error()
	}
	_ = json.NewEncoder(conn).Encode(answer)
}
